import { DISPOSITIONS, isDecisionKind } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import type { OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";

/** A recommendation with what the tablet has learned since its package was issued. */
export interface CurrentItem {
  recommendation: Schemas["Recommendation"];
  /** The tablet's last decision on this version, if the package does not reflect it. */
  laterEntry?: OutboxEntry;
  /** The entry of the package's decision, which lacks its reason and note. */
  decidedEntry?: OutboxEntry;
}

export function listCurrentItems(
  payload: MemberPackage,
  ownEntries: OutboxEntry[],
  nowMs: number,
): CurrentItem[] {
  return payload.recommendations.map((issued) => {
    const entries = ownEntries.filter(
      ({ action }) =>
        action.recommendationId === issued.recommendationId &&
        action.recommendationVersion === issued.version,
    );
    // System times have a fixed width, so they compare as text.
    const later = entries.filter(({ result }) => !result || result.systemTime > payload.systemTime);
    const { kind, deferUntil } =
      later.findLast(({ result }) => !result || result.outcome === "applied")?.action ??
      issued.decision ??
      {};
    const isOpen =
      !isDecisionKind(kind) ||
      (kind === "defer" && !(deferUntil && nowMs < Date.parse(deferUntil)));
    return {
      recommendation: { ...issued, disposition: isOpen ? "open" : DISPOSITIONS[kind] },
      laterEntry: later.at(-1),
      decidedEntry: ownEntries.findLast(
        ({ action, result }) =>
          action.recommendationId === issued.recommendationId &&
          result?.outcome === "applied" &&
          result.systemTime === issued.decision?.systemTime,
      ),
    };
  });
}
