package com.cireda.ledger.core.service.records;

import static com.cireda.ledger.core.service.records.RecordContents.isActive;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Inheritance;
import com.cireda.ledger.core.model.RecordInstance;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Completes a version that states only a change, such as a new dose, from the one before it. */
final class PartialVersions {
  private PartialVersions() {}

  /** An original does not continue an earlier version, though it may repeat one. */
  static boolean isChange(Fact row) {
    return !row.getFiling().hasInstance()
        || row.getFiling().getInstance().getRoleValue() >= RecordInstance.Role.UPDATE_VALUE;
  }

  /** {@code getSentRevision} gives the revision of one of {@code revisions} on the row's scale. */
  static Fact completeRow(Fact row, List<Fact> revisions, ToLongFunction<Fact> getSentRevision) {

    ToLongFunction<Fact> getRank =
        stored -> Math.max(stored.getReissueRevision(), getSentRevision.applyAsLong(stored));
    long rank = Math.max(row.getReissueRevision(), row.getRevision());
    return revisions.stream()
        .filter(stored ->
            stored.getStatus() != Fact.Status.REASSIGNED && getRank.applyAsLong(stored) <= rank)
        // An ending that found nothing to end hides no content, but a plain retraction does.
        .filter(stored ->
            isActive(stored)
                || (!isActive(row) && !stored.hasValidTo() && getRank.applyAsLong(stored) < rank))
        .filter(stored -> isChange(row) || stored.getCode().equals(row.getCode()))
        .max(
            Comparator.comparingLong(getRank)
                .thenComparingLong(Fact::getRevision)
                .thenComparing(Fact::hasFormerReading))
        .filter(RecordContents::isActive)
        .map(previous ->
            combineVersions(row, previous, row.getFiling().getInherits() == Inheritance.CONTENT))
        .orElse(row);
  }

  /**
   * Returns {@code stored} with what {@code earlier}, which arrived after it, adds, if anything.
   */
  static Optional<Fact> completeStored(Fact stored, Fact earlier) {
    return isActive(earlier)
            && (!isActive(stored) || earlier.getValidFrom() < stored.getValidFrom())
        ? Optional.of(combineVersions(stored, earlier, !isActive(stored)))
        : Optional.empty();
  }

  /** As {@link #completeStored}, for an ending, which has no content if it follows a retraction. */
  static Optional<Fact> completeEnding(
      Fact ending, Fact row, List<Fact> earlier, ToLongFunction<Fact> getSentRevision) {
    ToLongFunction<Fact> getRank =
        stored -> Math.max(stored.getReissueRevision(), getSentRevision.applyAsLong(stored));
    boolean isLast =
        earlier.stream()
            .noneMatch(
                stored -> isActive(stored) && getRank.applyAsLong(stored) > row.getRevision());
    Fact stop =
        Fact.newBuilder()
            .setSourceId(ending.getSourceId())
            .setPatientId(ending.getPatientId())
            .setRecordId(ending.getRecordId())
            .setStatus(Fact.Status.RETRACTED)
            .setValidTo(ending.getValidTo())
            .setValidToDate(ending.getValidToDate())
            .addAllQualifiers(
                ending.getQualifiersList().stream().filter("stopped"::equals).toList())
            .build();
    if (isPlainRetraction(row)) {
      return isActive(ending) && isLast ? Optional.of(stop) : Optional.empty();
    }
    long rank = Math.max(row.getReissueRevision(), row.getRevision());
    if (earlier.stream()
        .anyMatch(stored -> isPlainRetraction(stored) && getRank.applyAsLong(stored) > rank)) {
      return Optional.empty();
    }
    return isActive(ending) && isActive(row) && isChange(row) && isLast
        ? Optional.of(
                combineVersions(
                    stop,
                    row.getFiling().getInherits() == Inheritance.START
                        ? combineVersions(row, ending, false)
                        : row,
                    true))
            .filter(completed ->
                !RecordContents.getContent(completed).equals(RecordContents.getContent(ending)))
        : completeStored(ending, row);
  }

  /**
   * Whether one of the {@code revisions} between {@code row} and {@code changeRevision} is a new
   * order, from which that change inherits instead.
   */
  static boolean precedesNewOrder(
      Fact row, long changeRevision, List<Fact> revisions, ToLongFunction<Fact> getSentRevision) {
    long rank = Math.max(row.getReissueRevision(), row.getRevision());
    long endRevision =
        revisions.stream()
            .filter(stored ->
                stored.getReissueRevision() == 0
                    && (stored.hasValidTo() || isPlainRetraction(stored)))
            .mapToLong(getSentRevision)
            .filter(revision -> revision > rank)
            .min()
            .orElse(Long.MAX_VALUE);
    return revisions.stream()
        .filter(stored ->
            rank < stored.getReissueRevision() && stored.getReissueRevision() <= changeRevision)
        .anyMatch(original ->
            original.getReissueRevision() > endRevision
                || (!isChange(row) && !original.getCode().equals(row.getCode())));
  }

  private static boolean isPlainRetraction(Fact fact) {
    return fact.getStatus() == Fact.Status.RETRACTED && !fact.hasValidTo();
  }

  private static Fact combineVersions(Fact change, Fact previous, boolean isEnding) {
    Fact.Builder combined;
    if (isEnding) {
      combined =
          previous.toBuilder()
              .setPatientId(change.getPatientId())
              .setRevision(change.getRevision())
              .setFiling(change.getFiling())
              .setGroupPrefix(change.getGroupPrefix())
              .clearReissueRevision();
      if (!previous.hasValidTo() || change.getValidTo() < previous.getValidTo()) {
        change.getQualifiersList().stream()
            .filter(qualifier -> !previous.getQualifiersList().contains(qualifier))
            .forEach(combined::addQualifiers);
        boolean hasStarted = previous.getValidFrom() <= change.getValidTo();
        combined
            .setValidTo(hasStarted ? change.getValidTo() : previous.getValidFrom())
            .setValidToDate(hasStarted ? change.getValidToDate() : "");
      }
    } else {
      combined = change.toBuilder();
      if (previous.getValidFrom() < change.getValidFrom()) {
        combined
            .setValidFrom(previous.getValidFrom())
            .setValidFromDate(previous.getValidFromDate());
      }
    }
    return combined.clearSystemTime().clearFormerReading().build();
  }
}
