// Started by TabletAppHandoverTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { HOUR_MS, openCaseload, openDecided } from "./caseload";
import { launchBrowser, openConsole, openRoute } from "./demo";
import { clearSiteData, clickButton, signOut, waitForText } from "./pages";

const browser = await launchBrowser();
after(() => browser.close());

describe("a change of clinician, identity or advice", { concurrency: 4 }, () => {
  test("a sign-in erases the patients of a clinician who worked offline", async (context) => {
    const { tablet, callApi, signIn, id } = await openDecided(context, browser, true);
    await callApi("/v1/credentials/revocations", { kind: "device", id });
    await signIn(`${id}-b`);
    await waitForText(tablet, "You have made no decisions");
    assert.doesNotMatch(await tablet.content(), /Berger|etformin/);
    await waitForText(tablet, "Nothing to send");
  });

  test("a clinician who gets the tablet back learns of a conflict", async (context) => {
    const { tablet, signIn, sendEgfr, id } = await openDecided(context, browser, true);
    await sendEgfr(2, 74);
    await signIn(`${id}-b`);
    await waitForText(tablet, "Nothing to send");
    await signIn(id);
    await waitForText(tablet, "was not applied");
  });

  test("a sync that finds another clinician signs the tablet out", async (context) => {
    const { tablet, registerDevice, id } = await openDecided(context, browser);
    await registerDevice(`${id}-b`);
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "was assigned to another clinician");
  });

  test("a sign-out keeps decisions for a restored cluster", async (context) => {
    const { tablet, signIn, id } = await openDecided(context, browser);
    await signOut(tablet);
    const resend = tablet.waitForRequest(
      (request) => !!request.postDataBuffer()?.includes("metformin-renal"),
    );
    let requestCount = 0;
    await tablet.route("**/sync", (route) =>
      ++requestCount === 1
        ? route.fulfill({
            status: 409,
            contentType: "application/problem+json",
            json: { status: 409, code: "sequenceGap", acknowledgedThrough: 0 },
          })
        : route.continue(),
    );
    await signIn(id);
    await resend;
    await waitForText(tablet, "Last accepted");
  });

  test("a correction during another clinician's shift is announced on return", async (context) => {
    const { tablet, signIn, sendEgfr, id } = await openDecided(context, browser);
    await signOut(tablet);
    await sendEgfr(2, 74);
    await signIn(`${id}-b`);
    await waitForText(tablet, /Downloaded .* ago/);
    await signOut(tablet);
    await signIn(id);
    await waitForText(tablet, "Recheck your decision for Ruth Berger");
  });

  test("an unread recall returns after a sign-out", async (context) => {
    const { tablet, signIn, splitMember, id } = await openDecided(context, browser);
    await splitMember("lab");
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "Package recalled");
    await signOut(tablet);
    await signIn(id);
    await waitForText(tablet, "Package recalled");
  });

  test("another device's sign-out keeps this device's unread conflict", async (context) => {
    const { tablet, callApi, signIn, sendEgfr, id } = await openDecided(context, browser, true);
    await sendEgfr(2, 74);
    await clickButton(tablet, "Go online");
    await waitForText(tablet, "was not applied");
    await signOut(tablet);
    const { token } = await callApi("/v1/devices", { deviceId: `${id}-2`, clinicianId: `${id}-b` });
    await tablet.goto(`${tablet.url()}#device=${id}-2&token=${token}`);
    await signOut(tablet);
    await signIn(id);
    await waitForText(tablet, "was not applied");
  });

  test("a correction during a handover is announced after the sign-in", async (context) => {
    const { tablet, signIn, sendEgfr, id } = await openDecided(context, browser);
    await signIn(`${id}-b`);
    await waitForText(tablet, "You have made no decisions");
    await signOut(tablet);
    await sendEgfr(2, 74);
    await signIn(id);
    await waitForText(tablet, "Recheck your decision for Ruth Berger");
  });

  for (const [kind, explanation] of [
    ["lab", "belongs to another person"],
    ["pharmacy", "the evidence did not change"],
  ] as const) {
    test(`a split of the ${kind} identifier is explained without facts`, async (context) => {
      const { tablet, splitMember } = await openDecided(context, browser);
      await splitMember(kind);
      await clickButton(tablet, "Recent decisions");
      await clickButton(tablet, "Sync now");
      await waitForText(tablet, explanation);
      assert.doesNotMatch(await tablet.getByRole("main").innerText(), /No longer applies/);
    });
  }

  test("a replacement can be decided after its visit, and its review shows it", async (context) => {
    const { tablet, card, sendEgfr, endVisit, id } = await openDecided(context, browser, true);
    await sendEgfr(2, 19);
    await endVisit();
    await clickButton(tablet, "Go online");
    await clickButton(tablet, "Download the new version");
    await waitForText(card, "Version 2");
    await waitForText(
      await openConsole(context, browser, "steward", `reviews/${id}`),
      "Now standing and open: Critical",
    );
  });

  test("a decision can be rechecked after its visit", async (context) => {
    const { tablet, card, sendEgfr, endVisit } = await openDecided(context, browser);
    await sendEgfr(2, 40);
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "Recheck your decision");
    await endVisit();
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "No visits are downloaded");
    await clickButton(tablet, "Download the current advice");
    await waitForText(card, "Review the dose");
  });

  test("a conflict does not repeat a summary that has not changed", async (context) => {
    const { tablet, sendEgfr } = await openDecided(context, browser, true);
    await sendEgfr(2, 19);
    await clickButton(tablet, "Go online");
    const explanation = await tablet.getByText("Your decision is saved for review").innerText();
    assert.equal(explanation.match(/Metformin is contraindicated/g)?.length, 1);
    assert.match(explanation, /Version 2 \(critical\) has the same advice/);
  });

  test("a returning clinician can download a replacement", async (context) => {
    const { tablet, card, signIn, sendEgfr, endVisit, id } = await openDecided(
      context,
      browser,
      true,
    );
    await sendEgfr(2, 19);
    await endVisit();
    await signIn(`${id}-b`);
    await waitForText(tablet, "Nothing to send");
    await signIn(id);
    await waitForText(tablet, "Version 2 replaced this recommendation");
    await clickButton(tablet, "Download the new version");
    await waitForText(card, "Version 2");
  });

  test("a split erases the facts of a conflict whose visit has ended", async (context) => {
    const { tablet, sendEgfr, endVisit, splitMember } = await openDecided(context, browser, true);
    await sendEgfr(2, 19);
    await endVisit();
    await clickButton(tablet, "Go online");
    await waitForText(tablet, "Corrected:");
    await splitMember("lab");
    await clickButton(tablet, "Sync now");
    await tablet.getByText("Corrected:").waitFor({ state: "detached" });
    await waitForText(tablet, "was not applied");
  });

  test("a sync with a replaced token skips no notice", async (context) => {
    const { tablet, registerDevice, signIn, sendEgfr, id } = await openDecided(context, browser);
    await clickButton(tablet, "Work offline");
    await waitForText(tablet, "Go online");
    await sendEgfr(2, 74);
    await registerDevice(`${id}-b`);
    await registerDevice(id);
    await clickButton(tablet, "Go online");
    await waitForText(tablet, "needs a new token");
    await signIn(id);
    await waitForText(tablet, "Recheck your decision for Ruth Berger");
  });

  test("a review gives the time and cause of a withdrawal", async (context) => {
    const { tablet, sendEgfr, id } = await openDecided(context, browser, true);
    await sendEgfr(2, 74);
    await clickButton(tablet, "Go online");
    await waitForText(tablet, "Nothing to send");
    await waitForText(
      await openConsole(context, browser, "steward", `reviews/${id}`),
      /It ended .*, caused by/,
    );
  });

  test("a past view links to the member that had the identifier", async (context) => {
    const { registerDevice, splitMember, id } = await openDecided(context, browser);
    const { systemTime } = await registerDevice(id);
    await splitMember("lab");
    const page = await openConsole(
      context,
      browser,
      "auditor",
      `members/${id}-b?asOf=${systemTime}`,
    );
    await waitForText(page, `belonged to member ${id}`);
    await openRoute(page, `identity/${id}`);
    await waitForText(page, `Not yet corrected: ${id}`);
  });

  test("a split to a new id leaves the demographics to the ledger", async (context) => {
    const { tablet, card, callApi, id } = await openCaseload(context, browser);
    const stranger = { memberId: `${id}-a`, name: "Al Roe", birthDate: "1960-01-01", sex: "male" };
    await callApi("/v1/members", {
      members: [{ ...stranger, identifiers: [{ sourceId: `lab-${id}`, patientId: "stranger" }] }],
    });
    await callApi("/v1/identity/merges", {
      changeId: id,
      fromMemberId: id,
      intoMemberId: stranger.memberId,
      reason: "The same person",
    });
    await clickButton(tablet, "Sync now");
    await waitForText(tablet.getByRole("navigation"), stranger.name);
    const page = await openConsole(context, browser, "steward", `split/${stranger.memberId}`);
    for (const kind of ["lab", "pharmacy", "clinic"]) {
      await page.getByLabel(`${kind}-${id}: ${id}`).check();
    }
    await page.getByLabel("Target member id").fill(`${id}-b`);
    await page.getByLabel("Reason").fill("Another person");
    await clickButton(page, "Preview");
    const split = page.waitForRequest("**/splits");
    await clickButton(page, "Perform split");
    await waitForText(page, "Trace of a split");
    const { name, birthDate, sex } = await callApi<typeof stranger>(`/v1/members/${id}-b`);
    assert.deepEqual([name, birthDate, sex], ["Ruth Berger", "1949-05-02", "female"]);
    assert.equal((await split).postDataJSON().member, undefined);
    await clickButton(tablet, "Sync now");
    await clickButton(tablet.getByRole("navigation"), "Ruth Berger");
    await card.waitFor();
  });

  test("a visit far down the list opens at the member's name", async (context) => {
    const { tablet } = await openCaseload(context, browser, [...Array(20).keys()]);
    await tablet.getByRole("navigation").getByRole("button").nth(14).click();
    const heading = await tablet.getByRole("heading", { name: "Ruth Berger" }).boundingBox();
    assert(heading && heading.y > 0);
  });

  test("a quarantine item shows its effect", async (context) => {
    const { callApi, id } = await openCaseload(context, browser);
    const path = `/v1/sources/lab-${id}`;
    const { token } = await callApi(`${path}/token`);
    await callApi(
      `${path}/observations`,
      { observations: [], quarantine: [{ quarantineId: "1", cause: "Unreadable" }] },
      { token },
    );
    await waitForText(
      await openConsole(context, browser, "steward", `quarantine/lab-${id}`),
      "Holds the watermark",
    );
  });

  test("a deferral starts now although the clock was once ahead", async (context) => {
    const { tablet, card, getTime } = await openDecided(context, browser, true);
    for (const hours of [96, 0]) {
      await tablet.clock.setFixedTime(Date.now() + hours * HOUR_MS);
      await tablet.reload();
      await card.waitFor();
    }
    await clickButton(card, "Defer");
    await clickButton(card, "Confirm");
    await waitForText(card, "Deferred, waiting");
    const until = await card.getByRole("status").locator("time").last().getAttribute("datetime");
    assert(until && until < getTime(8 * 24));
  });

  test("clearing the site's data reports the lost decision", async (context) => {
    const { tablet, card, signIn, id } = await openDecided(context, browser, true);
    await clearSiteData(tablet, "indexeddb");
    await waitForText(tablet, "was cleared, with 1 unsent decision");
    await signIn(id);
    await card.waitFor();
  });
});
