package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Folds admissions, updates, discharges and their cancellations. */
final class VisitReducer extends NumberedRecordReducer {
  /** Qualifies one end of a visit, so another end does not inherit it. */
  private static final String NOT_DISCHARGED = "notDischarged";

  private static final String INPATIENT_CLASS = "IMP";
  private static final String UNKNOWN_CLASS = "U";
  private static final Set<String> OUTPATIENT_CLASSES = Set.of("AMB", "PRENC");

  private final List<RowEvent> plans;

  /** The plans, and the updates that postpone one. Each may state an expected start. */
  private final List<RowEvent> announcements;

  VisitReducer(ReductionContext context, List<RowEvent> events) {
    super(context);
    plans = events.stream().filter(event -> event.getAction() == RecordEvent.Action.PLAN).toList();
    announcements =
        Stream.concat(
                plans.stream(),
                events.stream()
                    .filter(event ->
                        isMention(event)
                            && !event.inheritsStart()
                            && plans.stream().anyMatch(plan -> follows(event, plan))))
            .toList();
  }

  /** Most updates of a patient repeat the number of a visit that was never sent. */
  @Override
  boolean needsRecord(RowEvent event) {
    return isMention(event)
        || mayUpdatePlan(event)
        || (event.getAction() == RecordEvent.Action.REOPEN
            && event.inheritsStart()
            && OUTPATIENT_CLASSES.contains(event.fact().getCode()));
  }

  /** The updates of a pre-admission already have the planned class and start. */
  private boolean mayUpdatePlan(RowEvent event) {
    return event.getAction() == RecordEvent.Action.CHANGE
        && isUpdateWithoutEnd(event)
        && announcements.stream()
            .anyMatch(plan -> plan.hasSameStart(event) && follows(event, plan));
  }

  /** After a plan without a start, the start of an update may be the expected one or the actual. */
  private boolean mayBeOnlyPlanned(RecordState record) {
    return record.streamEffective().anyMatch(visit -> visit.getCode().equals(INPATIENT_CLASS))
        && plans.stream()
            .anyMatch(plan -> plan.fact().getValidFrom() == 0 && follows(record.origin, plan))
        && record.statements.stream().allMatch(VisitReducer::isUpdateWithoutEnd);
  }

  private boolean follows(RowEvent event, RowEvent plan) {
    return context.isSameMember(plan.getPatientId(), event.getPatientId())
        && !event.key().precedes(plan.key());
  }

  private static boolean isUpdateWithoutEnd(RowEvent event) {
    return event.fact().getFiling().getInstance().getRole() == RecordInstance.Role.UPDATE
        && !event.fact().hasValidTo()
        && !event.getDetails().getHasBegun();
  }

  private static boolean isMention(RowEvent event) {
    return event.getAction() == RecordEvent.Action.MENTION;
  }

  @Override
  boolean startsAnotherRecord(RecordState record, RowEvent event) {
    if (isMention(event)) {
      return false;
    }
    if (event.isOriginal()
        && !hasStart(record, event)
        && (!hasSameIssuer(record, event)
            || record.streamEffective().anyMatch(visit -> isLaterVisit(visit, event.fact())))) {
      return true;
    }
    return event.getAction() != RecordEvent.Action.REOPEN
        && (event.isOriginal() || !event.fact().hasValidTo())
        && !isRepeat(record, event)
        && record.versions.stream()
            .allMatch(visit ->
                endsBefore(visit, event.fact())
                    || (event.isOriginal()
                        && visit.hasValidTo()
                        && visit.getValidFrom() < event.fact().getValidFrom()
                        && !hasStart(record, event)));
  }

  /** Only inpatients are always discharged, so the same class on a later day is another visit. */
  private static boolean isLaterVisit(Fact visit, Fact admission) {
    return visit.getCode().equals(admission.getCode())
        && !visit.getCode().equals(INPATIENT_CLASS)
        && admission.getValidFrom() - visit.getValidFrom() >= TimeUnit.DAYS.toMicros(1);
  }

  /** A change may correct the start, unless it is another facility's or moves the whole stay. */
  @Override
  boolean mayStartAnotherRecord(RecordState record, RowEvent event) {
    Fact row = event.fact();
    return !hasStart(record, event)
        && record
            .streamEffective()
            .filter(visit -> !isMention(event) || visit.getCode().equals(INPATIENT_CLASS))
            .anyMatch(visit ->
                !hasSameIssuer(record, event)
                    || endsBefore(row, visit)
                    || (event.inheritsStart()
                        ? isLaterDischarge(visit, row)
                        : endsBefore(visit, row)));
  }

  private static boolean isLaterDischarge(Fact visit, Fact row) {
    return visit.hasValidTo()
        && row.hasValidTo()
        && row.getValidTo() - visit.getValidTo() >= TimeUnit.DAYS.toMicros(1);
  }

  private static boolean endsBefore(Fact first, Fact second) {
    return first.hasValidTo() && first.getValidTo() <= second.getValidFrom();
  }

  @Override
  void changeRecord(RecordState record, RowEvent event) {
    if (event.isOriginal() && !record.latest.isOriginal() && isResend(record, event)) {
      return;
    }
    if (isMention(event)
        && record.versions.stream().allMatch(visit -> isUnchanged(visit, record, event))) {
      return; // It decides no dispute.
    }
    if (event.getAction() == RecordEvent.Action.CHANGE
        && !event.fact().hasValidTo()
        && !record.isEffective()
        && !hasStart(record, event)) {
      // It updates the cancelled visit, or another one whose admission is missing.
      disputeRestart(record, event);
      return;
    }
    if (becomesInpatient(record, event)) {
      if (event.isOriginal()) {
        record.beforeAdmission = record.copyState();
      } else if (omitsDischarge(record, event)) {
        // A ward has taken over the patient, or the class of the ended visit is corrected.
        addDisputedVersion(record, event, completeStart(event, record.versions.getFirst()));
        return;
      }
    }
    if (mayDescribeLaterVisit(record, event)) {
      addDisputedVersion(record, event, changeVisit(record.versions.getFirst(), record, event));
      return;
    }
    record.applyChange(event, visit -> changeVisit(visit, record, event));
  }

  private static void addDisputedVersion(RecordState record, RowEvent event, Fact version) {
    record.setVersions(Stream.concat(record.versions.stream(), Stream.of(version)));
    record.latest = event;
    record.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event);
  }

  /** An update without times may state the patient's present class, not that of an ended stay. */
  private static boolean mayDescribeLaterVisit(RecordState record, RowEvent event) {
    Fact row = event.fact();
    return isMention(event)
        && event.inheritsStart()
        && !row.hasValidTo()
        && row.getFiling().getInstance().getRole() != RecordInstance.Role.CORRECTION
        && !Set.of(INPATIENT_CLASS, UNKNOWN_CLASS).contains(row.getCode())
        && record
            .streamEffective()
            .anyMatch(visit -> visit.getCode().equals(INPATIENT_CLASS) && visit.hasValidTo());
  }

  private static boolean isUnchanged(Fact visit, RecordState record, RowEvent event) {
    return !FactContents.isActive(visit)
        || record.getContent(changeVisit(visit, record, event)).equals(record.getContent(visit));
  }

  private static boolean becomesInpatient(RecordState record, RowEvent event) {
    return event.fact().getCode().equals(INPATIENT_CLASS)
        && record.isEffective()
        && record.streamEffective().noneMatch(visit -> visit.getCode().equals(INPATIENT_CLASS));
  }

  /** A plain update keeps the end. An explicit correction of the class may not. */
  private static boolean omitsDischarge(RecordState record, RowEvent event) {
    return (event.getAction() == RecordEvent.Action.CHANGE || isMention(event))
        && event.fact().getFiling().getInstance().getRole() == RecordInstance.Role.CORRECTION
        && !event.fact().hasValidTo()
        && record.versions.stream().allMatch(Fact::hasValidTo)
        && !isResend(record, event);
  }

  /**
   * Restores the visit that a cancelled admission replaced. The admission remains a withdrawn
   * record, which its later updates find.
   */
  @Override
  void cancelRecord(RecordState record, RowEvent event) {
    if (!record.isEffective()) {
      // A second cancellation is a resend, or is meant for the restored visit.
      selectRecords(
              records,
              other ->
                  record.beforeAdmission != null
                      && other.origin.equals(record.origin)
                      && (event.fact().getValidFrom() == 0 || hasStart(other, event)))
          .stream()
          .filter(RecordState::isEffective)
          .forEach(other -> other.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event));
    } else if (record.beforeAdmission != null
        && record.statements.containsAll(record.beforeAdmission.statements)) {
      RecordState restored = record.beforeAdmission.copyState();
      restored.origin = record.origin;
      restored.seedId = record.seedId;
      record.seedId = "";
      record.statements.removeAll(restored.statements);
      records.add(records.indexOf(record), restored);
    }
    super.cancelRecord(record, event);
  }

  @Override
  void finishFold() {
    super.finishFold();
    for (RecordState record : records) {
      if (record.doubt == null && hasUnknownStart(record)) {
        record.addDoubt(Dispute.Cause.UNKNOWN_START, record.origin);
      } else if (record.doubt == null && mayBeOnlyPlanned(record)) {
        record.addDoubt(Dispute.Cause.PLANNED_VISIT, record.origin);
      }
    }
  }

  private static boolean hasUnknownStart(RecordState record) {
    return record.statements.stream().allMatch(RowEvent::inheritsStart);
  }

  private static Fact changeVisit(Fact visit, RecordState record, RowEvent event) {
    Fact row = completeStart(event, FactContents.isActive(visit) ? visit : record.origin.fact());
    if (event.getAction() == RecordEvent.Action.REOPEN) {
      return row;
    }
    if (!FactContents.isActive(visit)) {
      // Senders go on updating a cancelled visit.
      return event.isOriginal() || (row.hasValidTo() && !isMention(event)) ? row : visit;
    }
    Fact.Builder changed = row.toBuilder();
    if (isMention(event) && row.getCode().equals(UNKNOWN_CLASS)) {
      changed.setSystem(visit.getSystem()).setCode(visit.getCode());
    }
    if (visit.hasValidTo() && !row.hasValidTo()) {
      if (event.isOriginal() || isResend(record, event)) {
        // An emergency department may discharge the visit that a ward then admits.
        boolean isAdmitted =
            event.isOriginal()
                && row.getCode().equals(INPATIENT_CLASS)
                && !visit.getCode().equals(INPATIENT_CLASS);
        if (isAdmitted && !isRepeat(record, event)) {
          return row;
        }
        if (!hasUnknownStart(record)) {
          return visit;
        }
      }
      if (row.getValidFrom() > visit.getValidTo()) {
        return row;
      }
      changed.setValidTo(visit.getValidTo()).setValidToDate(visit.getValidToDate());
    }
    if (event.getDetails().getInheritsQualifiers()) {
      visit.getQualifiersList().stream()
          .filter(qualifier -> !row.getQualifiersList().contains(qualifier))
          .filter(qualifier ->
              !qualifier.equals(NOT_DISCHARGED) || visit.getValidTo() == changed.getValidTo())
          .forEach(changed::addQualifiers);
    }
    return changed.build();
  }

  private static boolean isResend(RecordState record, RowEvent event) {
    return record.statements.stream()
        .filter(
            earlier -> earlier.isOriginal() == event.isOriginal() && earlier.hasSameStart(event))
        .map(RowEvent::fact)
        .anyMatch(earlier ->
            earlier.getCode().equals(event.fact().getCode())
                && earlier.getValidTo() == event.fact().getValidTo());
  }
}
