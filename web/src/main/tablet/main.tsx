import { render } from "preact";
import { Notice, Panel } from "../shared/components";
import { formatCount } from "../shared/format";
import { takeSignInLink } from "../shared/signInLinks";
import { verifyEntry, verifyManifest } from "./bundles";
import { listPending } from "./outbox";
import { type MemberPackage, verifyPackage } from "./packages";
import type { Credentials } from "./protocol";
import { SignInForm } from "./SignInForm";
import { SyncScheduler, type SyncStatus } from "./scheduler";
import { loadState, subscribeToState, type TabletState } from "./storage";
import { signIn, syncTablet } from "./sync";
import { LinkError } from "./transport";
import { Workspace } from "./Workspace";
import "./tablet.css";

let view: { state: TabletState | null; packages: MemberPackage[] } | undefined;
let syncStatus: SyncStatus = { isRunning: false, failure: null };
let loadCount = 0;
let linkWarning = "";
const warnings = new Set<string>();

const scheduler = new SyncScheduler(syncTablet, (status) => {
  // The previous failure stays on screen during a retry, so that the layout does not jump.
  syncStatus = status.isRunning ? { ...syncStatus, isRunning: true } : status;
  renderApp();
});

function SignInPage({ state }: { state?: TabletState | null }) {
  const pendingCount = state ? listPending(state.outbox).length : 0;
  return (
    <main class="sign-in stack">
      {[...warnings].map((warning) => (
        <Notice key={warning} tone="warning">
          {warning}
        </Notice>
      ))}
      <Panel title="Cireda Ledger tablet">
        {state?.wasReassigned && (
          <Notice tone="warning">
            This tablet was signed out, because {state.deviceId} now belongs to another clinician.
            Its decisions were sent; any that could not be applied are saved for review.
          </Notice>
        )}
        {state && pendingCount > 0 && (
          <Notice tone="info">
            Kept until {state.deviceId} signs in again:{" "}
            {formatCount(pendingCount, "unsent decision")}.
          </Notice>
        )}
        <SignInForm deviceId={state?.deviceId} onSignIn={signInAndSync} />
      </Panel>
    </main>
  );
}

function renderApp(): void {
  render(
    view?.state?.token ? (
      <Workspace
        key={JSON.stringify([view.state.deviceId, view.state.clinicianId])}
        state={view.state}
        packages={view.packages}
        syncStatus={syncStatus}
        warnings={[...warnings]}
        requestSync={() => scheduler.requestSync()}
        onSignIn={signInAndSync}
      />
    ) : (
      (view || warnings.size > 0) && <SignInPage state={view?.state} />
    ),
    document.body,
  );
}

function showWarning(message: string): void {
  warnings.add(message);
  renderApp();
}

/** Returns those that pass. */
async function verifyStoredPackages({ packages, bundleHeader, keys, deviceId }: TabletState) {
  const manifest =
    bundleHeader && (await verifyManifest(bundleHeader, keys, deviceId).catch(() => null));
  const outcomes = await Promise.allSettled(
    packages.map(({ signed }) =>
      "protected" in signed
        ? verifyPackage(signed, keys, deviceId)
        : manifest && verifyEntry(signed, manifest),
    ),
  );
  return outcomes.flatMap((outcome) => (outcome.status === "fulfilled" && outcome.value) || []);
}

async function loadView(): Promise<void> {
  const loadNumber = ++loadCount;
  const state = await loadState();
  const packages = state ? await verifyStoredPackages(state) : [];
  // An earlier load can finish after a later one.
  if (loadNumber === loadCount) {
    view = { state, packages };
    renderApp();
  }
}

async function signInAndSync(credentials: Credentials): Promise<void> {
  await signIn(credentials);
  warnings.delete(linkWarning);
  scheduler.requestSync();
  // Persistent storage keeps the browser from evicting the outbox when the disk is low.
  void navigator.storage.persist();
}

async function signInFromFragment(): Promise<void> {
  await takeSignInLink()
    .then(async (credentials) => credentials && signInAndSync(credentials))
    .catch((failure: Error) => {
      warnings.delete(linkWarning);
      // The warning outlasts an outage, because the earlier clinician is still signed in.
      const cause =
        failure instanceof LinkError
          ? "The connection failed; open the link again."
          : failure.message;
      linkWarning = `The sign-in link was not used. ${cause}`;
      showWarning(linkWarning);
    });
}

async function registerServiceWorker(): Promise<void> {
  try {
    await navigator.serviceWorker.register("service-worker.js", { scope: "../tablet" });
  } catch {
    if (!navigator.serviceWorker?.controller) {
      showWarning(
        "This page cannot be reloaded offline: the browser refused its service worker, usually because it does not trust the server's certificate. Import the cluster's ca.pem as a trusted authority and reload. Decisions are still saved on this tablet.",
      );
    }
  }
}

addEventListener("unhandledrejection", (event) =>
  showWarning(event.reason?.message ?? String(event.reason)),
);
addEventListener("hashchange", signInFromFragment);
addEventListener("online", () => scheduler.requestSync());
subscribeToState((wasCleared) => {
  if (wasCleared && view?.state) {
    const lostText = formatCount(listPending(view.state.outbox).length, "unsent decision");
    showWarning(`The browser's data was cleared, with ${lostText}. Sign in and repeat any.`);
  }
  loadView().catch((failure: Error) => showWarning(failure.message));
});
void registerServiceWorker();
void loadView();
void signInFromFragment().finally(() => scheduler.requestSync());
