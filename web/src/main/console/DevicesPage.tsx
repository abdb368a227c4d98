import { Field, Form, type FormValues, Panel } from "../shared/components";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { AssignmentText, confirmKeptExpiry, ExpiryField, readExpiry } from "./credentials";
import { PagedQuery } from "./queries";
import { formatRoute, navigateTo } from "./routes";
import { callApi, hasPermission, sendWrite } from "./session";
import { Table } from "./tables";

async function enrollDevice(values: FormValues): Promise<void> {
  const [deviceId, clinicianId] = [values.getText("deviceId"), values.getText("clinicianId")];
  const { devices } = await callApi<Schemas["DevicePage"]>(
    appendQuery("/v1/devices", { prefix: deviceId, limit: "1" }),
  );
  const existing = devices.find((device) => device.deviceId === deviceId && !device.revoked);
  if (
    existing &&
    existing.clinicianId !== clinicianId &&
    !confirm(
      `${existing.clinicianId} uses device ${deviceId}. Reassign it to ${clinicianId}, which erases its patients?`,
    )
  ) {
    return;
  }
  if (confirmKeptExpiry(values, existing)) {
    await sendWrite("/v1/devices", { deviceId, clinicianId, expiresAt: readExpiry(values) });
    navigateTo("device", deviceId);
  }
}

export function DevicesPage({ prefix, clinicianId }: { prefix: string; clinicianId: string }) {
  return (
    <>
      <h1>Devices</h1>
      <div class="panel">
        <Form
          onSubmit={({ getText }) =>
            navigateTo("devices", getText("id"), { clinicianId: getText("clinicianId") })
          }
        >
          <Field label="Device id starts with" name="id" defaultValue={prefix} placeholder="All" />
          <Field
            label="Used by clinician"
            name="clinicianId"
            defaultValue={clinicianId}
            placeholder="Any"
          />
          <button type="submit">Filter</button>
        </Form>
        <PagedQuery<Schemas["DevicePage"]>
          path={appendQuery("/v1/devices", { prefix, clinicianId, limit: "25" })}
        >
          {(pages) => (
            <Table
              rows={pages.flatMap((page) => page.devices)}
              emptyText="No device matches. Ids are case-sensitive."
              columns={{
                Device: ({ deviceId }) => <a href={formatRoute("device", deviceId)}>{deviceId}</a>,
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
      {hasPermission("manageAccess") && (
        <Panel title="Enrol or reassign a device">
          <Form onSubmit={enrollDevice}>
            <Field label="Device" name="deviceId" required />
            <Field label="For clinician" name="clinicianId" required />
            <ExpiryField />
            <button type="submit" class="primary">
              Enrol
            </button>
          </Form>
        </Panel>
      )}
    </>
  );
}
