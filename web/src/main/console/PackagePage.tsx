import { useState } from "preact/hooks";
import { ChartPanel, SECTION_NAMES } from "../shared/chart";
import { Badge, Field, Time } from "../shared/components";
import { formatDemographics } from "../shared/format";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { verifySignature } from "../shared/signatures";
import { AdviceView } from "./AdviceView";
import { PagedQuery, Query } from "./queries";
import { RangeFilter } from "./RangeFilter";
import { formatRoute } from "./routes";
import { callApi } from "./session";
import { MemberLink, OtherMember, Table } from "./tables";

export function PackageList({ memberId, asOf }: { memberId: string; asOf: string }) {
  const [filter, setFilter] = useState<Record<string, string>>({});
  return (
    <>
      <RangeFilter
        onFilter={(range, { getText }) =>
          setFilter({ ...range, clinicianId: getText("clinicianId") })
        }
      >
        <Field label="Clinician" name="clinicianId" placeholder="Any" />
      </RangeFilter>
      <PagedQuery<Schemas["PackagePage"]>
        path={appendQuery(encodePath`/v1/members/${memberId}/packages`, {
          ...filter,
          asOf,
          order: "newestFirst",
          limit: "25",
        })}
      >
        {(pages) => (
          <Table
            rows={pages.flatMap((page) => page.packages)}
            columns={{
              Issued: ({ packageId, systemTime }) => (
                <a href={formatRoute("package", memberId, { packageId })}>
                  <Time value={systemTime} />
                </a>
              ),
              Clinician: (item) => (
                <>
                  {item.clinicianId}
                  <OtherMember memberId={item.memberId} pageMemberId={memberId} />
                </>
              ),
              Tablet: ({ deviceId }) => <a href={formatRoute("devices", deviceId)}>{deviceId}</a>,
            }}
          />
        )}
      </PagedQuery>
    </>
  );
}

async function loadVerifiedPayload(path: string): Promise<Schemas["PackagePayload"]> {
  const signed = await callApi<Schemas["PackageReply"]>(path);
  const { keys } = await callApi<Schemas["KeySet"]>("/.well-known/jwks.json");
  return verifySignature(signed, keys);
}

/** A package as its tablet received it. */
export function PackagePage({ memberId, packageId }: { memberId: string; packageId: string }) {
  return (
    <Query
      path={encodePath`/v1/members/${memberId}/packages/${packageId}`}
      load={loadVerifiedPayload}
    >
      {(payload) => (
        <>
          <header>
            <h1>
              Package for <MemberLink memberId={payload.memberId} name={payload.member.name} />
            </h1>
            <p class="muted">{formatDemographics(payload.member)}</p>
          </header>
          <p>
            <Badge tone="success">Signature verified</Badge> Issued{" "}
            <Time value={payload.systemTime} /> to{" "}
            {payload.clinicianId && `${payload.clinicianId} on `}
            {payload.deviceId}
          </p>
          <AdviceView advice={payload} />
          {SECTION_NAMES.map(
            (name) =>
              payload.chart && <ChartPanel key={name} name={name} section={payload.chart[name]} />,
          )}
        </>
      )}
    </Query>
  );
}
