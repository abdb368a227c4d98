package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.records.WithdrawalPolicy.Content;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.WithdrawalPolicy.Evidence;
import com.cireda.ledger.records.WithdrawalPolicy.Mark;
import com.cireda.ledger.records.WithdrawalPolicy.Order;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Assigns the events of one visit or order number to its records. A source may use a number again.
 */
abstract class NumberedRecordReducer extends Reducer {
  private static final int MAX_DISPUTED_RECORD_COUNT = 15;

  NumberedRecordReducer(ReductionContext context) {
    super(context);
  }

  /** Whether {@code event} starts another use of the number instead of changing {@code record}. */
  abstract boolean startsAnotherRecord(RecordState record, RowEvent event);

  /** Whether {@code event} may as well be another record as a change of {@code record}. */
  boolean mayStartAnotherRecord(RecordState record, RowEvent event) {
    return false;
  }

  /** Applies an event other than a cancellation to a record that has an earlier event. */
  abstract void changeRecord(RecordState record, RowEvent event);

  /** Whether {@code event} states too little to be a record, and only changes one that exists. */
  boolean needsRecord(RowEvent event) {
    return false;
  }

  /** Returns the content that {@code event} gives {@code record}, whose first event it is. */
  Fact createFirstVersion(RecordState record, RowEvent event) {
    return event.fact();
  }

  void cancelRecord(RecordState record, RowEvent event) {
    record.applyChange(event, _ -> RecordState.WITHDRAWN);
  }

  @Override
  final void applyEvent(RowEvent event) {
    List<RecordState> targets = findTargets(event);
    if (needsRecord(event) && targets.stream().noneMatch(record -> hasSameIssuer(record, event))) {
      orphanCount++;
      return;
    }
    if (targets.isEmpty() || (targets.size() > 1 && event.hasContent())) {
      applyUnmatched(event);
      return;
    }
    for (RecordState record : targets) {
      if (event.getAction() == RecordEvent.Action.CANCEL) {
        cancelRecord(record, event);
      } else if (event.hasContent() && startsAnotherRecord(record, event)) {
        startRecord(event);
      } else if (event.hasContent() && mayStartAnotherRecord(record, event)) {
        startRecord(event);
        record.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event);
        records.getLast().addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event);
      } else if (event.getAction() == RecordEvent.Action.START
          && !record.isEffective()
          && (record.statements.isEmpty() || isRepeat(record, event))) {
        disputeRestart(record, event);
        addStatement(record, event);
      } else {

        changeRecord(record, event);
        addStatement(record, event);
      }
    }
  }

  /**
   * Prefers the records of the event's own patient id, then its member's, then one that it moves.
   */
  private List<RecordState> findTargets(RowEvent event) {
    String label = event.getLabel();
    List<RecordState> candidates =
        selectRecords(
            records, record -> mayBeEqual(record.label, label) && mayChange(record, event));
    candidates =
        preferRecords(
            candidates,
            record -> context.isSameMember(record.getPatientId(), event.getPatientId()));
    candidates =
        preferRecords(candidates, record -> !label.isEmpty() && record.label.equals(label));
    candidates = preferRecords(candidates, record -> namesUse(record, event));
    candidates =
        preferRecords(candidates, record -> !event.hasContent() && hasStart(record, event));
    candidates =
        preferRecords(candidates, record -> record.getPatientId().equals(event.getPatientId()));
    candidates = preferRecords(candidates, record -> hasSameIssuer(record, event));
    candidates =
        preferRecords(
            candidates,
            record -> record.streamEffective().anyMatch(version -> isCurrentUse(version, event)));
    var latestUses = new LinkedHashMap<List<String>, RecordState>();
    candidates.forEach(
        record -> latestUses.put(List.of(record.getPatientId(), record.label), record));
    boolean hasOnePatient =
        candidates.stream().map(RecordState::getPatientId).distinct().count() == 1;
    return hasOnePatient ? List.copyOf(latestUses.values()) : List.of();
  }

  /** Whether {@code event} identifies this use of the number. A change may state a new code. */
  private static boolean namesUse(RecordState record, RowEvent event) {
    if (!event.hasContent()) {
      return (event.fact().getCode().isEmpty() && hasStart(record, event))
          || record.statements.stream()
              .anyMatch(earlier -> earlier.fact().getCode().equals(event.fact().getCode()));
    }
    if (event.isOriginal()) {
      return isRepeat(record, event);
    }
    return event.inheritsStart()
        ? event.fact().hasValidTo() && isRepeat(record, event)
        : hasStart(record, event);
  }

  private static boolean isCurrentUse(Fact version, RowEvent event) {
    return version.getCode().equals(event.fact().getCode())
        && (!version.hasValidTo() || event.fact().getValidFrom() < version.getValidTo());
  }

  /** Two facilities may share a record, but may also each have one with this number. */
  static boolean hasSameIssuer(RecordState record, RowEvent event) {
    return mayBeEqual(
        record.origin.fact().getFiling().getNamespace(), event.fact().getFiling().getNamespace());
  }

  private boolean mayChange(RecordState record, RowEvent event) {
    boolean describesTarget =
        !event.hasContent()
            && (!event.fact().getCode().isEmpty() || event.fact().getValidFrom() != 0);
    // A source may cancel a record and start its replacement in one second.
    boolean mayBeOtherUse =
        !hasSameIssuer(record, event)
            || (record.origin.getAction() == RecordEvent.Action.START
                && record.origin.key().second() == event.key().second());
    if (describesTarget && mayBeOtherUse && !namesUse(record, event)) {
      return false;
    }
    Patient patient = relatePatients(record, event);
    boolean isRepeat = patient != Patient.SAME_ID && isRepeat(record, event);
    if (event.isOriginal() && isRepeat && patient != Patient.OTHER_MEMBER) {
      return true; // A resend under the member's other id.
    }
    // Two people's records can have one number, code and start, so these identify only a member's
    // own.
    boolean restatesRecord =
        patient != Patient.OTHER_MEMBER
            && isRepeat
            && !event.inheritsStart()
            && record.isEffective();
    Mark mark =
        event.isOriginal() ? Mark.ORIGINAL : restatesRecord ? Mark.PATIENT_CORRECTION : Mark.CHANGE;
    Content content =
        !event.hasContent()
            ? Content.UNSTATED
            : isRepeat || hasStart(record, event) ? Content.MATCHING : Content.DIFFERENT;
    return WithdrawalPolicy.decide(
            new Evidence(patient, WithdrawalPolicy.Key.SAME, mark, content, Order.LATER))
        == Decision.WITHDRAW;
  }

  /** Whether an earlier event of {@code record} has stated the start of {@code event}. */
  static boolean hasStart(RecordState record, RowEvent event) {
    return record.statements.stream().anyMatch(event::hasSameStart);
  }

  /** Keeps the event as a record of its own, and disputes those that it may be meant for. */
  private void applyUnmatched(RowEvent event) {
    List<RecordState> doubtful =
        records.reversed().stream()
            .filter(RecordState::isEffective)
            .filter(record ->
                !event.isOriginal()
                    || (!event.inheritsStart()
                        && !event.getDetails().getSynthetic()
                        && mayBeEqual(record.label, event.getLabel())
                        && isRepeat(record, event)))
            .limit(MAX_DISPUTED_RECORD_COUNT)
            .toList();
    orphanCount += event.isOriginal() ? 0 : 1;
    startRecord(event);
    Dispute.Cause cause =
        doubtful.stream()
                .allMatch(
                    record -> context.isSameMember(record.getPatientId(), event.getPatientId()))
            ? Dispute.Cause.AMBIGUOUS_TARGET
            : Dispute.Cause.OTHER_PATIENT;
    for (RecordState record : doubtful) {
      record.addDoubt(cause, event);
      records.getLast().addDoubt(cause, event);
    }
  }

  /**
   * Of the records that were sent for several patients, the only one left is no longer disputed.
   */
  @Override
  void finishFold() {
    List<RecordState> effective = selectRecords(records, RecordState::isEffective);
    if (effective.stream().map(RecordState::getPatientId).distinct().count() == 1) {
      for (RecordState record : effective) {
        if (record.doubt != null
            && record.doubt.cause() == Dispute.Cause.OTHER_PATIENT
            && record.doubt.event().hasContent()) {
          record.doubt = null;
        }
      }
    }
  }

  private void startRecord(RowEvent event) {
    RecordState record = addRecord(event);
    record.applyChange(
        event, _ -> event.hasContent() ? createFirstVersion(record, event) : RecordState.WITHDRAWN);
    addStatement(record, event);
  }

  private static void addStatement(RecordState record, RowEvent event) {
    if (event.hasContent()) {
      record.statements.add(event);
    }
  }

  /**
   * Whether an earlier event of {@code record} has stated the code and the start of {@code event}.
   */
  static boolean isRepeat(RecordState record, RowEvent event) {
    return event.hasContent()
        && record.statements.stream()
            .anyMatch(earlier ->
                earlier.fact().getCode().equals(event.fact().getCode())
                    && (event.inheritsStart() || earlier.hasSameStart(event)));
  }

  /** Keeps the record as it is, for a resend, and as {@code event} starts it again. */
  static void disputeRestart(RecordState record, RowEvent event) {
    record.setVersions(Stream.of(record.versions.getFirst(), event.fact()));
    record.addDoubt(Dispute.Cause.RESEND, event);
  }
}
