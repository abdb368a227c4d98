// Started by TabletAppTest in the cli module.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, describe, test } from "node:test";
import type { Locator, Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { HOUR_MS, openCaseload } from "./caseload";
import { launchBrowser, saveScreenshot } from "./demo";
import { clickButton, TIMEOUT_MS, waitForSync, waitForText, waitUntilIdle } from "./pages";
import { editState } from "./passphrase";

const browser = await launchBrowser();
after(() => browser.close());

function waitForNoText(scope: Page | Locator, text: string | RegExp): Promise<void> {
  return scope.getByText(text).first().waitFor({ state: "detached" });
}

async function confirmDecision(card: Locator, kind: "Accept" | "Defer"): Promise<void> {
  await clickButton(card, kind);
  await clickButton(card, "Confirm");
  await waitForNoText(card, "Confirm");
}

async function moveClock(tablet: Page, hours: number): Promise<void> {
  await tablet.clock.setFixedTime(Date.now() + hours * HOUR_MS);
  await tablet.reload();
}

/** Queues a copy of the last decision for each of `notes`. */
function editStoredState(tablet: Page, notes: string[]): Promise<void> {
  return editState(tablet, (state) => {
    for (const outbox of state.outboxes) {
      const copies = outbox.entries.slice(-1).flatMap((last) =>
        notes.map((note) => ({
          ...last,
          sealedAction: undefined,
          action: { ...last.action, note, sequence: ++outbox.lastSequence },
        })),
      );
      outbox.entries.push(...copies);
    }
  });
}

describe("the tablet app", { concurrency: 4 }, () => {
  test("lists every visit by day, and shows evidence in words", async (context) => {
    const { tablet, card, getTime, sendFacts } = await openCaseload(
      context,
      browser,
      [26, -11, 2, 3],
    );
    const visits = tablet.getByRole("navigation");
    const starts = await visits
      .locator("time")
      .evaluateAll((times) => times.map((time) => time.getAttribute("datetime") ?? ""));
    assert.deepEqual(starts.map(Date.parse), [-11, 2, 3, 26].map(getTime).map(Date.parse));
    assert.equal(
      await visits.getByRole("heading", { name: /day, / }).count(),
      new Set(starts.map((start) => new Date(start).toDateString())).size,
    );

    const dischargeDate = getTime(-5 * 24).slice(0, 10);
    await sendFacts(
      "clinic",
      {
        type: "encounter",
        system: "http://terminology.hl7.org/CodeSystem/v3-ActCode",
        code: "IMP",
        validFrom: getTime(-45 * 24),
        validTo: dischargeDate,
      },
      {
        type: "medicationOrder",
        system: "urn:example:formulary",
        code: "X1",
        display: "Water pill",
      },
      {
        type: "medicationStatement",
        system: "http://www.nlm.nih.gov/research/umls/rxnorm",
        code: "6809",
        display: "Metformin",
        negated: true,
      },
    );
    await clickButton(tablet, "Sync now");
    await waitForText(
      tablet.getByRole("article", { name: "discharge-reconciliation" }),
      dischargeDate,
    );
    await waitForText(tablet, "Not recognized: Water pill");
    await waitForText(card, "eGFR 24");
    await waitForText(card, "Not taking Metformin");
    assert.doesNotMatch(
      await tablet.getByRole("main").innerText(),
      /860975|33914|metformin-renal|heart-failure-weight/,
    );
    await saveScreenshot(tablet, "tablet-visits");
  });

  test("keeps the verdict and flags the package when a reply is truncated", async (context) => {
    const { tablet, card, callApi, id } = await openCaseload(context, browser);
    await tablet.route("**/sync", async (route) => {
      const request = route.request();
      if (request.resourceType() === "fetch") {
        return route.continue();
      }
      // Only the browser trusts the node's certificate.
      const reply = await tablet.evaluate(
        async ({ url, headers, body }) => {
          const response = await fetch(url, {
            method: "POST",
            headers,
            body: Uint8Array.from(body),
          });
          return [...new Uint8Array(await response.arrayBuffer())];
        },
        {
          url: request.url(),
          headers: request.headers(),
          body: [...(request.postDataBuffer() ?? [])],
        },
      );
      await route.fulfill({
        contentType: "application/x-protobuf",
        body: Buffer.from(reply.slice(0, -1)),
      });
    });
    await confirmDecision(card, "Accept");
    await waitForText(tablet, "This package has changed, and the new one has not arrived yet");
    await waitForText(tablet, "Not downloaded yet: 1 package");
    await waitForText(tablet, "Nothing to send");
    await tablet.unrouteAll({ behavior: "wait" });
    await waitForText(card, "Last accepted");
    assert.equal(
      (await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`)).actions.length,
      1,
    );
  });

  test("renews a package with one request, and shows a new critical result unasked", async (context) => {
    const { tablet, card, callApi, sendEgfr, id } = await openCaseload(context, browser);
    const countPackages = async () =>
      (await callApi<{ packages: unknown[] }>(`/v1/members/${id}/packages`)).packages.length;
    const packageCount = await countPackages();
    const paths: string[] = [];
    tablet.on("request", (request) => paths.push(new URL(request.url()).pathname));
    await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
    assert.equal(await countPackages(), packageCount);
    assert.deepEqual(
      paths.filter((path) => !path.endsWith("/news")),
      [`/v1/devices/${id}/sync`],
    );

    await tablet.context().unroute("**/news");
    await sendEgfr(2, 19);
    await waitForText(card, "eGFR 19");
  });

  for (const cause of ["correction", "split"]) {
    test(`tells when a ${cause} undermines an applied decision`, async (context) => {
      const { tablet, card, callApi, sendEgfr, id } = await openCaseload(context, browser);
      await confirmDecision(card, "Accept");
      await waitForText(card, "Last accepted");
      await (cause === "correction"
        ? sendEgfr(2, 74)
        : callApi("/v1/identity/splits", {
            changeId: id,
            memberId: id,
            identifiers: [{ sourceId: `lab-${id}`, patientId: id }],
            intoMemberId: `${id}-b`,
            reason: "Another person",
          }));
      await clickButton(tablet, "Sync now");
      await waitForText(tablet, "Recheck your decision for Ruth Berger");
      await waitForText(
        tablet.getByRole("alert"),
        cause === "split" ? "another person" : /24 mL.*→.*74 mL/,
      );
      await clickButton(tablet, "Recent decisions");
      await waitForText(tablet, "Needs a recheck");
      await saveScreenshot(tablet, `tablet-${cause}`);
      await clickButton(
        tablet.getByRole("alert").filter({ hasText: "Recheck your" }),
        "Mark as read",
      );
      await waitForNoText(tablet, /Recheck your|Applied/);
    });
  }

  test("counts follow offline decisions, the end of a deferral, and expiry", async (context) => {
    const { tablet, card, link } = await openCaseload(context, browser);
    const visits = tablet.getByRole("navigation");
    link.setConnected(false);
    await waitForText(visits, "1 critical");
    await confirmDecision(card, "Defer");
    await waitForNoText(visits, "1 critical");
    link.setConnected(true);
    await waitForText(card, "Last deferred");
    link.setConnected(false);
    await moveClock(tablet, 8 * 24);
    await waitForText(visits, "1 critical");
    await waitForNoText(card, /^Deferred/);
    await moveClock(tablet, 1);
    await waitForText(tablet, "This package has expired");
  });

  test("shows when a decision was made, not when it was synced", async (context) => {
    const { tablet, card, link, callApi, id } = await openCaseload(context, browser);
    link.setConnected(false);
    await moveClock(tablet, 8);
    await confirmDecision(card, "Accept");
    const decidedText = await card.getByRole("status").locator("time").innerText();
    link.setConnected(true);
    await waitForText(card, `Last accepted on this tablet, ${decidedText}`);
    const [action] = (await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`)).actions;
    assert(
      action?.occurredAt && Date.parse(action.occurredAt) - Date.parse(action.systemTime) > HOUR_MS,
    );
  });

  test("asks for a new token and keeps the outbox", async (context) => {
    const { tablet, card, callApi, registerDevice, id } = await openCaseload(context, browser);
    await tablet.goto(`${tablet.url()}#device=${id}&token=wrong`);
    await waitForText(tablet, "The sign-in link was not used");
    await confirmDecision(card, "Defer");
    await waitForText(card, "Last deferred");
    await waitUntilIdle(tablet);

    await callApi("/v1/credentials/revocations", { kind: "device", id });
    await confirmDecision(card, "Accept");
    await waitForText(tablet, "This tablet needs a new token");
    await waitForText(tablet, "1 unsent decision");
    await tablet.getByLabel("Device token").fill((await registerDevice(id)).token);
    await clickButton(tablet, "Sign in");
    await waitForText(card, "Last accepted");
  });

  test("shows no earlier patient after the device is reassigned", async (context) => {
    const { tablet, card, link, registerDevice, callApi, id } = await openCaseload(
      context,
      browser,
    );
    await confirmDecision(card, "Defer");
    await waitForText(card, "Last deferred");
    link.setConnected(false);
    await confirmDecision(card, "Accept");
    const { token } = await registerDevice(`${id}-b`);
    link.setConnected(true);
    await tablet.goto(`${tablet.url()}#device=${id}&token=${token}`);
    await waitForText(tablet, "You have made no decisions");
    await waitForText(tablet, "Nothing to send");
    assert.doesNotMatch(await tablet.content(), /Berger|etformin/);
    assert.equal(
      (await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`)).actions.length,
      2,
    );
  });

  test("announces each conflict on a scrolled page, and says what changed", async (context) => {
    const { tablet, card, link, sendEgfr } = await openCaseload(context, browser);
    await tablet.setViewportSize({ width: 1180, height: 420 });
    link.setConnected(false);
    await confirmDecision(card, "Accept");
    await confirmDecision(card, "Accept");
    await sendEgfr(2, 19);
    await tablet.evaluate(() => scrollTo(0, 10_000));
    link.setConnected(true);
    const announcement = await tablet.getByText("2 notices to read").boundingBox();
    assert(announcement && announcement.y >= 0 && announcement.y < 100);
    await clickButton(tablet, "2 notices to read");
    await waitForText(tablet, /Corrected: .*24 mL.*→.*19 mL/);
    await saveScreenshot(tablet, "tablet-conflicts");
    await clickButton(tablet, "Mark as read");
    await waitForText(tablet, "1 notice to read");
    await tablet.mouse.down({ clickCount: 2 });
    await tablet.mouse.up({ clickCount: 2 });
    await clickButton(tablet, "Mark as read");
    await waitForNoText(tablet, "to read");
  });

  test("does not take a proxy's page for the app or for a reply", async (context) => {
    const { tablet, card, link } = await openCaseload(context, browser);
    await tablet.context().route(
      () => true,
      // The page's requests for files pass to the service worker, as they would to a real proxy.
      (route, request) =>
        request.serviceWorker() || request.method() === "POST"
          ? route.fulfill({ contentType: "text/html", body: "<h1>Down for maintenance</h1>" })
          : route.continue(),
    );
    await tablet.reload();
    await waitForText(tablet, "Another server answered");
    await tablet.context().unrouteAll();
    link.setConnected(false);
    await tablet.reload();
    await card.waitFor();
  });

  test("needs a reason to dismiss, and keeps it across new versions", async (context) => {
    const { tablet, card, sendEgfr } = await openCaseload(context, browser);
    await clickButton(card, "Dismiss");
    await card.getByLabel("Reason").fill("   ");
    await clickButton(card, "Confirm dismiss");
    await waitForText(card, "Enter a reason");
    await card.getByLabel("Reason").fill("Nephrology agrees");
    await sendEgfr(2, 19);
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "changed while you were deciding");
    assert.equal(await card.getByLabel("Reason").inputValue(), "Nephrology agrees");
    assert(await card.getByRole("button", { name: "Confirm dismiss" }).isDisabled());
    await saveScreenshot(tablet, "tablet-draft");
    await clickButton(tablet, "I have read version 2");
    await card.getByRole("button", { name: "Confirm dismiss", disabled: false }).waitFor();
    await sendEgfr(3, 74);
    await clickButton(tablet, "Sync now");
    await waitForText(tablet, "Reason: Nephrology agrees");
  });

  for (const { name, count, noteBytes, bytesPerSecond = -1, maxBodyBytes } of [
    {
      name: "200 actions with notes at 50 kbit/s",
      count: 200,
      noteBytes: 100,
      bytesPerSecond: 6250,
    },
    { name: "600 actions with 15 KB notes", count: 600, noteBytes: 15_000 },
    {
      name: "its queue through a proxy that answers 413",
      count: 100,
      noteBytes: 100,
      maxBodyBytes: 2000,
    },
  ]) {
    test(`drains ${name}`, async (context) => {
      const { tablet, card } = await openCaseload(context, browser);
      // One wait covers the whole upload, which is up to 9 MB. It must end before the periodic
      // sync after 300 s, which would complete an upload that has stopped.
      tablet.setDefaultTimeout(3 * TIMEOUT_MS);
      await clickButton(tablet, "Work offline");
      await confirmDecision(card, "Accept");
      await editStoredState(
        tablet,
        Array.from({ length: count - 1 }, () => randomBytes(noteBytes * 0.75).toString("base64")),
      );
      await tablet.reload();
      await waitForText(tablet, `${count} decisions to send`);
      if (maxBodyBytes) {
        await tablet.route("**/sync", (route, request) =>
          (request.postDataBuffer()?.length ?? 0) > maxBodyBytes
            ? route.fulfill({ status: 413 })
            : route.continue(),
        );
      }
      const session = await tablet.context().newCDPSession(tablet);
      await session.send("Network.enable");
      await session.send("Network.emulateNetworkConditions", {
        offline: false,
        latency: 0,
        uploadThroughput: bytesPerSecond,
        downloadThroughput: bytesPerSecond,
      });
      await clickButton(tablet, "Go online");
      await waitForText(tablet, "Nothing to send");
      await clickButton(tablet, "Recent decisions");
      await tablet
        .getByText("Applied", { exact: true })
        .nth(Math.min(count, 200) - 1)
        .waitFor();
    });
  }
});
