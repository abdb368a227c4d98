package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.SyncReply;
import org.jspecify.annotations.Nullable;

/**
 * An action with its verdict, which is null until a sync returns it.
 *
 * @param earlierClinicianId who decided, while the device belongs to another clinician
 */
public record OutboxEntry(
    Action action, SyncReply.@Nullable Result result, @Nullable String earlierClinicianId) {
  public OutboxEntry(Action action, SyncReply.@Nullable Result result) {
    this(action, result, null);
  }

  OutboxEntry withResult(SyncReply.Result newResult) {
    return new OutboxEntry(action, newResult, earlierClinicianId);
  }

  /** Omits the observation of a finding that conflicts with a change of identity. */
  OutboxEntry withoutForeignFinding() {
    return action.observation() != null
            && result != null
            && "identityChanged".equals(result.reason())
        ? new OutboxEntry(action.withoutObservation(), result, earlierClinicianId)
        : this;
  }

  /** Returns this entry without its verdict, to be sent under {@code sequence}. */
  OutboxEntry toPending(long sequence) {
    boolean isConflict = result != null && result.outcome().equals("conflict");
    return new OutboxEntry(
        (isConflict ? action.toFormerConflict() : action).withSequence(sequence),
        null,
        earlierClinicianId);
  }
}
