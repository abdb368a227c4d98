const REPLY_TIMEOUT_MS = 60_000;

function waitForInstallation(worker: ServiceWorker): Promise<void> {
  return new Promise((resolve) =>
    worker.addEventListener(
      "statechange",
      () => ["activated", "redundant"].includes(worker.state) && resolve(),
    ),
  );
}

/** Has the service worker download any missing file of the app. Returns whether it has them all. */
async function repairCache(registration: ServiceWorkerRegistration): Promise<boolean> {
  const incoming = registration.installing ?? registration.waiting;
  if (incoming) {
    await waitForInstallation(incoming);
  }
  const { active } = registration;
  return (
    !!active &&
    new Promise((resolve) => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = ({ data }) => resolve(data);
      active.postMessage(null, [port2]);
      setTimeout(resolve, REPLY_TIMEOUT_MS, false);
    })
  );
}

/** Repairs what an offline start needs. Returns a warning if that fails. */
export async function prepareOfflineStart(): Promise<string | undefined> {
  try {
    const registration = await navigator.serviceWorker.register("service-worker.js", {
      scope: "../tablet",
    });
    return (await repairCache(registration))
      ? undefined
      : "This page cannot be reloaded offline yet, because its download is incomplete. Keep it open; each sync retries. Decisions are still saved on this tablet.";
  } catch {
    return "This page cannot be reloaded offline: the connection failed, or the browser does not trust the server's certificate. If a sync does not help, ask an administrator to install the cluster's ca.pem. Decisions are still saved on this tablet.";
  }
}
