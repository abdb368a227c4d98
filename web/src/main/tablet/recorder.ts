import { useState } from "preact/hooks";
import { formatFinding } from "../shared/format";
import { collectSavedDraftIds, requireUnsavedDrafts, saveInBackground } from "./drafts";
import {
  editFindingDrafts,
  getFieldDraftId,
  isDraftOf,
  listFilledNames,
  listOutdatedNames,
  removeFields,
  removeSavedFields,
  UNIT_SUFFIX,
} from "./findingDrafts";
import { listHiddenCopies, listOwnFindings, type Observation, type Recorder } from "./findings";
import { appendEntry, type OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";
import { type ActiveSession, type ActiveState, type FindingDraft, getOutbox } from "./state";
import { updateSession } from "./storage";

/** Without an end, "taking" would outlast the drug's order for ever. A fill counts as long. */
const STATEMENT_VALIDITY_MS = 30 * 86_400_000;

/** The calling component must be keyed by the member and its identity version. */
export function useRecorder(
  payload: MemberPackage,
  session: ActiveSession,
  ownEntries: OutboxEntry[],
  getTimeMs: () => number,
  onQueued: () => void,
): Recorder {
  const { memberId, identityVersion } = payload;
  const memberName = payload.member.name || memberId;
  const owner = { memberId, memberName, packageId: payload.packageId, identityVersion };
  const [typed, setTyped] = useState<FindingDraft>(
    session.data.findingDrafts?.find((stored) => isDraftOf(stored, owner)) ?? {
      ...owner,
      values: {},
    },
  );
  const draft = removeSavedFields(typed, collectSavedDraftIds(ownEntries));
  const findings = listOwnFindings(payload, ownEntries, session.clinicianId);

  function appendFinding(
    state: ActiveState,
    kind: "observe" | "retract",
    packageId: string,
    observation: Observation,
    draftIds?: string[],
  ): void {
    const { deviceId, clinicianId } = state.session;
    appendEntry(getOutbox(state, deviceId), {
      deviceId,
      clinicianId,
      action: {
        kind,
        memberId,
        packageId,
        observation,
        occurredAt: new Date(getTimeMs()).toISOString(),
      },
      memberName,
      draftIds,
      summary: formatFinding(observation),
    });
  }

  return {
    findings,
    draft,
    units: session.data.units ?? {},
    listOutdatedNames: (names) => listOutdatedNames(draft, names, getTimeMs()),
    saveDraft(values) {
      const timeMs = getTimeMs();
      const edits = Object.fromEntries(
        Object.keys(values).map((name) => [name, { draftId: crypto.randomUUID(), timeMs }]),
      );
      const edit = (current: FindingDraft) => ({
        ...current,
        values: { ...current.values, ...values },
        edits: { ...current.edits, ...edits },
      });
      setTyped(edit);
      saveInBackground(session, (data) => ({
        findingDrafts: editFindingDrafts(data.findingDrafts, owner, edit),
      }));
    },
    async recordFindings(observations, draftNames = []) {
      const timeMs = getTimeMs();
      if (listOutdatedNames(draft, draftNames, timeMs).length > 0) {
        throw new Error("Confirm or discard the values that were typed earlier.");
      }
      const draftIds = listFilledNames(draft)
        .filter((name) => draftNames.includes(name))
        .map((name) => getFieldDraftId(draft, name));
      const clearForm = (current: FindingDraft) =>
        removeFields(current, (name) => draftNames.includes(name));
      const units = Object.entries(draft.values).filter(
        ([name]) => draftNames.includes(name) && name.endsWith(UNIT_SUFFIX),
      );
      await updateSession(session, (state) => {
        requireUnsavedDrafts(state, draftIds);
        for (const observation of observations) {
          const isTaking = observation.type === "medicationStatement" && !observation.negated;
          const dated = {
            ...observation,
            validFrom: new Date(timeMs).toISOString(),
            validTo: isTaking ? new Date(timeMs + STATEMENT_VALIDITY_MS).toISOString() : undefined,
          };
          appendFinding(state, "observe", payload.packageId, dated, draftIds);
        }
        const { data } = state.session;
        data.findingDrafts = editFindingDrafts(data.findingDrafts, owner, clearForm);
        data.units = { ...data.units, ...Object.fromEntries(units) };
      });
      setTyped(clearForm);
      onQueued();
    },
    async retractFinding(finding) {
      const copies = listHiddenCopies(finding, findings, payload, ownEntries);
      await updateSession(session, (state) => {
        for (const { packageId, observation } of [finding, ...copies]) {
          appendFinding(state, "retract", packageId, observation);
        }
      });
      onQueued();
    },
  };
}
