// Started by TabletAppVisitTest in the cli module.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, describe, type TestContext, test } from "node:test";
import type { Schemas } from "../main/shared/schemas";
import { openCaseload, openDecided } from "./caseload";
import { checkLayout, launchBrowser, openConsole, openRoute } from "./demo";
import { clickButton, dumpStorage, waitForSync, waitForText } from "./pages";

const browser = await launchBrowser();
after(() => browser.close());

const system = "http://www.nlm.nih.gov/research/umls/rxnorm";
const FILL = {
  type: "medicationDispense",
  system,
  code: "860975",
  display: "Metformin 500 mg ER",
  daysSupply: 30,
} as const;

/** Reconciles the drugs, records a weight and an allergy, and accepts the alert, all offline. */
async function visitOffline(context: TestContext) {
  const caseload = await openCaseload(context, browser);
  const { tablet, card, link, sendFacts, callApi } = caseload;
  const openTab = (name: string) => tablet.getByRole("tab", { name }).click();
  await sendFacts("pharmacy", FILL);
  await sendFacts(
    "clinic",
    {
      type: "medicationOrder",
      system,
      code: "308182",
      display: "Amoxicillin 250 mg",
      directions: "1 capsule three times a day",
      prescriber: "Dr. <Okafor>",
    },
    { type: "allergy", system, code: "2670", display: "Codeine" },
  );
  await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
  await waitForText(tablet, "Allergic to Codeine");
  link.setConnected(false);

  await openTab("Medications");
  await waitForText(tablet, "Dr. <Okafor>");
  for (const [drug, name] of [
    ["Amoxicillin", "Taking"],
    ["Metformin", "Taking"],
    ["Metformin", "Stopped"],
  ]) {
    const row = tablet.getByRole("region", { name: drug });
    await row.getByRole("button", { name }).click();
    await row.getByRole("button", { name, pressed: true }).waitFor();
  }
  await checkLayout(tablet, "tablet-medications");

  await openTab("Vitals");
  const weight = tablet.getByLabel("Weight", { exact: true });
  await weight.fill("1645");
  await clickButton(tablet, "Save vitals");
  await waitForText(tablet, "Weight must be a number from 1 to 1400");
  await weight.fill("164.5");
  await clickButton(tablet, "Save vitals");
  await waitForText(tablet, "Weight 164.5 lb");
  await tablet.getByLabel("Temperature", { exact: true }).fill("101.37");
  await checkLayout(tablet, "tablet-vitals");

  await openTab("Allergies");
  await tablet.getByLabel("Allergic to").fill("penicillin");
  await clickButton(tablet, "Save allergy");
  await waitForText(tablet, "Allergic to Codeine; Penicillin");

  await openTab("Advice");
  await clickButton(card, "Accept");
  await clickButton(card, "Confirm");
  await waitForText(card, "waiting to sync");
  return {
    ...caseload,
    openTab,
    async reconnectTablet() {
      link.setConnected(true);
      await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
    },
    async listFindings(memberId: string) {
      const { facts } = await callApi<Schemas["FactPage"]>(`/v1/members/${memberId}/facts`);
      return facts
        .filter(({ author }) => author)
        .map((fact) => `${fact.negated ? "not " : ""}${fact.code}`);
    },
  };
}

describe("an offline visit", { concurrency: 2 }, () => {
  test("reaches the chart once, and the rules in the same sync", async (context) => {
    const { tablet, card, id, openTab, reconnectTablet, listFindings, callApi } =
      await visitOffline(context);
    await reconnectTablet();

    assert.deepEqual(await listFindings(id), ["308182", "not 860975", "29463-7", "7980"]);
    await waitForText(card, "Not taking Metformin");
    // "Stopped" confirms nothing, so the later acceptance of the held version is a conflict.
    await waitForText(tablet, "Conflict: your decision for Ruth Berger was not applied");
    const allergyCard = tablet.getByRole("article", { name: "drug-allergy" });
    await clickButton(allergyCard, "Dismiss");
    await clickButton(allergyCard, "The data is wrong");
    await checkLayout(tablet, "tablet-dismissal");
    await clickButton(allergyCard, "Confirm");
    await waitForText(allergyCard, "Last dismissed");
    const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
    assert.equal(actions.at(-1)?.overrideReason, "wrongData");

    await clickButton(tablet, "Recent decisions");
    await clickButton(tablet, "Ruth Berger");
    await openTab("Vitals");
    assert.equal(await tablet.getByLabel("Temperature", { exact: true }).inputValue(), "101.37");
    await openTab("Allergies");
    tablet.once("dialog", (dialog) => dialog.accept());
    await waitForSync(tablet, () => clickButton(tablet, "Retract"));
    await waitForText(tablet, "Advice (1)");
    assert.deepEqual(await listFindings(id), ["308182", "not 860975", "29463-7"]);
  });

  test("is in the console's worklist, chart and exports", async (context) => {
    const { id, sendEgfr } = await openDecided(context, browser);
    const page = await openConsole(
      context,
      browser,
      "auditor",
      "worklist?disposition=accepted&delivered=true",
    );
    const downloadText = async (name: string) => {
      const [download] = await Promise.all([
        page.waitForEvent("download"),
        clickButton(page, name),
      ]);
      return readFileSync(await download.path(), "utf8");
    };
    await page.locator(`a[href$="${id}"]`).waitFor();
    await checkLayout(page, "console-worklist");
    await page.getByRole("link", { name: "Decisions" }).click();
    await waitForText(page, /Accepted [1-9]/);
    await checkLayout(page, "console-decisions");
    assert.match(await downloadText("Download CSV"), /^period,ruleId.*,metformin-renal,[1-9]/s);
    await sendEgfr(2, 71);
    await openRoute(page, `members/${id}`);
    assert.match(
      await downloadText("Export"),
      /"value": 24,.*"value": 71,.*Called the prescriber/s,
    );
  });

  test("goes to review if the member was split and a fill corrected meanwhile", async (context) => {
    const { tablet, id, openTab, reconnectTablet, listFindings, sendFacts, splitMember, callApi } =
      await visitOffline(context);
    assert.match(await dumpStorage(tablet), /Okafor.*101\.37|101\.37.*Okafor/s);
    await sendFacts("pharmacy", { ...FILL, revision: 2, daysSupply: 90 });
    await splitMember("clinic");
    await reconnectTablet();

    await waitForText(tablet, "Package recalled");
    await waitForText(tablet, "4 notices to read");
    await waitForText(tablet, "Possibly allergic to Penicillin, which awaits review");
    assert.doesNotMatch(await dumpStorage(tablet), /Okafor|Codeine|101\.37/);
    await openTab("Vitals");
    assert.equal(await tablet.getByLabel("Temperature", { exact: true }).inputValue(), "");
    await checkLayout(tablet, "tablet-finding-conflicts");
    const { items } = await callApi<Schemas["ReviewPage"]>(`/v1/reviews?memberId=${id}`);
    assert.equal(items.length, 7);
    assert.deepEqual([await listFindings(id), await listFindings(`${id}-b`)], [[], []]);

    const page = await openConsole(context, browser, "steward", `reviews/${id}`);
    const row = page.getByRole("row", { name: "Weight 164.5 lb" });
    await row.getByLabel("File under member").fill(`${id}-b`);
    await row.getByLabel("Resolution note").fill("Asked the nurse");
    await checkLayout(page, "console-finding-reviews");
    await clickButton(row, "Resolve");
    await waitForText(row, "Resolved");
    assert.deepEqual([await listFindings(id), await listFindings(`${id}-b`)], [[], ["29463-7"]]);
  });
});
