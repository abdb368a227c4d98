package com.cireda.ledger.records.versions;

import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.records.WithdrawalPolicy;
import com.cireda.ledger.records.WithdrawalPolicy.Content;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.WithdrawalPolicy.Evidence;
import com.cireda.ledger.records.WithdrawalPolicy.Mark;
import com.cireda.ledger.records.WithdrawalPolicy.Order;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Applies the {@link WithdrawalPolicy} to a record that has the number of a {@code withdrawal}. A
 * number may be used again, so the patient and the time must also fit.
 *
 * @param isRecurring whether each time under the number is a record of its own
 */
public record WithdrawalMatcher(RecordInstance withdrawal, boolean isRecurring) {
  /** A withdrawal without a time identifies only a record that was sent this recently. */
  private static final long MAX_UNTIMED_AGE_MICROS = TimeUnit.DAYS.toMicros(7);

  /** Whether {@code instance}, of a result, describes a deletion or a cancellation. */
  public static boolean isWithdrawal(RecordInstance instance) {
    return instance.getRole() == Role.CORRECTION
        && instance.getContentDigest() == 0
        && instance.getSentAt() != 0;
  }

  /**
   * Returns what happens to the record that {@code instances} describe.
   *
   * @param isOwn whether the record belongs to the withdrawal's member
   * @param hasOtherTarget whether another record of that member has the withdrawal's time or, if it
   *     states none, the record's number
   */
  public Decision decide(List<RecordInstance> instances, boolean isOwn, boolean hasOtherTarget) {
    var matcher = new InstanceMatcher(withdrawal, isRecurring);
    boolean isProvisional =
        instances.stream().allMatch(known -> known.getRole() == Role.PROVISIONAL);
    boolean isSentEarlier =
        withdrawal.getSentAt() == 0
            || instances.stream().anyMatch(known -> known.getSentAt() < withdrawal.getSentAt());
    boolean isNear;
    boolean isIdentified;
    boolean mayBeTarget;
    if (withdrawal.hasTime()) {
      isNear = instances.stream().anyMatch(known -> hasSameTime(known) || matcher.isNear(known));
      // A final may have replaced the preliminary result of another draw.
      boolean hasFinal = instances.stream().anyMatch(known -> known.getRole() == Role.ORIGINAL);
      isIdentified =
          instances.stream()
              .anyMatch(known ->
                  hasSameTime(known) && !(hasFinal && known.getRole() == Role.PROVISIONAL));
      // A preliminary result may state an approximate time.
      mayBeTarget =
          instances.stream().anyMatch(this::hasSameTime)
              || (isSentEarlier && !hasOtherTarget && (!isRecurring || (isNear && isProvisional)));
    } else {
      isNear = instances.stream().anyMatch(this::isRecent);
      isIdentified = isNear && !hasOtherTarget && (isProvisional || !isRecurring);
      mayBeTarget =
          isSentEarlier
              || instances.stream().anyMatch(known -> known.getTime() <= withdrawal.getSentAt());
    }
    if (isForOtherRequest(instances)) {
      isIdentified = false;
      mayBeTarget &= isSentEarlier;
    }
    return WithdrawalPolicy.decide(
        new Evidence(
            isOwn ? Patient.SAME_ID : Patient.OTHER_MEMBER,
            isIdentified ? WithdrawalPolicy.Key.SAME : WithdrawalPolicy.Key.UNCERTAIN,
            Mark.CHANGE,
            isNear && !hasOtherTarget ? Content.MATCHING : Content.UNSTATED,
            mayBeTarget && (isOwn || isSentEarlier) ? Order.LATER : Order.EARLIER));
  }

  /** Such a withdrawal may only cancel a duplicate of the request that has the result. */
  private boolean isForOtherRequest(List<RecordInstance> instances) {
    List<RecordInstance> reports =
        InstanceMatcher.selectPreferred(
            InstanceMatcher.select(instances, known -> !isWithdrawal(known)),
            known -> known.getRole() != Role.PROVISIONAL);
    return !withdrawal.getRequestId().isEmpty()
        && reports.stream()
            .map(RecordInstance::getRequestId)
            .anyMatch(id -> !id.isEmpty() && !id.equals(withdrawal.getRequestId()));
  }

  /** An instance without {@code sentAt} was derived from a chart, possibly of another time zone. */
  public boolean hasSameTime(RecordInstance known) {
    return !known.hasTime()
        || known.getTime() == withdrawal.getTime()
        || (known.hasGroupTime() && known.getGroupTime() == withdrawal.getTime())
        || (known.getSentAt() == 0 && new InstanceMatcher(withdrawal, isRecurring).isNear(known));
  }

  private boolean isRecent(RecordInstance known) {
    long sentAt = known.getSentAt() == 0 ? known.getTime() : known.getSentAt();
    return !known.hasTime()
        || withdrawal.getSentAt() == 0
        || withdrawal.getSentAt() - sentAt <= MAX_UNTIMED_AGE_MICROS;
  }
}
