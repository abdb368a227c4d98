import { Panel, Time } from "../shared/components";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { AssignmentText, TokenControls } from "./credentials";
import { Query } from "./queries";
import { MemberLink, Table } from "./tables";

export function DevicePage({ deviceId }: { deviceId: string }) {
  return (
    <Query<Schemas["DeviceContents"]> path={encodePath`/v1/devices/${deviceId}`}>
      {(
        { assignments, revoked, expiresAt, lastSyncAt, heldMemberIds, decidedMemberIds },
        reload,
      ) => (
        <>
          <h1>Device {deviceId}</h1>
          <Panel title="Access">
            {assignments.map((item) => (
              <AssignmentText key={item.systemTime} {...item} />
            ))}
            <p>Last sync: {lastSyncAt ? <Time value={lastSyncAt} /> : "never"}</p>
            {!revoked && (
              <TokenControls kind="device" id={deviceId} expiresAt={expiresAt} onRevoked={reload} />
            )}
          </Panel>
          <Panel title="Members that it may hold">
            <Table
              rows={[...new Set([...heldMemberIds, ...decidedMemberIds])]}
              columns={{
                Member: (id) => <MemberLink memberId={id} />,
                Name: (id) => (
                  <Query<Schemas["MemberReply"]> path={encodePath`/v1/members/${id}`}>
                    {({ name }) => name}
                  </Query>
                ),
                Package: (id) => (heldMemberIds.includes(id) ? "Yes" : "No"),
                "Recent decisions": (id) => (decidedMemberIds.includes(id) ? "Yes" : "No"),
              }}
            />
          </Panel>
        </>
      )}
    </Query>
  );
}
