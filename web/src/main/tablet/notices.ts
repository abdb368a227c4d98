import type { Schemas } from "../shared/schemas";
import { type OutboxEntry, RETENTION_MS } from "./outbox";
import type { SyncReply } from "./protocol";
import { eraseMember, reportsIdentityChange } from "./recalls";
import { type ActiveState, type ClinicianData, listOwnEntries, type StoredNotice } from "./state";

type NoticeKey = Schemas["NoticeKey"];

/** A decision that was not applied or was undermined, from a verdict or from the cluster's notice. */
export interface DecisionNotice
  extends NoticeKey,
    Pick<StoredNotice, "memberName" | "summary" | "cause" | "isRead"> {
  action: Pick<Schemas["Action"], "kind" | "memberId" | "packageId">;
  /** Present if the decision was not applied. */
  verdict?: Schemas["Verdict"];
  facts: Schemas["FactChanges"];
}

export function formatNoticeKey({ deviceId, sequence, systemTime }: NoticeKey): string {
  return `${systemTime} ${sequence} ${deviceId}`;
}

export function getVerdictKey({ deviceId, result }: OutboxEntry): NoticeKey | undefined {
  return result && { deviceId, sequence: result.sequence, systemTime: result.systemTime };
}

export function recordNotices(data: ClinicianData, reply: SyncReply): void {
  const knownKeys = new Set([...data.notices, ...data.unsentReads].map(formatNoticeKey));
  const horizonMs = Date.parse(reply.systemTime) - RETENTION_MS;
  data.notices = [
    ...data.notices.filter(
      ({ isRead, systemTime }) => !isRead || Date.parse(systemTime) >= horizonMs,
    ),
    ...reply.notices.filter((notice) => !knownKeys.has(formatNoticeKey(notice))),
  ];
  data.noticesAfter = reply.systemTime;
}

/** Lists the clinician's read and unread notices, oldest first. */
export function listDecisionNotices(state: ActiveState): DecisionNotice[] {
  const byKey = new Map<string, DecisionNotice>();
  for (const notice of state.session.data.notices) {
    const { reason, systemTime } = notice;
    byKey.set(formatNoticeKey(notice), {
      ...notice,
      action: notice,
      facts: notice,
      verdict: reason && {
        outcome: reason === "unknownPackage" ? "rejected" : "conflict",
        reason,
        systemTime,
      },
    });
  }
  for (const entry of listOwnEntries(state)) {
    const key = getVerdictKey(entry);
    const verdict = entry.result;
    if (key && verdict && verdict.outcome !== "applied") {
      // The verdict of a relayed action has no facts, but its notice has.
      const facts = byKey.get(formatNoticeKey(key))?.facts ?? verdict;
      byKey.set(formatNoticeKey(key), { ...entry, ...key, cause: "conflict", verdict, facts });
    }
  }
  return [...byKey.values()].sort(
    (a, b) => Date.parse(a.systemTime) - Date.parse(b.systemTime) || a.sequence - b.sequence,
  );
}

export function markNoticeRead(state: ActiveState, notice: DecisionNotice): void {
  const { deviceId, sequence, systemTime, cause, verdict } = notice;
  const { memberId, packageId = "" } = notice.action;
  const { data } = state.session;
  const isSame = (key?: NoticeKey) => key && formatNoticeKey(key) === formatNoticeKey(notice);
  for (const source of [
    ...data.notices.filter(isSame),
    ...listOwnEntries(state).filter((entry) => isSame(getVerdictKey(entry))),
  ]) {
    source.isRead = true;
  }
  data.unsentReads.push({ deviceId, sequence, systemTime });
  if (memberId && reportsIdentityChange({ cause, reason: verdict?.reason })) {
    eraseMember(state, { memberId, packageId, reason: "identityChanged" });
  }
}
