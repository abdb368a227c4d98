import { Field, Form, Panel } from "../shared/components";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { formatIdentifier, formatIdentifierKey } from "./edits";
import { PagedQuery } from "./queries";
import { sendWrite } from "./session";
import { FactTable } from "./tables";

/** Lets a steward decide about the unlinked patients that keep rules from being assessed. */
export function ProbableMatches({
  advice,
  onChange,
}: {
  advice: Schemas["Advice"];
  onChange(): void;
}) {
  const { memberId, cannotAssess } = advice;
  const matches = new Map(
    cannotAssess
      .flatMap((rule) => rule.records ?? [])
      .filter((record) => record.reason === "unlinkedPatient")
      .map((record) => [formatIdentifierKey(record), record]),
  );
  return [...matches].map(([key, { sourceId, patientId, display }]) => (
    <Panel key={key} title={`Is ${formatIdentifier({ sourceId, patientId })} this member?`}>
      <p>{display}</p>
      <PagedQuery<Schemas["FactPage"]>
        path={encodePath`/v1/sources/${sourceId}/patients/${patientId}/facts?limit=5`}
      >
        {(pages) => <FactTable facts={pages.flatMap((page) => page.facts)} />}
      </PagedQuery>
      <Form
        onSubmit={() =>
          sendWrite("/v1/members", {
            members: [{ memberId, identifiers: [{ sourceId, patientId }] }],
          }).then(onChange)
        }
      >
        <button type="submit" class="primary">
          Same person: link
        </button>
      </Form>
      <Form
        onSubmit={({ getText }) =>
          sendWrite("/v1/identity/distinctions", {
            memberId,
            sourceId,
            patientId,
            reason: getText("reason"),
          }).then(onChange)
        }
      >
        <Field label="How you know that they differ" name="reason" required />
        <button type="submit">Different people</button>
      </Form>
    </Panel>
  ));
}
