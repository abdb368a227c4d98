// Started by ConsoleTest in the cli module.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, describe, test } from "node:test";
import type { Locator, Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { HOUR_MS, openCaseload } from "./caseload";
import {
  CONSOLE_URL,
  callAsAdmin,
  checkLayout,
  launchBrowser,
  openConsole,
  openRoute,
  saveScreenshot,
} from "./demo";
import { clickButton, openPage, waitForAssertion, waitForText } from "./pages";

const browser = await launchBrowser();
after(() => browser.close());

async function dismissRecommendation(card: Locator): Promise<void> {
  await clickButton(card, "Dismiss");
  await card.getByLabel("Reason").fill("Prescriber is aware");
  await clickButton(card, "Confirm dismiss");
}

async function previewSplit(page: Page, id: string, targetId: string): Promise<void> {
  await page.getByLabel(`lab-${id}`).check();
  await page.getByLabel("Target member id").fill(targetId);
  await page.getByLabel("Reason").fill("Different people");
  await clickButton(page, "Preview");
}

async function previewBundle(page: Page, bundle: string): Promise<void> {
  await page.getByLabel("Bundle").fill(bundle);
  await clickButton(page, "Preview changes");
}

describe("the console", { concurrency: 3 }, () => {
  test("explains a review, and tells the second steward who resolves it", async (context) => {
    const { id, tablet, card, sendEgfr } = await openCaseload(context, browser);
    await sendEgfr(2, 19);
    await dismissRecommendation(card);
    await waitForText(tablet, "was not applied");
    const first = await openConsole(context, browser, "steward", `reviews/${id}`);
    const second = await openConsole(context, browser, "steward", `reviews/${id}`);
    const row = second.getByRole("row", { name: "Ruth Berger" });
    await waitForText(row, "Metformin is contraindicated");
    await waitForText(row, /Corrected: .* 24 .* → .* 19 /);
    await waitForText(second, /[1-9][\d,]* open items? in total/);

    await first.getByLabel("Resolution note").fill("Called the nurse");
    await clickButton(first, "Resolve");
    await waitForText(first, /^Resolved$/);
    await row.getByLabel("Resolution note").fill("Called the prescriber");
    await clickButton(row, "Resolve");
    await waitForText(row.getByRole("alert"), /not saved.* user:steward.*Called the nurse/);
    assert.equal(await row.getByLabel("Resolution note").inputValue(), "Called the prescriber");
    await saveScreenshot(second, "review-conflict");
  });

  test("keeps a filter and a typed note after Back", async (context) => {
    const { id, tablet, card, sendEgfr } = await openCaseload(context, browser);
    await clickButton(tablet, "Work offline");
    await dismissRecommendation(card);
    await sendEgfr(2, 19);
    await clickButton(tablet, "Go online");
    await waitForText(tablet, "was not applied");
    const page = await openConsole(context, browser, "steward", `reviews/${id}`);
    const note = page.getByLabel("Resolution note");
    await note.fill("Called the nurse");
    await page.getByPlaceholder("All").fill("nobody");
    await clickButton(page, "Filter");
    await note.waitFor({ state: "detached" });
    await page.goBack();
    assert.equal(await note.inputValue(), "Called the nurse");
    assert.equal(await page.getByPlaceholder("All").inputValue(), id);
  });

  test("shows the sign-in form once its token is revoked", async (context) => {
    const page = await openPage(context, browser, new URL("/console/", CONSOLE_URL));
    const userId = randomUUID();
    const { token } = await callAsAdmin<Schemas["Registration"]>(page, "/v1/users", {
      userId,
      role: "steward",
    });
    await page.goto(`${page.url()}#token=${token}`);
    await waitForText(page, "Leader");
    await callAsAdmin(page, "/v1/credentials/revocations", { kind: "user", id: userId });
    // The overview's next two polls are both refused.
    await waitForText(page, "Your session has ended");
    await page.goto(`${page.url()}#/reviews`);
    await waitForText(page, "Admin, auditor or steward token");
  });

  test("lists duplicate members and unlinked patients for a steward", async (context) => {
    const { id, callApi, sendFacts } = await openCaseload(context, browser);
    await sendFacts("lab", { patientId: "stranger", type: "lab", system: "urn:x", code: "x" });
    await callApi(`/v1/sources/lab-${id}/patients`, {
      enroll: true,
      patients: [id, `${id}-twin`].map((patientId) => ({ patientId, medicareNumber: `1EG${id}` })),
    });
    const page = await openConsole(context, browser, "steward", "patients");
    await waitForText(page.getByRole("row", { name: `${id}-twin` }), "Ruth Berger");
    await page.getByRole("link", { name: `lab-${id}` }).click();
    await waitForText(page.getByRole("row", { name: "stranger" }), "1");
    await saveScreenshot(page, "patients");
  });

  test("shows an auditor who saw and decided what, and when", async (context) => {
    const { id, tablet, card, registerDevice, sendEgfr, callApi } = await openCaseload(
      context,
      browser,
    );
    await tablet.clock.setFixedTime(Date.now() + HOUR_MS);
    await tablet.reload();
    await dismissRecommendation(card);
    await waitForText(card, "Last dismissed");
    await sendEgfr(2, 74);
    await clickButton(tablet, "Sync now");
    await card.waitFor({ state: "detached" });
    await registerDevice("successor");

    const page = await openConsole(context, browser, "auditor", "members");
    await page.getByLabel("Source", { exact: true }).fill(`lab-${id}`);
    await page.getByLabel("Patient id").fill(id);
    await clickButton(page, "Look up");
    const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
    await waitForText(page.getByRole("region", { name: "Actions" }), `${id} on ${id} #1 · decided`);
    await page.locator(`table time[datetime="${actions[0]?.occurredAt}"]`).waitFor();
    await page
      .getByLabel("Rules that have fired")
      .selectOption({ label: "Metformin renal: 1 version, withdrawn" });

    await page
      .getByRole("region", { name: "Packages" })
      .getByRole("row")
      .last()
      .getByRole("link")
      .first()
      .click();
    await waitForText(page, new RegExp(`Signature verified Issued .* to ${id} on ${id}`));
    await waitForText(page.getByRole("article", { name: "metformin-renal" }), "24 mL/min");
    await saveScreenshot(page, "package");
    await openRoute(page, `devices/${id}`);
    await page.getByRole("row", { name: new RegExp(`successor from .* ${id} from`) }).waitFor();
    await openRoute(page, `audit/${id}`);
    await page.getByRole("row", { name: /user:auditor.* Read package/ }).waitFor();
    await saveScreenshot(page, "audit");
  });

  test("accepts the times that it shows, in any time zone", async (context) => {
    const { id, sendEgfr } = await openCaseload(context, browser);
    const page = await openConsole(context, browser, "auditor", "members");
    const session = await page.context().newCDPSession(page);
    await session.send("Emulation.setTimezoneOverride", { timezoneId: "Asia/Kolkata" });
    await page.waitForTimeout(1000); // The correction must arrive in a later second.
    await sendEgfr(2, 19);
    await openRoute(page, `members/${id}`);
    const timeline = page.getByRole("region", { name: "Timeline" });
    await timeline.getByLabel("List every revision").check();
    const shownTime = await timeline
      .getByRole("row", { name: "24 mL/min" })
      .locator("time")
      .last()
      .innerText();
    assert.match(shownTime, /\+05:30$/);

    await page.getByLabel("Known as of").fill("yesterday");
    await clickButton(page, "Apply");
    await waitForText(page.getByRole("alert"), "is not a time such as");
    await page.getByLabel("Known as of").fill(shownTime);
    await clickButton(page, "Apply");
    await waitForText(page, `This is what the ledger knew at ${shownTime}`);
    await waitForText(timeline.getByRole("table"), "24 mL/min");
    assert.equal(await timeline.getByText("19 mL/min").count(), 0);
  });

  test("names a split's existing target, and refuses other demographics", async (context) => {
    const { id } = await openCaseload(context, browser);
    const page = await openConsole(context, browser, "steward", `split/${id}`);
    await callAsAdmin(page, "/v1/members", {
      members: [
        { memberId: `${id}-b`, name: "Walter Nguyen", birthDate: "1941-06-07", sex: "male" },
      ],
    });
    await previewSplit(page, id, `${id}-b`);
    await waitForText(page, /existing member Walter Nguyen \(Born \d{4}-/);
    await page.getByText("Demographics of a new target").click();
    await page.getByLabel("Name", { exact: true }).fill("Somebody Else");
    await clickButton(page, "Preview");
    await waitForText(page.getByRole("alert"), "already belongs to Walter Nguyen");
    assert.equal(await page.getByText("Perform split").count(), 0);
  });

  test("reports an unknown outcome when the reply to a split is lost", async (context) => {
    const { id, callApi } = await openCaseload(context, browser);
    const page = await openConsole(context, browser, "steward", `split/${id}`);
    await previewSplit(page, id, `${id}-b`);
    const keys: (string | undefined)[] = [];
    page.on("request", (request) => {
      if (request.url().endsWith("/splits")) {
        keys.push(request.headers()["idempotency-key"]);
      }
    });
    await page.route(
      "**/splits",
      async (route) => {
        await callApi("/v1/identity/splits", route.request().postDataJSON());
        await route.abort();
      },
      { times: 1 },
    );
    await clickButton(page, "Perform split");
    await waitForText(page, "Outcome unknown");
    assert.equal(await page.getByText("Nothing has changed yet").count(), 0);
    await saveScreenshot(page, "split-unknown");
    await clickButton(page, "Perform split");
    await waitForText(page, "Trace of a split");
    assert.ok(keys[0]);
    assert.deepEqual(keys, [keys[0], keys[0]]);
  });

  test("warns while its own node does not answer", async (context) => {
    const page = await openConsole(context, browser, "steward", "overview");
    let resumeNode = () => {};
    const resumption = new Promise<void>((resolve) => {
      resumeNode = resolve;
    });
    await page.route("**/v1/**", (route) => resumption.then(() => route.continue()));
    await waitForText(page.getByRole("region", { name: "Cluster" }), "is not answering");
    assert.equal(await page.getByText("Ready").count(), 0);
    resumeNode();
    await waitForText(page, "Leader");
  });
});

// An activation affects every member, so this test runs alone.
test("the rule editor keeps edits, previews all effects and loses no update", async (context) => {
  const { id, card } = await openCaseload(context, browser);
  await dismissRecommendation(card);
  await waitForText(card, "Last dismissed");
  const first = await openConsole(context, browser, "admin", "rules");
  const second = await openConsole(context, browser, "admin", "rules");
  const bundle = await second.getByLabel("Bundle").inputValue();
  const rule = / {2}- id: metformin-renal\n.*?\n\n/s.exec(bundle)?.[0] ?? "";
  const otherRule = / {2}- id: statin-gap\n.*?\n\n/s.exec(bundle)?.[0] ?? "";
  const third = await openConsole(context, browser, "admin", "rules");
  await third.getByLabel("Bundle").fill(`# A comment\n${bundle}`);

  await previewBundle(second, "rules:\n  - [\n");
  await waitForText(second.getByRole("alert"), /line/i);
  assert.equal(await second.locator(".numbered-text pre").innerText(), "1\n2\n3");
  await previewBundle(second, bundle.replace(rule, ""));
  await waitForText(second.getByRole("row", { name: id }), "Withdrawn");
  const edited = bundle.replace(rule, rule.replace(/version: \d+/, "$&0").replace("45.0", "44.0"));
  await previewBundle(second, edited);
  await waitForText(second, /reissues [1-9].* reopens [1-9]\d* dismissal/);
  await waitForText(second.getByRole("row", { name: id }), "Reissued, no longer dismissed");
  await second.getByText("Activation issues").scrollIntoViewIfNeeded();
  await saveScreenshot(second, "rules");
  await second.getByRole("link", { name: id }).click();
  await second.getByRole("heading", { name: "Ruth Berger" }).waitFor();
  await second.goBack();
  assert.equal(await second.getByLabel("Bundle").inputValue(), edited);

  await clickButton(second, "Preview changes");
  await waitForText(second, /Changes metformin-renal .* from version/);

  const unusedRule = rule
    .replace("metformin-renal", "added")
    .replace("last.below(45.0)", "last.below(0.5)");
  await previewBundle(
    first,
    bundle.replace(otherRule, unusedRule + otherRule.replace(/version: \d+/, "$&0")),
  );
  await waitForText(first, "Adds added");
  await clickButton(first, "Activate for all members");
  await waitForText(first, "The bundle is active.");
  await clickButton(second, "Activate for all members");
  await waitForText(second.getByRole("alert"), "another bundle was activated");
  await waitForText(second.getByRole("alert"), "Adds added");
  const { rules } = await callAsAdmin<Schemas["ActiveRules"]>(first, "/v1/rules");
  assert(rules.some(({ ruleId }) => ruleId === "added"));
  assert.equal(await second.getByLabel("Bundle").inputValue(), edited);

  await clickButton(third, "Validate");
  await waitForText(third.getByRole("alert"), "Your edits are outdated");
  await checkLayout(third, "rules-outdated");
  await clickButton(third, "Apply my edits");
  const rebased = await third.getByLabel("Bundle").inputValue();
  // The first page loads the active bundle again after it has reported the activation.
  await waitForAssertion(async () =>
    assert.equal(rebased, `# A comment\n${await first.getByLabel("Bundle").inputValue()}`),
  );
  await previewBundle(third, rebased.replace(unusedRule, ""));
  await waitForText(third, "Removes added");
  await waitForText(third, "No recommendation changes");
  await checkLayout(third, "rules-removal");
});
