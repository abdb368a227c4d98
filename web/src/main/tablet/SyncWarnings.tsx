import { Notice } from "../shared/components";
import { formatCount, formatTime } from "../shared/format";
import { listUnsent } from "./outbox";
import type { SyncStatus } from "./scheduler";
import type { ActiveState } from "./state";

/** Says what the last sync has not achieved. `invalidCount` packages failed their verification. */
export function SyncWarnings(props: {
  state: ActiveState;
  syncStatus: SyncStatus;
  invalidCount: number;
}) {
  const { session, outboxes } = props.state;
  const { failure, isRunning } = props.syncStatus;
  const omittedFrom = session.download?.visitsOmittedFrom;
  const blocked =
    failure || isRunning || session.worksOffline
      ? []
      : outboxes.filter(
          (outbox) => outbox.deviceId !== session.deviceId && listUnsent(outbox).length > 0,
        );
  const undeliveredCount = outboxes.flatMap(({ entries }) =>
    entries.filter((entry) => entry.isUndelivered),
  ).length;
  return (
    <>
      {failure && !session.worksOffline && (
        <Notice tone="neutral">
          Not synced: {failure.message}. Decisions stay on this tablet, and the sync is retried
          automatically.
        </Notice>
      )}
      {blocked.map((outbox) => (
        <Notice key={outbox.deviceId} tone="warning">
          Not sent: {formatCount(listUnsent(outbox).length, "earlier decision")} of device{" "}
          {outbox.deviceId}. Ask an administrator to register that device again and to sign it in
          here.
        </Notice>
      ))}
      {undeliveredCount > 0 && (
        <Notice tone="warning">
          Not sent: {formatCount(undeliveredCount, "earlier decision")} that the restored server
          cannot decrypt. Each is kept until its author signs in here with their earlier passphrase.
        </Notice>
      )}
      {props.invalidCount > 0 && (
        <Notice tone="critical">
          Hidden after a failed signature check: {formatCount(props.invalidCount, "package")}. Sync
          to download again.
        </Notice>
      )}
      {!!session.download?.missingCount && (
        <Notice tone="warning">
          Not downloaded yet: {formatCount(session.download.missingCount, "package")}. Later visits
          may be missing or out of date.
        </Notice>
      )}
      {omittedFrom && (
        <Notice tone="critical">
          Your schedule is too large for one sync. Visits from {formatTime(omittedFrom)} on are
          missing from this tablet.
        </Notice>
      )}
    </>
  );
}
