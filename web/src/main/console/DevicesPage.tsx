import { Badge, Time } from "../shared/components";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { IdFilter } from "./IdFilter";
import { PagedQuery } from "./queries";
import { Table } from "./tables";

function AssignmentText({ clinicianId, revoked, systemTime }: Schemas["Assignment"]) {
  return (
    <p>
      {clinicianId} {revoked && <Badge tone="critical">Revoked</Badge>} from{" "}
      <Time value={systemTime} />
    </p>
  );
}

export function DevicesPage({ prefix }: { prefix: string }) {
  return (
    <>
      <h1>Devices</h1>
      <div class="panel">
        <IdFilter page="devices" label="Device id starts with" id={prefix} />
        <PagedQuery<Schemas["DevicePage"]>
          path={appendQuery("/v1/devices", { prefix, limit: "25" })}
        >
          {(pages) => (
            <Table
              rows={pages.flatMap((page) => page.devices)}
              columns={{
                Device: (device) => device.deviceId,
                Clinician: (device) => <AssignmentText {...device} />,
                Earlier: ({ assignments }) =>
                  assignments
                    .slice(0, -1)
                    .map((item) => <AssignmentText key={item.systemTime} {...item} />),
              }}
            />
          )}
        </PagedQuery>
      </div>
    </>
  );
}
