import { useState } from "preact/hooks";
import { Field, Form, type FormValues, Notice, Panel } from "../shared/components";
import { formatDemographics } from "../shared/format";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { loadJoined, Query } from "./queries";
import { navigateTo } from "./routes";
import { callApi, sendWrite, UnknownOutcomeError } from "./session";
import { TraceView } from "./TraceView";

const PREVIEW_PATH = "/v1/identity/splits/preview";

function createRequest(member: Schemas["Member"], values: FormValues): Schemas["SplitRequest"] {
  const { getText, getAll } = values;
  const identifiers = getAll("identifier").flatMap(
    (index) => member.identifiers[Number(index)] ?? [],
  );
  if (identifiers.length === 0) {
    throw new Error("Select at least one identifier to move");
  }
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

function SplitConfirmation({ request, trace: { target, targetExists } }: Preview) {
  const [mayBeApplied, setMayBeApplied] = useState(false);

  async function performSplit() {
    const { name, birthDate, sex } = target;
    if (
      !targetExists &&
      !mayBeApplied &&
      (await callApi<Preview["trace"]>(PREVIEW_PATH, request)).targetExists
    ) {
      throw new Error(`Member ${target.memberId} was enrolled after the preview. Preview again.`);
    }
    setMayBeApplied(true);
    try {
      // With the previewed demographics, the split fails if the target is now another person.
      await sendWrite(
        "/v1/identity/splits",
        targetExists ? { ...request, member: { name, birthDate, sex } } : request,
      );
    } catch (error) {
      setMayBeApplied(mayBeApplied || error instanceof UnknownOutcomeError);
      throw error;
    }
    navigateTo("identity", request.changeId);
  }

  return (
    <Notice tone={targetExists ? "warning" : "info"}>
      <p>
        {!mayBeApplied && "Nothing has changed yet. "}The split moves the facts below to the{" "}
        {targetExists ? "existing" : "new"} member <strong>{target.name}</strong> (
        {formatDemographics(target)} · {target.memberId}), re-evaluates both members and recalls
        their packages. History is kept. A visit moves only if it was scheduled for a merged member
        whose identifiers move; reschedule any other.
      </p>
      <Form onSubmit={performSplit}>
        <button type="submit" class="primary">
          Perform split
        </button>
      </Form>
    </Notice>
  );
}

function SplitForm({ member }: { member: Schemas["Member"] }) {
  const [preview, setPreview] = useState<Preview>();

  async function previewSplit(values: FormValues) {
    const request = createRequest(member, values);
    setPreview({ request, trace: await loadJoined(PREVIEW_PATH, request) });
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
        <Form layout="stack" onSubmit={previewSplit} onInput={() => setPreview(undefined)}>
          {member.identifiers.map((identifier, index) => (
            <label key={identifier} class="choice">
              <input type="checkbox" name="identifier" value={index} />
              {identifier.sourceId}: {identifier.patientId}
            </label>
          ))}
          <div class="columns">
            <Field label="Target member id (new or existing)" name="intoMemberId" required />
            <Field label="Reason" name="reason" required />
          </div>
          <details>
            <summary>
              Demographics of a new target (default: as before their merge, else this member's)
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
          <SplitConfirmation key={preview.request.changeId} {...preview} />
          <TraceView trace={preview.trace} />
        </>
      )}
    </>
  );
}

export function SplitPage({ memberId }: { memberId: string }) {
  return (
    <Query<Schemas["MemberReply"]> path={encodePath`/v1/members/${memberId}`}>
      {(member) => <SplitForm member={member} />}
    </Query>
  );
}
