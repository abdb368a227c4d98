import { useState } from "preact/hooks";
import { Field, Form, type FormValues, Notice, Panel, Time } from "../shared/components";
import { formatDemographics } from "../shared/format";
import { ApiError, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { type Edit, formatEditsPath, formatIdentifier, indexLinks, loadEdits } from "./edits";
import { loadJoined, Query } from "./queries";
import { navigateTo } from "./routes";
import { sendWrite, UnknownOutcomeError } from "./session";
import { TraceView } from "./TraceView";

function createRequest(member: Schemas["Member"], values: FormValues): Schemas["SplitRequest"] {
  const { getText, getAll } = values;
  const identifiers = getAll("identifier").flatMap(
    (index) => member.identifiers[Number(index)] ?? [],
  );
  const demographics = {
    name: getText("name"),
    birthDate: getText("birthDate"),
    sex: getText("sex"),
  };
  if (!demographics.name && (demographics.birthDate || demographics.sex !== "unknown")) {
    throw new Error("A new member's birth date or sex also needs a name");
  }
  return {
    // The id is fixed with the preview, so that repeating the split after a lost reply is safe.
    changeId: `split-${crypto.randomUUID()}`,
    memberId: member.memberId,
    identifiers,
    intoMemberId: getText("intoMemberId"),
    reason: getText("reason"),
    member: demographics.name ? demographics : undefined,
  };
}

interface Preview {
  request: Schemas["SplitRequest"];
  trace: Schemas["SplitPreview"];
}

function SplitConfirmation({
  request,
  trace: { asOf, target, targetExists },
  member,
  onOutdated,
}: Preview & { member: Schemas["Member"]; onOutdated(): Promise<void> }) {
  const isNamesake =
    !targetExists && target.name === member.name && target.birthDate === member.birthDate;
  const [mayBeApplied, setMayBeApplied] = useState(false);

  async function performSplit() {
    setMayBeApplied(true);
    try {
      await sendWrite("/v1/identity/splits", { ...request, previewAsOf: asOf });
    } catch (error) {
      if (error instanceof ApiError && error.problem.code === "previewOutdated") {
        setMayBeApplied(false);
        return onOutdated();
      }
      setMayBeApplied(mayBeApplied || error instanceof UnknownOutcomeError);
      throw error;
    }
    navigateTo("identity", request.changeId);
  }

  return (
    <Notice tone={targetExists || isNamesake ? "warning" : "info"}>
      <p>
        {!mayBeApplied && "Nothing has changed yet. "}The split moves the facts below to the{" "}
        {targetExists ? "existing" : "new"} member <strong>{target.name}</strong> (
        {formatDemographics(target)} · {target.memberId}), re-evaluates both members and recalls
        their packages. History is kept. A visit moves only if it was scheduled for a merged member
        whose identifiers move; reschedule any other.
      </p>
      {isNamesake && (
        <strong>
          The new member has this member's name and birth date. Enter the other person's under
          “Demographics of a new target”, if you know them.
        </strong>
      )}
      <Form onSubmit={performSplit}>
        <button type="submit" class="primary">
          Perform split
        </button>
      </Form>
    </Notice>
  );
}

/** Says whose identifier it is, according to its source and to the member that it came from. */
function IdentifierOrigin({
  stated,
  otherMemberId,
  systemTime,
}: Schemas["IdentifierMove"] & { systemTime: string }) {
  return (
    <>
      <small>
        {stated
          ? `Its source says: ${stated.name || "no name"} · ${formatDemographics(stated)}`
          : "Its source has stated no name or birth date."}
      </small>
      <small>
        Linked <Time value={systemTime} />
        {otherMemberId && (
          <Query<Schemas["MemberReply"]> path={encodePath`/v1/members/${otherMemberId}`}>
            {(origin) =>
              `, from member ${origin.memberId}: ${origin.name} · ${formatDemographics(origin)}`
            }
          </Query>
        )}
      </small>
    </>
  );
}

function SplitForm({ member, edits }: { member: Schemas["Member"]; edits: Edit[] }) {
  const findLink = indexLinks(edits);
  const [preview, setPreview] = useState<Preview & { isRenewed: boolean }>();

  async function previewSplit(request: Schemas["SplitRequest"], isRenewed: boolean) {
    const trace = await loadJoined<Preview["trace"]>("/v1/identity/splits/preview", request).catch(
      (error) => {
        const lacksIdentifiers =
          request.identifiers.length === 0 && error instanceof ApiError && error.status === 400;
        throw lacksIdentifiers
          ? new Error(
              "Select at least one identifier to move, or name as the target a member that was merged without any",
            )
          : error;
      },
    );
    setPreview({ request, isRenewed, trace });
  }

  return (
    <>
      <header>
        <h1>Split {member.name || member.memberId}</h1>
        <p class="muted">
          {formatDemographics(member)} · {member.memberId}
        </p>
      </header>
      <Panel title="Identifiers that belong to another person">
        <Form
          layout="stack"
          onSubmit={(values) => previewSplit(createRequest(member, values), false)}
          onInput={() => setPreview(undefined)}
        >
          {member.identifiers.map((identifier, index) => {
            const link = findLink(identifier);
            return (
              <label key={identifier} class="choice">
                <input type="checkbox" name="identifier" value={index} />
                <div>
                  {formatIdentifier(identifier)}
                  {link && <IdentifierOrigin {...link} />}
                </div>
              </label>
            );
          })}
          <div class="columns">
            <Field label="Target member id (new or existing)" name="intoMemberId" required />
            <Field label="Reason" name="reason" required />
          </div>
          <details>
            <summary>
              Demographics of a new target (default: as before their merge, else as their source
              states)
            </summary>
            <div class="columns">
              <Field label="Name" name="name" />
              <Field label="Birth date" name="birthDate" type="date" />
              <label>
                Sex
                <select name="sex">
                  {["unknown", "female", "male", "other"].map((sex) => (
                    <option key={sex}>{sex}</option>
                  ))}
                </select>
              </label>
            </div>
          </details>
          <div>
            <button type="submit">Preview</button>
          </div>
        </Form>
      </Panel>
      {preview && (
        <>
          {preview.isRenewed && (
            <Notice tone="critical">
              The split was not performed: facts, actions or members changed after its preview.
              Check this new preview.
            </Notice>
          )}
          <SplitConfirmation
            key={preview.trace.asOf}
            {...preview}
            member={member}
            onOutdated={() => previewSplit(preview.request, true)}
          />
          <TraceView trace={preview.trace} />
        </>
      )}
    </>
  );
}

export function SplitPage({ memberId }: { memberId: string }) {
  return (
    <Query<Schemas["MemberReply"]> path={encodePath`/v1/members/${memberId}`}>
      {(member) => (
        <Query path={formatEditsPath(memberId, member.asOf)} load={loadEdits}>
          {(edits) => <SplitForm member={member} edits={edits} />}
        </Query>
      )}
    </Query>
  );
}
