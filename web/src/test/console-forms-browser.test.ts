// Started by ConsoleFormTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { sumEffects } from "../main/console/RulePreview";
import type { Schemas } from "../main/shared/schemas";
import { createCaseload, openCaseload } from "./caseload";
import { checkLayout, launchBrowser, openConsole, openRoute } from "./demo";
import { clickButton, waitForAssertion, waitForText } from "./pages";

const browser = await launchBrowser();
after(() => browser.close());

/** Clicks the button `name`, and returns the message of its confirmation, which it declines. */
async function declineConfirmation(page: Page, name: string): Promise<string> {
  const message = page.waitForEvent("dialog").then(async (dialog) => {
    await dialog.dismiss();
    return dialog.message();
  });
  await clickButton(page, name);
  return message;
}

function loseNextWriteReply(page: Page): Promise<void> {
  return page.evaluate(() => {
    const originalFetch = window.fetch;
    window.fetch = async (request, options) => {
      const response = await originalFetch(request, options);
      if ((request as Request).method === "POST") {
        window.fetch = originalFetch;
        throw new TypeError("Failed to fetch");
      }
      return response;
    };
  });
}

async function openAsAdmin(context: TestContext, getRoute: (id: string) => string) {
  const caseload = await createCaseload(context, browser);
  return { ...caseload, page: await openConsole(context, browser, "admin", getRoute(caseload.id)) };
}

describe("the console's forms", { concurrency: 3 }, () => {
  test("a change of role or of a device's clinician is confirmed", async (context) => {
    const { page, callApi, id } = await openAsAdmin(context, () => "users");
    const userId = (await page.getByTitle("Signed in").innerText()).split(/\s/)[0] ?? "";
    await page.getByLabel("User", { exact: true }).fill(userId);
    assert.match(
      await declineConfirmation(page, "Register"),
      /your own role from admin to scheduler/,
    );

    await page.getByRole("link", { name: "Devices" }).click();
    await page.getByLabel("Device", { exact: true }).fill(id);
    await page.getByLabel("For clinician").fill("successor");
    assert.match(await declineConfirmation(page, "Enrol"), new RegExp(`${id} uses device`));
    assert.equal((await callApi<Schemas["Device"]>(`/v1/devices/${id}`)).clinicianId, id);
  });

  test("a doubtful visit is confirmed, and a repeated one refused", async (context) => {
    const { page, id } = await openAsAdmin(context, (id) => `visits/N${id}`);
    await page.getByLabel("Member id").fill(id);
    await page.getByLabel("Start").fill("2001-01-01T09:00");
    assert.match(
      await declineConfirmation(page, "Schedule"),
      /in the past.*No tablet is enrolled/s,
    );

    await openRoute(page, `visits/${id}`);
    await waitForText(page, `Schedule a visit for ${id}`);
    await page.getByLabel("Member id").fill(id);
    await page.getByLabel("Start").fill("2100-01-01T09:00");
    await clickButton(page, "Schedule");
    await waitForText(page.getByRole("table"), "2100-01-01");
    await clickButton(page, "Schedule");
    await waitForText(page, "This visit is already scheduled");
  });

  test("an outdated page cancels no visit that has moved", async (context) => {
    const { page, callApi, getTime, id } = await openAsAdmin(context, (id) => `visits/${id}`);
    await page.getByRole("table").waitFor();
    await callApi("/v1/visits", {
      visits: [{ visitId: `${id}/2`, clinicianId: `${id}-b`, memberId: id, start: getTime(2) }],
    });
    page.once("dialog", (dialog) => dialog.accept());
    await clickButton(page, "Cancel the visit");
    await waitForText(page, "has been moved or cancelled meanwhile");
  });

  test("the dismissal rate leaves out conflicts", async (context) => {
    const { page } = await openAsAdmin(context, () => "users");
    const row = {
      period: "2027-01-04",
      ruleId: "a",
      accepted: 2,
      dismissed: 3,
      deferred: 1,
      conflicts: 202,
    };
    await page.route("**/reports/decisions*", (route) => route.fulfill({ json: { rows: [row] } }));
    await page.getByRole("link", { name: "Decisions" }).click();
    await waitForText(page, "50% of applied");
  });

  test("the overview shows why a node refuses", async (context) => {
    const { page } = await openAsAdmin(context, () => "users");
    await page.route("**/v1/status", (route) =>
      route.fulfill({ status: 503, json: { detail: "This node waits for a log leader" } }),
    );
    await page.getByRole("link", { name: "Overview" }).click();
    const notice = page.getByRole("region", { name: "Cluster" }).getByRole("alert");
    await waitForText(notice, /waits for a log leader/);
  });

  test("the worklist flags a stale alert, and Filter refreshes it", async (context) => {
    const { page, callApi, sendEgfr, waitUntilEvaluated, id } = await openAsAdmin(
      context,
      () => "users",
    );
    await callApi(`/v1/sources/pharmacy-${id}`, { maxLag: "PT1S" }, { method: "PUT" });
    // The source is behind only once its watermark is older than maxLag.
    await waitForAssertion(async () => {
      const advice = await callApi<Schemas["Advice"]>(`/v1/members/${id}/recommendations`);
      assert(
        advice.recommendations.some(({ stale }) => stale),
        "no recommendation is stale",
      );
    });
    await openRoute(page, "worklist?severity=critical&disposition=open&delivered=false");
    const row = page.getByRole("row").filter({ has: page.locator(`a[href$="${id}"]`) });
    await waitForText(row, `The feed pharmacy-${id} is behind`);
    await waitForText(page, "This list may be incomplete");
    await checkLayout(page, "console-stale-worklist");
    await sendEgfr(2, 90);
    await waitUntilEvaluated();
    await clickButton(page, "Filter");
    await row.waitFor({ state: "detached" });
  });

  test("a link against an earlier “Different people” is confirmed", async (context) => {
    const { page, callApi, sourceTokens, id } = await openAsAdmin(context, () => "users");
    const patient = { sourceId: `lab-${id}`, patientId: "other" };
    await callApi(
      `/v1/sources/${patient.sourceId}/patients`,
      { patients: [{ patientId: "other", name: "Ruth Berger", birthDate: "1949-05-02" }] },
      { token: sourceTokens.get("lab") },
    );
    await callApi("/v1/identity/distinctions", { memberId: id, ...patient, reason: "Twins" });
    await openRoute(page, `match/${id}?${new URLSearchParams(patient)}`);
    await page.getByLabel("How you know").fill("A guess");
    assert.match(await declineConfirmation(page, "Same person: link"), /Override this/);
    await waitForText(page, "Not linked");
  });

  test("a lost tablet's page names its members", async (context) => {
    const { id } = await openCaseload(context, browser);
    const page = await openConsole(context, browser, "admin", `device/${id}`);
    await waitForText(page.getByRole("table"), "Ruth Berger");
  });

  test("a past expiry is refused, and a kept one confirmed", async (context) => {
    const { page, callApi, getTime, id } = await openAsAdmin(context, () => "devices");
    await callApi("/v1/devices", { deviceId: id, clinicianId: id, expiresAt: getTime(24) });
    await page.getByLabel("Device", { exact: true }).fill(id);
    await page.getByLabel("For clinician").fill(id);
    assert.match(await declineConfirmation(page, "Enrol"), /Its access still ends/);
    await page.getByLabel("Expires").fill("2001-01-01T09:00");
    await clickButton(page, "Enrol");
    await waitForText(page, "Choose an expiry in the future");
  });

  test("a look-up names an unknown source, and continues a comparison", async (context) => {
    const other = await createCaseload(context, browser);
    const { page, id } = await openAsAdmin(context, () => `members?otherMemberId=${other.id}`);
    await page.getByLabel("Source", { exact: true }).fill("nowhere");
    await page.getByLabel("Patient id in that source").fill(id);
    await clickButton(page, "Look up");
    await waitForText(page, "No source has the id nowhere");
    await page.getByLabel("Source", { exact: true }).fill(`lab-${id}`);
    await clickButton(page, "Look up");
    await page.waitForURL(new RegExp(`match/${id}\\?otherMemberId=${other.id}`));
  });

  test("filing names a merged member's survivor, and keeps the focus", async (context) => {
    const { tablet, link, id, mergeIntoStranger } = await openCaseload(context, browser);
    link.setConnected(false);
    await tablet.getByRole("tab", { name: "Vitals" }).click();
    await tablet.getByRole("textbox", { name: "Weight" }).fill("160");
    await clickButton(tablet, "Save vitals");
    await waitForText(tablet, "1 finding to send");
    await mergeIntoStranger(`${id}-b`);
    link.setConnected(true);
    await waitForText(tablet, "Nothing to send");
    const page = await openConsole(context, browser, "steward", `reviews/${id}`);
    await page.getByLabel("Resolution note").fill("Asked the nurse");
    for (const [memberId, expectedText] of [
      [id, `is merged into ${id}-b. File`],
      [`${id}-b`, "Resolved"],
    ] as const) {
      await page.getByLabel("File under member").fill(memberId);
      await page.keyboard.press("Enter");
      await waitForText(page.getByRole("table"), expectedText);
    }
    assert.equal(await page.locator(":focus").innerText(), "Resolved");
  });

  test("a revoked session returns to the form with a reason", async (context) => {
    const { page, callApi } = await openAsAdmin(context, () => "users");
    const id = (await page.getByTitle("Signed in").innerText()).split(/\s/)[0];
    const url = page.url();
    // A request of the open page could get the 401 first, and a reload discards the shown reason.
    await page.goto(new URL("/health", url).href);
    await callApi("/v1/credentials/revocations", { kind: "user", id });
    await page.goto(url);
    await waitForText(page, "Cireda Ledger console");
    assert.match(await page.locator("main").innerText(), /revoked|ended/);
  });

  test("after a lost reply, the next visit does not replace the saved one", async (context) => {
    const { page, callApi, id } = await openAsAdmin(context, (id) => `visits/${id}`);
    await page.getByLabel("Member id").fill(id);
    await page.getByLabel("Start").fill("2100-01-01T09:00");
    await loseNextWriteReply(page);
    await clickButton(page, "Schedule");
    await waitForText(page, "Outcome unknown");
    await page.getByLabel("Start").fill("2101-01-01T09:00");
    await clickButton(page, "Schedule");
    await waitForText(page.getByRole("table"), "2101-01-01");
    const { visits } = await callApi<Schemas["VisitPage"]>(
      `/v1/visits?clinicianId=${id}&since=2099-01-01T00:00:00Z`,
    );
    assert.equal(visits.length, 2);
  });

  test("after a lost reply, a later equal write applies again", async (context) => {
    const { page, callApi, registerDevice, id } = await openAsAdmin(
      context,
      (id) => `device/${id}`,
    );
    page.on("dialog", (dialog) => dialog.accept());
    await loseNextWriteReply(page);
    await clickButton(page, "Revoke");
    await waitForText(page, "Outcome unknown");
    await page.getByRole("link", { name: "Users" }).click();
    await page.getByRole("heading", { name: "Users", exact: true }).waitFor();
    await registerDevice(id);
    await page.goBack();
    await waitForText(page, "Members that it may hold");
    await Promise.all([page.waitForResponse("**/revocations"), clickButton(page, "Revoke")]);
    assert((await callApi<Schemas["Device"]>(`/v1/devices/${id}`)).revoked);
  });
});

test("a preview counts the changes of severity, and lists them first", async () => {
  const warning = { severity: "warning", summary: "A finding" } as const;
  const change = {
    memberId: "equal",
    ruleId: "a",
    effect: "reissued",
    before: warning,
    after: warning,
  } as const;
  async function* listPages() {
    yield { asOf: "", changes: Array(1500).fill(change) };
    yield {
      asOf: "",
      changes: [
        { ...change, memberId: "raised", after: { ...warning, severity: "critical" } } as const,
      ],
    };
  }
  const { severityChangeCount, changes } = await sumEffects(listPages());
  assert.deepEqual([severityChangeCount, changes[0]?.memberId], [1, "raised"]);
});
