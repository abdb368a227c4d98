// Started by TabletAppFindingTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { openCaseload } from "./caseload";
import { checkLayout, launchBrowser, openConsole, saveScreenshot } from "./demo";
import { clickButton, waitForAssertion, waitForSync, waitForText, waitUntilIdle } from "./pages";
import { editState, readState } from "./passphrase";

const browser = await launchBrowser();
after(() => browser.close());

const system = "http://www.nlm.nih.gov/research/umls/rxnorm";

function createFill(code: string, display: string) {
  return { type: "medicationDispense", system, code, display, daysSupply: 30 } as const;
}

async function openVisit(context: TestContext, tabName: string) {
  const caseload = await openCaseload(context, browser);
  const { tablet, id, sendFacts, callApi } = caseload;
  tablet.on("dialog", (dialog) => dialog.accept());
  const syncTablet = () => waitForSync(tablet, () => clickButton(tablet, "Sync now"));
  await sendFacts(
    "pharmacy",
    createFill("1747691", "Dolutegravir"),
    createFill("855332", "Warfarin"),
  );
  await syncTablet();
  await tablet.getByRole("tab", { name: tabName }).click();
  return {
    ...caseload,
    syncTablet,
    ownFindings: tablet.getByRole("region", { name: "Your recent findings" }),
    async listFindings() {
      const { facts } = await callApi<Schemas["FactPage"]>(`/v1/members/${id}/facts`);
      return facts.filter(({ author }) => author).map(({ display }) => display);
    },
  };
}

async function answerDrug(tablet: Page, drug: string, name: string): Promise<void> {
  const row = tablet.getByRole("region", { name: drug });
  await clickButton(row, name);
  await row.getByRole("button", { name, pressed: true }).waitFor();
}

async function saveAllergy(tablet: Page, allergen: string): Promise<void> {
  await tablet.getByLabel("Allergic to").fill(allergen);
  await clickButton(tablet, "Save allergy");
}

/** Returns the position of each control of the top bar, the tabs and the drug list. */
function measureControls(tablet: Page): Promise<string[]> {
  return tablet
    .locator("header button:not(.critical), [role=tab], .chart-group button")
    .evaluateAll((controls) =>
      controls.map((control) => {
        const { x, y } = control.getBoundingClientRect();
        return `${control.textContent} at ${x}, ${control.closest("header") ? y : y + scrollY}`;
      }),
    );
}

describe("a visit's findings", { concurrency: 2 }, () => {
  for (const width of [1180, 800]) {
    test(`no notice moves a control at a width of ${width} px`, async (context) => {
      const { tablet, id, link, callApi, sendEgfr, syncTablet, sourceTokens } = await openVisit(
        context,
        "Medications",
      );
      await tablet.setViewportSize({ width, height: 1100 });
      // The resize event precedes the next frame.
      await tablet.evaluate(() => new Promise(requestAnimationFrame));
      const expected = await measureControls(tablet);

      link.setConnected(false);
      await answerDrug(tablet, "Dolutegravir", "Taking");
      await waitForText(tablet, "Not synced");
      assert.deepEqual(await measureControls(tablet), expected, "with a failed sync");

      await sendEgfr(2, 18);
      const quarantine = [{ quarantineId: "q", cause: "Unreadable", patientIds: [id] }];
      await callApi(
        `/v1/sources/pharmacy-${id}/observations`,
        { observations: [], quarantine },
        { token: sourceTokens.get("pharmacy") },
      );
      link.setConnected(true);
      await syncTablet();
      await waitForText(tablet, "New critical advice");
      await waitForText(tablet, "This list may be incomplete");
      await saveScreenshot(tablet, `tablet-tray-${width}`);
      assert.deepEqual(await measureControls(tablet), expected, "with an alert and a gap");
    });
  }

  test("a form's failure moves no control", async (context) => {
    const { tablet, ownFindings } = await openVisit(context, "Allergies");
    await waitForSync(tablet, () => saveAllergy(tablet, "Latex"));
    const measureOffset = () =>
      ownFindings.evaluate((panel) => panel.getBoundingClientRect().y + scrollY);
    const expected = await measureOffset();

    await saveAllergy(tablet, "Latex");

    await waitForText(tablet, "You have already recorded the allergy to Latex");
    await saveScreenshot(tablet, "tablet-form-failure");
    assert.equal(await measureOffset(), expected);
  });

  test("a button that a new drug has moved ignores a tap at first", async (context) => {
    const { tablet, sendFacts, syncTablet } = await openVisit(context, "Medications");
    await waitUntilIdle(tablet);
    const row = tablet.getByRole("region", { name: "Warfarin" });
    const observation = await row
      .getByRole("button", { name: "Stopped" })
      .evaluateHandle((button) => ({
        // This observer runs after the app's, and before any time has passed.
        pointerEvents: new Promise((resolve) =>
          new MutationObserver(() => {
            if (document.querySelector("[aria-label=Amlodipine]")) {
              resolve(getComputedStyle(button).pointerEvents);
            }
          }).observe(document.body, { childList: true, subtree: true }),
        ),
      }));

    await sendFacts("pharmacy", createFill("197361", "Amlodipine"));
    await syncTablet();

    assert.equal(await observation.evaluate(({ pointerEvents }) => pointerEvents), "none");
    await answerDrug(tablet, "Warfarin", "Stopped");
  });

  test("another person's drug is gone once the split's notices are read", async (context) => {
    const { tablet, link, splitMember, syncTablet } = await openVisit(context, "Medications");
    link.setConnected(false);
    await answerDrug(tablet, "Dolutegravir", "Stopped");
    await splitMember("pharmacy");
    link.setConnected(true);
    await syncTablet();
    await waitForText(tablet, "2 notices to read");
    await tablet.getByRole("tab", { name: "Medications" }).click();
    await waitForText(tablet, "Awaits review");
    await checkLayout(tablet, "tablet-split-notices");

    await clickButton(tablet, "Mark as read");
    await waitForText(tablet, "1 notice to read");
    await clickButton(tablet, "Mark as read");
    await tablet.getByText("notice to read").waitFor({ state: "detached" });

    await waitForText(tablet, "Records that may belong here await review");
    assert.doesNotMatch(await tablet.locator("body").innerText(), /Dolutegravir/);
  });

  test("retracting an allergy also retracts the copy that it hides", async (context) => {
    const { tablet, ownFindings, syncTablet, listFindings, link } = await openVisit(
      context,
      "Allergies",
    );
    await waitForSync(tablet, () => saveAllergy(tablet, "Latex"));
    // Release 0.5.0 accepted a second one.
    await editState(tablet, ({ outboxes: [outbox] }) => {
      const [entry] = outbox?.entries ?? [];
      assert(outbox && entry?.action.observation);
      const validFrom = new Date(Date.parse(entry.action.occurredAt ?? "") + 1).toISOString();
      const observation = { ...entry.action.observation, validFrom };
      const action = { ...entry.action, observation, sequence: ++outbox.lastSequence };
      outbox.entries.push({ ...entry, action, result: undefined, sealedAction: undefined });
    });
    await syncTablet();
    assert.deepEqual(await listFindings(), ["Latex", "Latex"]);
    link.setConnected(false);

    await clickButton(ownFindings, "Retract");

    await waitForText(tablet, "Retracted, waiting to sync");
    await waitForText(tablet, "No allergy is recorded");
    link.setConnected(true);
    await syncTablet();
    assert.deepEqual(await listFindings(), []);
  });

  test("a typed allergy to metformin alerts, and NKDA is refused", async (context) => {
    const { tablet, listFindings } = await openVisit(context, "Allergies");
    await saveAllergy(tablet, "NKDA");
    await waitForText(tablet, "“NKDA” is no allergy");
    await waitForSync(tablet, () => saveAllergy(tablet, "metformin"));
    await saveScreenshot(tablet, "tablet-allergy");

    assert.deepEqual(await listFindings(), ["Metformin"]);
    await tablet.getByRole("tab", { name: "Advice" }).click();
    await tablet.getByRole("article", { name: "drug-allergy" }).waitFor();
  });

  test("two doses of a drug are told apart", async (context) => {
    const { tablet, ownFindings } = await openVisit(context, "Medications");
    for (const directions of ["200 mg at noon", "400 mg at night"]) {
      await tablet.getByLabel("Drug name").fill("Ibuprofen");
      await tablet.getByLabel("How it is taken").fill(directions);
      await waitForSync(tablet, () => clickButton(tablet, "Save drug"));
    }
    await waitForText(ownFindings, "Taking Ibuprofen (200 mg at noon)");
    await waitForText(ownFindings, "Taking Ibuprofen (400 mg at night)");
  });

  test("a decision after an unsent stop of its drug is preceded by a warning", async (context) => {
    const { tablet, card, link } = await openVisit(context, "Medications");
    link.setConnected(false);
    await answerDrug(tablet, "Metformin", "Stopped");
    await tablet.getByRole("tab", { name: "Advice" }).click();
    await clickButton(card, "Dismiss");
    await waitForText(card, /Your unsent answer “Not taking Metformin.*will be a conflict/i);
  });

  test("two tabs with one form keep its note, and record one decision", async (context) => {
    const { tablet, card, id, callApi } = await openVisit(context, "Advice");
    const second = await tablet.context().newPage();
    await second.goto(tablet.url());
    const secondCard = second.getByRole("article", { name: "metformin-renal" });
    await secondCard.waitFor();
    const waitForStoredNote = () =>
      waitForAssertion(async () =>
        assert.match(JSON.stringify((await readState(tablet))?.session), /Called the prescriber/),
      );
    await clickButton(card, "Accept");
    await card.getByLabel("Note").fill("Called the prescriber");
    await waitForStoredNote();

    await clickButton(secondCard, "Accept");
    await clickButton(secondCard, "Cancel");
    await secondCard.getByLabel("Note").waitFor({ state: "detached" });
    await waitForStoredNote();
    await clickButton(secondCard, "Accept");
    await secondCard.getByLabel("Note").waitFor();
    await waitForSync(tablet, () => clickButton(card, "Confirm"));

    await secondCard.getByLabel("Note").waitFor({ state: "detached" });
    const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
    assert.deepEqual(
      actions.map(({ note }) => note),
      ["Called the prescriber"],
    );
  });

  test("a confidential record has its label on the tablet and in the console", async (context) => {
    const { tablet, id, callApi, sendFacts, syncTablet } = await openVisit(context, "Medications");
    const securityLabels = ["42CFRPart2", "R"];
    await sendFacts("pharmacy", { ...createFill("351266", "Buprenorphine"), securityLabels });
    await syncTablet();
    const label = "Confidential: 42 CFR Part 2, restricted";

    await waitForText(tablet.getByRole("region", { name: "Buprenorphine" }), label);
    await checkLayout(tablet, "tablet-confidential");
    await waitForSync(tablet, () => answerDrug(tablet, "Buprenorphine", "Taking"));
    const { facts } = await callApi<Schemas["FactPage"]>(`/v1/members/${id}/facts`);
    assert.deepEqual(facts.find(({ author }) => author)?.securityLabels, securityLabels);
    const page = await openConsole(context, browser, "auditor", `members/${id}`);
    await waitForText(page.getByRole("region", { name: "Timeline" }), label);
    await checkLayout(page, "console-confidential");
  });

  test("a critical alert counts as delivered once the tablet has it", async (context) => {
    const { id, callApi, sendEgfr, syncTablet, card } = await openVisit(context, "Advice");
    await sendEgfr(2, 18);
    await syncTablet();
    await waitForText(card, "Version 2");
    await waitForAssertion(async () => {
      const { recommendations } = await callApi<Schemas["WorklistPage"]>(
        "/v1/recommendations?severity=critical&delivered=true&limit=100",
      );
      assert(recommendations.some(({ memberId }) => memberId === id));
    });
  });

  test("a fill without a supply is shown as unknown", async (context) => {
    const { tablet, sendFacts, syncTablet, getTime } = await openVisit(context, "Medications");
    const fill = { ...createFill("197805", "Ibuprofen"), validFrom: getTime(-65 * 24) };
    await sendFacts("pharmacy", { ...fill, daysSupply: undefined });
    await syncTablet();

    await waitForText(tablet.getByRole("region", { name: "Ibuprofen" }), "supply unknown");
    await tablet.getByRole("tab", { name: "Advice" }).click();
    await waitForText(tablet, "Fill with an unknown supply: Ibuprofen");
    await checkLayout(tablet, "tablet-unknown-supply");
  });

  test("the top bar says while new alerts do not arrive", async (context) => {
    const { tablet } = await openCaseload(context, browser);
    // `openPage` refuses every poll.
    const warning = tablet.getByRole("banner").getByText("New alerts are not arriving");
    await warning.waitFor();
    await tablet.context().unroute("**/news");
    await warning.waitFor({ state: "detached" });
  });
});
