import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import type { TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { callAsAdmin, issueSignInFragment, startTabletLink, TABLET_URL } from "./demo";
import { clickButton, openPage, waitForAssertion, waitForText, waitUntilIdle } from "./pages";

export const HOUR_MS = 3_600_000;

/** Creates sources, a device and a member of their own, who takes metformin at an eGFR of 24. */
export async function createCaseload(context: TestContext, browser: Browser, visitHours = [2]) {
  const id = randomUUID().slice(0, 8);
  const api = await openPage(context, browser, new URL("/health", TABLET_URL));
  const callApi = <Reply = Schemas["Registration"]>(path: string, body?: object, options = {}) =>
    callAsAdmin<Reply>(api, path, body, options);
  const registerDevice = (clinicianId: string, deviceId = id) =>
    callApi("/v1/devices", { deviceId, clinicianId });

  const { systemTime } = await registerDevice(id);
  const getTime = (hours: number) =>
    new Date(Date.parse(systemTime) + hours * HOUR_MS).toISOString();
  const sourceTokens = new Map<string, string>();
  const sendFacts = (kind: string, ...facts: Partial<Schemas["Observation"]>[]) =>
    callApi(
      `/v1/sources/${kind}-${id}/observations`,
      {
        observations: facts.map((fact) => ({
          patientId: id,
          recordId: fact.code,
          revision: 1,
          validFrom: getTime(-48),
          ...fact,
        })),
        watermark: systemTime,
      },
      { token: sourceTokens.get(kind) },
    );
  const sendEgfr = (revision: number, value: number) =>
    sendFacts("lab", {
      type: "lab",
      system: "http://loinc.org",
      code: "33914-3",
      unit: "mL/min/{1.73_m2}",
      revision,
      value,
    });

  for (const kind of ["lab", "pharmacy", "clinic"]) {
    const source = await callApi(
      `/v1/sources/${kind}-${id}`,
      { kind, scope: "linked" },
      { method: "PUT" },
    );
    sourceTokens.set(kind, source.token);
    await sendFacts(kind);
  }
  const identifiers = [...sourceTokens.keys()].map((kind) => ({
    sourceId: `${kind}-${id}`,
    patientId: id,
  }));
  await callApi("/v1/members", {
    members: [
      { memberId: id, name: "Ruth Berger", birthDate: "1949-05-02", sex: "female", identifiers },
    ],
  });
  await sendEgfr(1, 24);
  await sendFacts("clinic", {
    type: "medicationOrder",
    system: "http://www.nlm.nih.gov/research/umls/rxnorm",
    code: "860975",
  });
  await callApi("/v1/visits", {
    visits: visitHours.map((hours) => ({
      visitId: `${id}/${hours}`,
      clinicianId: id,
      memberId: id,
      start: getTime(hours),
    })),
  });

  return {
    id,
    api,
    identifiers,
    sourceTokens,
    callApi,
    registerDevice,
    getTime,
    sendFacts,
    sendEgfr,
    /** Outside a sync, the rules evaluate a new fact in the background. */
    waitUntilEvaluated: () =>
      waitForAssertion(async () => {
        const { staleReasons } = await callApi<Schemas["Advice"]>(
          `/v1/members/${id}/recommendations`,
        );
        assert.doesNotMatch(JSON.stringify(staleReasons), /pendingRecompute/);
      }),
  };
}

/** As `createCaseload`, and opens the tablet app under the device's token. */
export async function openCaseload(context: TestContext, browser: Browser, visitHours = [2]) {
  const caseload = await createCaseload(context, browser, visitHours);
  const { id, api, callApi, registerDevice, getTime } = caseload;
  const link = await startTabletLink(context);
  link.url.hash = await issueSignInFragment(api, "device", id);
  const tablet = await openPage(context, browser, link.url, 1180);
  const card = tablet.getByRole("article", { name: "metformin-renal" });
  await card.waitFor();
  await tablet.evaluate(async () => void (await navigator.serviceWorker.ready));
  await waitUntilIdle(tablet);
  return {
    ...caseload,
    tablet,
    card,
    link,
    async signIn(clinicianId: string, deviceId = id, page = tablet) {
      await registerDevice(clinicianId, deviceId);
      await page.goto(page.url() + (await issueSignInFragment(api, "device", deviceId)));
      await page.getByText(`Signed in as ${clinicianId}`, { exact: true }).waitFor();
    },
    endVisit: () =>
      callApi("/v1/visits", {
        visits: [{ visitId: `${id}/2`, clinicianId: id, memberId: id, start: getTime(-13) }],
      }),
    /** Enrols Al Roe as `memberId`, and wrongly merges the caseload's member into him. */
    async mergeIntoStranger(memberId: string) {
      const identifiers = [{ sourceId: `lab-${id}`, patientId: memberId }];
      await callApi("/v1/members", {
        members: [{ memberId, name: "Al Roe", birthDate: "1960-01-01", sex: "male", identifiers }],
      });
      await callApi("/v1/identity/merges", {
        changeId: `${id}-merge`,
        fromMemberId: id,
        intoMemberId: memberId,
        reason: "The same person",
      });
    },
    undoMerge: (memberId: string, intoMemberId = id) =>
      callApi("/v1/identity/splits", {
        changeId: id,
        memberId,
        identifiers: caseload.identifiers,
        intoMemberId,
        reason: "Another person",
      }),
    splitMember: (kind: string) =>
      callApi("/v1/identity/splits", {
        changeId: id,
        memberId: id,
        identifiers: [{ sourceId: `${kind}-${id}`, patientId: id }],
        intoMemberId: `${id}-b`,
        reason: "Another person",
      }),
  };
}

/** Opens a caseload and accepts its recommendation. */
export async function openDecided(context: TestContext, browser: Browser, isOffline = false) {
  const caseload = await openCaseload(context, browser);
  const { tablet, card } = caseload;
  if (isOffline) {
    await clickButton(tablet, "Work offline");
    await waitForText(tablet, "Go online");
  }
  await clickButton(card, "Accept");
  await card.getByLabel("Note").fill("Called the prescriber");
  await clickButton(card, "Confirm");
  await waitForText(card, isOffline ? "waiting to sync" : "Last accepted");
  await waitUntilIdle(tablet);
  return caseload;
}
