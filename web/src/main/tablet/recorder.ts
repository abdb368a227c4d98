import { useState } from "preact/hooks";
import { formatFinding } from "../shared/format";
import { saveInBackground } from "./drafts";
import { listOwnFindings, type Observation, type Recorder } from "./findings";
import { appendEntry, type OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";
import { type ActiveSession, type ActiveState, type ClinicianData, getOutbox } from "./state";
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
  const [draft, setDraft] = useState(
    session.data.findingDrafts?.find(
      (stored) => stored.memberId === memberId && stored.identityVersion === identityVersion,
    )?.values ?? {},
  );

  function replaceDraft({ findingDrafts = [] }: ClinicianData, values: Record<string, string>) {
    const others = findingDrafts.filter((stored) => stored.memberId !== memberId);
    const own = { memberId, packageId: payload.packageId, identityVersion, values };
    return { findingDrafts: Object.values(values).some(Boolean) ? [...others, own] : others };
  }

  function appendFinding(
    state: ActiveState,
    kind: "observe" | "retract",
    packageId: string,
    observation: Observation,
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
      memberName: payload.member.name || memberId,
      summary: formatFinding(observation),
    });
  }

  return {
    findings: listOwnFindings(payload, ownEntries, session.clinicianId),
    draft,
    saveDraft(changed) {
      const values = { ...draft, ...changed };
      setDraft(values);
      saveInBackground(session, (data) => replaceDraft(data, values));
    },
    async recordFindings(observations, draftNames = []) {
      const timeMs = getTimeMs();
      const values = Object.fromEntries(
        Object.entries(draft).filter(([name]) => !draftNames.includes(name)),
      );
      await updateSession(session, (state) => {
        for (const observation of observations) {
          const isTaking = observation.type === "medicationStatement" && !observation.negated;
          appendFinding(state, "observe", payload.packageId, {
            ...observation,
            validFrom: new Date(timeMs).toISOString(),
            validTo: isTaking ? new Date(timeMs + STATEMENT_VALIDITY_MS).toISOString() : undefined,
          });
        }
        Object.assign(state.session.data, replaceDraft(state.session.data, values));
      });
      setDraft(values);
      onQueued();
    },
    async retractFinding({ packageId, observation }) {
      await updateSession(session, (state) =>
        appendFinding(state, "retract", packageId, observation),
      );
      onQueued();
    },
  };
}
