import type { TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { createCaseload } from "./caseload";

/** A caseload whose devices and identity changes go through the API. */
export async function createStewardCase(context: TestContext, browser: Browser) {
  const caseload = await createCaseload(context, browser);
  const { id, callApi, getTime } = caseload;
  let deviceCount = 0;

  /** Downloads the member's package for `clinicianId`, and returns a dismissal of its alert. */
  async function prepareDismissal(clinicianId: string) {
    const deviceId = `${id}-tablet-${++deviceCount}`;
    const { token } = await callApi("/v1/devices", { deviceId, clinicianId });
    await callApi(
      `/v1/devices/${deviceId}/access`,
      { memberId: id, reason: "Covering" },
      { token },
    );
    const sendSync = (body: object) =>
      callApi<Schemas["SyncReply"]>(`/v1/devices/${deviceId}/sync`, body, { token });
    const payload = (await sendSync({})).packages
      ?.map((item): Schemas["PackagePayload"] => JSON.parse(item.payload))
      .find((item) => item.memberId === id);
    const alert = payload?.recommendations.find(({ ruleId }) => ruleId === "metformin-renal");
    const action = {
      sequence: 1,
      memberId: id,
      packageId: payload?.packageId,
      recommendationId: alert?.recommendationId,
      recommendationVersion: alert?.version,
      kind: "dismiss",
      overrideReason: "Prescriber is aware",
      occurredAt: getTime(0),
    };
    return () => sendSync({ actions: [action] });
  }

  const splitMember = (kinds: string[]) =>
    callApi("/v1/identity/splits", {
      changeId: id,
      memberId: id,
      identifiers: kinds.map((kind) => ({ sourceId: `${kind}-${id}`, patientId: id })),
      intoMemberId: `${id}-b`,
      member: { name: "Alma Roe", birthDate: "1951-02-03", sex: "female" },
      reason: "Two people",
    });

  const sendLabBatch = (batch: object) =>
    callApi(
      `/v1/sources/lab-${id}/observations`,
      { observations: [], ...batch },
      { token: caseload.sourceTokens.get("lab") },
    );
  return { ...caseload, prepareDismissal, splitMember, sendLabBatch };
}
