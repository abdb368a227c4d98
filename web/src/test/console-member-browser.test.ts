// Started by ConsoleMemberTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import type { Schemas } from "../main/shared/schemas";
import { checkLayout, launchBrowser, openConsole } from "./demo";
import { clickButton, waitForText } from "./pages";
import { createStewardCase } from "./steward";

const browser = await launchBrowser();
after(() => browser.close());

describe("a member in the console", { concurrency: 3 }, () => {
  test("shows when a result that was linked later joined the member", async (context) => {
    const { id, callApi, sendFacts } = await createStewardCase(context, browser);
    const result = {
      patientId: "late",
      type: "lab",
      system: "urn:x",
      display: "Late result",
    } as const;
    const received = await sendFacts("lab", { ...result, code: "a" }, { ...result, code: "b" });
    const linked = await callApi("/v1/members", {
      members: [{ memberId: id, identifiers: [{ sourceId: `lab-${id}`, patientId: "late" }] }],
    });
    const page = await openConsole(context, browser, "steward", `members/${id}`);
    const timeline = page.getByRole("region", { name: "Timeline" });
    const row = timeline.getByRole("row", { name: "Late result" }).first();

    await waitForText(row, "Joined this member");
    for (const { systemTime } of [linked, received]) {
      await row.locator(`time[datetime="${systemTime}"]`).waitFor();
    }
    assert.deepEqual(await timeline.locator(".marker text").allTextContents(), ["2"]);
    await timeline.getByRole("row", { name: /^metformin/i }).waitFor();
    await checkLayout(page, "member-linked");
    await page.getByRole("slider").fill("2");
    await page.waitForURL(`**asOf=${encodeURIComponent(linked.systemTime)}`);
    await row.waitFor();
  });

  test("lets a steward rule out or link a probable match", async (context) => {
    const { id, callApi, sendFacts } = await createStewardCase(context, browser);
    // The other tests' members share a name and birth date, and must not match.
    const person = { name: "Odile Marsh", birthDate: "1938-03-04", sex: "female" };
    await callApi("/v1/members", { members: [{ memberId: id, ...person }] });
    for (const patientId of ["same", "twin"]) {
      await callApi(`/v1/sources/lab-${id}/patients`, { patients: [{ patientId, ...person }] });
      await sendFacts("lab", {
        patientId,
        recordId: patientId,
        type: "lab",
        system: "http://loinc.org",
        code: "2823-3",
        value: 4,
        unit: "mmol/L",
      });
    }
    const page = await openConsole(context, browser, "steward", `members/${id}`);
    const twin = page.getByRole("region", { name: `Is lab-${id}: twin` });
    await twin.getByRole("textbox").fill("Another address");
    await checkLayout(page, "member-matches");
    await clickButton(twin, "Different people");
    await twin.waitFor({ state: "detached" });
    const same = page.getByRole("region", { name: `Is lab-${id}: same` });
    await same.getByRole("textbox").fill("The same address");
    await clickButton(same, "Same person");

    await waitForText(page.getByRole("row", { name: "4 mmol/L" }), "Joined this member");
    await page.getByRole("article").first().waitFor();
    assert.equal(await page.getByRole("region", { name: `Is lab-${id}` }).count(), 0);
  });

  test("reads a typed date as the end of that day", async (context) => {
    const { id, getTime, callApi } = await createStewardCase(context, browser);
    const { asOf } = await callApi<Schemas["SourceList"]>("/v1/sources");
    const page = await openConsole(context, browser, "auditor", `members/${id}`);
    const session = await page.context().newCDPSession(page);
    await session.send("Emulation.setTimezoneOverride", { timezoneId: "UTC" });
    await page.getByLabel("Known as of").fill(asOf.slice(0, 10));
    await page.getByLabel("True at").fill(getTime(-48).slice(0, 10));
    await clickButton(page, "Apply");

    await page.waitForURL(/validAt=.*T23%3A59%3A59.999999Z/);
    await waitForText(page.getByRole("region", { name: "Timeline" }).getByRole("table"), "24 mL");
  });

  test("lists packages and audit records newest first, and filters them", async (context) => {
    const { id, getTime, prepareDismissal } = await createStewardCase(context, browser);
    await prepareDismissal(`ann-${id}`);
    await prepareDismissal(`bob-${id}`);
    const page = await openConsole(context, browser, "auditor", `members/${id}`);
    const packages = page.getByRole("region", { name: "Packages" });
    await waitForText(packages.getByRole("row").nth(1), `bob-${id}`);
    await packages.getByLabel("Clinician").fill(`ann-${id}`);
    await clickButton(packages, "Filter");
    await waitForText(packages.getByRole("row").nth(1), `ann-${id}`);

    await page.getByRole("link", { name: "Audit trail" }).click();
    await waitForText(page.getByRole("row").nth(1), "user:auditor");
    await page.getByLabel("Actor").fill("root");
    await page.getByLabel("From").fill(getTime(-48).slice(0, 10));
    await clickButton(page, "Filter");
    await waitForText(page.getByRole("row").nth(1), "Put visits");
    await checkLayout(page, "audit-filtered");
    await page.getByLabel("Through").fill(getTime(-48).slice(0, 10));
    await clickButton(page, "Filter");
    await waitForText(page, "None.");
  });

  test("says whose identifiers a split moves, and renews an outdated preview", async (context) => {
    const { id, callApi, sendEgfr } = await createStewardCase(context, browser);
    const stranger = { name: "Al Roe", birthDate: "1960-01-01", sex: "male" };
    const identifiers = [{ sourceId: `pharmacy-${id}`, patientId: "al" }];
    await callApi("/v1/members", { members: [{ memberId: `${id}-a`, identifiers, ...stranger }] });
    await callApi(`/v1/sources/pharmacy-${id}/patients`, {
      patients: [{ patientId: "al", ...stranger }],
    });
    await callApi("/v1/identity/merges", {
      changeId: `${id}-a`,
      fromMemberId: `${id}-a`,
      intoMemberId: id,
      reason: "A mistake",
    });
    const page = await openConsole(context, browser, "steward", `split/${id}`);
    await page
      .getByRole("checkbox", { name: /: al .*source says: Al Roe.*from member .*: Al Roe/ })
      .waitFor();
    await page.getByLabel(`lab-${id}`).check();
    await page.getByLabel("Target member id").fill(`${id}-b`);
    await page.getByLabel("Reason").fill("Another person");
    await clickButton(page, "Preview");
    await waitForText(page, "Nothing has changed yet");

    await sendEgfr(2, 19);
    await clickButton(page, "Perform split");
    await waitForText(page.getByRole("alert"), "The split was not performed");
    await waitForText(page.getByRole("region", { name: "Facts moved" }), "eGFR 19 mL");
    await checkLayout(page, "split-renewed");
    await callApi("/v1/members", { members: [{ memberId: `${id}-b`, ...stranger }] });
    await clickButton(page, "Perform split");
    await waitForText(page, "existing member Al Roe");
    assert.equal((await callApi<Schemas["Member"]>(`/v1/members/${id}`)).identifiers.length, 4);
    await clickButton(page, "Perform split");
    await waitForText(page, "Trace of a split");
  });
});
