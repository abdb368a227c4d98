// Started by benchmarks/time-browser. It prints timings, and asserts none.
import assert from "node:assert/strict";
import { describe, type TestContext, test } from "node:test";
import { type Browser, chromium, type Page } from "playwright-core";
import { createCaseload } from "./caseload";
import { issueSignInFragment, LAUNCH_OPTIONS, TABLET_URL } from "./demo";
import { clickButton, openPage, waitForSync } from "./pages";
import { editState } from "./passphrase";

const MEMBER_COUNT = 20;
const ACTION_COUNT = 200;
const SYNC_COUNT = Number(process.env.CIREDA_SYNC_COUNT);
const LINKS: Record<string, { dropSeconds: number }> = JSON.parse(process.env.CIREDA_LINKS ?? "{}");

/** Returns a tablet at `host` with one synced decision, and the other members that it holds. */
async function openTablet(context: TestContext, browser: Browser, host: string) {
  const { id, api, callApi, getTime } = await createCaseload(context, browser, [1]);
  const others = [];
  while (others.length < MEMBER_COUNT - 1) {
    others.push(await createCaseload(context, browser, [3]));
  }
  await callApi("/v1/visits", {
    visits: others.map((other) => ({
      visitId: `${id}/${other.id}`,
      clinicianId: id,
      memberId: other.id,
      start: getTime(2),
    })),
  });
  const url = new URL(TABLET_URL);
  url.hostname = host;
  url.hash = await issueSignInFragment(api, "device", id);
  const tablet = await openPage(context, browser, url);
  const card = tablet.getByRole("article", { name: "metformin-renal" });
  await clickButton(card, "Accept");
  await waitForSync(tablet, () => clickButton(card, "Confirm"));
  await tablet.evaluate(async () => void (await navigator.serviceWorker.ready));
  return { tablet, others };
}

function queueActions(tablet: Page): Promise<void> {
  return editState(tablet, ({ outboxes: [outbox] }) => {
    const last = outbox?.entries.at(-1);
    assert(outbox && last);
    outbox.entries = Array.from({ length: ACTION_COUNT }, () => ({
      ...last,
      result: undefined,
      sealedAction: undefined,
      action: { ...last.action, sequence: ++outbox.lastSequence },
    }));
  });
}

/** Times a sync on a new connection, from the click until its verdicts and packages are shown. */
async function timeSync(tablet: Page) {
  await tablet.evaluate(
    "chrome.benchmarking.closeConnections(); performance.clearResourceTimings()",
  );
  const startMs = performance.now();
  await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
  const shownMs = performance.now() - startMs;
  const requests = await tablet.evaluate(() =>
    (performance.getEntriesByType("resource") as PerformanceResourceTiming[])
      .filter(({ name }) => !name.endsWith("/news"))
      .map(({ duration, encodedBodySize, nextHopProtocol }) => ({
        duration,
        encodedBodySize,
        nextHopProtocol,
      })),
  );
  return {
    shownMs,
    networkMs: requests.reduce((sum, { duration }) => sum + duration, 0),
    replyBytes: requests.reduce((sum, { encodedBodySize }) => sum + encodedBodySize, 0),
    requestCount: requests.length,
    protocol: requests[0]?.nextHopProtocol,
  };
}

function formatRange(values: number[]): string {
  const sorted = values.map(Math.round).sort((first, second) => first - second);
  return `${sorted[sorted.length >> 1]} (${sorted[0]} to ${sorted.at(-1)})`;
}

describe("median and range of a sync in Chromium", { concurrency: true }, () => {
  for (const [index, [name, { dropSeconds }]] of Object.entries(LINKS).entries()) {
    if (dropSeconds > 0) {
      continue;
    }
    test(name, async (context) => {
      const host = `198.18.0.${index + 1}`;
      // Chromium follows Alt-Svc only with a public certificate authority.
      const options =
        process.env.CIREDA_HTTP3 === "true"
          ? [
              ...LAUNCH_OPTIONS.args.filter((option) => option !== "--disable-quic"),
              `--origin-to-force-quic-on=${host}:${TABLET_URL.port}`,
            ]
          : LAUNCH_OPTIONS.args;
      const browser = await chromium.launch({
        ...LAUNCH_OPTIONS,
        args: [...options, "--enable-benchmarking", "--enable-net-benchmarking"],
      });
      const { tablet, others } = await openTablet(context, browser, host);
      context.after(() => browser.close());
      const syncs = [];
      while (syncs.length < SYNC_COUNT) {
        const revision = syncs.length + 2;
        await Promise.all(others.map((other) => other.sendEgfr(revision, 24 - revision / 100)));
        await queueActions(tablet);
        syncs.push(await timeSync(tablet));
      }
      context.diagnostic(`${name} protocol: ${[...new Set(syncs.map((sync) => sync.protocol))]}`);
      for (const field of ["networkMs", "shownMs", "replyBytes", "requestCount"] as const) {
        context.diagnostic(`${name} ${field}: ${formatRange(syncs.map((sync) => sync[field]))}`);
      }
    });
  }
});
