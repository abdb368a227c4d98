// Started by ConsoleIdentityTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { callAsAdmin, checkLayout, launchBrowser, openConsole, openRoute } from "./demo";
import { clickButton, waitForAssertion, waitForText } from "./pages";
import { createStewardCase } from "./steward";

const browser = await launchBrowser();
after(() => browser.close());

const RUTH = { name: "Ruth Berger", birthDate: "1949-05-02", sex: "female" };
const DEATH = { vitalStatus: "deceased", deceasedAt: "2020-03-04" };

async function createIdentityCase(context: TestContext) {
  const stewardCase = await createStewardCase(context, browser);
  const { id, callApi, sourceTokens } = stewardCase;
  return {
    ...stewardCase,
    readMember: (memberId = id) => callApi<Schemas["MemberReply"]>(`/v1/members/${memberId}`),
    describePatient: (kind: string, statement: object) =>
      callApi(
        `/v1/sources/${kind}-${id}/patients`,
        { patients: [{ patientId: id, purpose: "update", ...statement }] },
        { token: sourceTokens.get(kind) },
      ),
    enrollDuplicate: (fields = {}) =>
      callApi("/v1/members", { members: [{ memberId: `${id}-2`, ...RUTH, ...fields }] }),
  };
}

async function decideSamePerson(page: Page): Promise<void> {
  await page.getByLabel("How you know").fill("Same address");
  await clickButton(page, "Same person");
}

describe("a steward", { concurrency: 2 }, () => {
  for (const [choice, alertCount] of [
    ["Alive", 1],
    ["Deceased", 0],
  ] as const) {
    test(`resolves a disputed death as ${choice}`, async (context) => {
      const { id, callApi, describePatient, readMember } = await createIdentityCase(context);
      await describePatient("lab", { ...RUTH, ...DEATH });
      await describePatient("clinic", { ...RUTH, vitalStatus: "alive" });
      const path = `/v1/sources/clinic-${id}/quarantine`;
      const [item] = (await callApi<Schemas["QuarantinePage"]>(path)).items;
      await assert.rejects(
        callApi(`${path}/${item?.quarantineId}/resolution`, { reason: "She is alive" }),
        /vitalStatus is required/,
      );
      const page = await openConsole(context, browser, "steward", `quarantine/clinic-${id}`);
      await page.getByRole("link", { name: "Ruth Berger" }).waitFor();
      await checkLayout(page, "console-disputed-death");

      await page.getByRole("radio", { name: choice }).check();
      await page.getByLabel("Reason for this choice").fill("Called the family");
      await clickButton(page, "Resolve");

      await waitForText(page, /^Resolved$/);
      assert.equal(!!(await readMember()).deceasedAt, choice === "Deceased");
      await waitForAssertion(async () => {
        const { recommendations } = await callApi<Schemas["Advice"]>(
          `/v1/members/${id}/recommendations`,
        );
        assert.equal(recommendations.length, alertCount);
      });
    });
  }

  test("compares again if a side has died before the merge", async (context) => {
    const { id, enrollDuplicate, readMember } = await createIdentityCase(context);
    await enrollDuplicate();
    const page = await openConsole(
      context,
      browser,
      "steward",
      `match/${id}?otherMemberId=${id}-2`,
    );
    await page.getByLabel("How you know").waitFor();
    await enrollDuplicate({ deceasedAt: DEATH.deceasedAt });

    await decideSamePerson(page);

    await waitForText(page, "Nothing was saved");
    await waitForText(page, "would be recorded as deceased");
    await checkLayout(page, "console-outdated-comparison");
    assert.equal((await readMember()).deceasedAt, undefined);
    await decideSamePerson(page);
    await waitForText(page, "Merged into");
  });

  test("compares again if the patient has died before the link", async (context) => {
    const { id, describePatient, readMember } = await createIdentityCase(context);
    // Another birth date keeps the matcher from linking the patient.
    const patient = { ...RUTH, patientId: "other", birthDate: "1949" };
    await describePatient("lab", patient);
    const route = `match/${id}?sourceId=lab-${id}&patientId=other`;
    const page = await openConsole(context, browser, "steward", route);
    await page.getByLabel("How you know").waitFor();
    await describePatient("lab", { ...patient, ...DEATH });

    await decideSamePerson(page);

    await waitForText(page, "would be recorded as deceased");
    assert.equal((await readMember()).deceasedAt, undefined);
  });

  test("confirms a merge of two members who were stated to differ", async (context) => {
    const { id, callApi, enrollDuplicate, readMember } = await createIdentityCase(context);
    await enrollDuplicate();
    await callApi("/v1/identity/distinctions", {
      memberId: id,
      otherMemberId: `${id}-2`,
      reason: "Cousins",
    });
    const page = await openConsole(
      context,
      browser,
      "steward",
      `match/${id}?otherMemberId=${id}-2`,
    );
    await waitForText(page, "A steward has recorded that these are different people");

    await Promise.all([
      page.waitForEvent("dialog").then((dialog) => dialog.dismiss()),
      decideSamePerson(page),
    ]);

    await page.getByRole("button", { name: "Same person", disabled: false }).waitFor();
    assert.equal((await readMember(`${id}-2`)).mergedInto, null);
    page.once("dialog", (dialog) => dialog.accept());
    await decideSamePerson(page);
    await waitForText(page, "Merged into");
  });

  test("sees a member's possible matches", async (context) => {
    const { id, callApi, describePatient, sendFacts, readMember } =
      await createIdentityCase(context);
    // No other test has a member of this name.
    const person = { name: "Odile Vasseur", birthDate: "1938-11-23", sex: "female" };
    await callApi("/v1/members", { members: [{ memberId: id, ...person }] });
    await describePatient("lab", { ...person, patientId: "other", name: "Odile Marchand" });
    const result = { type: "lab", system: "http://loinc.org", code: "2823-3", value: 4 } as const;
    await sendFacts("lab", { ...result, patientId: "other", unit: "mmol/L" });
    await waitForAssertion(async () => assert.equal((await readMember()).possiblePatientCount, 1));
    const page = await openConsole(context, browser, "steward", `members/${id}`);

    await page.getByText("1 unlinked patient with records may be this member").click();

    await page.getByRole("row", { name: "Odile Marchand" }).getByText("Compare").waitFor();
    await checkLayout(page, "console-possible-matches");
  });

  test("undoes the merge of a member without identifiers", async (context) => {
    const { id, callApi, enrollDuplicate, readMember } = await createIdentityCase(context);
    await enrollDuplicate({ name: "Alma Roe" });
    const merge = { changeId: id, fromMemberId: `${id}-2`, intoMemberId: id, reason: "A mistake" };
    await callApi("/v1/identity/merges", merge);
    const page = await openConsole(context, browser, "steward", `split/${id}`);
    await page.getByLabel("Target member id").fill(`${id}-2`);
    await page.getByLabel("Reason").fill("Another person");

    await clickButton(page, "Preview");
    await clickButton(page, "Perform split");

    await waitForText(page, "Trace of a split");
    await checkLayout(page, "console-undone-merge");
    const { name, mergedInto } = await readMember(`${id}-2`);
    assert.deepEqual([name, mergedInto], ["Alma Roe", null]);
    const { recommendations } = await callApi<Schemas["Advice"]>(
      `/v1/members/${id}/recommendations`,
    );
    assert.equal(recommendations.length, 1);
  });

  test("splits a wrongly linked patient off under its source's name", async (context) => {
    const { id, callApi, describePatient, readMember } = await createIdentityCase(context);
    const stranger = { name: "Alma Roe", birthDate: "1951-02-03", sex: "female" };
    await describePatient("lab", { ...stranger, patientId: "alma" });
    await callApi("/v1/identity/links", {
      links: [{ memberId: id, sourceId: `lab-${id}`, patientId: "alma" }],
      confirm: true,
      reason: "A crosswalk",
    });
    const page = await openConsole(context, browser, "steward", `split/${id}`);
    await page.getByLabel("Target member id").fill(`${id}-b`);
    await page.getByLabel("Reason").fill("Another person");
    const undescribed = page.getByRole("checkbox", { name: "pharmacy" });
    await undescribed.check();
    await clickButton(page, "Preview");
    await waitForText(page, "The new member has this member's name and birth date");
    await checkLayout(page, "console-namesake");
    await undescribed.uncheck();

    await page.getByRole("checkbox", { name: "alma" }).check();
    await clickButton(page, "Preview");
    await clickButton(page, "Perform split");

    await waitForText(page, "Trace of a split");
    const { name, birthDate, sex } = await readMember(`${id}-b`);
    assert.deepEqual({ name, birthDate, sex }, stranger);
    assert.equal((await readMember()).name, RUTH.name);
  });
});

describe("an admin", { concurrency: 2 }, () => {
  test("sees the members of a lost tablet's notices, also after its id is reused", async (context) => {
    const { id, callApi, prepareDismissal, sendEgfr } = await createIdentityCase(context);
    const clinicianId = `${id}-nurse`;
    const sendDismissal = await prepareDismissal(clinicianId);
    await sendEgfr(2, 19);
    await sendDismissal();
    const deviceId = `${id}-lost`;
    const registerDevice = (registeredId: string) =>
      callApi("/v1/devices", { deviceId: registeredId, clinicianId });
    const listNotices = async (syncedId: string) => {
      const request = {
        packages: "none",
        clinicianNotices: true,
        noticesAfter: "2020-01-01T00:00:00Z",
      };
      const path = `/v1/devices/${syncedId}/sync`;
      return (await callApi<Schemas["SyncReply"]>(path, request, await registerDevice(syncedId)))
        .notices;
    };
    await waitForAssertion(async () => assert.equal((await listNotices(deviceId)).length, 1));
    const notices = (await listNotices(deviceId)).map(({ deviceId, sequence, systemTime }) => ({
      deviceId,
      sequence,
      systemTime,
    }));
    await callApi(
      `/v1/devices/${id}-spare/read-notices`,
      { notices },
      await registerDevice(`${id}-spare`),
    );
    const page = await openConsole(context, browser, "admin", `device/${deviceId}`);
    const row = page.getByRole("row", { name: `${id} Ruth Berger No No Yes` });
    await row.waitFor();

    await callApi("/v1/credentials/revocations", { kind: "device", id: deviceId });
    await callApi("/v1/devices", { deviceId, clinicianId: id });
    await openRoute(page, "devices");
    await openRoute(page, `device/${deviceId}`);
    await checkLayout(page, "console-reused-device");
    await page.getByRole("link", { name: `Members on the tablet of ${clinicianId}` }).click();

    await waitForText(page, "This is the device as of");
    await row.waitFor();
    await checkLayout(page, "console-earlier-tablet");
    assert.deepEqual(await listNotices(`${id}-later`), []);
    const later = await callApi<Schemas["DeviceContents"]>(`/v1/devices/${id}-later`);
    assert.deepEqual(later.noticeMemberIds, [], "a tablet that was enrolled after the reading");
  });

  test("is warned that no copy would survive the disks", async (context) => {
    const page = await openConsole(context, browser, "admin", "overview");
    const { outsideCopyWarning } = await callAsAdmin<Schemas["Status"]>(page, "/v1/status");
    assert(outsideCopyWarning);
    await waitForText(page, outsideCopyWarning);
    await checkLayout(page, "console-outside-copy");
  });

  test("is warned of a visit that started 15 hours ago", async (context) => {
    const { id } = await createIdentityCase(context);
    const page = await openConsole(context, browser, "admin", `visits/${id}`);
    const start = await page.evaluate(() => {
      const time = new Date(Date.now() - 15 * 3_600_000);
      return new Date(+time - time.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
    });
    await page.getByLabel("Member id").fill(id);
    await page.getByLabel("Start", { exact: true }).fill(start);

    const [message] = await Promise.all([
      page.waitForEvent("dialog").then((dialog) => dialog.dismiss().then(() => dialog.message())),
      clickButton(page, "Schedule"),
    ]);

    assert.match(message, /no tablet gets this visit/);
  });
});
