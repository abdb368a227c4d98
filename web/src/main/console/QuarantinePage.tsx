import { useState } from "preact/hooks";
import { Badge, Panel } from "../shared/components";
import { appendQuery, encodePath } from "../shared/http";
import { FactLine } from "../shared/recommendations";
import type { Schemas } from "../shared/schemas";
import { useDraft } from "./drafts";
import { IdFilter } from "./IdFilter";
import { PagedQuery, Query } from "./queries";
import { ResolutionForm } from "./ResolutionForm";
import { SourceState } from "./SourceState";
import { callApi, hasPermission, sendWrite } from "./session";
import { MemberLink, Table } from "./tables";
import { VitalStatusChoice } from "./VitalStatusChoice";

type Item = Schemas["QuarantineItem"];

/** Returns the member of each of `patientIds` that is linked. */
async function loadLinkedMembers(sourceId: string, patientIds: string[]) {
  const { links } = await callApi<Schemas["LinkList"]>("/v1/identity/lookups", {
    identifiers: [...new Set(patientIds)].map((patientId) => ({ sourceId, patientId })),
  });
  const members = new Map<string, Schemas["Member"]>();
  for (const { patientId, memberId } of links) {
    if (memberId) {
      members.set(patientId, await callApi(encodePath`/v1/members/${memberId}`));
    }
  }
  return members;
}

/** Returns the item's readings, each with its member, and the members whose death it disputes. */
async function loadDispute(sourceId: string, itemPath: string, item: Item) {
  const { readings } = await callApi<Schemas["DisputedReadings"]>(`${itemPath}/readings`);
  const deathIds = (item.disputesDeath && item.patientIds) || [];
  const members = await loadLinkedMembers(sourceId, [
    ...readings.map(({ patientId }) => patientId),
    ...deathIds,
  ]);
  return {
    readings: readings.map((reading) => ({ ...reading, member: members.get(reading.patientId) })),
    deathMembers: deathIds.flatMap((patientId) => members.get(patientId) ?? []),
  };
}

interface DisputeProps extends Awaited<ReturnType<typeof loadDispute>> {
  itemPath: string;
  onResolve(resolution: Schemas["QuarantineResolution"]): Promise<void>;
}

/** The readings of a dispute are all in effect until a steward withdraws some. */
function DisputeForm({ itemPath, readings, deathMembers, onResolve }: DisputeProps) {
  const [draft, saveDraft] = useDraft<string[]>(`${itemPath}/readings`);
  const selectedIds = draft ?? [];
  const hasSeveralPatients =
    new Set(readings.map(({ patientId, member }) => member?.memberId ?? `/${patientId}`)).size > 1;
  const toggleReading = (readingId: string) =>
    saveDraft(
      selectedIds.includes(readingId)
        ? selectedIds.filter((id) => id !== readingId)
        : [...selectedIds, readingId],
    );
  return (
    <ResolutionForm
      draftName={itemPath}
      label="Reason for this choice"
      isResolved={false}
      onResolve={async (reason, { getAll }) => {
        const readingIds = getAll("withdrawn");
        if (selectedIds.some((id) => !readingIds.includes(id))) {
          saveDraft(readingIds);
          throw new Error("A selected reading has changed. Check the selection and resolve again.");
        }
        await onResolve({
          reason,
          vitalStatus: getAll("vitalStatus")[0] as Schemas["QuarantineResolution"]["vitalStatus"],
          ...(readingIds.length > 0
            ? { choice: "withdraw", readingIds }
            : getAll("keepsAll").length > 0 && { choice: "keep" }),
        });
        saveDraft(null);
      }}
    >
      {deathMembers.length > 0 && <VitalStatusChoice members={deathMembers} />}
      <fieldset class="stack readings" hidden={readings.length === 0}>
        <legend>Select the readings that are wrong. The others are kept.</legend>
        {readings.map(({ readingId, patientId, member, facts }) => (
          <label key={readingId} class="choice">
            <input
              type="checkbox"
              name="withdrawn"
              value={readingId}
              checked={selectedIds.includes(readingId)}
              onInput={() => toggleReading(readingId)}
            />
            <div>
              Withdraw from patient {patientId} (
              {member ? <MemberLink memberId={member.memberId} name={member.name} /> : "unlinked"}):
              {facts.map((fact) => (
                <div key={fact}>
                  <FactLine fact={fact} />
                </div>
              ))}
            </div>
          </label>
        ))}
        {hasSeveralPatients && selectedIds.length === 0 && (
          <label class="choice">
            <input type="checkbox" name="keepsAll" required />
            <div>Keep every reading, although they belong to different patients</div>
          </label>
        )}
      </fieldset>
    </ResolutionForm>
  );
}

function ItemList({ sourceId, holdsWatermark }: { sourceId: string; holdsWatermark: boolean }) {
  // Compared by reference: the list has only open items, so one that is loaded again was reopened.
  const [resolvedItems, setResolvedItems] = useState<Item[]>([]);
  const path = encodePath`/v1/sources/${sourceId}/quarantine`;
  const columns = {
    Item: (item: Item) => (
      <>
        {item.quarantineId}
        <small>{item.file && `${item.file}, line ${item.line}`}</small>
      </>
    ),
    Effect: (item: Item) =>
      resolvedItems.includes(item) ? (
        <span class="muted">None</span>
      ) : (
        <>
          {holdsWatermark && <Badge tone="warning">Holds the watermark</Badge>}
          {item.patientIds && (
            <p>Flags patient {item.patientIds.join(", ")} until it is resolved</p>
          )}
        </>
      ),
    "Cause and content": (item: Item) => (
      <>
        {item.cause}
        {/* HL7 v2 ends a segment with a carriage return, which a browser does not show. */}
        {item.content && <pre>{item.content.replace(/\r\n?/g, "\n")}</pre>}
      </>
    ),
    Resolution: (item: Item) => {
      const { quarantineId, disputedRecordIds } = item;
      const itemPath = path + encodePath`/${quarantineId}`;
      const isResolved = resolvedItems.includes(item);
      async function resolveItem(resolution: Schemas["QuarantineResolution"]) {
        await sendWrite(`${itemPath}/resolution`, resolution);
        setResolvedItems((items) => [...items, item]);
      }
      return (disputedRecordIds || item.disputesDeath) &&
        !isResolved &&
        hasPermission("correctData") ? (
        <Query path={`${itemPath}/readings`} load={() => loadDispute(sourceId, itemPath, item)}>
          {(dispute) => <DisputeForm itemPath={itemPath} {...dispute} onResolve={resolveItem} />}
        </Query>
      ) : (
        <ResolutionForm
          draftName={itemPath}
          label="Reason for not loading it"
          isResolved={isResolved}
          onResolve={(reason) => resolveItem({ reason })}
        />
      );
    },
  };
  return (
    <PagedQuery<Schemas["QuarantinePage"]>
      path={appendQuery(path, { holdsWatermark: String(holdsWatermark), limit: "25" })}
    >
      {(pages) => (
        <Table
          rows={pages.flatMap((page) => page.items)}
          getKey={(item) => item.quarantineId}
          columns={columns}
        />
      )}
    </PagedQuery>
  );
}

function SourceQuarantine({ sourceId }: { sourceId: string }) {
  return (
    <Panel title={sourceId}>
      <div class="live-state">
        <Query<Schemas["Source"] & Schemas["Read"]>
          path={encodePath`/v1/sources/${sourceId}`}
          isLive
        >
          {(source) => <SourceState source={source} asOf={source.asOf} />}
        </Query>
      </div>
      <h3>Items that hold the watermark, for every member</h3>
      <ItemList sourceId={sourceId} holdsWatermark={true} />
      <h3>Items that flag only their patients</h3>
      <ItemList sourceId={sourceId} holdsWatermark={false} />
    </Panel>
  );
}

function AllQuarantines() {
  return (
    <Query<Schemas["SourceList"]> path="/v1/sources">
      {({ sources }) => {
        const affected = sources
          .filter((source) => source.quarantinedCount > 0)
          .sort((a, b) => Number(!a.statedWatermark) - Number(!b.statedWatermark));
        return affected.length === 0 ? (
          <p class="panel">No source has quarantined rows.</p>
        ) : (
          affected.map(({ sourceId }) => <SourceQuarantine key={sourceId} sourceId={sourceId} />)
        );
      }}
    </Query>
  );
}

export function QuarantinePage({ sourceId }: { sourceId: string }) {
  return (
    <>
      <h1>Quarantine</h1>
      <p class="muted">
        An item flags the patient that it names, or else holds its source's watermark, until it is
        resolved here or loaded with <code>cireda quarantine replay</code>.
      </p>
      <IdFilter page="quarantine" label="Source" id={sourceId} />
      {sourceId ? <SourceQuarantine sourceId={sourceId} /> : <AllQuarantines />}
    </>
  );
}
