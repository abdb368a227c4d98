package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.engine.timeline.ArchivePointer;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.UnknownRecords.Item.Reason;
import java.util.function.Predicate;

/**
 * A fact with its valid time resolved for one evaluation, ordered by start and then by arrival.
 *
 * @param arrivalOrder rises along {@link RuleInput#facts}
 * @param end exclusive, or {@code Long.MAX_VALUE} while open
 */
record IndexedFact(
    Fact fact, long arrivalOrder, long start, long end, Classification classification)
    implements Comparable<IndexedFact> {
  static IndexedFact of(
      Fact fact, long arrivalOrder, DateBound bound, Classification classification) {
    long start = fact.getValidFrom();
    long end = fact.hasValidTo() ? fact.getValidTo() : Long.MAX_VALUE;
    if (bound == DateBound.NARROWEST && DateBound.isImprecise(fact.getValidFromDate())) {
      // The fact was already true when it arrived, even if its month or year was not over.
      long lastInstant = start + DateBound.getLengthMicros(fact.getValidFromDate()) - 1;
      start = Math.clamp(fact.getSystemTime(), start, lastInstant);
    }
    if (bound == DateBound.NARROWEST && DateBound.isImprecise(fact.getValidToDate())) {
      end -= DateBound.getLengthMicros(fact.getValidToDate()) - TimeFilters.DAY_MICROS;
    }
    return new IndexedFact(fact, arrivalOrder, start, end, classification);
  }

  IndexedFact toNarrowest() {
    return of(fact, arrivalOrder, DateBound.NARROWEST, classification);
  }

  IndexedFact withPeriod(long newStart, long newEnd) {
    return new IndexedFact(fact, arrivalOrder, newStart, newEnd, classification);
  }

  @Override
  public int compareTo(IndexedFact other) {
    int order = Long.compare(start, other.start);
    return order != 0 ? order : Long.compare(arrivalOrder, other.arrivalOrder);
  }

  long getLastInstantOfStart() {
    return hasDateOnlyStart() ? start + TimeFilters.DAY_MICROS - 1 : start;
  }

  /** The start of a year or month is already one of its two bounds. */
  boolean hasDateOnlyStart() {
    return start == fact.getValidFrom()
        && !fact.getValidFromDate().isEmpty()
        && !DateBound.isImprecise(fact.getValidFromDate());
  }

  boolean hasImpreciseDate() {
    return DateBound.isImprecise(fact.getValidFromDate())
        || DateBound.isImprecise(fact.getValidToDate());
  }

  long getFirstInstantOfEnd() {
    return fact.getValidToDate().isEmpty() ? end : end - TimeFilters.DAY_MICROS;
  }

  /** From format 2, a supply of zero is a missing one: something was handed over. */
  boolean hasStatedSupply(BundleFormat format) {
    return fact.hasDaysSupply() && (fact.getDaysSupply() != 0 || !format.usesTerminology());
  }

  boolean isSuppliedUntilEnd(BundleFormat format) {
    return !hasStatedSupply(format)
        && fact.hasValidTo()
        && (fact.getValidTo() > fact.getValidFrom() || !format.usesTerminology());
  }

  long getSupplyMicros(BundleFormat format) {
    if (hasStatedSupply(format)) {
      long days = Integer.toUnsignedLong(fact.getDaysSupply());
      return Math.min(days, TimeFilters.MAX_DAYS) * TimeFilters.DAY_MICROS;
    }
    if (!isSuppliedUntilEnd(format)) {
      return Supplies.SHORTEST_USUAL_DAYS * TimeFilters.DAY_MICROS;
    }
    // The latest reading of a partial start can follow the end, and must not postpone it.
    long minimum = format.usesTerminology() ? Long.MIN_VALUE : 0;
    return Math.clamp(end - start, minimum, TimeFilters.MAX_DAYS * TimeFilters.DAY_MICROS);
  }

  /** Returns the first coding as sent, without dots. */
  Code getCode() {
    return new Code(fact.getSystem(), ValueSet.normalizeCode(fact.getCode()));
  }

  /** Returns whether this stands for a record that could not be read. */
  boolean isMarker() {
    return !fact.getQuarantineId().isEmpty() && !isArchive();
  }

  /** Returns whether this stands for archived results, the newest of which has {@code start}. */
  boolean isArchive() {
    return ArchivePointer.isPointer(fact);
  }

  boolean isArchiveOf(ValueSet valueSet) {
    return isArchive() && classification.sets().get(valueSet.index());
  }

  long getEarliestStart() {
    return isArchive() ? ArchivePointer.of(fact).oldestValidFrom() : start;
  }

  boolean hasUnknownCode() {
    return isMarker()
        || (classification.status() == Classification.Status.UNCLASSIFIED
            && needsClassification(fact));
  }

  boolean mayHaveType(Predicate<Fact.Type> typeFilter) {
    if (fact.getDisputedRecordIdsCount() > 0 || fact.hasPossibleFinding()) {
      return false;
    }
    return isMarker()
        ? fact.getPossibleTypesCount() == 0
            || fact.getPossibleTypesList().stream().anyMatch(typeFilter)
        : typeFilter.test(fact.getType());
  }

  /** Returns whether this archive or fact with an unknown code may belong to {@code valueSet}. */
  boolean mayBelongTo(ValueSet valueSet) {
    if (!hasUnknownCode()) {
      return isArchiveOf(valueSet);
    }
    if (valueSet.index() == ValueSet.DRUGS_AND_ALLERGIES_INDEX) {
      // Only a marker's membership in the predefined set is uncertain.
      return isMarker();
    }
    return classification.suggestedSets().isEmpty()
        ? valueSet.mayContain(fact.getType())
        : classification.suggestedSets().get(valueSet.index());
  }

  Candidate toCandidate() {
    if (isArchive() && !hasUnknownCode()) {
      return new Candidate(this, Reason.NO_USABLE_RESULT, Candidate.Mode.FILTERED);
    }
    return isMarker()
        ? new Candidate(this, Reason.QUARANTINED, Candidate.Mode.WILDCARD)
        : new Candidate(
            this, hasUnknownCode() ? Reason.UNCLASSIFIED_CODE : null, Candidate.Mode.FILTERED);
  }

  /** A retraction has neither a type nor a code. */
  static boolean needsClassification(Fact fact) {
    return fact.getType() != Fact.Type.TYPE_UNSPECIFIED;
  }

  static boolean isResult(Fact.Type type) {
    return type == Fact.Type.LAB || type == Fact.Type.VITAL;
  }

  boolean hasQualifier(String qualifier) {
    return fact.getQualifiersCount() > 0 && fact.getQualifiersList().contains(qualifier);
  }

  static boolean isMedication(Fact.Type type) {
    return type == Fact.Type.MEDICATION_ORDER
        || type == Fact.Type.MEDICATION_DISPENSE
        || type == Fact.Type.MEDICATION_STATEMENT;
  }
}
