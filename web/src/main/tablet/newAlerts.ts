import { useEffect, useLayoutEffect, useRef } from "preact/hooks";
import { listCurrentItems } from "./dispositions";
import { saveInBackground } from "./drafts";
import type { OutboxEntry } from "./outbox";
import type { MemberPackage } from "./packages";
import type { ActiveSession } from "./state";

/**
 * Returns the packages with open critical advice that has arrived since the session's first
 * complete download, and a function that marks one member's as seen. `onArrival` is called
 * whenever such advice has been downloaded.
 */
export function useNewAlerts(
  session: ActiveSession,
  packages: MemberPackage[],
  ownEntries: OutboxEntry[],
  nowMs: number,
  onArrival: () => void,
) {
  const listKeys = (payload: MemberPackage) =>
    listCurrentItems(payload, ownEntries, nowMs)
      .map(({ recommendation }) => recommendation)
      .filter(({ severity, disposition }) => severity === "critical" && disposition === "open")
      .map(({ recommendationId, version }) => `${version} ${recommendationId}`);
  const currentKeys = packages.flatMap(listKeys);
  const { download, data } = session;
  const knownKeys = new Set(data.knownAlertKeys ?? currentKeys);
  const needsInitialKeys = !data.knownAlertKeys && !!download && !download.missingCount;
  useEffect(() => {
    if (needsInitialKeys) {
      saveInBackground(session, ({ knownAlertKeys = currentKeys }) => ({ knownAlertKeys }));
    }
  }, [needsInitialKeys]);

  const arrivedKeys = useRef(new Set(currentKeys));
  useLayoutEffect(() => {
    if (currentKeys.some((key) => !arrivedKeys.current.has(key))) {
      arrivedKeys.current = new Set([...arrivedKeys.current, ...currentKeys]);
      onArrival();
    }
  });

  function markSeen(memberId: string): void {
    const ownKeys = packages.filter((payload) => payload.memberId === memberId).flatMap(listKeys);
    saveInBackground(session, ({ knownAlertKeys = [] }) => ({
      knownAlertKeys: currentKeys.filter(
        (key) => knownAlertKeys.includes(key) || ownKeys.includes(key),
      ),
    }));
  }

  const unseen = packages.filter((payload) => listKeys(payload).some((key) => !knownKeys.has(key)));
  return [unseen, markSeen] as const;
}
