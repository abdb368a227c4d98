// Started by TabletAppLockTest in the cli module.
import assert from "node:assert/strict";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, describe, type TestContext, test } from "node:test";
import { chromium, type Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { createCaseload, openCaseload, openDecided } from "./caseload";
import { expireDevice, recordDecision } from "./cluster";
import {
  CONSOLE_URL,
  issueSignInFragment,
  LAUNCH_OPTIONS,
  launchBrowser,
  saveScreenshot,
  TABLET_URL,
} from "./demo";
import {
  clickButton,
  dumpStorage,
  lockTablet,
  openPage,
  signOut,
  TIMEOUT_MS,
  unlockTablet,
  waitForAssertion,
  waitForSync,
  waitForText,
  waitUntilIdle,
} from "./pages";
import { PASSPHRASE, stopUnlocking, waitForState } from "./passphrase";

const NOTE = "Called the prescriber";

const browser = await launchBrowser();
after(() => browser.close());

async function choosePassphrase(tablet: Page, passphrase: string): Promise<void> {
  await tablet.getByLabel("New passphrase").fill(passphrase);
  await tablet.getByLabel("Repeat it").fill(passphrase);
  await clickButton(tablet, "Continue");
}

/** Returns those of `texts` that a file under `directory` has, in either encoding of a browser. */
function findInFiles(directory: string, texts: string[]): string[] {
  const contents = readdirSync(directory, { recursive: true, withFileTypes: true })
    .filter((entry) => entry.isFile())
    .map((entry) => readFileSync(join(entry.parentPath, entry.name)));
  return texts.filter((text) =>
    contents.some(
      (content) => content.includes(text) || content.includes(Buffer.from(text, "utf16le")),
    ),
  );
}

async function openProfile(context: TestContext) {
  const directory = mkdtempSync(join(tmpdir(), "cireda-profile-"));
  const profile = await chromium.launchPersistentContext(directory, LAUNCH_OPTIONS);
  context.after(() =>
    profile.close().then(() => rmSync(directory, { recursive: true, maxRetries: 5 })),
  );
  profile.setDefaultTimeout(TIMEOUT_MS);
  return { directory, profile, page: await profile.newPage() };
}

test("no file of the profile has a name or token after a sign-out from the console", async (context) => {
  const { api, callApi, id } = await createCaseload(context, browser);
  const { token } = await callApi("/v1/users", { userId: id, role: "auditor" });
  const { directory, profile, page } = await openProfile(context);
  await page.goto(new URL(await issueSignInFragment(api, "user", id), CONSOLE_URL).href);
  await waitForText(page, "Leader");
  await page.goto(`${page.url()}#/members/${id}`);
  await page.reload();
  await waitForText(page, "Ruth Berger");
  await clickButton(page, "Sign out");
  await waitForText(page, "Cireda Ledger console");
  await profile.close();

  const texts = [`members/${id}`, "Berger", "etformin", token];
  assert.deepEqual(findInFiles(directory, texts), [`members/${id}`]);
});

describe("the tablet's lock", { concurrency: 4 }, () => {
  for (const leaveTablet of [lockTablet, signOut]) {
    test(`no file of the profile has a name, note or token after ${leaveTablet.name}`, async (context) => {
      const { api, registerDevice, id } = await createCaseload(context, browser);
      const { token } = await registerDevice(id);
      const { directory, profile, page: tablet } = await openProfile(context);
      await tablet.goto(new URL(await issueSignInFragment(api, "device", id), TABLET_URL).href);
      await choosePassphrase(tablet, "short");
      await waitForText(tablet, "at least 12 characters");
      await choosePassphrase(tablet, PASSPHRASE);
      await recordDecision(tablet, NOTE);
      await waitForText(tablet, "Last accepted");
      await leaveTablet(tablet);
      await profile.close();

      // The field name shows that the search can read the database's files.
      assert.deepEqual(findInFiles(join(directory, "Default/IndexedDB"), ["passphraseSalt"]), [
        "passphraseSalt",
      ]);
      assert.deepEqual(findInFiles(join(directory, "Default/IndexedDB"), ["etformin"]), []);
      // The app's cached script has the bare word "Metformin", as a suggested allergen.
      const advice = ["metformin", "Metformin is", "Metformin with"];
      const texts = ["Berger", ...advice, NOTE, token, PASSPHRASE];
      assert.deepEqual(findInFiles(directory, texts), []);
    });
  }

  test("an idle tablet locks, and only its passphrase unlocks it offline", async (context) => {
    const { tablet, card, link } = await openCaseload(context, browser);
    await stopUnlocking(tablet);
    link.setConnected(false);
    await tablet.clock.setFixedTime(Date.now() + 11 * 60_000);
    await waitForText(tablet, "This tablet is locked");
    assert.doesNotMatch(await tablet.content(), /Berger/);
    await tablet.reload();
    await unlockTablet(tablet, "another passphrase");
    await waitForText(tablet, "The passphrase is wrong");
    await saveScreenshot(tablet, "tablet-locked");
    await unlockTablet(tablet, PASSPHRASE);
    await card.waitFor();
  });

  async function openWithAuthenticator(context: TestContext, hasPrf: boolean) {
    const { api, id } = await createCaseload(context, browser);
    const url = new URL(await issueSignInFragment(api, "device", id), TABLET_URL);
    url.hostname = "localhost";
    const tablet = await openPage(context, browser, url);
    const card = tablet.getByRole("article", { name: "metformin-renal" });
    await card.waitFor();
    const devTools = await tablet.context().newCDPSession(tablet);
    await devTools.send("WebAuthn.enable");
    const { authenticatorId } = await devTools.send("WebAuthn.addVirtualAuthenticator", {
      options: {
        protocol: "ctap2",
        ctap2Version: "ctap2_1",
        transport: "internal",
        hasResidentKey: true,
        hasUserVerification: true,
        isUserVerified: true,
        hasPrf,
      },
    });
    await lockTablet(tablet);
    await tablet.getByLabel("Add a passkey").check();
    return { api, id, tablet, card, devTools, authenticatorId };
  }

  test("a passkey unlocks offline after verifying its user, until the next sign-in", async (context) => {
    const { api, id, tablet, card, devTools, authenticatorId } = await openWithAuthenticator(
      context,
      true,
    );
    await unlockTablet(tablet, "another passphrase");
    await waitForText(tablet, "The passphrase is wrong");
    assert.deepEqual(await devTools.send("WebAuthn.getCredentials", { authenticatorId }), {
      credentials: [],
    });
    await unlockTablet(tablet, PASSPHRASE);
    await recordDecision(tablet, NOTE);
    await waitForText(tablet, "Last accepted");

    await tablet.reload();
    await waitForText(tablet, "Use your passkey");
    await tablet.context().setOffline(true);
    await clickButton(tablet, "Use your passkey");
    await waitForText(card, "Last accepted");
    await lockTablet(tablet);
    await devTools.send("WebAuthn.setUserVerified", { authenticatorId, isUserVerified: false });
    await clickButton(tablet, "Use your passkey");
    await waitForText(tablet, "The passkey was not confirmed");
    assert.doesNotMatch(await tablet.content(), /Berger/);

    await tablet.context().setOffline(false);
    await tablet.goto(tablet.url() + (await issueSignInFragment(api, "device", id)));
    await choosePassphrase(tablet, "a replacement passphrase");
    await card.waitFor();
    await lockTablet(tablet);
    assert.doesNotMatch(await tablet.content(), /Use your passkey/);
  });

  test("a passkey that cannot encrypt is refused, and the passphrase still unlocks", async (context) => {
    const { tablet, card } = await openWithAuthenticator(context, false);
    await unlockTablet(tablet, PASSPHRASE);
    await waitForText(tablet, "This passkey cannot encrypt data");
    await tablet.getByLabel("Add a passkey").uncheck();
    await unlockTablet(tablet, PASSPHRASE);
    await card.waitFor();
  });

  test("a locked tablet uploads under the author, who can replace a forgotten passphrase", async (context) => {
    const { tablet, api, link, callApi, id } = await openCaseload(context, browser);
    const listActions = async () =>
      (await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`)).actions.map(
        ({ clinicianId, outcome, note }) => [clinicianId, outcome, note],
      );
    link.setConnected(false);
    await recordDecision(tablet, NOTE);
    await lockTablet(tablet);
    await waitForText(tablet, "1 unsent decision");
    link.setConnected(true);
    await tablet.getByText("1 unsent decision").waitFor({ state: "detached" });
    assert.deepEqual(await listActions(), [[id, "applied", NOTE]]);

    await tablet.goto(tablet.url() + (await issueSignInFragment(api, "device", id)));
    await choosePassphrase(tablet, "a replacement passphrase");
    await waitForText(tablet, "Last accepted");
    await lockTablet(tablet);
    await unlockTablet(tablet, PASSPHRASE);
    await waitForText(tablet, "The passphrase is wrong");
    await unlockTablet(tablet, "a replacement passphrase");
    await clickButton(tablet, "Recent decisions");
    await waitForText(tablet, `Note: ${NOTE}`);
    assert.deepEqual(await listActions(), [[id, "applied", NOTE]]);
  });

  test("a revocation between two polls erases an unlocked tablet", async (context) => {
    const { tablet, callApi, id } = await openCaseload(context, browser);
    await callApi("/v1/credentials/revocations", { kind: "device", id });
    await tablet.context().unroute("**/news");
    await waitForText(tablet, "This tablet needs a new token");
  });

  for (const cause of ["expiry", "reassignment"]) {
    test(`after its ${cause}, a locked tablet erases its patients and uploads`, async (context) => {
      const { tablet, link, callApi, registerDevice, id } = await openCaseload(context, browser);
      link.setConnected(false);
      await recordDecision(tablet, NOTE);
      await lockTablet(tablet);
      if (cause === "expiry") {
        await expireDevice(callApi, { deviceId: id, clinicianId: id });
      } else {
        await registerDevice(`${id}-successor`);
      }
      link.setConnected(true);
      await waitForText(
        tablet,
        cause === "expiry" ? "Its access has ended" : "assigned to another clinician",
      );
      await tablet.getByText("unsent decision").waitFor({ state: "detached" });
      assert.doesNotMatch(await dumpStorage(tablet), /Berger/);
      const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
      assert.deepEqual(
        actions.map(({ clinicianId, note }) => [clinicianId, note]),
        [[id, NOTE]],
      );
    });
  }

  test("a revocation erases a tablet that works offline once it is opened", async (context) => {
    const { tablet, callApi, id } = await openDecided(context, browser, true);
    await lockTablet(tablet);
    await waitForText(tablet, "once the tablet is unlocked and online: 1 unsent decision");
    await waitUntilIdle(tablet);
    await callApi("/v1/credentials/revocations", { kind: "device", id });
    await tablet.reload();
    await waitForText(tablet, "This tablet needs a new token");
    await waitForText(tablet, "1 unsent decision");
    assert.doesNotMatch(await dumpStorage(tablet), /Berger/);
  });

  for (const isLate of [false, true]) {
    test(`an unlock asks a reachable cluster ${isLate ? "also after its timeout" : "before it shows a patient"}`, async (context) => {
      const { tablet, callApi, id } = await openDecided(context, browser, true);
      await Promise.all([tablet.waitForResponse("**/sealed-actions"), lockTablet(tablet)]);
      await waitUntilIdle(tablet);
      await callApi("/v1/credentials/revocations", { kind: "device", id });
      const releaseLock = await tablet.evaluateHandle(
        () =>
          new Promise<() => void>((resolveHeld) => {
            void navigator.locks.request(
              "cireda-tablet",
              () => new Promise<void>((release) => resolveHeld(release)),
            );
          }),
      );
      if (isLate) {
        await unlockTablet(tablet);
        await waitForText(tablet, "Go online");
      }
      await releaseLock.evaluate((release) => release());
      if (!isLate) {
        await unlockTablet(tablet);
      }
      await waitForText(tablet, "This tablet needs a new token");
    });
  }

  test("a locked upload that the reply does not acknowledge stays unsent", async (context) => {
    const { tablet, link } = await openCaseload(context, browser);
    link.setConnected(false);
    await recordDecision(tablet, NOTE);
    const json = { systemTime: new Date().toISOString(), acknowledgedThrough: 0, recalls: [] };
    await tablet.context().route("**/sealed-actions", (route) => route.fulfill({ json }));
    const upload = tablet.waitForRequest((request) => !!request.postData()?.includes('sealed"'));
    await Promise.all([upload, lockTablet(tablet)]);
    await waitUntilIdle(tablet);
    assert.match(await tablet.locator("main").innerText(), /1 unsent decision/);
  });

  test("an action that was uploaded while locked never counts as unsent again", async (context) => {
    const { tablet, link, callApi, id } = await openCaseload(context, browser);
    link.setConnected(false);
    await recordDecision(tablet, NOTE);
    await lockTablet(tablet);
    await waitForText(tablet, "1 unsent decision");
    link.setConnected(true);
    await tablet.getByText("1 unsent decision").waitFor({ state: "detached" });
    link.setConnected(false);
    await unlockTablet(tablet);
    await waitForText(tablet, "Nothing to send");
    await lockTablet(tablet);
    await callApi("/v1/credentials/revocations", { kind: "device", id });
    link.setConnected(true);
    await waitForText(tablet, "This tablet needs a new token");
    assert.doesNotMatch(await tablet.content(), /unsent decision/);
  });

  test("a recall reaches a locked tablet, and holds at an offline unlock", async (context) => {
    const { tablet, link, card, splitMember } = await openDecided(context, browser);
    await lockTablet(tablet);
    await splitMember("lab");
    await tablet.reload();
    await waitForState(tablet, ({ session }) => "recalls" in session);
    link.setConnected(false);
    await unlockTablet(tablet);
    await waitForText(tablet, "Package recalled: Ruth Berger");
    assert.equal(await card.count(), 0);
    assert.doesNotMatch(await dumpStorage(tablet), /etformin [^"]*eGFR|eGFR[^"]* metformin/);
  });

  test("a locked tablet's recall is shown after a sign-in", async (context) => {
    const { tablet, api, id, splitMember } = await openCaseload(context, browser);
    await lockTablet(tablet);
    await splitMember("lab");
    await tablet.reload();
    await waitForState(tablet, ({ session }) => "recalls" in session);
    await tablet.goto(tablet.url() + (await issueSignInFragment(api, "device", id)));
    await tablet.getByLabel("New passphrase").fill(PASSPHRASE);
    await tablet.getByLabel("Repeat").fill(PASSPHRASE);
    await tablet.keyboard.press("Enter");
    await waitForText(tablet, "Package recalled: Ruth Berger");
  });

  for (const cause of ["an offline sign-out", "a handover"]) {
    test(`an alert is undelivered after ${cause}`, async (context) => {
      const { tablet, id, link, callApi, signIn } = await openCaseload(context, browser);
      const isDelivered = async () =>
        (
          await callApi<Schemas["WorklistPage"]>("/v1/recommendations?severity=critical")
        ).recommendations.find(({ memberId }) => memberId === id)?.delivered;
      await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
      assert.equal(await isDelivered(), true);

      if (cause === "a handover") {
        await signIn(`${id}-b`, `${id}-b`);
      } else {
        link.setConnected(false);
        await signOut(tablet);
        link.setConnected(true);
      }

      await waitForAssertion(async () => assert.equal(await isDelivered(), false));
    });
  }

  test("a revocation erases a locked tablet", async (context) => {
    const { tablet, callApi, id } = await openCaseload(context, browser);
    await lockTablet(tablet);
    assert.match(await dumpStorage(tablet), /Berger/);
    await callApi("/v1/credentials/revocations", { kind: "device", id });
    await tablet.reload();
    await waitForText(tablet, "This tablet needs a new token");
    assert.doesNotMatch(await dumpStorage(tablet), /Berger/);
  });
});

for (const isLocked of [true, false]) {
  test(`an expiry that passes offline ends the access, locked: ${isLocked}`, async (context) => {
    const { tablet, card, link, id, callApi, getTime } = await openCaseload(context, browser);
    const setExpiry = (hours: number) =>
      callApi("/v1/devices", { deviceId: id, clinicianId: id, expiresAt: getTime(hours) });
    await setExpiry(0.1);
    await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
    link.setConnected(false);
    await (isLocked ? lockTablet : stopUnlocking)(tablet);

    // Less than the idle time after which the app locks anyway.
    await tablet.clock.setFixedTime(Date.now() + 7 * 60_000);

    await waitForText(tablet, "Your access has expired");
    await waitForState(tablet, ({ outboxes }) => outboxes[0]?.accessDeadlineMs === 0);
    await tablet.clock.setFixedTime(Date.now());
    await unlockTablet(tablet);
    await tablet.getByRole("alert").getByText("Your access has expired").waitFor();
    await saveScreenshot(tablet, "tablet-expired");
    await setExpiry(2);
    link.setConnected(true);
    await tablet.evaluate(() => dispatchEvent(new Event("online")));
    await waitForState(tablet, ({ outboxes }) => !!outboxes[0]?.accessDeadlineMs);
    await unlockTablet(tablet);
    await card.waitFor();
  });
}
