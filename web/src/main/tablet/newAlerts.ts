import { useRef, useState } from "preact/hooks";
import { listCurrentItems } from "./dispositions";
import type { OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";

/**
 * Returns the packages with open critical advice that has arrived since the first complete download
 * on this screen, and a function that marks one member's as seen.
 */
export function useNewAlerts(
  packages: MemberPackage[],
  ownEntries: OutboxEntry[],
  nowMs: number,
  isDownloadComplete: boolean,
) {
  const listKeys = (payload: MemberPackage) =>
    listCurrentItems(payload, ownEntries, nowMs)
      .map(({ recommendation }) => recommendation)
      .filter(({ severity, disposition }) => severity === "critical" && disposition === "open")
      .map(({ recommendationId, version }) => `${version} ${recommendationId}`);
  const initialKeys = useRef<string[] | undefined>(undefined);
  initialKeys.current ??= isDownloadComplete ? packages.flatMap(listKeys) : undefined;
  const [seenKeys, setSeenKeys] = useState<string[]>([]);
  const knownKeys = new Set([...(initialKeys.current ?? packages.flatMap(listKeys)), ...seenKeys]);

  function markSeen(memberId: string): void {
    const own = packages.filter((payload) => payload.memberId === memberId);
    setSeenKeys([...seenKeys, ...own.flatMap(listKeys)]);
  }

  const unseen = packages.filter((payload) => listKeys(payload).some((key) => !knownKeys.has(key)));
  return [unseen, markSeen] as const;
}
