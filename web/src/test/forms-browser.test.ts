// Started by TabletAppFormTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { HOUR_MS, openCaseload, openDecided } from "./caseload";
import { recordDecision } from "./cluster";
import { checkLayout, issueSignInFragment, launchBrowser } from "./demo";
import { expectKnownIssue } from "./knownIssue";
import { clearSiteData, clickButton, waitForAssertion, waitForSync, waitForText } from "./pages";
import { editState, readState, stopUnlocking } from "./passphrase";

const browser = await launchBrowser();
after(() => browser.close());

const system = "http://www.nlm.nih.gov/research/umls/rxnorm";

function openTab(tablet: Page, name: string): Promise<void> {
  return tablet.getByRole("tab", { name }).click();
}

function getField(tablet: Page, label: string) {
  return tablet.getByRole("textbox", { name: label, exact: true });
}

async function openVisit(context: TestContext) {
  const caseload = await openCaseload(context, browser);
  const { tablet, callApi, id } = caseload;
  return {
    ...caseload,
    syncTablet: () => waitForSync(tablet, () => clickButton(tablet, "Sync now")),
    saveForm: (name: string) => waitForSync(tablet, () => clickButton(tablet, name)),
    async listFindings() {
      const { facts } = await callApi<Schemas["FactPage"]>(`/v1/members/${id}/facts`);
      return facts
        .filter(({ author }) => author)
        .map(({ negated, code, value, unit, qualifiers = [] }) =>
          [negated && "not", code, value, unit, ...qualifiers].filter(Boolean).join(" "),
        );
    },
  };
}

describe("the forms of a visit", { concurrency: 3 }, () => {
  test("“Not a drug” clears with its allergen", async (context) => {
    const { tablet, saveForm, listFindings } = await openVisit(context);
    await openTab(tablet, "Allergies");
    await tablet.getByLabel("Allergic to").fill("Penicillin");
    await tablet.getByLabel("Not a drug").check();
    await tablet.getByLabel("Allergic to").fill("Shellfish");
    await saveForm("Save allergy");
    await tablet.getByLabel("Allergic to").fill("Bactrim");
    await saveForm("Save allergy");
    assert.deepEqual(await listFindings(), ["shellfish nonDrug", "bactrim"]);
  });

  test("each ordered strength has its own answer", async (context) => {
    const { tablet, sendFacts, syncTablet, listFindings } = await openVisit(context);
    await sendFacts(
      "clinic",
      { type: "medicationOrder", system, code: "855332", display: "Warfarin 5 mg" },
      { type: "medicationOrder", system, code: "855318", display: "Warfarin 3 mg" },
    );
    await syncTablet();
    await openTab(tablet, "Medications");
    await tablet.getByRole("heading", { name: /Warfarin . mg and Warfarin . mg/ }).waitFor();
    for (const [strength, name] of [
      ["3 mg", "Taking"],
      ["5 mg", "Stopped"],
    ] as const) {
      const answer = tablet.getByRole("group", { name: `Warfarin ${strength}` });
      await waitForSync(tablet, () => clickButton(answer, name));
      await answer.getByRole("button", { name, pressed: true }).waitFor();
    }
    await checkLayout(tablet, "tablet-strengths");
    assert.deepEqual(await listFindings(), ["855318", "not 855332"]);
  });

  for (const origin of ["three days ago", "an earlier release"]) {
    test(`a draft of ${origin} is saved only after a confirmation`, async (context) => {
      const { tablet, syncTablet, listFindings } = await openVisit(context);
      await openTab(tablet, "Vitals");
      await tablet.getByLabel("Systolic").fill("190");
      await tablet.getByLabel("Diastolic").fill("110");
      await syncTablet();
      if (origin === "an earlier release") {
        await editState(tablet, ({ session }) => delete session.data.findingDrafts?.[0]?.edits);
      } else {
        // A sync would correct the tablet's estimate of the time.
        await tablet.route("**/sync", (route) => route.abort());
        await tablet.clock.setSystemTime(Date.now() + 72 * HOUR_MS);
      }
      await tablet.reload();
      await openTab(tablet, "Vitals");
      await getField(tablet, "Weight").fill("160");
      await clickButton(tablet, "Save vitals");
      await waitForText(tablet, "Confirm or discard the values that were typed earlier");
      await waitForText(
        tablet,
        origin === "an earlier release" ? /Typed at an unknown time: .*190/ : /Typed .*20\d\d.*190/,
      );
      await checkLayout(tablet, "tablet-outdated-draft");
      await clickButton(tablet, origin === "an earlier release" ? "These are true now" : "Discard");
      await clickButton(tablet, "Save vitals");
      await waitForText(tablet, "Weight 160 lb");
      await tablet.unroute("**/sync");
      await syncTablet();
      assert.deepEqual(
        (await listFindings()).map((finding) => finding.split(" ")[1]).sort(),
        origin === "an earlier release" ? ["110", "160", "190"] : ["160"],
      );
    });
  }

  for (const cause of ["an ended visit", "a split"]) {
    test(`a draft that ${cause} drops is reported`, async (context) => {
      const { tablet, syncTablet, endVisit, splitMember } = await openVisit(context);
      await openTab(tablet, "Vitals");
      await getField(tablet, "Weight").fill("163.25");
      await syncTablet();
      await (cause === "a split" ? splitMember("pharmacy") : endVisit());
      await syncTablet();
      await waitForText(tablet, "Not saved: your findings for Ruth Berger");
      assert.equal((await tablet.content()).includes("163.25"), cause !== "a split");
      await clickButton(tablet, "Discard");
      await tablet.getByText("Not saved").waitFor({ state: "detached" });
    });
  }

  test("a statement of no known allergy is no allergy", async (context) => {
    const { tablet, sendFacts, syncTablet } = await openVisit(context);
    const allergy = { type: "allergy", system: "http://snomed.info/sct" } as const;
    await sendFacts("clinic", { ...allergy, code: "409137002", display: "No known drug allergy" });
    await syncTablet();
    assert.equal(
      await tablet.locator(".allergy-line.neutral").innerText(),
      "No known drug allergy",
    );
    await sendFacts("clinic", { ...allergy, code: "91935009", display: "Peanut" });
    await syncTablet();
    assert.equal(await tablet.locator(".allergy-line.critical").innerText(), "Allergic to Peanut");
  });

  test("a unit stays after a save and a reload", async (context) => {
    const { tablet, saveForm, listFindings } = await openVisit(context);
    await openTab(tablet, "Vitals");
    await tablet.getByLabel("Unit of weight").selectOption("kg");
    await getField(tablet, "Weight").fill("47.6");
    await saveForm("Save vitals");
    assert.equal(await tablet.getByLabel("Unit of weight").inputValue(), "kg");
    await tablet.reload();
    await openTab(tablet, "Vitals");
    await getField(tablet, "Weight").fill("74.6");
    await saveForm("Save vitals");
    assert.deepEqual(await listFindings(), ["29463-7 47.6 kg", "29463-7 74.6 kg"]);
  });

  test("“Stopped” on a drug that the clinician added can be undone", async (context) => {
    const { tablet, saveForm, listFindings } = await openVisit(context);
    await openTab(tablet, "Medications");
    await tablet.getByLabel("Drug name").fill("Naproxen");
    await tablet.getByLabel("How it is taken").fill("twice a day");
    await saveForm("Save drug");
    const row = tablet.getByRole("region", { name: "Naproxen" });
    await waitForSync(tablet, () => clickButton(row, "Stopped"));
    assert.deepEqual(await listFindings(), ["7258", "not 7258"]);
    await row.getByRole("button", { name: "Stopped", pressed: true }).waitFor();
    tablet.once("dialog", (dialog) => dialog.accept());
    const stop = tablet.getByRole("listitem").filter({ hasText: "Not taking Naproxen" });
    await waitForSync(tablet, () => clickButton(stop, "Retract"));
    await waitForText(row, "twice a day");
    assert.deepEqual(await listFindings(), ["7258"]);
  });

  test("“Stopped” after a refill ends the “Taking” of the earlier package code", async (context) => {
    const { tablet, sendFacts, syncTablet, listFindings, callApi, id } = await openVisit(context);
    const fill = {
      type: "medicationDispense",
      system,
      display: "Warfarin",
      daysSupply: 30,
    } as const;
    await sendFacts("pharmacy", { ...fill, code: "855332" });
    await syncTablet();
    await openTab(tablet, "Medications");
    const row = tablet.getByRole("region", { name: "Warfarin" });
    async function saveAnswer(name: string) {
      await clickButton(row, name);
      await row.getByRole("button", { name, pressed: true }).waitFor();
      await syncTablet();
    }
    await saveAnswer("Taking");
    const [taking] = (await callApi<Schemas["FactPage"]>(`/v1/members/${id}/facts`)).facts.filter(
      ({ author }) => author,
    );
    const refillMs = Date.parse(taking?.validFrom ?? "") + 1;
    await sendFacts("pharmacy", {
      ...fill,
      code: "855334",
      validFrom: new Date(refillMs).toISOString(),
    });
    await syncTablet();
    await row.getByRole("button", { name: "Taking", pressed: false }).waitFor();

    await saveAnswer("Stopped");
    assert.deepEqual((await listFindings()).sort(), ["855332", "not 855332", "not 855334"]);
    await saveAnswer("Taking");
    assert.deepEqual((await listFindings()).sort(), ["855332", "855334"]);
  });

  for (const name of ["Stopped", "Taking"]) {
    test(`“${name}” after a stop and a later order is a further finding`, async (context) => {
      const { tablet, sendFacts, syncTablet, listFindings } = await openVisit(context);
      const order = {
        type: "medicationOrder",
        system,
        code: "855332",
        display: "Warfarin",
      } as const;
      await sendFacts("clinic", order);
      await syncTablet();
      await openTab(tablet, "Medications");
      const row = tablet.getByRole("region", { name: "Warfarin" });
      await waitForSync(tablet, () => clickButton(row, "Stopped"));
      // The tablet's estimate of system time is ahead by the duration of its last sync.
      const stop = (await readState(tablet))?.outboxes[0]?.entries.at(-1)?.action.observation;
      await waitForAssertion(async () => assert(Date.now() > Date.parse(stop?.validFrom ?? "")));
      const validFrom = new Date().toISOString();
      await sendFacts("clinic", { ...order, recordId: "restart", validFrom });
      await syncTablet();

      assert.equal(await row.getByRole("button", { pressed: true }).count(), 0);
      await waitForSync(tablet, () => clickButton(row, name));
      await row.getByRole("button", { name, pressed: true }).waitFor();
      assert.deepEqual(await listFindings(), [
        "not 855332",
        name === "Stopped" ? "not 855332" : "855332",
      ]);
    });
  }

  test("a draft that is open in two tabs is saved once", async (context) => {
    const { tablet, card, saveForm, syncTablet, listFindings } = await openVisit(context);
    await clickButton(card, "Accept");
    await openTab(tablet, "Vitals");
    await tablet.getByLabel("Heart rate").fill("72");
    await syncTablet();
    const second = await tablet.context().newPage();
    await second.goto(tablet.url());
    await second.getByRole("button", { name: "Confirm accept" }).waitFor();
    await saveForm("Save vitals");
    await openTab(tablet, "Advice");
    await saveForm("Confirm accept");
    await waitForText(second, "Last accepted");
    assert.equal(await second.getByRole("button", { name: "Confirm accept" }).count(), 0);
    await openTab(second, "Vitals");
    assert.equal(await getField(second, "Heart rate").inputValue(), "");
    assert.equal((await listFindings()).length, 1);
  });

  test("new critical advice shows in the bar until it is opened", async (context) => {
    const { tablet, card, sendEgfr, syncTablet } = await openVisit(context);
    const alert = tablet.getByRole("banner").getByRole("alert");
    await openTab(tablet, "History");
    await syncTablet();
    assert.equal(await alert.count(), 0);
    await sendEgfr(2, 18);
    await syncTablet();
    await checkLayout(tablet, "tablet-new-alert");
    await tablet.reload();
    await openTab(tablet, "History");
    assert.equal(await alert.count(), 1, "the alert after a lock");
    await clickButton(alert, "New critical advice: Ruth Berger");
    await card.waitFor();
    await alert.waitFor({ state: "detached" });
  });

  test("an unsent finding is not called a decision", async (context) => {
    const { tablet, card, link } = await openVisit(context);
    link.setConnected(false);
    await recordDecision(tablet, "A note");
    await card.waitFor();
    await openTab(tablet, "Vitals");
    await getField(tablet, "Weight").fill("160");
    await clickButton(tablet, "Save vitals");
    await waitForText(tablet, "1 decision and 1 finding to send");
  });

  test("a reset clock dates no finding before an earlier one", async (context) => {
    const { tablet, link, syncTablet, callApi, id } = await openVisit(context);
    link.setConnected(false);
    for (const [pounds, clockErrorMs] of [
      ["176", 0],
      ["183", -9000 * HOUR_MS],
    ] as const) {
      await tablet.clock.setSystemTime(Date.now() + clockErrorMs);
      await tablet.reload();
      await openTab(tablet, "Vitals");
      await getField(tablet, "Weight").fill(pounds);
      await clickButton(tablet, "Save vitals");
      await waitForText(tablet, `Weight ${pounds} lb`);
    }
    link.setConnected(true);
    await syncTablet();
    const { facts } = await callApi<Schemas["FactPage"]>(`/v1/members/${id}/facts`);
    const [firstMs = 0, secondMs = 0] = [176, 183].map((pounds) =>
      Date.parse(facts.find(({ value }) => value === pounds)?.validFrom ?? ""),
    );
    assert(firstMs < secondMs, `the weights start at ${firstMs} and ${secondMs}`);
  });

  test("a systolic pressure is listed before the diastolic one", async (context) => {
    const { tablet, saveForm } = await openVisit(context);
    await openTab(tablet, "Vitals");
    await tablet.getByLabel("Systolic").fill("120");
    await tablet.getByLabel("Diastolic").fill("80");
    await saveForm("Save vitals");
    assert.match(
      String(await tablet.locator(".chart-group h3").allInnerTexts()),
      /Systolic.*Diastolic/,
    );
  });

  test("a synced decision keeps its note, and a death shows in the list", async (context) => {
    const { tablet, card, syncTablet, callApi, id, identifiers } = await openVisit(context);
    await waitForSync(tablet, () => recordDecision(tablet, "Called the prescriber"));
    await waitForText(card, "Last accepted");
    await waitForText(card, "Note: Called the prescriber");
    const member = { memberId: id, name: "Ruth Berger", birthDate: "1949-05-02", sex: "female" };
    const deceasedAt = new Date(Date.now() - HOUR_MS).toISOString();
    await callApi("/v1/members", { members: [{ ...member, identifiers, deceasedAt }] });
    await syncTablet();
    await waitForText(tablet.getByRole("navigation"), "Deceased");
  });

  test("an answer's sync moves no later row", async (context) => {
    const { tablet, sendFacts, syncTablet } = await openVisit(context);
    await sendFacts("clinic", {
      type: "medicationOrder",
      system,
      code: "855332",
      display: "Warfarin",
    });
    await syncTablet();
    await openTab(tablet, "Medications");
    const rows = tablet.locator(".chart-group");
    const getOffset = () => rows.last().evaluate((row) => row.getBoundingClientRect().y + scrollY);
    const initialOffset = await getOffset();
    for (const name of ["Taking", "Stopped"]) {
      await clickButton(rows.first(), name);
      await rows.first().getByRole("button", { name, pressed: true }).waitFor();
      await syncTablet();
      await waitForText(tablet, "Nothing to send");
      assert.equal(await getOffset(), initialOffset, `the later row's position after ${name}`);
    }
  });

  test("a reload before the passphrase, and a user's link, are explained", async (context) => {
    const { tablet, api, callApi, registerDevice, id } = await openVisit(context);
    await callApi("/v1/users", { userId: id, role: "auditor" });
    await tablet.goto(tablet.url() + (await issueSignInFragment(api, "user", id)));
    await waitForText(tablet, "It is a user's link");
    await stopUnlocking(tablet);
    await registerDevice(`${id}-b`, `${id}-b`);
    await tablet.goto(tablet.url() + (await issueSignInFragment(api, "device", `${id}-b`)));
    await waitForText(tablet, "Choose a passphrase");
    await tablet.reload();
    await waitForText(tablet, "The sign-in ended before a passphrase was chosen");
  });

  /** Returns the text of the app after `storageTypes` were deleted while it was closed. */
  async function loseStorageWhileClosed(context: TestContext, storageTypes: string) {
    const { tablet } = await openDecided(context, browser, true);
    const url = tablet.url();
    await tablet.goto(new URL("/health", url).href);
    await clearSiteData(tablet, storageTypes);
    await tablet.goto(url);
    await waitForText(tablet, "Cireda Ledger tablet");
    return tablet.locator("main").innerText();
  }

  test("storage that was evicted while the app was closed is reported", async (context) => {
    assert.match(
      await loseStorageWhileClosed(
        context,
        "indexeddb,local_storage,cache_storage,service_workers",
      ),
      /was cleared, with 1 unsent/,
    );
  });

  test(
    "a deletion of the cookies too is reported",
    expectKnownIssue("RD4", "the report of the loss", async (context) =>
      assert.match(
        await loseStorageWhileClosed(context, "all"),
        /was cleared/,
        "the report of the loss",
      ),
    ),
  );

  test("a member who is opened below the notices comes into view", async (context) => {
    const { tablet, syncTablet, splitMember } = await openVisit(context);
    await splitMember("pharmacy");
    await syncTablet();
    await waitForText(tablet, "Package recalled");
    await tablet.setViewportSize({ width: 1180, height: 200 });
    await clickButton(tablet.getByRole("navigation"), "Ruth Berger");
    const box = await tablet.getByRole("heading", { level: 1 }).boundingBox();
    assert(box && box.y >= 0 && box.y < 200, `the heading is at y = ${box?.y}`);
  });
});
