import { Panel } from "../shared/components";
import { formatCount, formatLabel } from "../shared/format";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { PagedQuery, Query } from "./queries";
import { formatRoute } from "./routes";
import { MemberLink, Table } from "./tables";

function Duplicates() {
  return (
    <PagedQuery<Schemas["DuplicatePage"]> path="/v1/identity/duplicates?limit=50">
      {(pages) => (
        <Table
          rows={pages.flatMap((page) => page.duplicates)}
          columns={{
            "Shared identifier": (group) => (
              <>
                {formatLabel(group.sharedIdentifier)}
                {group.omittedCount && (
                  <small>{formatCount(group.omittedCount, "further patient")} not listed</small>
                )}
              </>
            ),
            Members: (group) =>
              group.members.map(({ memberId, name, birthDate }) => (
                <div key={memberId}>
                  <MemberLink memberId={memberId} name={name} /> {birthDate} ({memberId})
                </div>
              )),
          }}
        />
      )}
    </PagedQuery>
  );
}

function UnlinkedPatients({ sourceId }: { sourceId: string }) {
  const path = encodePath`/v1/sources/${sourceId}/unlinked-patients`;
  return (
    <PagedQuery<Schemas["UnlinkedPatientPage"]> path={`${path}?limit=50`}>
      {(pages) => (
        <Table
          rows={pages.flatMap((page) => page.patients)}
          columns={{
            "Patient id": (patient) => patient.patientId,
            "Facts that no rule sees": (patient) => patient.factCount,
          }}
        />
      )}
    </PagedQuery>
  );
}

export function PatientsPage({ sourceId }: { sourceId: string }) {
  return (
    <>
      <h1>Patients</h1>
      <Panel title="Members that may be one person">
        <Duplicates />
      </Panel>
      <Panel title={sourceId ? `Unlinked patients of ${sourceId}` : "Unlinked patients by source"}>
        <Query<Schemas["SourceList"]> path="/v1/sources">
          {({ sources }) => (
            <p class="row">
              {sources.map((source) => (
                <a key={source.sourceId} href={formatRoute("patients", source.sourceId)}>
                  {source.sourceId}
                </a>
              ))}
            </p>
          )}
        </Query>
        {sourceId && <UnlinkedPatients sourceId={sourceId} />}
      </Panel>
    </>
  );
}
