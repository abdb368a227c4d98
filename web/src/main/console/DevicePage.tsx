import { Notice, Panel, Time } from "../shared/components";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { AssignmentText, TokenControls } from "./credentials";
import { Query } from "./queries";
import { formatRoute } from "./routes";
import { MemberLink, Table } from "./tables";
import { subtractMillisecond } from "./times";

function MemberTable(contents: Schemas["DeviceContents"]) {
  const { asOf, heldMemberIds, decidedMemberIds, noticeMemberIds = [] } = contents;
  const formatFlag = (memberIds: string[]) => (id: string) =>
    memberIds.includes(id) ? "Yes" : "No";
  return (
    <Table
      rows={[...new Set([...heldMemberIds, ...decidedMemberIds, ...noticeMemberIds])]}
      columns={{
        Member: (id) => <MemberLink memberId={id} />,
        Name: (id) => (
          <Query<Schemas["MemberReply"]> path={encodePath`/v1/members/${id}?asOf=${asOf}`}>
            {({ name }) => name}
          </Query>
        ),
        Package: formatFlag(heldMemberIds),
        "Recent decisions": formatFlag(decidedMemberIds),
        Notices: formatFlag(noticeMemberIds),
      }}
    />
  );
}

/** Another tablet may use the id after each registration that issued a new token. */
function EarlierTablets({ deviceId, assignments }: Schemas["DeviceContents"]) {
  const handovers = assignments.flatMap((next, index) => {
    const previous = assignments[index - 1];
    return previous &&
      !next.revoked &&
      (previous.revoked ||
        previous.clinicianId !== next.clinicianId ||
        Date.parse(previous.expiresAt ?? "") <= Date.parse(next.systemTime))
      ? { clinicianId: previous.clinicianId, endTime: next.systemTime }
      : [];
  });
  return handovers.length === 0 ? null : (
    <Panel title="Earlier tablets with this id">
      <p>One that has not been online since its access ended still holds its members.</p>
      {handovers.reverse().map(({ clinicianId, endTime }) => (
        <a
          key={endTime}
          href={formatRoute("device", deviceId, { asOf: subtractMillisecond(endTime) })}
        >
          Members on the tablet of {clinicianId} until <Time value={endTime} />
        </a>
      ))}
    </Panel>
  );
}

export function DevicePage({ deviceId, asOf }: { deviceId: string; asOf: string }) {
  return (
    <Query<Schemas["DeviceContents"]>
      path={appendQuery(encodePath`/v1/devices/${deviceId}`, { asOf })}
    >
      {(contents, reload) => {
        const { assignments, revoked, expiresAt, lastSyncAt } = contents;
        return (
          <>
            <h1>Device {deviceId}</h1>
            {asOf && (
              <Notice tone="info">
                <p>
                  This is the device as of <Time value={contents.asOf} />.{" "}
                  <a href={formatRoute("device", deviceId)}>Show it now</a>
                </p>
              </Notice>
            )}
            <Panel title="Access">
              {assignments.map((item) => (
                <AssignmentText key={item.systemTime} {...item} />
              ))}
              <p>Last sync: {lastSyncAt ? <Time value={lastSyncAt} /> : "never"}</p>
              {!revoked && !asOf && (
                <TokenControls
                  kind="device"
                  id={deviceId}
                  expiresAt={expiresAt}
                  onRevoked={reload}
                />
              )}
            </Panel>
            <EarlierTablets {...contents} />
            <Panel title="Members that it may hold">
              <MemberTable {...contents} />
            </Panel>
          </>
        );
      }}
    </Query>
  );
}
