import { Badge, Field, Form, type FormValues, Notice, Panel } from "../shared/components";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { findOtherSide, formatMatchRoute, type OtherSide } from "./candidates";
import { formatIdentifier } from "./edits";
import { PagedQuery } from "./queries";
import { formatRoute, navigateTo, type Route } from "./routes";
import { callApi, hasPermission } from "./session";
import { MemberLink, Table } from "./tables";

async function openLinkedMember({ getText }: FormValues, other?: OtherSide): Promise<void> {
  const identifier = { sourceId: getText("sourceId"), patientId: getText("patientId") };
  const { links } = await callApi<Schemas["LinkList"]>("/v1/identity/lookups", {
    identifiers: [identifier],
  });
  const memberId = links[0]?.memberId;
  if (!memberId) {
    const { sources } = await callApi<Schemas["SourceList"]>("/v1/sources");
    throw new Error(
      sources.some(({ sourceId }) => sourceId === identifier.sourceId)
        ? `No member has patient id ${identifier.patientId} in ${identifier.sourceId}`
        : `No source has the id ${identifier.sourceId}`,
    );
  }
  navigateTo(other ? "match" : "members", memberId, other);
}

function MemberTable({
  members,
  other,
  formatDuplicateRoute,
}: {
  members: Schemas["Member"][];
  other?: OtherSide;
  formatDuplicateRoute(memberId: string): string;
}) {
  return (
    <Table<Schemas["Member"]>
      rows={members}
      emptyText="No member matches."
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
        ...(hasPermission("correctData") && {
          "Same person?": ({ memberId, mergedInto }) => {
            if (
              mergedInto ||
              (other && "otherMemberId" in other && other.otherMemberId === memberId)
            ) {
              return "";
            }
            return other ? (
              <a href={formatMatchRoute(memberId, other)}>Compare</a>
            ) : (
              <a href={formatDuplicateRoute(memberId)}>Find a duplicate</a>
            );
          },
        }),
      }}
    />
  );
}

/** With the parameters of an `OtherSide`, each result can be compared with that. */
export function MemberSearchPage(route: Route) {
  const query = {
    name: route.getParameter("name"),
    birthDate: route.getParameter("birthDate"),
    prefix: route.getParameter("prefix"),
  };
  const other = findOtherSide(route);
  return (
    <>
      <h1>Members</h1>
      {other && (
        <Notice tone="info">
          Find the member to compare with{" "}
          {"otherMemberId" in other ? `member ${other.otherMemberId}` : formatIdentifier(other)}.
        </Notice>
      )}
      <div class="panel columns">
        <Form
          key={JSON.stringify(query)}
          onSubmit={({ getText }) =>
            navigateTo("members", "", {
              name: getText("name"),
              birthDate: getText("birthDate"),
              prefix: getText("prefix"),
              ...other,
            })
          }
        >
          <Field label="Name" name="name" defaultValue={query.name} />
          <Field
            label="Birth date"
            name="birthDate"
            placeholder="YYYY-MM-DD"
            defaultValue={query.birthDate}
          />
          <Field label="Member id starts with" name="prefix" defaultValue={query.prefix} />
          <button type="submit" class="primary">
            Search
          </button>
        </Form>
        <Form onSubmit={(values) => openLinkedMember(values, other)}>
          <Field label="Source" name="sourceId" required />
          <Field label="Patient id in that source" name="patientId" required />
          <button type="submit">Look up</button>
        </Form>
      </div>
      <Panel title="Results">
        <PagedQuery<Schemas["MemberPage"]>
          path={appendQuery("/v1/members", { ...query, limit: "25" })}
        >
          {(pages) => (
            <MemberTable
              members={pages.flatMap((page) => page.members)}
              other={other}
              formatDuplicateRoute={(otherMemberId) =>
                formatRoute("members", "", { ...query, otherMemberId })
              }
            />
          )}
        </PagedQuery>
      </Panel>
    </>
  );
}
