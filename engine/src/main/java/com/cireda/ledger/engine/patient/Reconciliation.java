package com.cireda.ledger.engine.patient;

import com.cireda.ledger.engine.patient.DemographicMatch.Agreement;
import com.cireda.ledger.engine.patient.PatientStatement.Purpose;
import com.cireda.ledger.engine.patient.PatientStatement.VitalStatus;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.SourcePatient.DeathStatus;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A three-way merge of a statement, its source's earlier statements and the member. A field of the
 * member changes when the source changes it, so sources that merely disagree never overwrite each
 * other.
 */
public final class Reconciliation {
  private static final int MAX_ACCEPTED_COUNT = 8;
  private static final int MAX_CORRECTION_COUNT = 16;
  private static final List<DemographicField> FIELDS = List.of(DemographicField.values());

  /** The member's past, which stands in for the statements that earlier releases did not keep. */
  public interface UnattributedHistory {
    /** Streams the demographics that release 0.1.0 stored at or after {@code systemTime}. */
    Stream<Demographics> streamUnattributed(long systemTime);

    /** Returns whether release 0.1.0 had the member at or after {@code systemTime}. */
    boolean hasUnattributedPeriod(long systemTime);

    /**
     * Returns whether a time under release 0.1.0, which applied no update, may follow the member's
     * name. The name of an enrolment may come from a record of any age.
     */
    boolean mayFollowName(long statedAt);
  }

  private final PatientStatement statement;
  private final Demographics stated;
  private final SourcePatient.Builder known;
  private final Demographics.Builder member;
  private final Supplier<Stream<SourcePatient>> otherPatients;
  private final UnattributedHistory history;
  private final UpdateTimes times;
  private final boolean confirmed;

  /**
   * @param known the source's earlier statements, which {@link #applyStatement} updates
   * @param member likewise; for an unlinked patient, a copy of the source's own description
   * @param otherPatients those of the member's other identifiers
   * @param confirmed whether a steward vouches for the statement
   */
  public Reconciliation(
      PatientStatement statement,
      SourcePatient.Builder known,
      Demographics.Builder member,
      Supplier<Stream<SourcePatient>> otherPatients,
      UnattributedHistory history,
      boolean confirmed) {
    this.statement = statement;
    this.known = known;
    this.member = member;
    this.otherPatients = otherPatients;
    this.history = history;
    this.confirmed = confirmed;
    stated = statement.demographics();
    times = new UpdateTimes(known, statement.statedAt());
  }

  /** Returns the fields in which the statement describes another person, if it does. */
  public Optional<String> findContradiction() {
    Demographics person = Placeholders.removePlaceholders(member.build());
    var match = DemographicMatch.of(stated, person);
    boolean corrects =
        statement.purpose() == Purpose.UPDATE
            && match.isSingleError()
            && (match.name() == Agreement.UNKNOWN
                || DemographicMatch.hasEqualNames(stated, person)
                || DemographicMatch.hasEqualNames(stated, known.getCurrent()))
            && (FIELDS.stream().anyMatch(field -> field.isStated(known.getCurrent()))
                || (match.name() == Agreement.SAME && mayCorrectAsFirst()));
    // A person rarely changes every name at once, and a source reports that in an update.
    boolean isContradiction =
        match.isContradiction()
            || (statement.purpose() != Purpose.UPDATE
                && DemographicMatch.hasUnrelatedNames(stated, person));
    return !isContradiction || corrects || confirmed || isAccepted(stated)
        ? Optional.empty()
        : Optional.of(match.describeDifferences());
  }

  /** Returns an error if the statement would replace a known value by a possible placeholder. */
  public Optional<String> findPlaceholderError() {
    Demographics person = Placeholders.removePlaceholders(member.build());
    boolean replacesValue =
        statement.purpose() == Purpose.UPDATE
            && FIELDS.stream()
                .anyMatch(field ->
                    Placeholders.mayBePlaceholder(field, stated)
                        && field.isStated(person)
                        && field.compareValues(stated, person) != Agreement.SAME
                        && !field.hasEqualValues(stated, known.getCurrent())
                        && times.isLatest(FIELDS.indexOf(field)));
    if (Placeholders.hasPossibleDeath(stated, known.getCurrent()) && hasLatestVitalStatus()) {
      return Optional.of("the date of death may be a placeholder");
    }
    return replacesValue
        ? Optional.of("the new name or birth date may be a placeholder")
        : Optional.empty();
  }

  /** Returns why the statement would be ignored although it may be the source's latest. */
  public Optional<String> findOrderError(long now) {
    long statedAt = statement.statedAt().orElse(Long.MAX_VALUE);
    boolean isUpdate = statement.purpose() == Purpose.UPDATE;
    boolean isChange =
        (isUpdate
                && FIELDS.stream()
                    .anyMatch(field ->
                        field.isStated(stated)
                            && !field.hasEqualValues(stated, known.getCurrent())))
            || (statement.vitalStatus() != VitalStatus.UNCHANGED
                && statement.withdrawsDeath() == known.getCurrent().hasDeceasedAt());
    if (isChange && times.isOutrankedByFutureTime(now)) {
      return Optional.of("an earlier statement is dated in the future");
    }
    return isUpdate
            && known.getCurrent().getName().isEmpty()
            && Set.of(Agreement.PARTIAL, Agreement.DIFFERENT)
                .contains(DemographicField.NAME.compareValues(stated, member))
            && history.mayFollowName(statedAt)
        ? Optional.of("release 0.1.0 may have received a later name")
        : Optional.empty();
  }

  public boolean isOutdated() {
    return times.isOutdated();
  }

  public boolean hasLatestVitalStatus() {
    return statement.vitalStatus() != VitalStatus.UNCHANGED
        && times.isLatest(UpdateTimes.VITAL_STATUS_INDEX);
  }

  /** Returns whether the statement says that the patient was alive after the member's death. */
  public boolean deniesDeath(long systemTime) {
    return statement.vitalStatus() == VitalStatus.ALIVE
        && statement.purpose() == Purpose.UPDATE
        && member.hasDeceasedAt()
        && statement.statedAt().orElse(systemTime) >= member.getDeceasedAt();
  }

  /**
   * Leaves the member's death as it is, because it follows from the reports of all of its patients.
   */
  public void applyStatement(long systemTime) {
    if (!isOutdated()) {
      // Records that precede a correction may still arrive, or be imported again.
      addAccepted(member.build());
    }
    mergeFields(systemTime);
    if (hasLatestVitalStatus()) {
      long statedAt = statement.statedAt().orElse(systemTime);
      if (statement.vitalStatus() == VitalStatus.DECEASED) {
        // An undated death is not later than its first report.
        reportDeath(Math.min(statedAt, systemTime), systemTime);
      } else {
        known.clearDeathStatus().clearDeathReportedAt().getCurrentBuilder().clearDeceasedAt();
      }
      times.recordField(UpdateTimes.VITAL_STATUS_INDEX, systemTime);
    }
    if (statement.purpose() == Purpose.UPDATE) {
      times.recordUpdate();
    }
    addAccepted(stated);
  }

  private void mergeFields(long systemTime) {
    Demographics before = member.build();
    var correction = SourcePatient.Correction.newBuilder().setSystemTime(systemTime);
    for (DemographicField field : FIELDS) {
      if (field.isStated(stated) && times.isLatest(FIELDS.indexOf(field))) {
        if (mergeField(field)) {
          addAccepted(before);
          field.setValue(correction.getValuesBuilder(), field.getValue(stated));
        }
        if (statement.purpose() == Purpose.UPDATE) {
          times.recordField(FIELDS.indexOf(field), systemTime);
        }
      }
    }
    if (correction.hasValues()) {
      if (known.getCorrectionsCount() == MAX_CORRECTION_COUNT) {
        known.removeCorrections(0);
      }
      known.addCorrections(correction);
    }
  }

  /** Returns whether the statement corrects {@code field}. */
  private boolean mergeField(DemographicField field) {
    boolean isFirst = !field.isStated(known.getCurrent());
    boolean changed =
        statement.purpose() == Purpose.UPDATE
            && (isFirst
                ? field.compareValues(stated, member) != Agreement.SAME && mayCorrectAsFirst()
                : !field.hasEqualValues(stated, known.getCurrent()));
    boolean corrects =
        changed && streamEarlierImports().noneMatch(stored -> field.hasEqualValues(stated, stored));
    if (corrects || !field.isStated(Placeholders.removePlaceholders(member.build()))) {
      field.refineValue(member, field.getValue(stated));
    }
    if (changed || isFirst) {
      field.refineValue(known.getCurrentBuilder(), field.getValue(stated));
    }
    return corrects;
  }

  private void reportDeath(long defaultTime, long systemTime) {
    Demographics own = known.getCurrent();
    long time =
        stated.hasDeceasedAt()
            ? stated.getDeceasedAt()
            : own.hasDeceasedAt() ? own.getDeceasedAt() : defaultTime;
    if (own.hasDeceasedAt() && own.getDeceasedAt() == time && !confirmed) {
      return;
    }
    if (!own.hasDeceasedAt()) {
      known.setDeathReportedAt(systemTime);
    }
    boolean isRemovedImport =
        !confirmed
            && !member.hasDeceasedAt()
            && streamEarlierImports().anyMatch(this::mayHaveStatedDeath);
    known
        .setDeathStatus(isRemovedImport ? DeathStatus.OVERRULED : DeathStatus.EFFECTIVE)
        .setDeathChangedAt(systemTime)
        .getCurrentBuilder()
        .setDeceasedAt(time);
  }

  private boolean mayHaveStatedDeath(Demographics stored) {
    return stored.hasDeceasedAt()
        && (statement.statedAt().isPresent()
            || !stated.hasDeceasedAt()
            || DeathReports.hasEqualDeaths(stored, stated));
  }

  /** Streams what release 0.1.0 may have stored from this same statement. */
  private Stream<Demographics> streamEarlierImports() {
    boolean isFirst = known.getUpdatedAt() == 0;
    return history.streamUnattributed(statement.statedAt().orElse(isFirst ? 0 : Long.MAX_VALUE));
  }

  /**
   * A first statement corrects only if no other source, and no unrecorded later one, may differ.
   */
  private boolean mayCorrectAsFirst() {
    String sourceId = known.getIdentifier().getSourceId();
    return (confirmed
            || !history.hasUnattributedPeriod(statement.statedAt().orElse(Long.MAX_VALUE)))
        && otherPatients
            .get()
            .noneMatch(other ->
                other.hasCurrent() && !other.getIdentifier().getSourceId().equals(sourceId));
  }

  private boolean isAccepted(Demographics demographics) {
    return known.getAcceptedList().stream()
        .anyMatch(accepted ->
            FIELDS.stream()
                .allMatch(field ->
                    field.hasEqualValues(demographics, accepted)
                        || !field.isStated(demographics)
                        || field.compareValues(demographics, accepted) == Agreement.SAME));
  }

  private void addAccepted(Demographics demographics) {
    if (!isAccepted(demographics)) {
      if (known.getAcceptedCount() == MAX_ACCEPTED_COUNT) {
        known.removeAccepted(0);
      }
      known.addAccepted(demographics.toBuilder().clearDeceasedAt());
    }
  }
}
