import { Badge, Time } from "../shared/components";
import { formatDeathTime, formatLabel } from "../shared/format";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { loadJoined } from "./queries";
import { formatRoute } from "./routes";
import { MemberLink } from "./tables";

export const FIELD_LABELS = {
  name: "Name",
  birthDate: "Birth date",
  sex: "Sex",
  medicareNumber: "Medicare number",
  socialSecurityNumber: "Social Security number",
};

type Move = Schemas["IdentifierMove"];

/** `before` is absent in the member's enrolment. */
export type Edit = Schemas["MemberEdit"] & { before?: Schemas["Demographics"] };

export function formatEditsPath(memberId: string, asOf = ""): string {
  return appendQuery(encodePath`/v1/members/${memberId}/edits`, { asOf });
}

/** Returns the edits of all pages, newest first. */
export async function loadEdits(path: string): Promise<Edit[]> {
  const { edits } = await loadJoined<Schemas["MemberEditPage"]>(path);
  return edits.map((edit, index) => ({ ...edit, before: edits[index + 1] }));
}

export function formatIdentifier({ sourceId, patientId }: Schemas["Identifier"]): string {
  return `${sourceId}: ${patientId}`;
}

export function formatIdentifierKey({ sourceId, patientId }: Schemas["Identifier"]): string {
  return JSON.stringify([sourceId, patientId]);
}

/** Returns a lookup of the latest link of an identifier to the member of `edits`. */
export function indexLinks(edits: Edit[]) {
  const links = new Map(
    edits
      .toReversed()
      .flatMap(({ linked, systemTime }) =>
        linked.map((move) => [formatIdentifierKey(move), { ...move, systemTime }] as const),
      ),
  );
  return (identifier: Schemas["Identifier"]) => links.get(formatIdentifierKey(identifier));
}

function describeDemographics(edit: Edit): string[] {
  const { before, deceasedAt } = edit;
  const changes = before
    ? (["name", "birthDate", "sex"] as const)
        .filter((field) => before[field] !== edit[field])
        .map(
          (field) => `${formatLabel(field)} changed from “${before[field]}” to “${edit[field]}”.`,
        )
    : ["Enrolled."];
  if (deceasedAt !== before?.deceasedAt) {
    changes.push(
      deceasedAt ? `Recorded as deceased on ${formatDeathTime(deceasedAt)}.` : "Recorded as alive.",
    );
  }
  return changes;
}

function MoveLines({ moves, preposition }: { moves: Move[]; preposition: "from" | "to" }) {
  return [...new Set(moves.map((move) => move.otherMemberId))].map((memberId) => (
    <p key={memberId}>
      {memberId ? (
        <>
          Moved {preposition} member <MemberLink memberId={memberId} />
        </>
      ) : (
        "Linked"
      )}{" "}
      {moves
        .filter((move) => move.otherMemberId === memberId)
        .map((move) => (
          <span key={move}>
            <Badge>{formatIdentifier(move)}</Badge>{" "}
            {move.matchedBy &&
              `automatically, by ${FIELD_LABELS[move.matchedBy]} (match policy ${move.policyVersion}) `}
          </span>
        ))}
    </p>
  ));
}

/** Says what changed, when and by whom. */
export function EditText({ edit }: { edit: Edit }) {
  return (
    <div>
      <p>
        {describeDemographics(edit).join(" ")}{" "}
        {edit.mergedInto && edit.unlinked.length > 0 && (
          <>
            Merged into member <MemberLink memberId={edit.mergedInto} />.
          </>
        )}
      </p>
      <MoveLines moves={edit.linked} preposition="from" />
      {!edit.mergedInto && <MoveLines moves={edit.unlinked} preposition="to" />}
      <small>
        {edit.actor && `By ${edit.actor} · `}
        <Time value={edit.systemTime} />
        {edit.changeId && (
          <>
            {" · "}
            <a href={formatRoute("identity", edit.changeId)}>Reason and trace</a>
          </>
        )}
      </small>
    </div>
  );
}

/** Shows the edit that was applied at `systemTime`, if there is one. */
export function EditAt({ edits, systemTime }: { edits: Edit[]; systemTime?: string | null }) {
  const edit = edits.find((item) => item.systemTime === systemTime);
  return edit ? <EditText edit={edit} /> : null;
}
