import type { ComponentChildren } from "preact";
import { Field, Form, Notice, Panel } from "../shared/components";
import { formatCount } from "../shared/format";
import { NoticeSlot, NoticeTray } from "../shared/NoticeTray";
import { SingleSignOnButton } from "../shared/singleSignOn";
import { EXPIRY_MESSAGE } from "./expiry";
import { UnlockForm, type UnlockProps } from "./PassphraseForms";
import type { Credentials } from "./protocol";
import type { InactiveSession } from "./state";

/** The kinds of sealed actions are unknown. */
function formatSealedCount(count: number): string {
  return `${formatCount(count, "unsent decision")} or finding${count === 1 ? "" : "s"}`;
}

function explainSession(session: InactiveSession, hasExpired: boolean): string | undefined {
  switch (session.status) {
    case "signedOut":
      return undefined;
    case "locked":
      return hasExpired ? EXPIRY_MESSAGE : undefined;
    case "revoked":
      return session.wasReassigned
        ? "This tablet needs a new token. It was assigned to another clinician, so its patients were erased."
        : "This tablet needs a new token. Its access has ended, so its patients were erased. Ask an administrator for a sign-in link, and do not clear the browser's data: if the server was restored, the next sign-in sends the lost decisions again.";
    case "storageLost":
      return session.unsentCount > 0
        ? `The browser's data was cleared, with ${formatSealedCount(session.unsentCount)}. Sign in and repeat what is missing.`
        : "The browser's data was cleared. Every decision had been sent.";
  }
}

/** The screen of every state but the active one. Its properties include no patient data. */
export function SignInPage(props: {
  session: InactiveSession;
  /** Whether the session's token has expired, by the tablet's clock. */
  hasExpired: boolean;
  unsentCount: number;
  /** How many of those need no unlock. */
  uploadableCount: number;
  warnings: ComponentChildren;
  unlocking: UnlockProps;
  onSignIn(credentials: Credentials): Promise<void>;
}) {
  const { session, unsentCount } = props;
  const lockedCondition =
    props.uploadableCount < unsentCount
      ? "once the tablet is unlocked and online"
      : "once the tablet is online";
  const explanation = explainSession(session, props.hasExpired);
  return (
    <main class="sign-in stack">
      <NoticeTray>{props.warnings}</NoticeTray>
      {session.status === "locked" && (
        <UnlockForm clinicianId={session.clinicianId} {...props.unlocking} />
      )}
      <Panel title="Cireda Ledger tablet">
        <NoticeSlot key={session.status}>
          {explanation && <Notice tone="warning">{explanation}</Notice>}
          {unsentCount > 0 && (
            <Notice tone="info">
              Kept, and sent{" "}
              {session.status === "locked" ? lockedCondition : "after the next sign-in"}:{" "}
              {formatSealedCount(unsentCount)}.
            </Notice>
          )}
        </NoticeSlot>
        <SingleSignOnButton kind="device" deviceId={session.deviceId} />
        <Form
          layout="stack"
          onSubmit={({ getText }) =>
            props.onSignIn({ deviceId: getText("deviceId"), token: getText("token") })
          }
        >
          <Field label="Device id" name="deviceId" defaultValue={session.deviceId} required />
          <Field label="Device token" name="token" type="password" required />
          <button type="submit" class="primary">
            Sign in
          </button>
        </Form>
      </Panel>
    </main>
  );
}
