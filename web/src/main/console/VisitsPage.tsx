import { useReducer, useRef, useState } from "preact/hooks";
import { Field, Form, type FormValues, Panel, Time } from "../shared/components";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { loadJoined, PagedQuery } from "./queries";
import { navigateTo } from "./routes";
import { callApi, hasPermission, sendWrite } from "./session";
import { Table } from "./tables";

const LOOK_BACK_MS = 86_400_000;
/** A sync carries the visits that started up to this long ago. */
const SYNC_LOOK_BACK_MS = 12 * 3_600_000;

/** Lists the clinician's visits that start together with `visit`. */
async function listVisitsAt({ clinicianId, start }: Schemas["Visit"]): Promise<Schemas["Visit"][]> {
  const path = appendQuery("/v1/visits", { clinicianId, since: start, until: start });
  return (await loadJoined<Schemas["VisitPage"]>(path)).visits;
}

/** A scheduler may read neither members nor devices, so an id counts as unknown without any visit. */
async function listWarnings({ clinicianId, memberId, start }: Schemas["Visit"]): Promise<string[]> {
  const warnings =
    Date.parse(start) < Date.now() - SYNC_LOOK_BACK_MS
      ? ["The start is in the past, so no tablet gets this visit."]
      : [];
  if (hasPermission("readCharts")) {
    const { devices } = await loadJoined<Schemas["DevicePage"]>(
      appendQuery("/v1/devices", { clinicianId }),
    );
    if (!devices.some((device) => device.clinicianId === clinicianId && !device.revoked)) {
      warnings.push(`No tablet is enrolled for “${clinicianId}”. Ids are case-sensitive.`);
    }
    if ((await callApi<Schemas["Member"]>(encodePath`/v1/members/${memberId}`)).deceasedAt) {
      warnings.push("This member is recorded as deceased.");
    }
  } else if (
    (await callApi<Schemas["VisitPage"]>(appendQuery("/v1/visits", { clinicianId, limit: "1" })))
      .visits.length === 0
  ) {
    warnings.push(`“${clinicianId}” has no other visit. Ids are case-sensitive.`);
  }
  return warnings;
}

export function VisitsPage({ clinicianId }: { clinicianId: string }) {
  const [since] = useState(() => new Date(Date.now() - LOOK_BACK_MS).toISOString());
  const [changeCount, recordChange] = useReducer<number, void>((count) => count + 1, 0);
  // Only a repeat of it has its id, so that a repeat neither doubles a visit nor replaces another.
  const unsavedVisit = useRef<Schemas["Visit"] | undefined>(undefined);
  const maySchedule = hasPermission("scheduleVisits");

  async function saveVisit(visit: Schemas["Visit"]): Promise<void> {
    await sendWrite("/v1/visits", { visits: [visit] });
    unsavedVisit.current = undefined;
    recordChange();
  }

  async function scheduleVisit({ getText }: FormValues): Promise<void> {
    const start = new Date(getText("start")).toISOString();
    const memberId = getText("memberId");
    const last = unsavedVisit.current;
    const visit =
      last?.memberId === memberId && last.start === start
        ? last
        : { visitId: crypto.randomUUID(), clinicianId, memberId, start };
    unsavedVisit.current = visit;
    if (
      (await listVisitsAt(visit)).some(
        (other) => other.memberId === visit.memberId && other.visitId !== visit.visitId,
      )
    ) {
      throw new Error("This visit is already scheduled.");
    }
    const warnings = await listWarnings(visit);
    if (warnings.length === 0 || confirm(`${warnings.join("\n")}\n\nSchedule the visit anyway?`)) {
      await saveVisit(visit);
    }
  }

  async function cancelVisit(visit: Schemas["Visit"]): Promise<void> {
    if (!confirm(`Cancel this visit to ${visit.memberId}?`)) {
      return;
    }
    if (
      !(await listVisitsAt(visit)).some(
        (other) => other.visitId === visit.visitId && other.memberId === visit.memberId,
      )
    ) {
      throw new Error("This visit has been moved or cancelled meanwhile. Show the visits again.");
    }
    await saveVisit({ ...visit, cancelled: true });
  }

  return (
    <>
      <h1>Visits</h1>
      <div class="panel">
        <Form onSubmit={({ getText }) => navigateTo("visits", getText("id"))}>
          <Field label="Clinician id" name="id" defaultValue={clinicianId} required />
          <button type="submit">Show visits</button>
        </Form>
        {clinicianId && (
          <PagedQuery<Schemas["VisitPage"]>
            key={changeCount}
            path={appendQuery("/v1/visits", { clinicianId, since, limit: "50" })}
          >
            {(pages) => (
              <Table
                rows={pages.flatMap((page) => page.visits)}
                columns={{
                  Start: ({ start }) => <Time value={start} />,
                  Member: ({ memberId }) => memberId,
                  Change: (visit) =>
                    maySchedule && (
                      <Form key={visit.visitId} onSubmit={() => cancelVisit(visit)}>
                        <button type="submit">Cancel the visit</button>
                      </Form>
                    ),
                }}
              />
            )}
          </PagedQuery>
        )}
      </div>
      {clinicianId && maySchedule && (
        <Panel title={`Schedule a visit for ${clinicianId}`}>
          <Form onSubmit={scheduleVisit}>
            <Field label="Member id" name="memberId" required />
            <Field label="Start" name="start" type="datetime-local" required />
            <button type="submit" class="primary">
              Schedule
            </button>
          </Form>
        </Panel>
      )}
    </>
  );
}
