// Runs against `cireda demo`, which DemoTest in the cli module starts.
import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import {
  CONSOLE_URL,
  callAsAdmin,
  issueSignInFragment,
  launchBrowser,
  openConsole,
  openRoute,
  saveScreenshot,
  startTabletLink,
} from "./demo";
import { clickButton, openPage, waitForText, waitUntilIdle } from "./pages";
import { editState } from "./passphrase";

const MARKUP = '<img src="x" alt="injected"><b>bold</b> &amp;';

const browser = await launchBrowser();
after(() => browser.close());

/** Returns a new installation that has downloaded its packages and cached its files. */
async function openTablet(context: TestContext) {
  const link = await startTabletLink(context);
  const tablet = await openPage(context, browser, new URL("/tablet/", link.url), 1180);
  await tablet.goto(tablet.url() + (await issueSignInFragment(tablet, "device", "demo-tablet")));
  await waitForText(tablet, "Signature verified");
  await tablet.evaluate(async () => void (await navigator.serviceWorker.ready));
  await waitUntilIdle(tablet);
  assert.equal(new URL(tablet.url()).hash, "");
  return { tablet, link };
}

async function acceptRecommendation(tablet: Page, memberName: string, note: string) {
  await clickButton(tablet.getByRole("navigation"), memberName);
  const card = tablet.getByRole("article").first();
  await clickButton(card, "Accept");
  await card.getByLabel("Note").fill(note);
  await clickButton(card, "Confirm accept");
  await card.getByLabel("Note").waitFor({ state: "detached" });
}

async function listActions(page: Page, memberId: string) {
  const path = `/v1/members/${memberId}/actions`;
  const { actions } = await callAsAdmin<Schemas["ActionPage"]>(page, path);
  return actions.filter((action) => action.deviceId === "demo-tablet");
}

test("an offline decision survives a reload, and conflicts with a split", async (context) => {
  const { tablet, link } = await openTablet(context);
  link.setConnected(false);
  await acceptRecommendation(tablet, "Maria Alvarez", "Called the prescriber.");
  await tablet.reload();
  await waitForText(tablet, "Accepted, waiting to sync");
  await waitForText(tablet, "The server cannot be reached");
  await saveScreenshot(tablet, "tablet-offline");

  const page = await openConsole(context, browser, "steward", "members/demo-1");
  await waitForText(page.getByRole("article", { name: "metformin-renal" }), "riverside-lab");
  await waitForText(page, "Version 1");
  await saveScreenshot(page, "console");
  await page.getByRole("link", { name: "Split this member" }).click();
  await page.getByLabel("riverside-lab").check();
  await page.getByLabel("Target member id").fill("demo-4");
  await page.getByLabel("Reason").fill("Different people");
  await clickButton(page, "Preview");
  await waitForText(page.getByRole("region", { name: "Facts moved" }), "24 mL/min");
  await saveScreenshot(page, "split-preview");
  const previewed = await callAsAdmin<Schemas["Member"]>(page, "/v1/members/demo-4");
  assert.equal(previewed.mergedInto, "demo-1");
  await clickButton(page, "Perform split");
  await waitForText(page, "Trace of a split");
  const packageRow = page.getByRole("row").filter({ hasText: "demo-tablet" }).first();
  await waitForText(packageRow, "Awaiting the tablet's next sync");

  link.setConnected(true);
  await clickButton(tablet, "Sync now");
  await waitForText(tablet, "Conflict: your decision for Maria Alvarez was not applied");
  await waitForText(tablet, "Package recalled: Maria Alvarez");
  await tablet.getByText("Not synced").waitFor({ state: "detached" });
  await waitUntilIdle(tablet);
  assert.equal(await tablet.getByRole("article", { name: "metformin-renal" }).count(), 0);
  await saveScreenshot(tablet, "tablet");
  await clickButton(page, "Refresh");
  await waitForText(packageRow, "Removed from the tablet");
  await waitForText(page, "Called the prescriber.");

  await page.getByRole("link", { name: "before the split" }).click();
  await waitForText(page, "This is what the ledger knew");
  await page.getByRole("article", { name: "metformin-renal" }).waitFor();
});

test("tabs and installations that share a device id lose and repeat nothing", async (context) => {
  const { tablet, link } = await openTablet(context);
  const secondTab = await tablet.context().newPage();
  await secondTab.goto(tablet.url());
  await waitForText(secondTab, "Signature verified");
  link.setConnected(false);
  await Promise.all([
    acceptRecommendation(tablet, "Walter Nguyen", "tab 1"),
    acceptRecommendation(secondTab, "Walter Nguyen", "tab 2"),
  ]);
  await waitForText(tablet, "2 decisions to send");
  tablet.once("dialog", (dialog) => dialog.accept());
  await clickButton(tablet, "Sign out and erase");
  await waitForText(tablet, "has unsent decisions");

  const other = await openTablet(context);
  await acceptRecommendation(other.tablet, "Walter Nguyen", "other installation");
  await waitForText(other.tablet, "Last accepted on this tablet");
  link.setConnected(true);
  await clickButton(tablet, "Sync now");
  await waitForText(tablet, "Nothing to send");
  const notes = (await listActions(tablet, "demo-2")).map((action) => action.note);
  assert.deepEqual(notes.sort(), ["other installation", "tab 1", "tab 2"]);
});

test("an offline tablet flags an aged package and hides an altered one", async (context) => {
  const { tablet, link } = await openTablet(context);
  link.setConnected(false);
  await clickButton(tablet, "Walter Nguyen");
  const card = tablet.getByRole("article", { name: "hyperkalemia-raas" });
  await card.waitFor();
  assert.equal(await card.getByText("Stale").count(), 0);
  await tablet.clock.setFixedTime(Date.now() + 30 * 3_600_000);
  await tablet.reload();
  await clickButton(tablet.getByRole("navigation"), "Walter Nguyen");
  await waitForText(card, "Stale");

  await editState(tablet, ({ session }) => {
    for (const { memberName, signed } of session.download?.packages ?? []) {
      if (memberName === "Walter Nguyen" && "versions" in signed) {
        signed.versions[0]?.fill(0x7e, 10, 11); // A letter of the summary.
      }
    }
  });
  await tablet.reload();
  await waitForText(tablet, "Hidden after a failed signature check: 1 package");
  // The clinician's notices of earlier tests name this member too.
  assert.doesNotMatch(await tablet.getByRole("navigation").innerText(), /Nguyen/);
  assert.equal(await tablet.getByRole("heading", { name: "Nguyen" }).or(card).count(), 0);
});

test("markup in names and notes stays text", async (context) => {
  const page = await openConsole(context, browser, "auditor", "members");
  const member = { memberId: "demo-3", name: MARKUP, birthDate: "1958-12-21", sex: "female" };
  await callAsAdmin(page, "/v1/members", { members: [{ ...member, identifiers: [] }] });
  const { tablet } = await openTablet(context);
  await acceptRecommendation(tablet, MARKUP, MARKUP);
  await waitForText(tablet, /The feed riverside-pharmacy is behind by \d+ (hours|days)/);
  await waitForText(tablet, "Last accepted on this tablet");
  await saveScreenshot(tablet, "tablet-stale");
  await clickButton(tablet, "Recent decisions");
  await page.getByLabel("Member id starts with").fill("demo-3");
  await clickButton(page, "Search");
  await page.getByRole("link", { name: "demo-3" }).click();
  await page.getByRole("heading", { name: MARKUP }).waitFor();

  for (const view of [tablet, page]) {
    await waitForText(view, `Note: ${MARKUP}`);
    assert.equal(await view.locator("img, b").count(), 0);
  }
});

test("a deferral and a dismissal wait while the tablet works offline", async (context) => {
  const { tablet } = await openTablet(context);
  await clickButton(tablet, "Work offline");
  await tablet.getByRole("button", { name: "Go online" }).waitFor();
  const card = tablet.getByRole("article", { name: "statin-gap" });
  await clickButton(card, "Defer");
  await clickButton(card, "Confirm defer");
  await waitForText(card, "Deferred, waiting to sync");
  await clickButton(card, "Dismiss");
  await card.getByLabel("Reason").fill("Declined");
  await clickButton(card, "Confirm dismiss");
  await waitForText(tablet, "2 decisions to send");

  await clickButton(tablet, "Go online");
  await waitForText(card, "Last dismissed on this tablet");
  const [deferral, dismissal] = (await listActions(tablet, "demo-1")).slice(-2);
  assert(deferral?.outcome === "applied" && deferral.deferUntil);
  assert.equal(dismissal?.overrideReason, "Declined");
});

test("the as-of slider shows a result before its correction", async (context) => {
  const page = await openConsole(context, browser, "auditor", "members/demo-2");
  const facts = page.getByRole("region", { name: "Timeline" }).getByRole("table");
  await waitForText(facts, "6.3 mmol/L");
  await page.getByRole("slider").fill("1");
  await waitForText(facts, "5.6 mmol/L");
  assert.equal(await facts.getByText("6.3 mmol/L").count(), 0);
});

test("a steward resolves a review and a quarantined row", async (context) => {
  const page = await openPage(context, browser, CONSOLE_URL);
  const steward = { userId: "steward-1", role: "steward" };
  const { token } = await callAsAdmin<Schemas["Registration"]>(page, "/v1/users", steward);
  await clickButton(page, "Sign out");
  await page.getByLabel("token").fill(token);
  await clickButton(page, "Sign in");
  await waitForText(page, "Leader");
  await waitForText(page.getByRole("row", { name: "riverside-pharmacy" }), "Behind");
  await saveScreenshot(page, "overview");
  await openRoute(page, "members/demo-2");
  await waitForText(
    page.getByRole("region", { name: "Timeline" }).getByRole("table"),
    "6.3 mmol/L",
  );

  for (const [route, rowText, listPath] of [
    ["reviews/demo-2", "Mild elevation", "/v1/reviews?memberId=demo-2"],
    ["quarantine/county-claims", "is not a date", "/v1/sources/county-claims/quarantine"],
  ] as const) {
    await openRoute(page, route);
    const row = page.getByRole("row").filter({ hasText: rowText });
    await row.getByRole("textbox").fill("Checked by phone");
    await saveScreenshot(page, route.replace("/", "-"));
    await clickButton(row, "Resolve");
    await waitForText(row, /^Resolved$/);
    assert(!JSON.stringify(await callAsAdmin(page, listPath)).includes(rowText));
  }
});
