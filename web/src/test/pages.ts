import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Locator, Page } from "playwright-core";
import { PASSPHRASE, readState, stopUnlocking, unlockAutomatically } from "./passphrase";

export const TIMEOUT_MS = 90_000;
const POLL_INTERVAL_MS = 100;

/** Opens `url` in a new profile. A script error or a CSP violation in any tab fails the test. */
export async function openPage(test: TestContext, browser: Browser, url: URL, width = 1360) {
  const context = await browser.newContext({ viewport: { width, height: 900 }, locale: "en-US" });
  const errors: string[] = [];
  await unlockAutomatically(context);
  // Most tests act on a package that has become outdated, which a signal would replace first.
  await context.route("**/news", (route) => route.abort());
  context.setDefaultTimeout(TIMEOUT_MS);
  context.on("weberror", (error) => errors.push(error.error().message));
  context.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) {
      errors.push(message.text());
    }
  });
  test.after(async () => {
    await context.close();
    assert.deepEqual(errors, []);
  });
  const page = await context.newPage();
  await page.goto(url.href);
  return page;
}

export function waitForText(scope: Page | Locator, text: string | RegExp): Promise<void> {
  return scope.getByText(text).first().waitFor();
}

export function clickButton(scope: Page | Locator, name: string): Promise<void> {
  return scope.getByRole("button", { name }).first().click();
}

/** Polls `check` while one of its assertions fails, and throws that failure after `TIMEOUT_MS`. */
export async function waitForAssertion(check: () => Promise<void>): Promise<void> {
  for (const deadlineMs = Date.now() + TIMEOUT_MS; ; await sleep(POLL_INTERVAL_MS)) {
    try {
      return await check();
    } catch (error) {
      if (!(error instanceof assert.AssertionError) || Date.now() > deadlineMs) {
        throw error;
      }
    }
  }
}

/**
 * Returns once the tablet app runs no sync and has requested none, apart from a retry after a
 * failure. The screen shows a sync's results before it ends, and a further sync may be queued.
 */
export function waitUntilIdle(tablet: Page): Promise<void> {
  return tablet.evaluate(async (lockName) => {
    // about:blank has no lock manager.
    for (let isBusy = location.protocol === "https:"; isBusy;) {
      await navigator.locks.request(lockName, () => {});
      // Timers fire in order, so a sync that the app has scheduled without a delay starts first.
      await new Promise((resolve) => setTimeout(resolve, 20));
      const { held = [], pending = [] } = await navigator.locks.query();
      isBusy = [...held, ...pending].some(({ name }) => name === lockName);
    }
  }, "cireda-tablet");
}

/** For a notice about a member outside the sync, which the cluster indexes a moment later. */
export async function syncUntilVisible(target: Locator): Promise<void> {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (!(await target.isVisible())) {
    assert(Date.now() < deadlineMs, `${target} did not appear`);
    await clickButton(target.page(), "Sync now");
    await waitUntilIdle(target.page());
  }
}

/** Returns the unlocked database and local storage as text, with byte arrays decoded as UTF-8. */
export async function dumpStorage(tablet: Page): Promise<string> {
  return JSON.stringify(
    [await readState(tablet), await tablet.evaluate(() => ({ ...localStorage }))],
    (_, value) => (value instanceof Uint8Array ? new TextDecoder().decode(value) : value),
  );
}

/** Returns once `trigger` has caused a complete sync that left nothing unsent. */
export async function waitForSync(tablet: Page, trigger: () => Promise<unknown>): Promise<void> {
  // The reply of an earlier sync must not count.
  await waitUntilIdle(tablet);
  await Promise.all([
    tablet.waitForResponse((response) => response.url().endsWith("/sync") && response.ok()),
    trigger(),
  ]);
  await tablet.getByRole("button", { name: "Sync now", disabled: false }).waitFor();
  await waitForText(tablet, "Nothing to send");
  await waitUntilIdle(tablet);
}

export async function clearSiteData(tablet: Page, storageTypes = "all"): Promise<void> {
  const session = await tablet.context().newCDPSession(tablet);
  await session.send("Storage.clearDataForOrigin", {
    origin: new URL(tablet.url()).origin,
    storageTypes,
  });
}

export async function signOut(tablet: Page): Promise<void> {
  tablet.once("dialog", (dialog) => dialog.accept());
  await clickButton(tablet, "Sign out and erase");
  await waitForText(tablet, "Cireda Ledger tablet");
}

export async function lockTablet(tablet: Page): Promise<void> {
  await stopUnlocking(tablet);
  await clickButton(tablet, "Lock");
  await waitForText(tablet, "This tablet is locked");
}

export async function unlockTablet(tablet: Page, passphrase = PASSPHRASE): Promise<void> {
  await tablet.getByLabel("Passphrase of").fill(passphrase);
  await clickButton(tablet, "Unlock");
}
