import { useReducer, useState } from "preact/hooks";
import { Field, Form, type FormValues, Panel, Time } from "../shared/components";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { PagedQuery } from "./queries";
import { navigateTo } from "./routes";
import { hasPermission, sendWrite } from "./session";
import { Table } from "./tables";

const LOOK_BACK_MS = 86_400_000;

export function VisitsPage({ clinicianId }: { clinicianId: string }) {
  const [since] = useState(() => new Date(Date.now() - LOOK_BACK_MS).toISOString());
  // It changes only after a saved write, so that a repeat cannot schedule a visit twice.
  const [nextVisitId, recordChange] = useReducer<string, void>(
    () => crypto.randomUUID(),
    crypto.randomUUID(),
  );
  const maySchedule = hasPermission("scheduleVisits");

  async function saveVisit(visit: Schemas["Visit"]): Promise<void> {
    await sendWrite("/v1/visits", { visits: [visit] });
    recordChange();
  }

  function scheduleVisit({ getText }: FormValues): Promise<void> {
    return saveVisit({
      visitId: nextVisitId,
      clinicianId,
      memberId: getText("memberId"),
      start: new Date(getText("start")).toISOString(),
    });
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
            key={nextVisitId}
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
                      <Form
                        onSubmit={() =>
                          confirm(`Cancel this visit to ${visit.memberId}?`) &&
                          saveVisit({ ...visit, cancelled: true })
                        }
                      >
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
