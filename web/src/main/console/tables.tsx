import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { Badge, FactText, Time } from "../shared/components";
import { formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { formatRoute } from "./routes";

const ROW_COUNT_STEP = 100;

interface TableProps<Row> {
  rows: Row[];
  /** Cell renderers by column heading. */
  columns: Record<string, (row: Row) => ComponentChildren>;
  /** Needed where cells hold input, which must stay with its row. */
  getKey?(row: Row): string;
  emptyText?: string;
}

export function Table<Row>({ rows, columns, getKey, emptyText = "None." }: TableProps<Row>) {
  const [stepCount, setStepCount] = useState(1);
  const [firstRowCount] = useState(rows.length);
  // Rows that the user loaded later need no second request to be shown.
  const shownCount = rows.length > firstRowCount ? rows.length : stepCount * ROW_COUNT_STEP;
  if (rows.length === 0) {
    return <p class="muted">{emptyText}</p>;
  }
  return (
    <div class="table">
      <table>
        <thead>
          <tr>
            {Object.keys(columns).map((heading) => (
              <th key={heading} scope="col">
                {heading}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.slice(0, shownCount).map((row, index) => (
            <tr key={getKey?.(row) ?? index}>
              {Object.entries(columns).map(([heading, renderCell]) => (
                <td key={heading} data-heading={heading}>
                  {renderCell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length > shownCount && (
        <button type="button" onClick={() => setStepCount(stepCount + 1)}>
          Show more ({shownCount} of {rows.length} shown)
        </button>
      )}
    </div>
  );
}

export function MemberLink({ memberId, name }: { memberId: string; name?: string }) {
  return <a href={formatRoute("members", memberId)}>{name || memberId}</a>;
}

/** Marks an item that belongs to a member that was merged into the page's. */
export function OtherMember({
  memberId,
  pageMemberId,
}: {
  memberId?: string;
  pageMemberId: string;
}) {
  return memberId && memberId !== pageMemberId ? (
    <small>
      For the merged member <MemberLink memberId={memberId} />
    </small>
  ) : null;
}

export function FindingText({
  finding,
}: {
  finding: Pick<Schemas["ActionReview"], "severity" | "summary"> | null;
}) {
  return finding ? (
    <>
      {finding.severity === "unknown" ? (
        <Badge>Unknown severity</Badge>
      ) : (
        <Badge tone={finding.severity}>{formatLabel(finding.severity)}</Badge>
      )}{" "}
      {finding.summary}
    </>
  ) : (
    <span class="muted">No recommendation</span>
  );
}

const DERIVATION_TEXTS = {
  merge: "Derived from a row under another id of this member",
  patientCorrection: "Derived from a row that assigns the record to another patient",
  unknownOrder: "Stored as a variant, because the order of a row is unknown",
  split: "Restored by a split, after a row had withdrawn it",
  restoration: "Restored, because the row that withdrew it may not refer to it",
};

function DerivationNote(derivation: NonNullable<Schemas["Fact"]["derivation"]>) {
  const { kind, actor, quarantineId, patientId, recordId, revision } = derivation;
  return (
    <small>
      <Badge tone="info">{actor ? "Steward's decision" : "Derived by the ledger"}</Badge>{" "}
      {kind === "resolution"
        ? `Withdrawn by ${actor ? actor.replace(/^user:/, "") : "a later row"} to resolve quarantine item ${quarantineId}`
        : `${DERIVATION_TEXTS[kind]} (patient ${patientId}, record ${recordId}, revision ${revision})`}
    </small>
  );
}

/** `joinedAt` is when a fact became part of its member's chart: on arrival, or by a later link. */
export type MemberFact = Schemas["Fact"] & { joinedAt: string };

export function FactTable(props: {
  facts: (Schemas["Fact"] & Partial<MemberFact>)[];
  isEffective?(fact: Schemas["Fact"]): boolean;
}) {
  return (
    <Table
      rows={props.facts}
      columns={{
        Fact: (fact) => (
          <>
            <FactText fact={fact} />{" "}
            {fact.contradicted && <Badge tone="warning">Contradicted</Badge>}
            {fact.status && fact.status !== "active" ? (
              <Badge tone="critical">{formatLabel(fact.status)}</Badge>
            ) : (
              props.isEffective?.(fact) === false && <Badge>Not effective</Badge>
            )}
            <small>{fact.type && formatLabel(fact.type)}</small>
          </>
        ),
        Source: (fact) => (
          <>
            {fact.sourceId}
            <small>
              {fact.recordId}, revision {fact.revision}
            </small>
            {fact.derivation && <DerivationNote {...fact.derivation} />}
          </>
        ),
        "Valid time": (fact) => (
          <>
            {fact.validFrom && <Time value={fact.validFrom} />}
            {fact.validTo && (
              <small>
                to <Time value={fact.validTo} />
              </small>
            )}
          </>
        ),
        "System time": ({ systemTime, joinedAt = systemTime }) => (
          <>
            {joinedAt !== systemTime && (
              <>
                <Badge tone="info">Joined this member</Badge>{" "}
              </>
            )}
            <Time value={joinedAt} />
            {joinedAt !== systemTime && (
              <small>
                received <Time value={systemTime} />
              </small>
            )}
          </>
        ),
      }}
    />
  );
}
