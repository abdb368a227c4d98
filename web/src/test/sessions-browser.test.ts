// Started by TabletAppSessionTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import type { LegacyState } from "../main/tablet/legacy";
import type { ActiveState } from "../main/tablet/state";
import { HOUR_MS, openCaseload, openDecided } from "./caseload";
import { launchBrowser, saveScreenshot, startTabletLink } from "./demo";
import { expectKnownIssue } from "./knownIssue";
import {
  clearSiteData,
  clickButton,
  dumpStorage,
  signOut,
  waitForText,
  waitUntilIdle,
} from "./pages";
import { readState } from "./passphrase";

const PATIENT_DATA = /Berger|etformin|Called the prescriber/;

const browser = await launchBrowser();
after(() => browser.close());

/** Rewrites the database in the format of release 0.3.0. */
async function downgradeDatabase(tablet: Page, isSignedOut = false): Promise<void> {
  const { session, outboxes } = (await readState(tablet)) as ActiveState;
  const { deviceId, token, clinicianId, worksOffline, download } = session;
  const entries = outboxes.flatMap((outbox) =>
    outbox.entries.map(({ action, memberName, summary }) => ({
      action,
      memberName,
      summary,
      isHidden: isSignedOut,
      decidedBy: clinicianId,
    })),
  );
  const legacy: LegacyState = {
    ...download,
    bundleHeader: Object.values(download?.bundleHeaders ?? {})[0],
    packages: download?.packages.map(({ headerId: _id, contentTag: _tag, ...stored }) => stored),
    deviceId,
    token: isSignedOut ? "" : token,
    clinicianId,
    worksOffline,
    lastDownload: download?.clock,
    outbox: { lastSequence: entries.length, entries },
  };
  const appUrl = tablet.url();
  await tablet.goto(new URL("/health", appUrl).href);
  await tablet.evaluate(async (record) => {
    indexedDB.deleteDatabase("cireda-tablet");
    const request = indexedDB.open("cireda-tablet", 1);
    request.onupgradeneeded = () => request.result.createObjectStore("state").put(record, "tablet");
    await new Promise((resolve) => request.addEventListener("success", resolve));
    request.result.close();
  }, legacy as object);
  await tablet.goto(appUrl);
}

describe("the tablet's session", { concurrency: 4 }, () => {
  test("a revocation erases patients, and an unsent decision keeps its author", async (context) => {
    const { tablet, link, callApi, signIn, id } = await openDecided(context, browser, true);
    await callApi("/v1/credentials/revocations", { kind: "device", id });
    await clickButton(tablet, "Go online");
    await waitForText(tablet, "This tablet needs a new token");
    assert.doesNotMatch(await tablet.content(), PATIENT_DATA);
    const requestedUrls: string[] = [];
    tablet.on("request", (request) => requestedUrls.push(request.url()));
    link.setConnected(false);
    await tablet.reload();
    await waitForText(tablet, "This tablet needs a new token");
    await saveScreenshot(tablet, "tablet-revoked");
    assert.doesNotMatch(await dumpStorage(tablet), PATIENT_DATA);

    link.setConnected(true);
    await signIn(`${id}-b`, `${id}-2`);
    await waitForText(tablet, "Nothing to send");
    assert.doesNotMatch((await tablet.content()) + (await dumpStorage(tablet)), PATIENT_DATA);
    assert(
      !requestedUrls.some((url) => url.includes(`/devices/${id}/`)),
      "the refused token was retried",
    );
    const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
    assert.deepEqual(
      actions.map(({ deviceId, clinicianId, outcome, note }) => [
        deviceId,
        clinicianId,
        outcome,
        note,
      ]),
      [[id, id, "applied", "Called the prescriber"]],
    );
  });

  for (const isRevoked of [false, true]) {
    test(`release 0.3.0's unsent decision is sent after the upgrade${isRevoked ? " and a handover" : ""}`, async (context) => {
      const { tablet, callApi, signIn, id } = await openDecided(context, browser, true);
      await downgradeDatabase(tablet);
      await waitForText(tablet, "Accepted, waiting to sync");
      if (isRevoked) {
        await callApi("/v1/credentials/revocations", { kind: "device", id });
      }
      await clickButton(tablet, "Go online");
      if (isRevoked) {
        await waitForText(tablet, "1 unsent decision");
        await signIn(`${id}-b`);
      }
      await waitForText(tablet, "Nothing to send");
      const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
      assert.deepEqual(
        actions.map(({ clinicianId, outcome }) => [clinicianId, outcome]),
        [[id, "applied"]],
      );
    });
  }

  test("a note that release 0.3.0 hid is encrypted without a sign-in, and still sent", async (context) => {
    const { tablet, callApi, signIn, id } = await openDecided(context, browser, true);
    await Promise.all([
      tablet.waitForResponse("**/v1/sealing-key"),
      downgradeDatabase(tablet, true),
    ]);
    await waitUntilIdle(tablet);
    assert.doesNotMatch(await dumpStorage(tablet), PATIENT_DATA);
    await signIn(`${id}-b`);
    await waitForText(tablet, "Nothing to send");
    const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
    assert.deepEqual(
      actions.map(({ clinicianId, note }) => [clinicianId, note]),
      [[id, "Called the prescriber"]],
    );
  });

  test(
    "a decision that release 0.3.0 hid is sent under another device id",
    expectKnownIssue("RD5", "the saved actions", async (context) => {
      const { tablet, callApi, signIn, id } = await openDecided(context, browser, true);
      await downgradeDatabase(tablet, true);
      await signIn(`${id}-b`, `${id}-b`);
      await waitForText(tablet, /Nothing to send|Not sent: 1 earlier decision/);
      const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
      assert.equal(actions.length, 1, "the saved actions");
    }),
  );

  test("the app on another port of the host reports no cleared data", async (context) => {
    const { tablet } = await openDecided(context, browser, true);
    await tablet.goto((await startTabletLink(context)).url.href);
    await tablet.getByLabel("Device token").waitFor();
    assert.doesNotMatch(await tablet.locator("body").innerText(), /was cleared/);
  });

  test("a link that replaces a session ends the token of the earlier link", async (context) => {
    const { tablet, callApi, registerDevice, signIn, id } = await openCaseload(context, browser);
    const { token } = await registerDevice(`${id}-b`, `${id}-2`);
    const link = `${tablet.url()}#device=${id}-2&token=${token}`;
    await tablet.goto(link);
    await waitForText(tablet, `Signed in as ${id}-b`);

    await Promise.all([tablet.waitForResponse("**/v1/session/revocation"), signIn(id)]);
    await assert.rejects(callApi(`/v1/devices/${id}-2/sync`, {}, { token }), /unauthenticated/);
    await tablet.goto(link);
    await waitForText(tablet, "The link ended with a sign-out");
  });

  test("long-expired packages are erased offline", async (context) => {
    const { tablet, link } = await openCaseload(context, browser);
    link.setConnected(false);
    await tablet.clock.setFixedTime(Date.now() + 30 * 24 * HOUR_MS);
    await tablet.reload();
    await waitForText(tablet, "Nothing downloaded");
    assert.doesNotMatch((await tablet.content()) + (await dumpStorage(tablet)), PATIENT_DATA);
  });

  test("a sign-out leaves no readable name, note or token", async (context) => {
    const { tablet, splitMember } = await openDecided(context, browser);
    await splitMember("lab");
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "Package recalled");
    await signOut(tablet);
    const stored = await dumpStorage(tablet);
    assert.doesNotMatch(stored, PATIENT_DATA);
    assert.doesNotMatch(stored, /storageKey|"device\./);
  });

  test("a returning clinician gets their history and draft, and nobody else does", async (context) => {
    const { tablet, card, signIn, id } = await openDecided(context, browser);
    await clickButton(card, "Dismiss");
    await card.getByLabel("Reason").fill("Unfinished");
    await signOut(tablet);
    await signIn(`${id}-b`);
    await waitForText(tablet, "You have made no decisions");
    assert.doesNotMatch((await tablet.content()) + (await dumpStorage(tablet)), /Unfinished/);
    await signIn(id);
    assert.equal(await card.getByLabel("Reason").inputValue(), "Unfinished");
    await clickButton(tablet, "Recent decisions");
    await waitForText(tablet, "Note: Called the prescriber");
  });

  test("a reload keeps the selected visit and a typed reason", async (context) => {
    const { tablet, card } = await openCaseload(context, browser, [2, 30]);
    // A selection ends at midnight. While the clock is being installed, the app can read 1970.
    await tablet.clock.setFixedTime(Date.now());
    await tablet.reload();
    const secondVisit = tablet.getByRole("navigation").getByRole("button").nth(1);
    await secondVisit.click();
    await clickButton(card, "Dismiss");
    await card.locator("input[name=overrideReason]:focus").waitFor();
    await tablet.keyboard.type("Nephrology agrees");
    // Writes are ordered, so the draft is stored once this one is.
    await clickButton(tablet, "Work offline");
    await waitForText(tablet, "Go online");
    await tablet.reload();
    assert.equal(await card.getByLabel("Reason").inputValue(), "Nephrology agrees");
    assert.equal(await secondVisit.getAttribute("aria-current"), "true");
  });

  test("clearing all site data ends the session and reports the loss", async (context) => {
    const { tablet, card, signIn, id } = await openDecided(context, browser, true);
    await clearSiteData(tablet);
    await waitForText(tablet, "was cleared, with 1 unsent decision");
    assert.doesNotMatch(await tablet.content(), PATIENT_DATA);
    await signIn(id);
    await card.waitFor();
  });

  test("a closed database connection loses nothing", async (context) => {
    const { tablet, card } = await openDecided(context, browser, true);
    await tablet.evaluate(() => {
      const { transaction } = IDBDatabase.prototype;
      IDBDatabase.prototype.transaction = function (this: IDBDatabase, ...args) {
        const started = transaction.apply(this, args as Parameters<typeof transaction>);
        this.close();
        return started;
      };
    });
    await clickButton(card, "Defer");
    await clickButton(card, "Confirm");
    await waitForText(tablet, "2 decisions to send");
  });

  test("an intermediary's 401 or 403 is retried and erases nothing", async (context) => {
    const { tablet, card } = await openDecided(context, browser, true);
    const statuses = [401, 403];
    await tablet.route("**/sync", (route) => {
      const status = statuses.shift();
      return status
        ? route.fulfill({ status, json: { code: "unauthenticated" } })
        : route.continue();
    });
    await clickButton(tablet, "Go online");
    await waitForText(card, "Last accepted");
  });

  test("a deleted cache is repaired by the next sync", async (context) => {
    const { tablet, card, link } = await openCaseload(context, browser);
    await tablet.evaluate(() => caches.delete("cireda-tablet"));
    await clickButton(tablet, "Sync now");
    await tablet.evaluate(() =>
      setInterval(
        async () => document.body.toggleAttribute("data-cached", !!(await caches.match("app.js"))),
        100,
      ),
    );
    await tablet.locator("body[data-cached]").waitFor();
    link.setConnected(false);
    await tablet.reload();
    await card.waitFor();
  });

  test("the app is installable, and says when its storage may be evicted", async (context) => {
    const { tablet } = await openCaseload(context, browser);
    // Chromium refuses persistence to a new profile.
    await waitForText(tablet, "Not safe for long offline work");
    const session = await tablet.context().newCDPSession(tablet);
    const { errors, data = "{}" } = await session.send("Page.getAppManifest");
    assert.deepEqual([errors, JSON.parse(data).display], [[], "standalone"]);
  });

  test("packages verify in a browser whose WebCrypto has no Ed25519", async (context) => {
    const { tablet } = await openCaseload(context, browser);
    await tablet.addInitScript(() => {
      SubtleCrypto.prototype.importKey = () => Promise.reject(new Error("Unrecognized name"));
    });
    await tablet.reload();
    await waitForText(tablet, "Signature verified");
  });

  test("the app opens on the current visit, and shows no technical text", async (context) => {
    const { tablet, card, sendEgfr, id } = await openCaseload(context, browser, [-11, 1]);
    const currentVisit = tablet.getByRole("navigation").getByRole("button").nth(1);
    assert.equal(await currentVisit.getAttribute("aria-current"), "true");
    await sendEgfr(20270105120000, 19);
    await clickButton(tablet, "Sync now");
    await waitForText(card, "19 mL/min/1.73 m2");
    await clickButton(card, "Accept");
    await clickButton(card, "Confirm");
    await waitForText(card, "Last accepted on this tablet");
    await tablet.route("**/sync", (route) =>
      route.fulfill({
        status: 503,
        contentType: "application/problem+json",
        json: { status: 503, code: "notReady", detail: "GET /v1/status says why" },
      }),
    );
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "Not synced");
    assert.doesNotMatch(
      await tablet.getByRole("main").innerText(),
      new RegExp(`revision|/v1/|[{}]|on ${id}`),
    );
  });
});
