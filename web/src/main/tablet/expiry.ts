// A token's expiry also ends the access to the stored patients, without a connection.
import type { Outbox } from "./outbox";
import type { TabletState } from "./state";

export const EXPIRY_MESSAGE =
  "Your access has expired. Go online, where an extension applies, or sign in again.";

/** Adds the token's remaining time to the device's clock, so that a constant error cancels. */
export function recordExpiry(
  outbox: Outbox,
  { systemTime = "", tokenExpiresAt }: { systemTime?: string; tokenExpiresAt?: string },
): void {
  outbox.accessDeadlineMs = tokenExpiresAt
    ? Date.now() + Date.parse(tokenExpiresAt) - Date.parse(systemTime)
    : undefined;
}

/** Returns the session's outbox if its deadline has passed. */
export function findExpiredOutbox({ session, outboxes }: TabletState): Outbox | undefined {
  return outboxes.find(
    ({ deviceId, accessDeadlineMs = Infinity }) =>
      deviceId === session.deviceId && accessDeadlineMs <= Date.now(),
  );
}
