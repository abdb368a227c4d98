import { useState } from "preact/hooks";
import { Badge, Field, Form, type FormValues, Notice, Time } from "../shared/components";
import { formatTime } from "../shared/format";
import { NoticeSlot } from "../shared/NoticeTray";
import type { Schemas } from "../shared/schemas";
import { callApi, hasPermission, sendWrite } from "./session";

function isPast(time = ""): boolean {
  return Date.parse(time) <= Date.now();
}

export function Validity({ revoked, expiresAt }: { revoked: boolean; expiresAt?: string }) {
  if (revoked) {
    return <Badge tone="critical">Revoked</Badge>;
  }
  const hasExpired = isPast(expiresAt);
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

/** Asks before a registration without an expiry that would keep the `existing` one. */
export function confirmKeptExpiry(values: FormValues, existing?: { expiresAt?: string }): boolean {
  const expiresAt = existing?.expiresAt;
  return (
    !expiresAt ||
    isPast(expiresAt) ||
    !!values.getText("expiresAt") ||
    confirm(
      `Its access still ends ${formatTime(expiresAt)}. To remove that expiry, revoke it first. Keep the expiry?`,
    )
  );
}

export function readExpiry({ getText }: FormValues): string | undefined {
  if (isPast(getText("expiresAt"))) {
    throw new Error("Choose an expiry in the future, or revoke the access now.");
  }
  return getText("expiresAt") ? new Date(getText("expiresAt")).toISOString() : undefined;
}

/** An administrator's controls for a token that is not revoked. */
export function TokenControls({
  kind,
  id,
  expiresAt,
  onRevoked,
}: Schemas["SignInSubject"] & { expiresAt?: string; onRevoked(): void }) {
  const [link, setLink] = useState("");

  async function createLink(): Promise<void> {
    if (isPast(expiresAt)) {
      throw new Error(
        `Its access has expired. Register ${kind} ${id} again, then create the link.`,
      );
    }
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
      <NoticeSlot label={`Sign-in link of ${kind} ${id}`}>
        {link && (
          <Notice tone="info">
            <label>
              This link works once, within 15 minutes
              <input
                readOnly
                value={link}
                onFocus={({ currentTarget }) => currentTarget.select()}
              />
            </label>
          </Notice>
        )}
      </NoticeSlot>
    </div>
  ) : null;
}
