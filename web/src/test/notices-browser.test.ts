// Started by TabletAppNoticeTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import type { Schemas } from "../main/shared/schemas";
import { openCaseload, openDecided } from "./caseload";
import { issueSignInFragment, launchBrowser, saveScreenshot, TABLET_URL } from "./demo";
import { expectKnownIssue } from "./knownIssue";
import {
  clickButton,
  dumpStorage,
  openPage,
  syncUntilVisible,
  waitForSync,
  waitForText,
  waitUntilIdle,
} from "./pages";

const browser = await launchBrowser();
after(() => browser.close());

describe("a clinician's notices", { concurrency: 4 }, () => {
  for (const [target, suffix] of [
    ["her own id", ""],
    ["a new id", "-b"],
  ]) {
    test(`lead to the visited person after a merge is undone into ${target}`, async (context) => {
      const { tablet, card, endVisit, mergeIntoStranger, undoMerge, id } = await openCaseload(
        context,
        browser,
      );
      const memberId = `${id}-a`;
      const visits = tablet.getByRole("navigation");
      await mergeIntoStranger(memberId);
      await clickButton(tablet, "Sync now");
      await clickButton(visits, "Al Roe");
      await clickButton(card, "Accept");
      await clickButton(card, "Confirm");
      await waitForText(card, "Last accepted");
      await undoMerge(memberId, id + suffix);
      await clickButton(tablet, "Sync now");
      await waitForText(visits, "Ruth Berger");
      await endVisit();
      const download = tablet.getByRole("button", { name: "Download the current advice" });
      await syncUntilVisible(download);
      await download.click();
      await waitForText(visits, "Ruth Berger");
      await tablet.getByRole("heading", { name: "Ruth Berger" }).waitFor();
      await card.waitFor();
      assert.doesNotMatch(await visits.innerText(), /Al Roe/);
      await saveScreenshot(tablet, "tablet-undone-merge");
    });
  }

  test("ask for the visit if an undone merge had combined two people's visits", async (context) => {
    const { tablet, card, callApi, getTime, mergeIntoStranger, undoMerge, id } = await openCaseload(
      context,
      browser,
    );
    const memberId = `${id}-a`;
    await mergeIntoStranger(memberId);
    await callApi("/v1/visits", {
      visits: [{ visitId: memberId, clinicianId: id, memberId, start: getTime(1) }],
    });
    await clickButton(tablet, "Sync now");
    await tablet.getByRole("navigation").getByRole("button", { name: "Al Roe" }).nth(1).click();
    await clickButton(card, "Accept");
    await clickButton(card, "Confirm");
    await waitForText(card, "Last accepted");
    await undoMerge(memberId);
    const download = tablet.getByRole("button", { name: "Download the current advice" });
    await syncUntilVisible(download);
    // The open visit was Ruth's, so the other person's advice must not take its place.
    assert.equal(await tablet.getByRole("heading", { name: "Al Roe" }).count(), 0);
    await download.click();
    const laterVisit = tablet.getByRole("button", { name: "Visit of" }).nth(1);
    await laterVisit.waitFor();
    await saveScreenshot(tablet, "tablet-visit-choice");
    await laterVisit.click();
    await tablet.getByRole("heading", { name: "Ruth Berger" }).waitFor();
  });

  test("a split erases a conflict's advice and its replacement", async (context) => {
    const { tablet, sendEgfr, endVisit, splitMember } = await openDecided(context, browser, true);
    await sendEgfr(2, 40);
    await endVisit();
    await clickButton(tablet, "Go online");
    await clickButton(tablet, "Mark as read");
    const history = tablet.getByRole("region", { name: "Recent decisions" });
    await waitForText(history, "Review the dose");
    await splitMember("clinic");
    await clickButton(tablet, "Sync now");
    await waitForText(history, "Advice from before an identity correction");
    assert.doesNotMatch(await tablet.content(), /etformin|Review the dose/);
    assert.doesNotMatch(await dumpStorage(tablet), /Metformin|Review the dose|eGFR/);
  });

  test("follow the clinician to other tablets until they are read", async (context) => {
    const { tablet, sendEgfr, signIn, id } = await openDecided(context, browser, true);
    await sendEgfr(2, 19);
    await signIn(`${id}-b`);
    await waitForText(tablet, "Nothing to send");

    async function openOtherTablet(deviceId: string) {
      const other = await openPage(context, browser, new URL(tablet.url()));
      await signIn(id, deviceId, other);
      await waitForText(other, "Signature verified");
      return other;
    }
    const second = await openOtherTablet(`${id}-2`);
    await syncUntilVisible(second.getByText("your decision for Ruth Berger was not applied"));
    await waitForText(second, /Corrected: .*24 mL.*→.*19 mL/);
    await saveScreenshot(second, "tablet-other-device");
    await clickButton(tablet, "Sync now");
    await waitUntilIdle(second);
    const [readMark] = await Promise.all([
      second.waitForResponse("**/sync"),
      clickButton(second, "Mark as read"),
    ]);
    assert.equal(readMark.status(), 200);
    assert.doesNotMatch(await (await openOtherTablet(`${id}-3`)).content(), /was not applied/);
    assert.doesNotMatch(await tablet.content(), /Berger/);
  });

  test("a tablet without packages confirms a recall", async (context) => {
    const { tablet, callApi, signIn, splitMember, id } = await openCaseload(context, browser);
    await splitMember("lab");
    await waitForSync(tablet, () => signIn(`${id}-b`));
    await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
    const trace = await callApi<Schemas["Trace"]>(`/v1/identity/changes/${id}/trace`);
    assert.deepEqual(trace.uncorrectedDevices, []);
  });

  test("a split erases the advice of an open draft, and keeps its text", async (context) => {
    const { tablet, card, splitMember } = await openCaseload(context, browser);
    await clickButton(card, "Dismiss");
    await card.getByLabel("Reason").fill("Unfinished");
    await splitMember("clinic");
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "Reason: Unfinished");
    assert.doesNotMatch((await tablet.content()) + (await dumpStorage(tablet)), /contraindicated/);
  });

  test("a split conflict opens its member after the visit", async (context) => {
    const { tablet, card, endVisit, splitMember } = await openDecided(context, browser, true);
    await splitMember("pharmacy");
    await endVisit();
    await clickButton(tablet, "Go online");
    await clickButton(tablet, "Download the current advice");
    await card.waitFor();
  });

  test("a read conflict opens its member, or says that it is offline", async (context) => {
    const { tablet, card, sendEgfr, endVisit } = await openDecided(context, browser, true);
    await sendEgfr(2, 19);
    await endVisit();
    await clickButton(tablet, "Go online");
    await clickButton(tablet, "Mark as read");
    await clickButton(tablet, "Work offline");
    await waitForText(tablet, "Go online");
    await clickButton(tablet, "Download the new version");
    await waitForText(tablet, "you are working offline");
    await saveScreenshot(tablet, "tablet-history");
    await clickButton(tablet, "Go online");
    await waitForText(tablet, "Work offline");
    await clickButton(tablet, "Download the new version");
    await waitForText(card, "Version 2");
  });

  test(
    "a notice that is read on one tablet is read on another",
    expectKnownIssue("TAB13", "the unread notices", async (context) => {
      const { tablet, api, id, registerDevice, sendEgfr } = await openDecided(
        context,
        browser,
        true,
      );
      await sendEgfr(2, 19);
      await clickButton(tablet, "Go online");
      await waitForText(tablet, "Mark as read");
      await registerDevice(id, `${id}-b`);
      const url = new URL(await issueSignInFragment(api, "device", `${id}-b`), TABLET_URL);
      const other = await openPage(context, browser, url);
      const readButton = other.getByRole("button", { name: "Mark as read" });
      await syncUntilVisible(readButton);
      await waitForSync(tablet, () => clickButton(tablet, "Mark as read"));
      await waitForSync(other, () => clickButton(other, "Sync now"));
      assert.equal(await readButton.count(), 0, "the unread notices");
    }),
  );

  test("the next clinician does not inherit the count of unscheduled accesses", async (context) => {
    const { callApi, registerDevice, id } = await openCaseload(context, browser);
    const members = Array.from({ length: 40 }, (_, index) => ({
      memberId: `${id}-${index}`,
      name: "Al Roe",
      birthDate: "1960",
      sex: "male",
      identifiers: [],
    }));
    await callApi("/v1/members", { members });
    const requestAccess = async (clinicianId: string, memberId: string) =>
      callApi(
        `/v1/devices/${id}/access`,
        { memberId, reason: "Urgent" },
        await registerDevice(clinicianId),
      );
    for (const { memberId } of members) {
      await requestAccess(id, memberId);
    }
    await requestAccess(`${id}-b`, id);
    await assert.rejects(requestAccess(id, id), /accessLimitReached/);
  });
});
