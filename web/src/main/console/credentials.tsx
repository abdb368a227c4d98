import { useState } from "preact/hooks";
import { Badge, Field, Form, type FormValues, Notice, Time } from "../shared/components";
import type { Schemas } from "../shared/schemas";
import { callApi, hasPermission, sendWrite } from "./session";

export function Validity({ revoked, expiresAt }: { revoked: boolean; expiresAt?: string }) {
  if (revoked) {
    return <Badge tone="critical">Revoked</Badge>;
  }
  const hasExpired = Date.parse(expiresAt ?? "") <= Date.now();
  return expiresAt ? (
    <Badge tone={hasExpired ? "critical" : "neutral"}>
      {hasExpired ? "Expired" : "Valid until"} <Time value={expiresAt} />
    </Badge>
  ) : null;
}

export function AssignmentText(assignment: Schemas["Assignment"]) {
  return (
    <p>
      {assignment.clinicianId} <Validity {...assignment} /> from{" "}
      <Time value={assignment.systemTime} />
    </p>
  );
}

export function ExpiryField() {
  return <Field label="Expires (optional)" name="expiresAt" type="datetime-local" />;
}

export function readExpiry({ getText }: FormValues): string | undefined {
  return getText("expiresAt") ? new Date(getText("expiresAt")).toISOString() : undefined;
}

/** An administrator's controls for a token that is not revoked. */
export function TokenControls({
  kind,
  id,
  onRevoked,
}: Schemas["SignInSubject"] & { onRevoked(): void }) {
  const [link, setLink] = useState("");

  async function createLink(): Promise<void> {
    const reply = await callApi<{ link: string }>("/v1/sign-in-codes", { kind, id });
    setLink(location.origin + reply.link);
  }

  async function revokeToken(): Promise<void> {
    if (confirm(`End the access of ${kind} ${id}?`)) {
      await sendWrite("/v1/credentials/revocations", { kind, id });
      onRevoked();
    }
  }

  return hasPermission("manageAccess") ? (
    <div class="stack">
      <div class="row">
        <Form onSubmit={createLink}>
          <button type="submit">Create a sign-in link</button>
        </Form>
        <Form onSubmit={revokeToken}>
          <button type="submit" class="critical">
            Revoke
          </button>
        </Form>
      </div>
      {link && (
        <Notice tone="info">
          <label>
            This link works once, within 15 minutes
            <input readOnly value={link} onFocus={({ currentTarget }) => currentTarget.select()} />
          </label>
        </Notice>
      )}
    </div>
  ) : null;
}
