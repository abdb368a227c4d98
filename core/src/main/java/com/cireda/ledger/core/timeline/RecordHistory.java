package com.cireda.ledger.core.timeline;

import static java.util.stream.Collectors.toCollection;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.FormerReading;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The distinct revisions of one source record, in arrival order. */
public final class RecordHistory {
  private final List<Fact> revisions = new ArrayList<>(1);
  private final int number;
  private long highestRevision = -1;
  private long highestPrefixRevision = -1;

  /** The revisions without their system times; built only once one may be a redelivery. */
  private @Nullable Set<ByteString> contents;

  /** The contents that were sent again with further codings, which replace them. */
  private @Nullable Set<ByteString> recodedContents;

  /** The record whose id is the longest retracted prefix of this one's. */
  private @Nullable RecordHistory coveringRecord;

  /** The number of variants by revision; built on first use. */
  private @Nullable Map<Long, Integer> variantCounts;

  /** Every covered record asks for the same system time, so one answer is kept. */
  private @Nullable PrefixRevision lastPrefixRevision;

  /** For each former reading, the system time before which a variant with it is replaced. */
  private @Nullable Map<Reading, Long> formerReadings;

  private record Reading(long revision, long digest) {}

  private record Value(String comparator, @Nullable Double number, String text, String unit) {
    static Value of(Fact fact) {
      return new Value(
          fact.getComparator(),
          fact.hasValue() ? fact.getValue() : null,
          fact.getValueText(),
          fact.getUnit());
    }
  }

  private record PrefixRevision(long asOf, long revision) {}

  RecordHistory(int number) {
    this.number = number;
  }

  /** Returns the rank of the record's first arrival in its timeline. */
  public int getNumber() {
    return number;
  }

  /** Adds a revision, or returns false if it is a redelivery. */
  boolean add(Fact fact) {
    if (contents == null && fact.getRevision() <= highestRevision) {
      contents =
          revisions.stream()
              .map(RecordHistory::getContent)
              .collect(
                  toCollection(
                      () -> new TreeSet<>(ByteString.unsignedLexicographicalComparator())));
    }
    if (contents != null && !contents.add(getContent(fact))) {
      return false;
    }
    revisions.add(fact);
    if (contents != null && fact.getOtherCodingsCount() > 0) {
      if (recodedContents == null) {
        recodedContents = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
      }
      recodedContents.add(getContent(fact.toBuilder().clearOtherCodings().build()));
    }
    if (fact.hasFormerReading()) {
      if (formerReadings == null) {
        formerReadings = new HashMap<>();
      }
      FormerReading former = fact.getFormerReading();
      formerReadings.put(
          new Reading(fact.getRevision(), former.getDigest()), former.getStoredBefore());
    }
    highestRevision = Math.max(highestRevision, fact.getRevision());
    if (fact.getPrefix()) {
      highestPrefixRevision = Math.max(highestPrefixRevision, fact.getRevision());
    }
    variantCounts = null;
    lastPrefixRevision = null;
    return true;
  }

  boolean hasPrefixRetraction() {
    return highestPrefixRevision >= 0;
  }

  /**
   * Withdraws the revisions below a prefix retraction of {@code record}, or of one that covers it.
   */
  void setCoveringRecord(RecordHistory record) {
    coveringRecord = record;
  }

  public List<Fact> getRevisions() {
    return revisions;
  }

  /** Returns whether {@code fact}, one of this record's, is an active variant of the highest. */
  public boolean isEffective(Fact fact) {
    return fact.getStatus() == Fact.Status.ACTIVE
        && fact.getRevision() == findHighestRevision()
        && !isRecoded(fact);
  }

  public List<Fact> listEffective() {
    return revisions.stream().filter(this::isEffective).toList();
  }

  private boolean isRecoded(Fact fact) {
    return (recodedContents != null && recodedContents.contains(getContent(fact)))
        || (formerReadings != null
            && fact.getSystemTime()
                < formerReadings.getOrDefault(
                    new Reading(fact.getRevision(), FormerReadings.computeDigest(fact)), 0L));
  }

  /** Returns whether the source sent the revision of {@code fact} with other content too. */
  public boolean isContradicted(Fact fact) {
    if (contents == null || fact.getStatus() == Fact.Status.REASSIGNED) {
      return false;
    }
    if (variantCounts == null) {
      variantCounts =
          revisions.stream()
              .filter(
                  variant -> variant.getStatus() != Fact.Status.REASSIGNED && !isRecoded(variant))
              .collect(Collectors.toMap(Fact::getRevision, _ -> 1, Integer::sum));
    }
    return variantCounts.getOrDefault(fact.getRevision(), 0) > 1;
  }

  /** Returns whether the highest revision retracts the record or names another patient. */
  public boolean isWithdrawn() {
    return revisions.stream().noneMatch(this::isEffective);
  }

  /**
   * Returns whether a revision that was effective at {@code systemTime} has been replaced since.
   */
  public boolean isReplacedSince(long systemTime) {
    long activeThen =
        findHighestRevision(systemTime, fact -> fact.getStatus() == Fact.Status.ACTIVE);
    if (activeThen < 0
        || activeThen == findHighestRevision()
        || findHighestRevision(systemTime, _ -> true) > activeThen) {
      return false;
    }
    for (RecordHistory covering = coveringRecord;
        covering != null;
        covering = covering.coveringRecord) {
      if (covering.findPrefixRevision(systemTime) > activeThen) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether a value that the record stated at {@code systemTime} is no longer effective.
   */
  public boolean hasValueChangedSince(long systemTime) {
    long earlierRevision = findHighestRevision(systemTime, _ -> true);
    Set<Value> values = listEffective().stream().map(Value::of).collect(Collectors.toSet());
    return revisions.stream()
        .filter(
            fact -> fact.getRevision() == earlierRevision && fact.getStatus() == Fact.Status.ACTIVE)
        .anyMatch(fact -> fact.getSystemTime() <= systemTime && !values.contains(Value.of(fact)));
  }

  private long findHighestRevision() {
    long highest = highestRevision;
    for (RecordHistory covering = coveringRecord;
        covering != null;
        covering = covering.coveringRecord) {
      highest = Math.max(highest, covering.highestPrefixRevision);
    }
    return highest;
  }

  /** Considers only this record's own revisions, and returns -1 if none passes. */
  private long findHighestRevision(long asOf, Predicate<Fact> filter) {
    long highest = -1;
    for (Fact fact : revisions) {
      if (fact.getSystemTime() <= asOf && filter.test(fact)) {
        highest = Math.max(highest, fact.getRevision());
      }
    }
    return highest;
  }

  private long findPrefixRevision(long asOf) {
    if (lastPrefixRevision == null || lastPrefixRevision.asOf() != asOf) {
      lastPrefixRevision = new PrefixRevision(asOf, findHighestRevision(asOf, Fact::getPrefix));
    }
    return lastPrefixRevision.revision();
  }

  private static ByteString getContent(Fact fact) {
    return fact.toBuilder().clearSystemTime().build().toByteString();
  }
}
