package com.cireda.ledger.records;

import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Folds the undated values of one attribute, such as a visit's weight, which every message may
 * repeat. A value is a new measurement unless no other value has been reported since it last was.
 * The label of a row identifies its value, and is empty if it has none.
 */
final class MeasurementReducer extends Reducer {
  private static final int MAX_DISPUTED_RECORD_COUNT = 15;

  private final Map<OrderingKey, Integer> messageIndexes = new HashMap<>();

  MeasurementReducer(ReductionContext context, List<RowEvent> events) {
    super(context);
    int index = 0;
    OrderingKey previous = null;
    for (List<RowEvent> group : EventOrder.groupEvents(events)) {
      for (RowEvent event : group) {
        index += previous != null && event.key().sharesMessage(previous) ? 0 : 1;
        previous = event.key();
        messageIndexes.put(previous, index);
      }
    }
  }

  @Override
  void applyEvent(RowEvent event) {
    Optional<RecordState> last =
        records.reversed().stream()
            .filter(record -> record.label.equals(event.getLabel()) && isReachable(record, event))
            .findFirst();
    if (!event.hasContent()) {
      applyDeletion(event, last);
      return;
    }
    Optional<RecordState> current = last.filter(record -> !isSuperseded(record, event));
    if (current.isPresent() && !isDeleted(current.get())) {
      repeatValue(current.get(), event);
      return;
    }
    if (event.fact().getFiling().getInstance().getRole() == RecordInstance.Role.CORRECTION) {
      disputeRecords(listEffective(event), event);
    }
    RecordState record = addRecord(event);
    record.applyChange(event, _ -> event.fact());
    // A steward's withdrawal then finds its measurement although an earlier one arrives late.
    record.itemId = Long.toString(event.sending().getRecordedSecond());
    record.statements.add(event);
    if (current.isPresent()) {
      record.addDoubt(Dispute.Cause.RESEND, event);
    }
  }

  @Override
  boolean mayBeReplacedBy(RecordState record, RowEvent seed) {
    return record.origin.fact().getValidFrom() == seed.fact().getValidFrom();
  }

  /** A repeat decides no dispute, and does not undo a steward's withdrawal. */
  private static void repeatValue(RecordState record, RowEvent event) {
    record.statements.add(event);
    record.setVersions(
        record.versions.stream()
            .map(version ->
                FactContents.isActive(version)
                    ? PartialFacts.copyStart(event.fact(), version)
                    : version));
  }

  private void applyDeletion(RowEvent event, Optional<RecordState> named) {
    List<RecordState> effective = listEffective(event);
    named
        .filter(record -> !record.label.isEmpty())
        .or(() ->
            effective.stream()
                .filter(_ -> effective.size() == 1 && event.getLabel().isEmpty())
                .findFirst())
        .ifPresentOrElse(
            record -> record.applyChange(event, _ -> RecordState.WITHDRAWN),
            () -> disputeRecords(effective, event));
  }

  private static boolean isDeleted(RecordState record) {
    return record.latest.getAction() == RecordEvent.Action.CANCEL;
  }

  /** Whether a visit has started, or another value was reported, since the record's last report. */
  private boolean isSuperseded(RecordState record, RowEvent event) {
    if (record.statements.isEmpty()) {
      return true;
    }
    int fromIndex = getMessageIndex(record.statements.getLast());
    int toIndex = getMessageIndex(event);
    if (event.getAction() == RecordEvent.Action.START) {
      return fromIndex != toIndex;
    }
    return toIndex - fromIndex > 1
        && records.reversed().stream()
            .filter(other -> other.isEffective() && !other.label.isEmpty())
            .filter(other -> isReachable(other, event))
            .flatMap(other ->
                other.statements.reversed().stream()
                    .map(this::getMessageIndex)
                    .takeWhile(index -> index > fromIndex))
            .anyMatch(index -> index < toIndex);
  }

  private int getMessageIndex(RowEvent event) {
    return messageIndexes.getOrDefault(event.key(), 0);
  }

  private boolean isReachable(RecordState record, RowEvent event) {
    Patient patient = relatePatients(record, event);
    return patient == Patient.SAME_ID || patient == Patient.MERGED_ID;
  }

  /** Lists the latest measurements that {@code event} may refer to. */
  private List<RecordState> listEffective(RowEvent event) {
    return records.reversed().stream()
        .filter(record -> record.isEffective() && isReachable(record, event))
        .limit(MAX_DISPUTED_RECORD_COUNT)
        .toList();
  }

  private static void disputeRecords(List<RecordState> candidates, RowEvent event) {
    candidates.forEach(record -> record.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event));
  }
}
