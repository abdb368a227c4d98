import { render } from "preact";
import { Notice } from "../shared/components";
import { setReaderDevice } from "../shared/format";
import { retryRequest } from "../shared/http";
import { NoticeTray } from "../shared/NoticeTray";
import { sendPendingRevocations, takeSignInLink } from "../shared/signInLinks";
import { takeProviderRedirect } from "../shared/singleSignOn";
import { findExpiredOutbox } from "./expiry";
import { watchIdleTime } from "./idleLock";
import { listUploadable } from "./lockedSync";
import { NewsListener } from "./news";
import { prepareOfflineStart } from "./offline";
import { NewPassphraseForm } from "./PassphraseForms";
import type { MemberPackage } from "./packages";
import type { Credentials } from "./protocol";
import { SignInPage } from "./SignInPage";
import { SyncScheduler, type SyncStatus } from "./scheduler";
import {
  type AcceptedCredentials,
  choosePassphrase,
  signIn,
  unlockSession,
  unlockWithPasskey,
} from "./signIn";
import { countUnsent, isActive, type TabletState } from "./state";
import { setPassphraseKey, watchState } from "./storage";
import { verifyStoredPackages } from "./storedPackages";
import { syncTablet } from "./sync";
import { guardMovedButtons } from "./tapGuard";
import { LinkError } from "./transport";
import { Workspace } from "./Workspace";
import "./tablet.css";

/** In session storage while a sign-in awaits its passphrase, because a reload discards it. */
const UNFINISHED_SIGN_IN_KEY = "cireda-tablet-unfinished-sign-in";

/** Undefined while the stored state is unknown. */
let view: { state: TabletState; packages: MemberPackage[] } | undefined;
/** A sign-in that awaits its passphrase. */
let accepted: AcceptedCredentials | undefined;
let viewUpdate = Promise.resolve();
let syncStatus: SyncStatus = { isRunning: false, failure: null };
let isStoragePersistent = true;
const warnings = new Map<"link" | "offline" | "storage" | "error", string | undefined>();

const scheduler = new SyncScheduler(syncTablet, (status) => {
  // The previous failure stays on screen during a retry.
  syncStatus = status.isRunning ? { ...syncStatus, isRunning: true } : status;
  if (!status.isRunning) {
    void checkOfflineSafety();
  }
  renderApp();
});

const news = new NewsListener(() => scheduler.requestSync(), renderApp);

function App() {
  const notices = [...warnings].map(
    ([topic, text]) =>
      text && (
        <Notice key={topic} tone="warning">
          {text}
        </Notice>
      ),
  );
  if (!view) {
    return <main class="sign-in stack">{notices}</main>;
  }
  const { state, packages } = view;
  const { session } = state;
  const unencrypted = session.status === "active" && !session.dataKey ? session : undefined;
  const owner = accepted?.keys ?? unencrypted;
  if (owner) {
    return (
      <main class="sign-in stack">
        <NoticeTray>{notices}</NoticeTray>
        <NewPassphraseForm
          key={accepted?.token}
          clinicianId={owner.clinicianId}
          onSubmit={completeSignIn}
          onCancel={accepted && cancelSignIn}
        />
      </main>
    );
  }
  return session.status === "active" ? (
    <Workspace
      key={JSON.stringify([session.deviceId, session.clinicianId])}
      state={{ ...state, session }}
      packages={packages}
      syncStatus={syncStatus}
      areAlertsInterrupted={news.isInterrupted}
      warnings={notices}
      isStoragePersistent={isStoragePersistent}
      requestSync={() => scheduler.requestSync()}
    />
  ) : (
    <SignInPage
      session={session}
      hasExpired={!!findExpiredOutbox(state)}
      unsentCount={countUnsent(state)}
      uploadableCount={state.outboxes.flatMap((outbox) => listUploadable(state, outbox)).length}
      warnings={notices}
      unlocking={{
        passkey: state.vaults[0]?.passkey,
        onUnlock: (...values) => unlockSession(...values).then(() => scheduler.requestSync()),
        onPasskey: (passkey) => unlockWithPasskey(passkey).then(() => scheduler.requestSync()),
      }}
      onSignIn={signInAndSync}
    />
  );
}

function renderApp(): void {
  setReaderDevice(view?.state.session.deviceId);
  render(<App />, document.body);
}

function setWarning(...[topic, text]: Parameters<typeof warnings.set>): void {
  warnings.set(topic, text);
  renderApp();
}

/** Shows states in the order of their writes, however long each verification takes. */
function showState(state?: TabletState, storageWarning?: string): Promise<void> {
  const updateView = async () => {
    if (view && isActive(view.state) && state && !isActive(state)) {
      scheduler.requestSync();
    }
    view = state && {
      state,
      packages: isActive(state) ? await verifyStoredPackages(state.session) : [],
    };
    setWarning("storage", storageWarning);
    news.setSession(state && isActive(state) ? state.session : undefined);
  };
  viewUpdate = viewUpdate.then(updateView, updateView);
  return viewUpdate;
}

async function checkOfflineSafety(): Promise<void> {
  setWarning("offline", await prepareOfflineStart());
  if (view && isActive(view.state)) {
    // Persistent storage keeps the browser from evicting the outbox when the disk is low.
    isStoragePersistent = await navigator.storage.persist();
    renderApp();
  }
}

function setAccepted(credentials?: AcceptedCredentials): void {
  accepted = credentials;
  sessionStorage.setItem(UNFINISHED_SIGN_IN_KEY, credentials ? "true" : "");
}

function discardUnfinishedSignIn(): void {
  if (sessionStorage.getItem(UNFINISHED_SIGN_IN_KEY)) {
    setAccepted(undefined);
    setWarning(
      "link",
      "The sign-in ended before a passphrase was chosen. Sign in again, with a new link if you used one.",
    );
  }
}

function cancelSignIn(): void {
  setAccepted(undefined);
  renderApp();
}

async function completeSignIn(passphrase: string): Promise<void> {
  const completed = accepted;
  await choosePassphrase(passphrase, completed);
  setAccepted(accepted === completed ? undefined : accepted);
  renderApp();
  scheduler.requestSync();
}

async function signInAndSync(credentials: Credentials): Promise<void> {
  setAccepted(await signIn(credentials));
  warnings.delete("error");
  setWarning("link", undefined);
  scheduler.requestSync();
}

async function signInFromLink(): Promise<void> {
  try {
    const credentials = await takeSignInLink();
    if (credentials) {
      // The link's code is spent, so opening it again would not help.
      await retryRequest(() => signInAndSync(credentials));
    }
  } catch (failure) {
    // The warning outlasts an outage, because the earlier clinician may still be signed in.
    const cause =
      failure instanceof LinkError
        ? "The connection failed; ask for a new link."
        : (failure as Error).message;
    setWarning("link", `The sign-in link was not used. ${cause}`);
  }
}

async function signInFromProvider(): Promise<void> {
  const issued = await takeProviderRedirect();
  if (issued) {
    await retryRequest(() => signInAndSync({ deviceId: issued.id, token: issued.token }));
  }
}

addEventListener("unhandledrejection", ({ reason }) =>
  setWarning("error", reason?.message ?? String(reason)),
);
addEventListener("hashchange", signInFromLink);
addEventListener("online", () => {
  scheduler.requestSync();
  void sendPendingRevocations();
});
watchIdleTime(() => {
  discardUnfinishedSignIn();
  void setPassphraseKey();
});
guardMovedButtons();
discardUnfinishedSignIn();
watchState({ onChange: showState, onUnavailable: (message) => void showState(undefined, message) });
void sendPendingRevocations();
signInFromProvider().catch((failure) => setWarning("link", failure.message));
void signInFromLink().finally(() => scheduler.requestSync());
