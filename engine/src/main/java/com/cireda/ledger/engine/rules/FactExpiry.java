package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.SettledFactSets;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Finds the facts of one member that are past every {@link Horizon} of their value sets. Omitting
 * them changes no assessment from the context's time on, provided that no standing recommendation
 * cites them, its premises hold, and no fact that {@link #preventsExpiry} is added.
 */
final class FactExpiry {
  private final SetMultimap<Integer, SetRead> readsBySet;
  private final EvaluationContext context;
  private final Map<Horizon.Selection, Long> latestStarts = new HashMap<>();

  /** The sets of the rules that search a partial date's readings, which count every comparison. */
  private final BitSet wholeSets = new BitSet();

  private final boolean hasDispute;

  FactExpiry(
      List<CompiledRule> rules,
      SetMultimap<Integer, SetRead> readsBySet,
      EvaluationContext context) {
    this.readsBySet = readsBySet;
    this.context = context;
    FactIndex facts = context.getInputFacts();
    hasDispute = facts.getUnknownFacts().stream().anyMatch(item -> isDispute(item.fact()));
    for (CompiledRule rule : rules) {
      if (facts.getImpreciseFacts().stream().anyMatch(rule::mayRead)) {
        rule.valueSets().forEach(set -> wholeSets.set(set.index()));
      }
    }
  }

  /** Returns whether {@code fact} can make a rule read facts that had expired before it arrived. */
  static boolean preventsExpiry(Fact fact) {
    return isDispute(fact)
        || DateBound.isImprecise(fact.getValidFromDate())
        || DateBound.isImprecise(fact.getValidToDate());
  }

  /** A dispute omits facts, perhaps the latest, and its limits count all that a rule reads. */
  private static boolean isDispute(Fact fact) {
    return fact.getDisputedRecordIdsCount() > 0 || fact.hasPossibleFinding();
  }

  /** Stores what {@link #hasExpired} rests on, and a correction can change. */
  void recordPremises(SettledFactSets.Builder settled) {
    listAnchors().forEach(anchor -> settled.addLatestStarts(getLatestStart(anchor)));
    var startedSets = new BitSet();
    for (int index = 0; index < context.getInputFacts().getSetCount(); index++) {
      startedSets.set(index, hasStartedFact(index));
    }
    settled.setStartedSets(ByteString.copyFrom(startedSets.toByteArray()));
  }

  /** Returns whether the premises in {@code settled} hold after a change of {@code changedSets}. */
  boolean checkPremises(SettledFactSets settled, BitSet changedSets) {
    List<Horizon.Selection> anchors = listAnchors();
    for (int index = 0; index < settled.getLatestStartsCount(); index++) {
      if (changedSets.get(anchors.get(index).valueSet().index())
          && getLatestStart(anchors.get(index)) < settled.getLatestStarts(index)) {
        return false;
      }
    }
    return BitSet.valueOf(settled.getStartedSets().toByteArray()).stream()
        .filter(changedSets::get)
        .allMatch(this::hasStartedFact);
  }

  private List<Horizon.Selection> listAnchors() {
    var anchors = new LinkedHashSet<Horizon.Selection>();
    for (SetRead read : readsBySet.values()) {
      if (read.horizon() instanceof Horizon.BeforeLatest horizon) {
        anchors.add(horizon.anchor());
      }
    }
    return List.copyOf(anchors);
  }

  private boolean hasStartedFact(int setIndex) {
    SortedFacts set = context.getInputFacts().findSet(setIndex);
    return set != null && set.getSorted().getFirst().start() <= context.getNow();
  }

  boolean hasExpired(IndexedFact fact) {
    if (hasDispute
        || fact.start() > context.getNow()
        || fact.fact().getNegated()
        || fact.fact().getQualifiersList().stream().anyMatch(FactExpiry::isTimedQualifier)) {
      return false;
    }
    BitSet sets = fact.classification().sets();
    for (int index = sets.nextSetBit(0); index >= 0; index = sets.nextSetBit(index + 1)) {
      if (!hasExpiredIn(index, fact)) {
        return false;
      }
    }
    return !FactIndex.isInDrugsAndAllergies(fact)
        || hasExpiredIn(ValueSet.DRUGS_AND_ALLERGIES_INDEX, fact);
  }

  private boolean hasExpiredIn(int setIndex, IndexedFact fact) {
    for (SetRead read : readsBySet.get(setIndex)) {
      if (read.types().contains(fact.fact().getType()) && !hasPassed(read.horizon(), fact)) {
        return false;
      }
    }
    return !wholeSets.get(setIndex) && !isFirstOfSet(fact, setIndex);
  }

  /** A stop negates its drug for good, and a gap has times of its own. */
  private static boolean isTimedQualifier(String qualifier) {
    return qualifier.equals("stopped") || qualifier.startsWith("gap");
  }

  /** An empty set skips a rule's other reads, so each set keeps one fact. */
  private boolean isFirstOfSet(IndexedFact fact, int setIndex) {
    SortedFacts set = context.getInputFacts().findSet(setIndex);
    return set != null && set.getSorted().getFirst().arrivalOrder() == fact.arrivalOrder();
  }

  private boolean hasPassed(Horizon horizon, IndexedFact fact) {
    return switch (horizon) {
      case Horizon.Unbounded _ -> false;
      case Horizon.Window window -> window.hasPassed(fact, context.getNow());
      case Horizon.Supply supply -> supply.hasPassed(fact, context.getNow(), context.getFormat());
      case Horizon.BeforeLatest(Horizon.Selection anchor, long micros) ->
          fact.start() + micros < getLatestStart(anchor);
    };
  }

  private long getLatestStart(Horizon.Selection anchor) {
    return latestStarts.computeIfAbsent(anchor, this::findLatestStart);
  }

  private long findLatestStart(Horizon.Selection anchor) {
    List<IndexedFact> facts = anchor.selectFacts(context).facts();
    return facts.isEmpty() ? Long.MIN_VALUE : facts.getLast().start();
  }
}
