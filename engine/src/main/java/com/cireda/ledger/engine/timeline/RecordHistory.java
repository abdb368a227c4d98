package com.cireda.ledger.engine.timeline;

import static java.util.stream.Collectors.toCollection;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FormerReading;
import com.cireda.ledger.records.DetailVariants;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The distinct revisions of one source record, in arrival order. */
public final class RecordHistory {
  private final List<Fact> revisions = new ArrayList<>(1);
  private final int number;
  private final int engineVersion;
  private long highestRevision = -1;
  private long highestPrefixRevision = -1;

  /** The revisions without their system times; built only once one may be a redelivery. */
  private @Nullable Set<ByteString> contents;

  /** The contents that were sent again with further codings or details, which replace them. */
  private @Nullable Set<ByteString> recodedContents;

  /** Built once a revision may have variants, and one has several codings or details. */
  private @Nullable Recodings recodings;

  private boolean hasExtensions;

  /** The record whose id is the longest retracted prefix of this one's. */
  private @Nullable RecordHistory coveringRecord;

  /** The number of variants by revision; built on first use. */
  private @Nullable Map<Long, Integer> variantCounts;

  /** Every covered record asks for the same system time, so one answer is kept. */
  private @Nullable PrefixRevision lastPrefixRevision;

  /** For each former reading, the system time before which a variant with it is replaced. */
  private @Nullable Map<Reading, Long> formerReadings;

  /** The variants that a steward withdrew. */
  private @Nullable Set<Reading> withdrawnReadings;

  /** By restored revision, the system time at which the source stated it, or 0. */
  private @Nullable Map<Long, Long> restatementTimes;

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

  RecordHistory(int number, int engineVersion) {
    this.engineVersion = engineVersion;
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
              .map(this::getContent)
              .collect(
                  toCollection(
                      () -> new TreeSet<>(ByteString.unsignedLexicographicalComparator())));
    }
    if (contents != null && !contents.add(getContent(fact))) {
      return false;
    }
    revisions.add(fact);
    hasExtensions |=
        fact.getOtherCodingsCount() > 0
            || !fact.getDetails().isEmpty()
            || fact.getSecurityLabelsCount() > 0
            || Recodings.hasOptionalDirections(fact, engineVersion);
    if (contents != null && hasExtensions) {
      detectRecoding(fact);
    }
    if (fact.hasFormerReading()) {
      if (formerReadings == null) {
        formerReadings = new HashMap<>();
      }
      FormerReading former = fact.getFormerReading();
      formerReadings.put(
          new Reading(fact.getRevision(), former.getDigest()), former.getStoredBefore());
    }
    if (isResolution(fact)) {
      withdrawnReadings = Objects.requireNonNullElseGet(withdrawnReadings, HashSet::new);
      withdrawnReadings.add(
          new Reading(fact.getRevision(), fact.getDerivation().getReadingDigest()));
    }
    if (isRestoration(fact)) {
      restatementTimes = Objects.requireNonNullElseGet(restatementTimes, HashMap::new);
      restatementTimes.putIfAbsent(fact.getRevision(), 0L);
    } else if (restatementTimes != null && !fact.hasDerivation()) {
      restatementTimes.replace(fact.getRevision(), fact.getSystemTime());
    }
    highestRevision = Math.max(highestRevision, fact.getRevision());
    if (fact.getPrefix()) {
      highestPrefixRevision = Math.max(highestPrefixRevision, fact.getRevision());
    }
    variantCounts = null;
    lastPrefixRevision = null;
    return true;
  }

  private void detectRecoding(Fact added) {
    if (!EngineFeature.NORMALIZED_VARIANTS.isEnabledIn(engineVersion)) {
      if (added.getOtherCodingsCount() > 0) {
        markRecoded(added.toBuilder().clearOtherCodings().build());
      }
      return;
    }
    List<Fact> unseen = recodings == null ? revisions : List.of(added);
    recodings = Objects.requireNonNullElseGet(recodings, () -> new Recodings(engineVersion));
    for (Fact fact : unseen) {
      recodings.addFact(fact).forEach(this::markRecoded);
    }
  }

  private void markRecoded(Fact fact) {
    if (recodedContents == null) {
      recodedContents = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    }
    recodedContents.add(getContent(fact));
  }

  /**
   * Returns the effective variant that replaced {@code fact} within its revision, or else {@code
   * fact}.
   */
  public Fact resolveVariant(Fact fact) {
    if (contents == null) {
      return fact;
    }
    List<Fact> effective = listEffective();
    return effective.contains(fact)
        ? fact
        : effective.stream()
            .filter(variant ->
                variant.getRevision() == fact.getRevision()
                    && replayFacts(List.of(variant, fact)).listEffective().equals(List.of(variant)))
            .findFirst()
            .orElse(fact);
  }

  private RecordHistory replayFacts(List<Fact> facts) {
    var history = new RecordHistory(number, engineVersion);
    facts.forEach(history::add);
    return history;
  }

  private boolean hasReplacedVariantSince(long systemTime) {
    return EngineFeature.NORMALIZED_VARIANTS.isEnabledIn(engineVersion)
        && contents != null
        && revisions.getLast().getSystemTime() > systemTime
        && replayFacts(
                revisions.stream().filter(fact -> fact.getSystemTime() <= systemTime).toList())
            .listEffective()
            .stream()
            .anyMatch(this::isReplacedVariant);
  }

  public boolean hasPrefixRetraction() {
    return highestPrefixRevision >= 0;
  }

  /** Returns the record whose id is the longest retracted prefix of this one's, if any. */
  public @Nullable RecordHistory findCoveringRecord() {
    return coveringRecord;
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
        && !isReplacedVariant(fact);
  }

  public List<Fact> listEffective() {
    return revisions.stream().filter(this::isEffective).toList();
  }

  /** As {@link #listEffective}, with one fact for the variants that differ only in details. */
  public List<Fact> listMergedEffective() {
    if (revisions.size() == 1) {
      return isEffective(revisions.getFirst()) ? revisions : List.of();
    }
    return mergeVariants(listEffective());
  }

  /** Whether two different facts of this record differ only in their details or security labels. */
  public boolean differsOnlyInDetails(Fact first, Fact second) {
    return !(first.getDetails().equals(second.getDetails())
            && first.getSecurityLabelsList().equals(second.getSecurityLabelsList()))
        && mergeVariants(List.of(first, second)).size() == 1;
  }

  private List<Fact> mergeVariants(List<Fact> variants) {
    return !EngineFeature.DETAIL_VARIANTS.isEnabledIn(engineVersion)
        ? variants
        : DetailVariants.mergeVariants(
            completeDirections(variants),
            fact -> normalizeContent(fact).clearFormerReading().build());
  }

  /** Gives each copy of a fill that lacks directions those of an otherwise equal copy. */
  private List<Fact> completeDirections(List<Fact> variants) {
    Map<Fact, String> directionsByContent =
        variants.stream()
            .filter(fact -> Recodings.hasOptionalDirections(fact, engineVersion))
            .collect(
                Collectors.toMap(
                    RecordHistory::removeTexts, Fact::getDirections, Comparators::min));
    if (directionsByContent.isEmpty()) {
      return variants;
    }
    return variants.stream()
        .map(fact ->
            fact.getDirections().isEmpty()
                ? fact.toBuilder()
                    .setDirections(directionsByContent.getOrDefault(removeTexts(fact), ""))
                    .build()
                : fact)
        .toList();
  }

  private static Fact removeTexts(Fact fact) {
    return normalizeContent(fact)
        .clearFormerReading()
        .clearDirections()
        .clearDetails()
        .clearSecurityLabels()
        .build();
  }

  /** Whether another fact of the same revision replaces or withdraws {@code fact}. */
  private boolean isReplacedVariant(Fact fact) {
    return (recodedContents != null && recodedContents.contains(getContent(fact)))
        || (restatementTimes != null
            && isRestoration(fact)
            && fact.getSystemTime() < restatementTimes.getOrDefault(fact.getRevision(), 0L))
        || (withdrawnReadings != null && isWithdrawnReading(fact, withdrawnReadings))
        || (formerReadings != null
            && fact.getSystemTime()
                < formerReadings.getOrDefault(
                    new Reading(fact.getRevision(), FormerReadings.computeDigest(fact)), 0L));
  }

  /** A steward's withdrawal also covers a fuller reading of the same input. */
  private boolean isWithdrawnReading(Fact fact, Set<Reading> withdrawn) {
    return withdrawn.contains(new Reading(fact.getRevision(), FormerReadings.computeDigest(fact)))
        || (EngineFeature.FORMER_READINGS.isEnabledIn(engineVersion)
            && fact.hasFormerReading()
            && withdrawn.contains(
                new Reading(fact.getRevision(), fact.getFormerReading().getDigest())));
  }

  /** Returns whether the source sent the revision of {@code fact} with other content too. */
  public boolean isContradicted(Fact fact) {
    if (contents == null || !isStatement(fact)) {
      return false;
    }
    if (variantCounts == null) {
      variantCounts =
          mergeVariants(
                  revisions.stream()
                      .filter(variant -> isStatement(variant) && !isReplacedVariant(variant))
                      .toList())
              .stream()
              .collect(Collectors.toMap(Fact::getRevision, _ -> 1, Integer::sum));
    }
    return variantCounts.getOrDefault(fact.getRevision(), 0) > 1;
  }

  /** Returns whether {@code fact} is a steward's withdrawal of one variant of its revision. */
  public static boolean isResolution(Fact fact) {
    return fact.getDerivation().getKind() == Derivation.Kind.RESOLUTION;
  }

  /** Returns whether {@code fact} was restored at the revision of another patient id's row. */
  public static boolean isRestoration(Fact fact) {
    Derivation derivation = fact.getDerivation();
    return fact.getStatus() == Fact.Status.ACTIVE
        && (derivation.getKind() == Derivation.Kind.SPLIT
            || (derivation.getKind() == Derivation.Kind.RESTORATION
                && !derivation.getPatientId().equals(fact.getPatientId())));
  }

  private static boolean isStatement(Fact fact) {
    return fact.getStatus() != Fact.Status.REASSIGNED && !isResolution(fact);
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
    if (activeThen == findHighestRevision()) {
      return hasReplacedVariantSince(systemTime);
    }
    if (activeThen < 0 || findHighestRevision(systemTime, _ -> true) > activeThen) {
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

  private ByteString getContent(Fact fact) {
    return (!EngineFeature.NORMALIZED_VARIANTS.isEnabledIn(engineVersion)
            ? fact.toBuilder().clearSystemTime()
            : normalizeContent(fact))
        .build()
        .toByteString();
  }

  /**
   * Removes what two deliveries of one row can differ in, such as the instant that the source's
   * time zone gave to a date.
   */
  static Fact.Builder normalizeContent(Fact fact) {
    Fact.Builder content = fact.toBuilder().clearSystemTime();
    if (!fact.getValidFromDate().isEmpty()) {
      content.clearValidFrom();
    }
    if (!fact.getValidToDate().isEmpty()) {
      content.clearValidTo();
    }
    if (fact.getOtherCodingsCount() > 1) {
      content
          .clearOtherCodings()
          .addAllOtherCodings(
              fact.getOtherCodingsList().stream()
                  .sorted(Comparator.comparing(Coding::getSystem).thenComparing(Coding::getCode))
                  .toList());
    }
    return content;
  }
}
