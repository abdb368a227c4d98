import { useState } from "preact/hooks";
import { Choice, Form, Panel } from "../shared/components";
import { formatCount, formatDemographics, formatLabel } from "../shared/format";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { CrosswalkForm } from "./CrosswalkForm";
import { CandidateTable } from "./candidates";
import { PagedQuery, Query } from "./queries";
import { formatRoute, navigateTo } from "./routes";
import { hasPermission } from "./session";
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
            Person: ({ stated }) =>
              stated && (
                <>
                  {stated.name}
                  <small>{formatDemographics(stated)}</small>
                </>
              ),
            "Facts that no rule sees": (patient) => patient.factCount,
            Decision: ({ patientId, stated }) => (
              <a
                href={formatRoute("members", "", { name: stated?.name ?? "", sourceId, patientId })}
              >
                Find the member
              </a>
            ),
          }}
        />
      )}
    </PagedQuery>
  );
}

function SourceCounts() {
  return (
    <Query<Schemas["MatchCounts"]> path="/v1/identity/counts">
      {({ sources }) => (
        <Table
          rows={sources}
          columns={{
            Source: ({ sourceId }) => <a href={formatRoute("patients", sourceId)}>{sourceId}</a>,
            "Linked automatically": (source) => source.automaticLinkCount.toLocaleString(),
            Unlinked: (source) => source.unlinkedCount.toLocaleString(),
            "With a probable member": (source) => source.probableCount.toLocaleString(),
            "With only possible members": (source) => source.possibleCount.toLocaleString(),
          }}
        />
      )}
    </Query>
  );
}

function Candidates({ sourceId, grade }: { sourceId: string; grade: string }) {
  return (
    <>
      <Form
        onSubmit={({ getText }) => navigateTo("patients", sourceId, { grade: getText("grade") })}
      >
        <Choice
          name="grade"
          value={grade}
          options={["", "probable", "possible"]}
          labels={{ "": "Any" }}
        />
        <button type="submit">Filter</button>
        {sourceId && <a href={formatRoute("patients")}>All sources</a>}
      </Form>
      <PagedQuery<Schemas["CandidatePage"]>
        path={appendQuery("/v1/identity/candidates", { sourceId, grade, limit: "25" })}
      >
        {(pages) => <CandidateTable candidates={pages.flatMap((page) => page.candidates)} />}
      </PagedQuery>
    </>
  );
}

export function PatientsPage({ sourceId, grade }: { sourceId: string; grade: string }) {
  const [importCount, setImportCount] = useState(0);
  return (
    <>
      <h1>Patients</h1>
      <Panel title={sourceId ? `Candidates of ${sourceId}` : "Candidates"}>
        <Candidates key={importCount} sourceId={sourceId} grade={grade} />
      </Panel>
      {sourceId && (
        <Panel title={`Unlinked patients of ${sourceId}`}>
          <UnlinkedPatients key={importCount} sourceId={sourceId} />
        </Panel>
      )}
      <Panel title="Patients by source">
        <SourceCounts key={importCount} />
      </Panel>
      {hasPermission("correctData") && (
        <Panel title="Link patients from a file">
          <CrosswalkForm sourceId={sourceId} onImport={() => setImportCount(importCount + 1)} />
        </Panel>
      )}
      {!sourceId && (
        <Panel title="Members that share a number, and so get no automatic link by it">
          <Duplicates />
        </Panel>
      )}
    </>
  );
}
