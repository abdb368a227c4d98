import { useEffect, useRef, useState } from "preact/hooks";
import { Badge, Form, Notice, Panel } from "../shared/components";
import { formatCount, formatDuration, formatTime } from "../shared/format";
import { readClock } from "./clock";
import { type Draft, OrphanedDraft } from "./DecisionForm";
import { listPending } from "./outbox";
import { DecisionHistory, listUnreadNotices, UnreadNotices } from "./outcomes";
import { PackageView } from "./PackageView";
import type { MemberPackage } from "./packages";
import type { Credentials } from "./protocol";
import { SignInForm } from "./SignInForm";
import type { SyncStatus } from "./scheduler";
import { signOut, type TabletState, updateState } from "./storage";
import { isTokenRefused } from "./transport";
import { type ListedVisit, listVisits, VisitList } from "./VisitList";

const CLOCK_REFRESH_MS = 10_000;

interface Props {
  state: TabletState;
  /** The stored packages whose signature holds. */
  packages: MemberPackage[];
  syncStatus: SyncStatus;
  warnings: string[];
  requestSync(): void;
  onSignIn(credentials: Credentials): Promise<void>;
}

/** Returns the device's time, and renders again periodically so that packages age on screen. */
function useDeviceTime(): number {
  const [, setRenderTime] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setRenderTime(Date.now()), CLOCK_REFRESH_MS);
    return () => clearInterval(timer);
  }, []);
  return Date.now();
}

export function Workspace({ state, packages, syncStatus, warnings, requestSync, onSignIn }: Props) {
  const deviceTimeMs = useDeviceTime();
  const main = useRef<HTMLElement>(null);
  const [drafts, setDrafts] = useState<Draft[]>([]);
  // Undefined selects the first visit; null selects the decision history.
  const [choice, setChoice] = useState<ListedVisit | null>();
  const clock = state.lastDownload && readClock(state.lastDownload, deviceTimeMs, localStorage);
  const visits = listVisits(packages);
  const selected =
    choice === undefined
      ? visits[0]
      : (visits.find(({ key }) => key === choice?.key) ??
        visits.find(({ payload }) => payload.memberId === choice?.payload.memberId));
  const pendingCount = listPending(state.outbox).length;
  const invalidCount = state.packages.length - packages.length;
  const needsToken = isTokenRefused(syncStatus.failure);
  const notices = listUnreadNotices(state, requestSync);
  const heldIds = packages.flatMap(({ recommendations }) =>
    recommendations.map((item) => item.recommendationId),
  );
  const orphanedDrafts = drafts.filter(({ seen }) => !heldIds.includes(seen.recommendationId));
  const unreadCount = notices.length + orphanedDrafts.length + (needsToken ? 1 : 0);

  // Pinning the selection keeps a sync from switching the screen to another member.
  useEffect(() => setChoice((current) => (current === undefined ? selected : current)), [selected]);

  function selectVisit(visit: ListedVisit | null) {
    setChoice(visit);
    main.current?.scrollIntoView();
  }

  function replaceDraft(recommendationId: string, draft?: Draft) {
    setDrafts((current) =>
      current.filter(({ seen }) => seen.recommendationId !== recommendationId).concat(draft ?? []),
    );
  }

  async function setWorksOffline(worksOffline: boolean) {
    await updateState((current) => {
      current.worksOffline = worksOffline;
    });
    requestSync();
  }

  return (
    <>
      <header class="app-bar">
        <span class="brand">Cireda Ledger</span>
        <span class="fill muted">
          {clock ? `Downloaded ${formatDuration(clock.ageMs)} ago` : "Nothing downloaded"}
        </span>
        {unreadCount > 0 && (
          <button type="button" class="critical" onClick={() => main.current?.scrollIntoView()}>
            {formatCount(unreadCount, "notice")} to read
          </button>
        )}
        <span role="status">
          <Badge tone={pendingCount > 0 ? "info" : "neutral"}>
            {pendingCount > 0
              ? `${formatCount(pendingCount, "decision")} to send`
              : "Nothing to send"}
          </Badge>
        </span>
        <button type="button" onClick={() => setWorksOffline(!state.worksOffline)}>
          {state.worksOffline ? "Go online" : "Work offline"}
        </button>
        <button
          type="button"
          class="primary"
          disabled={state.worksOffline || syncStatus.isRunning}
          onClick={requestSync}
        >
          Sync now
        </button>
      </header>
      <div class="workspace">
        <nav class="stack" aria-label="Visits">
          {clock && (
            <VisitList
              visits={visits}
              selected={selected}
              outbox={state.outbox}
              clock={clock}
              onSelect={selectVisit}
            />
          )}
          {packages.length === 0 && <p class="muted">No visits are downloaded.</p>}
          <h4>{state.deviceId}</h4>
          <button
            type="button"
            class="visit"
            aria-current={!selected}
            onClick={() => selectVisit(null)}
          >
            Recent decisions
          </button>
          <Form
            key={pendingCount === 0}
            onSubmit={() =>
              confirm("Erase this tablet's packages and token?") && signOut(needsToken)
            }
          >
            <button type="submit">Sign out and erase</button>
          </Form>
        </nav>
        <main class="stack" ref={main}>
          {warnings.map((warning) => (
            <Notice key={warning} tone="warning">
              {warning}
            </Notice>
          ))}
          {needsToken && (
            <Panel title="This tablet needs a new token">
              <p>
                Its token is no longer valid. Ask an administrator for a new one. Unsent decisions
                stay on this tablet and are sent after you sign in.
              </p>
              <SignInForm deviceId={state.deviceId} onSignIn={onSignIn} />
            </Panel>
          )}
          {syncStatus.failure && !needsToken && !state.worksOffline && (
            <Notice tone="neutral">
              Not synced: {syncStatus.failure.message}. Decisions stay on this tablet, and the sync
              is retried automatically.
            </Notice>
          )}
          {invalidCount > 0 && (
            <Notice tone="critical">
              Hidden after a failed signature check: {formatCount(invalidCount, "package")}. Sync to
              download again.
            </Notice>
          )}
          {state.visitsOmittedFrom && (
            <Notice tone="critical">
              Your schedule is too large for one sync. Visits from{" "}
              {formatTime(state.visitsOmittedFrom)} on are missing from this tablet.
            </Notice>
          )}
          <UnreadNotices notices={notices} />
          {orphanedDrafts.map((draft) => (
            <OrphanedDraft
              key={draft.seen.recommendationId}
              draft={draft}
              onDiscard={() => replaceDraft(draft.seen.recommendationId)}
            />
          ))}
          {selected && clock && state.lastDownload ? (
            <PackageView
              lastDownload={state.lastDownload}
              payload={selected.payload}
              outbox={state.outbox}
              clock={clock}
              drafts={drafts}
              onDraftChange={replaceDraft}
              onQueued={requestSync}
            />
          ) : (
            <DecisionHistory state={state} />
          )}
        </main>
      </div>
    </>
  );
}
