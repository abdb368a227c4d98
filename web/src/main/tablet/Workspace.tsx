import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { Badge, Form } from "../shared/components";
import { formatCount, formatDuration } from "../shared/format";
import { NoticeTray, openNoticeTray } from "../shared/NoticeTray";
import { isPastRetention, readClock } from "./clock";
import { OrphanedDraft } from "./DecisionForm";
import { DecisionHistory } from "./DecisionHistory";
import { OrphanedFindingDraft } from "./DraftNotices";
import { saveInBackground, useDrafts, useSelection } from "./drafts";
import { hasContent, isDraftOf } from "./findingDrafts";
import { listEndedReviews } from "./findings";
import { useNewAlerts } from "./newAlerts";
import { PackageView } from "./PackageView";
import type { MemberPackage } from "./packages";
import { SyncWarnings } from "./SyncWarnings";
import type { SyncStatus } from "./scheduler";
import { signOut } from "./signIn";
import {
  type ActiveState,
  countUnsent,
  countUnsentFindings,
  type FindingDraft,
  listOwnEntries,
} from "./state";
import { lockAllTabs, updateSession } from "./storage";
import { countUnreadNotices, UnreadNotices } from "./UnreadNotices";
import { findCurrentVisit, listVisits, VisitList } from "./VisitList";

const CLOCK_REFRESH_MS = 10_000;

interface Props {
  state: ActiveState;
  /** The stored packages whose signature holds. */
  packages: MemberPackage[];
  syncStatus: SyncStatus;
  areAlertsInterrupted: boolean;
  warnings: ComponentChildren;
  isStoragePersistent: boolean;
  requestSync(): void;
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

function formatUnsent(actionCount: number, findingCount: number): string {
  return (
    Object.entries({ decision: actionCount - findingCount, finding: findingCount })
      .filter(([, count]) => count > 0)
      .map(([noun, count]) => formatCount(count, noun))
      .join(" and ") || "Nothing"
  );
}

/** The screen of the active state. */
export function Workspace({ state, syncStatus, requestSync, ...props }: Props) {
  const { session } = state;
  const { download } = session;
  const deviceTimeMs = useDeviceTime();
  const main = useRef<HTMLElement>(null);
  // A new key of the member's view selects its advice.
  const [adviceOpenCount, setAdviceOpenCount] = useState(0);
  const [drafts, saveDraft] = useDrafts(state);
  const [selection, saveSelection] = useSelection(session);
  const clock = download && readClock(download.clock, deviceTimeMs, localStorage);
  const mustErase = !!clock && props.packages.some((payload) => isPastRetention(payload, clock));
  const packages = mustErase ? [] : props.packages;
  const ownEntries = listOwnEntries(state);
  const visits = listVisits(packages);
  const ofMember = visits.filter(({ payload }) => payload.memberId === selection?.memberId);
  // After a split, the selected visit can be listed under another member.
  const isVisitListed = visits.some(({ visitId }) => visitId && visitId === selection?.visitId);
  const selected =
    ofMember.find(({ visitId }) => visitId === selection?.visitId) ??
    (isVisitListed
      ? undefined
      : findCurrentVisit(selection ? ofMember : visits, clock?.systemTimeMs ?? 0));
  const pendingCount = countUnsent(state);
  const heldIds = packages.flatMap(({ recommendations }) =>
    recommendations.map((item) => item.recommendationId),
  );
  const orphanedDrafts = download
    ? drafts.filter((draft) => !heldIds.includes(draft.recommendationId))
    : [];
  const orphanedFindingDrafts = (session.data.findingDrafts ?? []).filter(
    (draft) =>
      draft.isErased ||
      (download && hasContent(draft) && !packages.some((payload) => isDraftOf(draft, payload))),
  );
  const unreadCount =
    countUnreadNotices(state) + orphanedDrafts.length + orphanedFindingDrafts.length;
  const [newAlerts, markAlertsSeen] = useNewAlerts(
    session,
    packages,
    ownEntries,
    clock?.systemTimeMs ?? 0,
    // The worklist counts an alert as delivered once a sync has listed its package as held.
    requestSync,
  );
  const [newAlert] = newAlerts;

  // Pinning the selection keeps a sync from switching the screen to another member.
  useEffect(() => {
    if (selected && !selection) {
      saveSelection(selected.payload.memberId, selected.visitId);
    }
  });

  useEffect(() => {
    if (mustErase) {
      void updateSession(session, (current) => {
        if (current.session.download?.clock.systemTimeMs === download?.clock.systemTimeMs) {
          current.session.download = undefined;
          current.session.data.knownAlertKeys = undefined;
        }
      });
    }
  }, [mustErase]);

  const hasEndedReviews = listEndedReviews(packages, ownEntries).length > 0;
  useEffect(() => {
    if (hasEndedReviews) {
      void updateSession(session, (current) => {
        for (const entry of listEndedReviews(packages, listOwnEntries(current))) {
          entry.hasReviewEnded = true;
        }
      }).catch(() => {});
    }
  }, [hasEndedReviews]);

  function openScreen(memberId?: string, visitId?: string) {
    saveSelection(memberId, visitId);
    main.current?.scrollIntoView();
  }

  function discardFindingDraft({ memberId, packageId }: FindingDraft) {
    saveInBackground(session, ({ findingDrafts }) => ({
      findingDrafts: findingDrafts?.filter(
        (draft) => draft.memberId !== memberId || draft.packageId !== packageId,
      ),
    }));
  }

  function openAdvice(memberId: string) {
    markAlertsSeen(memberId);
    setAdviceOpenCount((count) => count + 1);
    openScreen(memberId);
  }

  async function setWorksOffline(worksOffline: boolean) {
    await updateSession(session, (current) => {
      current.session.worksOffline = worksOffline;
    });
    requestSync();
  }

  return (
    <>
      <header class="app-bar">
        <span class="brand">Cireda Ledger</span>
        <div class="sync-state">
          <small>
            {clock ? `Downloaded ${formatDuration(clock.ageMs)} ago` : "Nothing downloaded"}
          </small>
          <span role="status">
            <Badge tone={pendingCount > 0 ? "info" : "neutral"}>
              {formatUnsent(pendingCount, countUnsentFindings(state))} to send
            </Badge>
          </span>
        </div>
        <div class="bar-slot">
          {newAlert ? (
            <div role="alert">
              <button type="button" class="critical" onClick={() => openAdvice(newAlert.memberId)}>
                New critical advice: {newAlert.member.name || newAlert.memberId}
                {newAlerts.length > 1 && ` and ${newAlerts.length - 1} more`}
              </button>
            </div>
          ) : (
            props.areAlertsInterrupted &&
            !session.worksOffline && <small role="status">New alerts are not arriving</small>
          )}
        </div>
        <div class="bar-slot">
          {unreadCount > 0 && (
            <button type="button" class="critical" onClick={openNoticeTray}>
              {formatCount(unreadCount, "notice")} to read
            </button>
          )}
        </div>
        <div class="row commands">
          <button type="button" onClick={() => setWorksOffline(!session.worksOffline)}>
            {session.worksOffline ? "Go online" : "Work offline"}
          </button>
          <button
            type="button"
            class="primary"
            disabled={session.worksOffline || syncStatus.isRunning}
            onClick={requestSync}
          >
            Sync now
          </button>
          <button type="button" onClick={lockAllTabs}>
            Lock
          </button>
        </div>
      </header>
      <div class="workspace">
        <nav class="stack" aria-label="Visits">
          {clock && (
            <VisitList
              visits={visits}
              selected={selected}
              ownEntries={ownEntries}
              clock={clock}
              onSelect={({ payload, visitId }) => openScreen(payload.memberId, visitId)}
            />
          )}
          {packages.length === 0 && <p class="muted">No visits are downloaded.</p>}
          <h4>Signed in as {session.clinicianId || session.deviceId}</h4>
          <button type="button" class="visit" aria-current={!selected} onClick={() => openScreen()}>
            Recent decisions
          </button>
          <Form
            key={pendingCount === 0}
            onSubmit={() => confirm("Erase this tablet's packages and token?") && signOut(session)}
          >
            <button type="submit">Sign out and erase</button>
          </Form>
          {!props.isStoragePersistent && (
            <small role="status">
              Not safe for long offline work: the browser may delete unsent decisions when storage
              runs low. Install this app from the browser's menu to prevent that.
            </small>
          )}
        </nav>
        <main class="stack" ref={main}>
          {selected && clock ? (
            <PackageView
              key={adviceOpenCount}
              session={session}
              lastDownload={download.clock}
              payload={selected.payload}
              ownEntries={ownEntries}
              clock={clock}
              drafts={drafts}
              onDraftChange={saveDraft}
              onQueued={requestSync}
            />
          ) : (
            <DecisionHistory state={state} onOpenMember={openAdvice} />
          )}
          <NoticeTray>
            {props.warnings}
            <SyncWarnings
              state={state}
              syncStatus={syncStatus}
              invalidCount={(download?.packages.length ?? 0) - props.packages.length}
            />
            <UnreadNotices state={state} onOpenMember={openAdvice} onRead={requestSync} />
            {orphanedDrafts.map((draft) => (
              <OrphanedDraft
                key={draft.recommendationId}
                draft={draft}
                onDiscard={() => saveDraft(draft.recommendationId)}
              />
            ))}
            {orphanedFindingDrafts.map((draft) => (
              <OrphanedFindingDraft
                key={draft.packageId}
                draft={draft}
                onDiscard={() => discardFindingDraft(draft)}
              />
            ))}
          </NoticeTray>
        </main>
      </div>
    </>
  );
}
