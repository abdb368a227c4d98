// Runs against `cireda demo`, which DemoTest in the cli module starts.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, describe, test } from "node:test";
import { HOUR_MS, openCaseload } from "./caseload";
import { callAsAdmin, launchBrowser, openConsole } from "./demo";
import { clickButton, waitForText } from "./pages";

const browser = await launchBrowser();
after(() => browser.close());

const MEMBER = { name: "Ruth Berger", birthDate: "1949-05-02", sex: "female" };

describe("what a screen states", { concurrency: 4 }, () => {
  test("a steward's read of a trace is in the member's trail", async (context) => {
    const { callApi, id } = await openCaseload(context, browser);
    await callApi("/v1/identity/splits", {
      changeId: id,
      memberId: id,
      identifiers: [{ sourceId: `lab-${id}`, patientId: id }],
      intoMemberId: `${id}-b`,
      reason: "Another person",
    });
    const steward = await openConsole(context, browser, "steward", `identity/${id}`);
    await waitForText(steward, `Not yet corrected: ${id}`);

    const auditor = await openConsole(context, browser, "auditor", `audit/${id}`);
    const rows = auditor.getByRole("row").filter({ hasText: "steward-" });
    await rows.filter({ hasText: /trace/i }).first().waitFor();
  });

  test("a package that was stale at its download warns of the other feeds later", async (context) => {
    const { tablet, callApi, getTime, id } = await openCaseload(context, browser);
    const sourceId = `late-${id}`;
    const { token } = await callApi(
      `/v1/sources/${sourceId}`,
      { kind: "lab", scope: "linked" },
      { method: "PUT" },
    );
    await callApi(
      `/v1/sources/${sourceId}/observations`,
      { observations: [], watermark: getTime(-30 * 24) },
      { token },
    );
    await callApi("/v1/members", {
      members: [{ ...MEMBER, memberId: id, identifiers: [{ sourceId, patientId: id }] }],
    });
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, sourceId);
    await clickButton(tablet, "Work offline");
    await waitForText(tablet, "Go online");

    await tablet.clock.setFixedTime(Date.now() + 48 * HOUR_MS);
    await tablet.reload();
    await waitForText(tablet, "Every other feed may also have fallen behind");
  });

  test("a date of death is the same in a browser west of UTC", async (context) => {
    const { tablet, callApi, id } = await openCaseload(context, browser);
    const session = await tablet.context().newCDPSession(tablet);
    await session.send("Emulation.setTimezoneOverride", { timezoneId: "America/Chicago" });
    await tablet.reload();
    await callApi("/v1/members", {
      members: [{ ...MEMBER, memberId: id, deceasedAt: "2026-01-05", identifiers: [] }],
    });
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "Deceased 2026-01-05");
  });

  test("no message says that the server is unreachable after a sync", async (context) => {
    const { tablet, link, registerDevice, id } = await openCaseload(context, browser);
    const { token } = await registerDevice(id);
    link.setConnected(false);
    await tablet.goto(`${tablet.url()}#device=${id}&token=${token}`);
    await waitForText(tablet, "The sign-in link was not used");
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "Not synced: The server cannot be reached");

    link.setConnected(true);
    await clickButton(tablet, "Sync now");
    await tablet.getByText("Not synced").waitFor({ state: "detached" });
    const text = await tablet.getByRole("main").innerText();
    assert.doesNotMatch(text, /cannot be reached/);
    assert.match(text, /The sign-in link was not used/);
  });

  test("each loaded page of a list is shown at once", async (context) => {
    const page = await openConsole(context, browser, "steward", "members");
    const prefix = randomUUID();
    const members = Array.from({ length: 101 }, (_, index) => ({
      ...MEMBER,
      memberId: `${prefix}-${100 + index}`,
      name: `Patient ${randomUUID()}`,
      identifiers: [],
    }));
    await callAsAdmin(page, "/v1/members", { members });
    await page.getByLabel("Member id starts with").fill(prefix);
    await clickButton(page, "Search");
    await waitForText(page, `${prefix}-100`);
    for (const firstNumber of [125, 150, 175, 200]) {
      await clickButton(page, "Load the next page");
      await waitForText(page, `${prefix}-${firstNumber}`);
    }
  });

  test("a refused sign-in link's warning ends with the next sign-in", async (context) => {
    const { tablet, card, callApi, registerDevice, id } = await openCaseload(context, browser);
    await clickButton(tablet, "Work offline");
    await waitForText(tablet, "Go online");
    await clickButton(card, "Accept");
    await clickButton(card, "Confirm");
    await waitForText(card, "waiting to sync");
    const other = await callApi("/v1/devices", { deviceId: `${id}-2`, clinicianId: id });
    await tablet.goto(`${tablet.url()}#device=${id}&token=${other.token}`);
    await waitForText(tablet, "not a valid token");

    const { token } = await registerDevice(id);
    await tablet.goto(`${tablet.url()}#device=${id}&token=${token}`);
    await tablet.getByText("not a valid token").waitFor({ state: "detached" });
    assert.match(await card.innerText(), /accepted/i);
  });
});
