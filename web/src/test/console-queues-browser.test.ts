// Started by ConsoleQueueTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, type TestContext, test } from "node:test";
import type { Schemas } from "../main/shared/schemas";
import { checkLayout, launchBrowser, openConsole, openRoute } from "./demo";
import { clickButton, waitForText } from "./pages";
import { createStewardCase } from "./steward";

const browser = await launchBrowser();
after(() => browser.close());

/** Opens a dispute between eGFR 24 and 74, with 24 selected for withdrawal and a reason typed. */
async function prepareWithdrawal(context: TestContext) {
  const { id, callApi, sendEgfr, sendLabBatch } = await createStewardCase(context, browser);
  await sendEgfr(1, 74);
  await sendLabBatch({
    quarantine: [
      { quarantineId: "d", cause: "Two results", patientIds: [id], disputedRecordIds: ["33914-3"] },
      { quarantineId: "z", cause: "No patient", content: "MSH|^~\\&\rOBX|1" },
    ],
  });
  const page = await openConsole(context, browser, "steward", `quarantine/lab-${id}`);
  await page.getByRole("checkbox", { name: "24 mL" }).check();
  await page.getByLabel("Reason for this choice").fill("The lab confirmed 74");

  /** Submits the form and returns the member's effective values. */
  async function resolveDispute() {
    await page.getByLabel("Reason for this choice").press("Enter");
    await waitForText(page, /^Resolved$/);
    const { facts } = await callApi<Schemas["FactPage"]>(`/v1/members/${id}/facts`);
    return facts.flatMap((fact) => fact.value ?? []);
  }

  async function openHistory() {
    await openRoute(page, `members/${id}`);
    await page.getByLabel("List every revision").check();
    const table = page.getByRole("region", { name: "Timeline" }).getByRole("table");
    await waitForText(table, "24 mL");
    return table;
  }
  return { id, page, resolveDispute, openHistory };
}

describe("a steward's queues", { concurrency: 3 }, () => {
  test("an identity conflict leads to the person who now has the alert", async (context) => {
    const { id, prepareDismissal, splitMember } = await createStewardCase(context, browser);
    const sendDismissal = await prepareDismissal(id);
    await splitMember(["lab", "clinic"]);
    await sendDismissal();
    const page = await openConsole(context, browser, "steward", `reviews/${id}`);

    await waitForText(page, /Now standing and open: Critical .*Alma Roe/);
    await waitForText(page, "By root");
    assert.equal(await page.getByText("No longer applies").count(), 0);
    await checkLayout(page, "review-identity");
    await page.getByRole("link", { name: "Reason and trace" }).click();
    await waitForText(page, "Reason: Two people");
  });

  test("a record stays with two patients only after a confirmation", async (context) => {
    const { id, sendLabBatch } = await createStewardCase(context, browser);
    const result = { recordId: "r", revision: 1, type: "lab", system: "L", code: "K" };
    await sendLabBatch({
      observations: [id, "other"].map((patientId) => ({ ...result, patientId, validFrom: "2026" })),
    });
    const page = await openConsole(context, browser, "steward", `quarantine/lab-${id}`);
    const confirmation = page.getByRole("checkbox", { name: "Keep every reading" });
    await page.getByLabel("Reason for this choice").fill("Twins");
    assert.equal(await confirmation.getAttribute("required"), "");

    await confirmation.check();
    await page.getByLabel("Reason for this choice").press("Enter");

    await waitForText(page, /^Resolved$/);
  });

  test("a conflict with a merge is explained under the survivor", async (context) => {
    const { id, callApi, prepareDismissal } = await createStewardCase(context, browser);
    const sendDismissal = await prepareDismissal(id);
    const intoMemberId = `${id}-a`;
    await callApi("/v1/members", {
      members: [{ memberId: intoMemberId, name: "Al Roe", birthDate: "1960", sex: "male" }],
    });
    await callApi("/v1/identity/merges", {
      changeId: id,
      fromMemberId: id,
      intoMemberId,
      reason: "One person",
    });
    await sendDismissal();
    const page = await openConsole(context, browser, "steward", `reviews/${intoMemberId}`);
    await waitForText(page, `Merged into member ${intoMemberId}`);
    await waitForText(page, /Now standing and open: .*Al Roe/);

    await page.getByRole("link", { name: "Al Roe" }).click();
    const actions = page.getByRole("region", { name: "Actions" });
    await waitForText(actions, `For the merged member ${id}`);
    await waitForText(actions, `Merged into member ${intoMemberId}`);
  });

  test("a conflict names the death, or the clinician who decided first", async (context) => {
    const { id, callApi, prepareDismissal } = await createStewardCase(context, browser);
    const sendFirst = await prepareDismissal(`ann-${id}`);
    const sendSecond = await prepareDismissal(`bob-${id}`);
    const sendThird = await prepareDismissal(`cat-${id}`);
    await sendFirst();
    await sendSecond();
    await callApi("/v1/members", { members: [{ memberId: id, deceasedAt: "2026-12-30" }] });
    await sendThird();
    const page = await openConsole(context, browser, "steward", `reviews/${id}`);

    for (const route of ["reviews", "members"]) {
      await openRoute(page, `${route}/${id}`);
      await waitForText(
        page.getByRole("row", { name: `bob-${id}` }),
        `Dismissed by clinician ann-${id}`,
      );
      const row = page.getByRole("row", { name: `cat-${id}` });
      await waitForText(row, "Recorded as deceased on 2026-12-30");
      await waitForText(row, "By root");
      assert.equal(await page.getByText("enrolment").count(), 0);
      await checkLayout(page, `${route}-death`);
    }
  });

  test("a review that gains a cause shows it, and keeps the typed note", async (context) => {
    const { id, callApi, sendEgfr, prepareDismissal, splitMember } = await createStewardCase(
      context,
      browser,
    );
    await (await prepareDismissal(id))();
    await sendEgfr(2, 40);
    await prepareDismissal(id); // The sync evaluates the member, which opens the review.
    const page = await openConsole(context, browser, "steward", `reviews/${id}`);
    const note = page.getByLabel("Resolution note");
    await note.fill("Called the nurse");
    await splitMember(["lab"]);
    await clickButton(page, "Resolve");

    await waitForText(page.getByRole("alert"), "gained a cause");
    await waitForText(page, "the member was later split");
    assert.equal(await note.inputValue(), "Called the nurse");
    await page.reload();
    await clickButton(page, "Resolve");
    await waitForText(page, /^Resolved$/);
    const { items } = await callApi<Schemas["ReviewPage"]>(`/v1/reviews?memberId=${id}&status=all`);
    assert.deepEqual(
      items.map((item) => item.resolution?.note),
      ["Called the nurse"],
    );
  });

  test("the item that holds a watermark comes first, until it is resolved", async (context) => {
    const { id, callApi, sendLabBatch } = await createStewardCase(context, browser);
    const flagging = Array.from({ length: 30 }, (_, index) => ({
      quarantineId: `a${index}`,
      cause: "No unit",
      patientIds: [id],
    }));
    const holding = { quarantineId: "z", cause: "No patient", content: "MSH|^~\\&|LAB\rOBX|1|NM" };
    const { asOf } = await callApi<Schemas["SourceList"]>("/v1/sources");
    await sendLabBatch({ quarantine: [...flagging, holding], watermark: asOf });
    const page = await openConsole(context, browser, "steward", "overview");
    const source = page.getByRole("row", { name: `lab-${id}` });
    await waitForText(source, /^Held$/);
    await source.getByRole("link", { name: "a quarantine item" }).click();

    const row = page.getByRole("row").nth(1);
    await waitForText(row, "Holds the watermark");
    assert.equal(await row.locator("pre").textContent(), "MSH|^~\\&|LAB\nOBX|1|NM");
    await row.getByRole("textbox").fill("A test message");
    await clickButton(row, "Resolve");
    await waitForText(row, /^Resolved$/);
    await page
      .getByText(/^(Held|Holds the watermark)$/)
      .first()
      .waitFor({ state: "detached" });
  });

  test("an item whose resolution is lost, as in a restore, is open after a reload", async (context) => {
    const { id, sendLabBatch } = await createStewardCase(context, browser);
    await sendLabBatch({ quarantine: [{ quarantineId: "q", cause: "No patient" }] });
    const page = await openConsole(context, browser, "steward", `quarantine/lab-${id}`);
    await page.route("**/resolution", (route) => route.fulfill({ json: {} }));
    await page.getByLabel("Reason for not loading it").fill("A test message");
    await clickButton(page, "Resolve");
    await waitForText(page, /^Resolved$/);

    await clickButton(page, "Filter");

    await page.getByLabel("Reason for not loading it").waitFor();
    assert.match(await page.getByRole("table").innerText(), /Holds the watermark/);
  });

  test("a steward withdraws one reading of a dispute", async (context) => {
    const { page, resolveDispute } = await prepareWithdrawal(context);
    await checkLayout(page, "quarantine-dispute");
    assert.deepEqual(await resolveDispute(), [74]);
  });

  test("a dispute's selected readings survive a reload", async (context) => {
    const { page, resolveDispute } = await prepareWithdrawal(context);
    await page.reload();
    await page.getByRole("checkbox", { name: "24 mL" }).waitFor();
    assert.deepEqual(await resolveDispute(), [74]);
  });

  test("a dispute's readings link to their member", async (context) => {
    const { id, page } = await prepareWithdrawal(context);
    const links = page.getByRole("link", { name: "Ruth Berger" });
    assert.equal(await links.count(), 2);
    await links.first().click();
    await page.waitForURL(`**/members/${id}`);
  });

  test("a withdrawn variant of a revision is not shown as effective", async (context) => {
    const { resolveDispute, openHistory } = await prepareWithdrawal(context);
    await resolveDispute();
    const rows = (await openHistory()).getByRole("row", { name: "Not effective" });
    assert.deepEqual((await rows.allInnerTexts()).join().match(/\d+ mL/g), ["24 mL"]);
  });

  test("the history attributes a withdrawal to its steward", async (context) => {
    const { resolveDispute, openHistory } = await prepareWithdrawal(context);
    await resolveDispute();
    assert.match(await (await openHistory()).innerText(), /Withdrawn by steward-\w+ .* item d/);
  });

  test("the overview names a needed kind that has no source", async (context) => {
    const { callApi } = await createStewardCase(context, browser);
    const { asOf, sources } = await callApi<Schemas["SourceList"]>("/v1/sources");
    const page = await openConsole(context, browser, "steward", "overview");
    // A source cannot be deleted, and the other tests need every kind.
    await page.route("**/v1/sources", (route) =>
      route.fulfill({
        json: { asOf, sources: sources.filter(({ kind }) => kind !== "pharmacy").slice(0, 8) },
      }),
    );
    await waitForText(page, "No pharmacy source is registered");
    await checkLayout(page, "overview-missing");
  });
});
