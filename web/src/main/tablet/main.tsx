import { render } from "preact";
import { Field, Form, Notice, Panel } from "../shared/components";
import { takeSignInFragment } from "../shared/http";
import { type MemberPackage, verifyPackage } from "./packages";
import { SyncScheduler, type SyncStatus } from "./scheduler";
import { loadState, signIn, subscribeToState, type TabletState } from "./storage";
import { syncTablet } from "./sync";
import { Workspace } from "./Workspace";
import "./tablet.css";

let view: { state: TabletState | null; packages: MemberPackage[] } | undefined;
let syncStatus: SyncStatus = { isRunning: false, failure: null };
let loadCount = 0;
const warnings = new Set<string>();

const scheduler = new SyncScheduler(syncTablet, (status) => {
  // The previous failure stays on screen during a retry, so that the layout does not jump.
  syncStatus = status.isRunning ? { ...syncStatus, isRunning: true } : status;
  renderApp();
});

function SignInForm() {
  return (
    <main class="sign-in stack">
      {[...warnings].map((warning) => (
        <Notice key={warning} tone="warning">
          {warning}
        </Notice>
      ))}
      <Panel title="Cireda Ledger tablet">
        <Form
          layout="stack"
          onSubmit={({ getText }) => signInAndSync(getText("deviceId"), getText("token"))}
        >
          <Field label="Device id" name="deviceId" required />
          <Field label="Device token" name="token" type="password" required />
          <button type="submit" class="primary">
            Sign in
          </button>
        </Form>
      </Panel>
    </main>
  );
}

function renderApp(): void {
  render(
    view?.state ? (
      <Workspace
        key={view.state.deviceId}
        state={view.state}
        packages={view.packages}
        syncStatus={syncStatus}
        warnings={[...warnings]}
        requestSync={() => scheduler.requestSync()}
      />
    ) : (
      (view || warnings.size > 0) && <SignInForm />
    ),
    document.body,
  );
}

function showWarning(message: string): void {
  warnings.add(message);
  renderApp();
}

async function loadView(): Promise<void> {
  const loadNumber = ++loadCount;
  const state = await loadState();
  const outcomes = await Promise.allSettled(
    state?.packages.map(({ signed }) => verifyPackage(signed, state.keys, state.deviceId)) ?? [],
  );
  const getVisitTime = (payload: MemberPackage) => Date.parse(payload.visits[0]?.start ?? "");
  const packages = outcomes
    .flatMap((outcome) => (outcome.status === "fulfilled" ? [outcome.value] : []))
    .sort((a, b) => getVisitTime(a) - getVisitTime(b));
  // An earlier load can finish after a later one.
  if (loadNumber === loadCount) {
    view = { state, packages };
    renderApp();
  }
}

async function signInAndSync(deviceId: string, token: string): Promise<void> {
  await signIn(deviceId, token);
  scheduler.requestSync();
  // Persistent storage keeps the browser from evicting the outbox when the disk is low.
  void navigator.storage.persist();
}

async function signInFromFragment(): Promise<void> {
  const credentials = takeSignInFragment();
  if (credentials) {
    await signInAndSync(credentials.deviceId, credentials.token);
  }
}

async function registerServiceWorker(): Promise<void> {
  try {
    await navigator.serviceWorker.register("service-worker.js");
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
subscribeToState(loadView);
void registerServiceWorker();
void signInFromFragment().finally(() => {
  scheduler.requestSync();
  return loadView();
});
