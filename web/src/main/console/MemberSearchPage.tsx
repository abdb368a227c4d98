import { Badge, Field, Form, type FormValues, Panel } from "../shared/components";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { PagedQuery } from "./queries";
import { navigateTo } from "./routes";
import { callApi } from "./session";
import { MemberLink, Table } from "./tables";

async function openLinkedMember({ getText }: FormValues): Promise<void> {
  const identifier = { sourceId: getText("sourceId"), patientId: getText("patientId") };
  const { links } = await callApi<Schemas["LinkList"]>("/v1/identity/lookups", {
    identifiers: [identifier],
  });
  const memberId = links[0]?.memberId;
  if (!memberId) {
    throw new Error(`No member has patient id ${identifier.patientId} in ${identifier.sourceId}`);
  }
  navigateTo("members", memberId);
}

function MemberTable({ members }: { members: Schemas["Member"][] }) {
  return (
    <Table
      rows={members}
      emptyText="No member id has this prefix."
      columns={{
        Member: (member) => <MemberLink memberId={member.memberId} />,
        Name: ({ name, mergedInto }) => (
          <>
            {name} {mergedInto && <Badge>Merged into {mergedInto}</Badge>}
          </>
        ),
        Born: (member) => member.birthDate,
        Sex: (member) => member.sex,
        Identifiers: (member) => member.identifiers.length,
      }}
    />
  );
}

export function MemberSearchPage({ prefix }: { prefix: string }) {
  return (
    <>
      <h1>Members</h1>
      <div class="panel columns">
        <Form
          key={prefix}
          onSubmit={({ getText }) => navigateTo("members", "", { prefix: getText("prefix") })}
        >
          <Field label="Member id starts with" name="prefix" defaultValue={prefix} />
          <button type="submit" class="primary">
            Search
          </button>
        </Form>
        <Form onSubmit={openLinkedMember}>
          <Field label="Source" name="sourceId" required />
          <Field label="Patient id in that source" name="patientId" required />
          <button type="submit">Look up</button>
        </Form>
      </div>
      <Panel title="Results">
        <PagedQuery<Schemas["MemberPage"]>
          path={appendQuery("/v1/members", { prefix, limit: "25" })}
        >
          {(pages) => <MemberTable members={pages.flatMap((page) => page.members)} />}
        </PagedQuery>
      </Panel>
    </>
  );
}
