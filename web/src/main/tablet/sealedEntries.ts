import { formatLabel } from "../shared/format";
import { sealValue, unsealValue } from "../shared/sealing";
import { sealToCluster } from "./hpke";
import {
  describeLostAction,
  isPlaceholder,
  isSealed,
  type OutboxEntry,
  removeExplanation,
} from "./outbox";

const DETAILS_PURPOSE = "details";

/** Seals the action of `entry` to the cluster, if it is readable and not yet sealed to `sealingKey`. */
export function addSealedAction(entry: OutboxEntry, sealingKey: string, authorKey?: string): void {
  const { sequence: _sequence, wasConflict: _wasConflict, ...content } = entry.action;
  const existing = entry.sealedAction;
  if (
    content.kind &&
    (existing?.sealingKey !== sealingKey || (authorKey && !existing.provesAuthor))
  ) {
    const ciphertext = sealToCluster("action", content, entry.deviceId, sealingKey, authorKey);
    entry.sealedAction = { ciphertext, sealingKey, provesAuthor: !!authorKey };
  }
}

/**
 * Returns a copy in which only the fields that an upload needs are readable. An action that an
 * earlier release stored stays readable too, until the tablet has the cluster's public key.
 */
export function sealEntry(entry: OutboxEntry, dataKey?: string): OutboxEntry {
  const { deviceId, clinicianId, action, result, isRead, isUndelivered, sealedAction } = entry;
  const sealDetails = (key: string) =>
    sealValue<OutboxEntry>({ ...entry, sealedAction: undefined }, key, DETAILS_PURPOSE);
  return isPlaceholder(entry)
    ? entry
    : {
        deviceId,
        clinicianId,
        isRead,
        isUndelivered,
        sealedAction,
        sealedDetails: entry.sealedDetails ?? (dataKey ? sealDetails(dataKey) : undefined),
        action: sealedAction
          ? { sequence: action.sequence, wasConflict: action.wasConflict }
          : action,
        result: result && { ...removeExplanation(result), detail: undefined },
        memberName: "",
        summary: "",
      };
}

/** An entry that none of `dataKeys` opens keeps its ciphertext, and gets a generic description. */
export function unsealEntry(entry: OutboxEntry, dataKeys: string[]): OutboxEntry {
  const { action, result, isRead, isUndelivered, sealedAction } = entry;
  const original = dataKeys
    .map((key) => unsealValue(entry.sealedDetails, key, DETAILS_PURPOSE))
    .find(Boolean);
  if (original) {
    return {
      ...original,
      isRead,
      isUndelivered,
      sealedAction,
      action: { ...original.action, ...action },
      // A verdict may have arrived, or been lost in a restore, while the entry was sealed.
      result: original.result?.systemTime === result?.systemTime ? original.result : result,
    };
  }
  return isSealed(entry) || isPlaceholder(entry)
    ? { ...entry, ...describeLostAction(action.sequence) }
    : {
        ...entry,
        memberName: `member ${action.memberId}`,
        summary: formatLabel(action.recommendationId?.split(":").at(-1) ?? ""),
      };
}
