package com.cireda.ledger.core.patient;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.DemographicsOrBuilder;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DemographicMatch.Agreement;
import com.cireda.ledger.core.patient.PatientStatement.Purpose;
import com.cireda.ledger.core.patient.PatientStatement.VitalStatus;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A three-way merge of a statement, its source's earlier statements and the member. A field of the
 * member changes when the source changes it, so sources that merely disagree never overwrite each
 * other.
 */
public final class Reconciliation {
  private static final int MAX_ACCEPTED_COUNT = 8;

  private record Field(
      Function<DemographicsOrBuilder, String> getter,
      BiConsumer<Demographics.Builder, String> setter,
      BiFunction<String, String, Agreement> comparator) {
    Agreement compareValues(DemographicsOrBuilder first, DemographicsOrBuilder second) {
      return comparator.apply(getter.apply(first), getter.apply(second));
    }

    boolean isStated(DemographicsOrBuilder demographics) {
      return compareValues(demographics, demographics) != Agreement.UNKNOWN;
    }
  }

  private static final List<Field> FIELDS =
      List.of(
          new Field(
              DemographicsOrBuilder::getName,
              Reconciliation::refineName,
              DemographicMatch::compareNames),
          new Field(
              DemographicsOrBuilder::getBirthDate,
              Reconciliation::refineBirthDate,
              DemographicMatch::compareDates),
          new Field(
              DemographicsOrBuilder::getSex,
              Demographics.Builder::setSex,
              DemographicMatch::compareSexes));

  private final PatientStatement statement;
  private final Demographics stated;
  private final SourcePatient.Builder known;
  private final Demographics.Builder member;
  private final Supplier<Stream<Demographics>> otherDescriptions;
  private final boolean confirmed;

  /**
   * @param known the source's earlier statements, which {@link #applyStatement} updates
   * @param member likewise; for an unlinked patient, a copy of the source's own description
   * @param otherDescriptions what the member's other identifiers currently have
   * @param confirmed whether a steward vouches for the statement
   */
  public Reconciliation(
      PatientStatement statement,
      SourcePatient.Builder known,
      Demographics.Builder member,
      Supplier<Stream<Demographics>> otherDescriptions,
      boolean confirmed) {
    this.statement = statement;
    this.known = known;
    this.member = member;
    this.otherDescriptions = otherDescriptions;
    this.confirmed = confirmed;
    stated = statement.demographics();
  }

  /** Returns the fields in which the statement describes another person, if it does. */
  public Optional<String> findContradiction() {
    var match = DemographicMatch.of(stated, member.build());
    boolean corrects =
        statement.purpose() == Purpose.UPDATE
            && match.isSingleError()
            && (known.hasCurrent() || (match.name() == Agreement.SAME && isOnlyDescription()));
    return !match.isContradiction() || corrects || confirmed || isAccepted(stated)
        ? Optional.empty()
        : Optional.of(match.describeDifferences());
  }

  /** Returns whether the statement denies a death that it cannot reverse. */
  public boolean applyStatement(long systemTime) {
    boolean disputesDeath = false;
    if (statement.statedAt().orElse(Long.MAX_VALUE) >= known.getUpdatedAt()) {
      Demographics before = known.getCurrent();
      // Records that precede a correction may still arrive, or be imported again.
      addAccepted(member.build());
      FIELDS.stream().filter(field -> field.isStated(stated)).forEach(this::mergeField);
      disputesDeath = mergeDeath(statement.statedAt().orElse(systemTime));
      if (statement.purpose() == Purpose.UPDATE
          || before.getDeceasedAt() != known.getCurrent().getDeceasedAt()) {
        // A time in the future would outrank every later correction.
        known.setUpdatedAt(
            Math.clamp(statement.statedAt().orElse(known.getUpdatedAt()), 1, systemTime));
      }
    }
    addAccepted(stated);
    return disputesDeath;
  }

  private void mergeField(Field field) {
    String value = field.getter().apply(stated);
    boolean isFirst = !field.isStated(known.getCurrent());
    boolean changed =
        statement.purpose() == Purpose.UPDATE
            && (isFirst
                ? field.compareValues(stated, member) != Agreement.SAME && isOnlyDescription()
                : !value.equals(field.getter().apply(known.getCurrent())));
    if (changed || !field.isStated(member)) {
      field.setter().accept(member, value);
    }
    if (changed || isFirst) {
      field.setter().accept(known.getCurrentBuilder(), value);
    }
  }

  private boolean mergeDeath(long statedAt) {
    Demographics own = known.getCurrent();
    if (statement.vitalStatus() == VitalStatus.UNCHANGED) {
      return false;
    }
    if (statement.vitalStatus() == VitalStatus.DECEASED) {
      if (!own.hasDeceasedAt() || stated.hasDeceasedAt()) {
        // An undated death is not later than its first report.
        long time = stated.hasDeceasedAt() ? stated.getDeceasedAt() : statedAt;
        if (member.getDeceasedAt() == own.getDeceasedAt()) {
          member.setDeceasedAt(time);
        }
        known.getCurrentBuilder().setDeceasedAt(time);
      }
      return false;
    }
    known.getCurrentBuilder().clearDeceasedAt();
    boolean denies =
        statement.vitalStatus() == VitalStatus.ALIVE
            && statement.purpose() == Purpose.UPDATE
            && statedAt >= member.getDeceasedAt();
    if (!member.hasDeceasedAt() || !(own.hasDeceasedAt() || denies)) {
      return false;
    }
    // A death that precedes the source's first update may be its own report from before an upgrade.
    boolean mayBeOwn = own.hasDeceasedAt() || known.getUpdatedAt() == 0;
    if (!confirmed
        && (!mayBeOwn || otherDescriptions.get().anyMatch(Demographics::hasDeceasedAt))) {
      return denies;
    }
    member.clearDeceasedAt();
    return false;
  }

  private boolean isOnlyDescription() {
    return otherDescriptions.get().findAny().isEmpty();
  }

  private boolean isAccepted(Demographics demographics) {
    return known.getAcceptedList().stream()
        .anyMatch(accepted ->
            FIELDS.stream()
                .allMatch(field ->
                    field.getter().apply(demographics).equals(field.getter().apply(accepted))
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

  /** A part of a name, as from a file with a blank column, never replaces the whole. */
  private static void refineName(Demographics.Builder demographics, String name) {
    if (!(" " + demographics.getName() + " ").contains(" " + name + " ")) {
      demographics.setName(name);
    }
  }

  /** A year or month never replaces a date within it. */
  private static void refineBirthDate(Demographics.Builder demographics, String birthDate) {
    if (!demographics.getBirthDate().startsWith(birthDate)) {
      demographics.setBirthDate(birthDate);
    }
  }
}
