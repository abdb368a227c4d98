package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.UnknownRecords;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Flags the rules whose outcome depends on a fact that an open quarantine item disputes. Such a
 * fact still fires a rule, but cannot clear one or lower its severity. A possible finding, which a
 * marker carries, fires no rule, but flags those that it would change.
 */
final class DisputedFacts {
  // Each fact doubles the number of evaluations. Past any limit, the rule is flagged.
  private static final int MAX_RECORD_COUNT = 4;
  private static final int MAX_FACT_COUNT = 8;

  /** Bounds the number of evaluations times the number of facts that each reads. */
  private static final long MAX_TOTAL_READ_COUNT = 1 << 18;

  /** {@code marker} is null unless the fact is only the possible finding of that marker. */
  record DisputedFact(IndexedFact indexed, String quarantineId, @Nullable Fact marker) {
    Fact fact() {
      return indexed.fact();
    }

    boolean isCharted() {
      return marker == null;
    }

    /** A possible finding may be another person's, so its marker stands for it. */
    UnknownRecords.Item toUnknownRecord() {
      return UnknownRecords.Item.newBuilder()
          .setReason(UnknownRecords.Item.Reason.QUARANTINED)
          .setFact(
              marker == null
                  ? fact().toBuilder().setQuarantineId(quarantineId)
                  : marker.toBuilder().clearPossibleFinding())
          .build();
    }
  }

  private DisputedFacts() {}

  /** Returns {@code input}, or an index of it that ends with its markers' possible findings. */
  static FactIndex addPossibleFindings(FactIndex input, RuleBundle bundle) {
    var findingsById = new LinkedHashMap<String, Fact>();
    for (IndexedFact unknown : input.getUnknownFacts()) {
      Fact finding = unknown.fact().getPossibleFinding();
      if (unknown.fact().hasPossibleFinding() && bundle.isRelevant(finding)) {
        findingsById.putIfAbsent(finding.getRecordId(), finding);
      }
    }
    if (findingsById.isEmpty()) {
      return input;
    }
    // A merge can join a finding with its marker.
    input.stream()
        .filter(fact -> fact.getSourceId().equals(Findings.SOURCE_ID))
        .forEach(fact -> findingsById.remove(fact.getRecordId()));
    return bundle.indexFacts(ImmutableList.copyOf(Iterables.concat(input, findingsById.values())));
  }

  /**
   * Returns the possible findings, which follow the first {@code chartedCount} of {@code facts},
   * and then the disputed facts, newest first.
   */
  static List<DisputedFact> findUncertain(FactIndex facts, int chartedCount) {
    List<IndexedFact> indexed = facts.getIndexedFacts();
    List<DisputedFact> disputed = findDisputed(facts, indexed.subList(0, chartedCount));
    if (chartedCount == facts.size()) {
      return disputed;
    }
    var markersByFinding = new HashMap<Fact, Fact>();
    for (IndexedFact unknown : facts.getUnknownFacts()) {
      markersByFinding.putIfAbsent(unknown.fact().getPossibleFinding(), unknown.fact());
    }
    var uncertain = new ArrayList<DisputedFact>();
    for (IndexedFact finding : indexed.subList(chartedCount, facts.size()).reversed()) {
      Fact marker = Objects.requireNonNull(markersByFinding.get(finding.fact()));
      uncertain.add(new DisputedFact(finding, marker.getQuarantineId(), marker));
    }
    uncertain.addAll(disputed);
    return uncertain;
  }

  /** Returns the disputed facts, newest first. */
  static List<DisputedFact> findDisputed(FactIndex facts) {
    return findDisputed(facts, facts.getIndexedFacts());
  }

  private static List<DisputedFact> findDisputed(FactIndex facts, List<IndexedFact> charted) {
    var quarantineIds = new HashMap<RecordKey, String>();
    for (IndexedFact unknown : facts.getUnknownFacts()) {
      Fact marker = unknown.fact();
      for (String recordId : marker.getDisputedRecordIdsList()) {
        quarantineIds.put(
            new RecordKey(marker.getSourceId(), marker.getPatientId(), recordId),
            marker.getQuarantineId());
      }
    }
    if (quarantineIds.isEmpty()) {
      return List.of();
    }
    var disputed = new ArrayList<DisputedFact>();
    for (IndexedFact indexed : charted) {
      Fact fact = indexed.fact();
      String id = fact.getRecordId();
      String quarantineId = null;
      for (int end = id.length(); end > 0; end = id.lastIndexOf('/', end - 2) + 1) {
        var key = new RecordKey(fact.getSourceId(), fact.getPatientId(), id.substring(0, end));
        quarantineId = quarantineIds.getOrDefault(key, quarantineId);
      }
      if (quarantineId != null) {
        disputed.add(new DisputedFact(indexed, quarantineId, null));
      }
    }
    disputed.sort(
        Comparator.comparingLong((DisputedFact item) -> item.fact().getValidFrom()).reversed());
    return disputed;
  }

  /**
   * Evaluates {@code rule} with and without each subset of the {@code disputed} facts that it
   * reads.
   *
   * @param evaluator evaluates the rule without the facts that have the given arrival orders
   */
  static Assessment evaluateSubsets(
      CompiledRule rule,
      FactIndex facts,
      List<DisputedFact> disputed,
      Function<Set<Long>, Assessment> evaluator) {
    var readFacts = new ArrayList<DisputedFact>();
    // Bit n of an outcome's index is set if readFacts[n] was omitted although it is charted, or
    // included although it is not.
    var outcomes = new ArrayList<RuleOutcome>();
    long readSetBits = 0;
    long readCount = 0;
    long nextChangeAt = Long.MAX_VALUE;
    while (isWithinLimits(readFacts, readCount) && outcomes.size() < 1 << readFacts.size()) {
      Assessment alternative =
          evaluator.apply(selectOmitted(disputed, selectFacts(readFacts, outcomes.size())));
      outcomes.add(alternative.outcomes().getFirst());
      nextChangeAt = Math.min(nextChangeAt, alternative.nextChangeAt());
      // An omission can make the rule read value sets that it skipped before.
      long previousBits = readSetBits;
      readSetBits |= alternative.readSetBits();
      if (readSetBits != previousBits) {
        readCount = countReadFacts(rule, facts, readSetBits);
        for (DisputedFact item : disputed) {
          if (rule.hasRead(item.indexed(), readSetBits)
              && !rule.hasRead(item.indexed(), previousBits)) {
            readFacts.add(item);
          }
        }
      }
    }
    Set<DisputedFact> decisive =
        Set.copyOf(
            isWithinLimits(readFacts, readCount) ? selectDecisive(readFacts, outcomes) : readFacts);
    RuleOutcome outcome =
        selectMostSevere(
                IntStream.range(0, outcomes.size())
                    .filter(bits ->
                        selectFacts(readFacts, bits).stream().allMatch(DisputedFact::isCharted))
                    .mapToObj(outcomes::get)
                    .toList())
            .addUnknownRecords(
                disputed.stream()
                    .filter(decisive::contains)
                    .map(DisputedFact::toUnknownRecord)
                    .toList());
    return new Assessment(List.of(outcome), nextChangeAt, ImmutableLongArray.of(readSetBits));
  }

  private static long countReadFacts(CompiledRule rule, FactIndex facts, long readSetBits) {
    long count = 0;
    for (IndexedFact fact : facts.getIndexedFacts()) {
      count += rule.hasRead(fact, readSetBits) ? 1 : 0;
    }
    return count;
  }

  private static boolean isWithinLimits(List<DisputedFact> facts, long readCount) {
    return facts.size() <= MAX_FACT_COUNT
        && (facts.size() <= 1 || (readCount << facts.size()) <= MAX_TOTAL_READ_COUNT)
        && facts.stream().map(item -> RecordKey.of(item.fact())).distinct().count()
            <= MAX_RECORD_COUNT;
  }

  private static List<DisputedFact> selectFacts(List<DisputedFact> facts, int selectionBits) {
    return IntStream.range(0, Math.min(facts.size(), MAX_FACT_COUNT))
        .filter(index -> (selectionBits & (1 << index)) != 0)
        .mapToObj(facts::get)
        .toList();
  }

  /** Returns the arrival orders of the facts that are absent once {@code inverted} are inverted. */
  private static Set<Long> selectOmitted(List<DisputedFact> disputed, List<DisputedFact> inverted) {
    return Stream.concat(
            inverted.stream().filter(DisputedFact::isCharted),
            disputed.stream()
                .takeWhile(item -> !item.isCharted())
                .filter(item -> !inverted.contains(item)))
        .map(item -> item.indexed().arrivalOrder())
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Returns the facts whose omission changes the conclusion of at least one subset, and the
   * possible findings that would support one.
   */
  private static List<DisputedFact> selectDecisive(
      List<DisputedFact> facts, List<RuleOutcome> outcomes) {
    List<List<Object>> conclusions = outcomes.stream().map(DisputedFacts::toConclusion).toList();
    return IntStream.range(0, facts.size())
        .filter(index ->
            IntStream.range(0, outcomes.size())
                .anyMatch(bits ->
                    !conclusions.get(bits).equals(conclusions.get(bits ^ (1 << index)))
                        || (!facts.get(index).isCharted()
                            && outcomes.get(bits) instanceof RuleOutcome.Fires fires
                            && fires.supporting().contains(facts.get(index).fact()))))
        .mapToObj(facts::get)
        .toList();
  }

  /** Returns {@code outcome} without its evidence, for comparison. */
  private static List<Object> toConclusion(RuleOutcome outcome) {
    return outcome instanceof RuleOutcome.Fires finding
        ? List.of(
            finding.severity(),
            finding.summary(),
            finding.indeterminate() || !finding.unknownRecords().isEmpty())
        : List.of(outcome.getClass());
  }

  /** Returns the first outcome or, if it fires, the first of the highest severity. */
  private static RuleOutcome selectMostSevere(List<RuleOutcome> outcomes) {
    RuleOutcome selected = outcomes.getFirst();
    for (RuleOutcome outcome : outcomes) {
      if (selected instanceof RuleOutcome.Fires finding
          && outcome instanceof RuleOutcome.Fires other
          && other.severity().compareTo(finding.severity()) > 0) {
        selected = other;
      }
    }
    return selected;
  }
}
