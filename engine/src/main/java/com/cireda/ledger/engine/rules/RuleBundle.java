package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.SettledFactSets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** A compiled set of rules. Immutable, thread-safe and deterministic. */
public interface RuleBundle {
  List<Rule> getRules();

  /** Returns whether any rule can read the active {@code fact}. Called for every ingested row. */
  boolean isRelevant(Fact fact);

  /** Returns the {@link SetBits} of a relevant fact. */
  long computeSetBits(Fact fact);

  /**
   * Returns the relevant {@code facts} as a list that this bundle evaluates without classifying
   * them again.
   */
  FactIndex indexFacts(List<Fact> facts);

  /**
   * Encodes those {@code facts} of settled records that are cited, or that a rule may read from
   * {@code systemTime} on. Assessments without the others are the same while {@link #keepsHorizons}
   * holds, and no fact arrives that {@link FactIndex#preventsExpiry}.
   *
   * @param isSettled tests the number of a record, whose one fact must pass {@link
   *     FactIndex#canSettle}
   */
  default SettledFactSets settleFacts(
      FactIndex facts, IntPredicate isSettled, long systemTime, Set<RecordKey> citedRecords) {
    throw new IllegalArgumentException("facts were indexed by another bundle");
  }

  /**
   * Returns whether the facts that {@link #settleFacts} omitted from {@code settled} are still
   * expired, although {@code facts} may have lost {@code replacedFacts}.
   */
  default boolean keepsHorizons(
      FactIndex facts, SettledFactSets settled, List<Fact> replacedFacts) {
    return false;
  }

  /** Returns whether no coding of the active {@code fact} has a known meaning. */
  boolean isUnclassified(Fact fact);

  /** Names a fact that has no display. Returns empty text for any other, or an unknown one. */
  default String findCodeName(Fact fact) {
    return "";
  }

  /** Lists the RxCUIs of the ingredients of a drug or allergen, as far as they are known. */
  default List<Integer> listIngredients(Fact fact) {
    return List.of();
  }

  /** Returns whether a drug is topical by its qualifier or its dose form. */
  default boolean isTopical(Fact fact) {
    return false;
  }

  default FactMeaning describeFact(Fact fact) {
    return FactMeaning.UNLISTED;
  }

  /** Returns false for a bundle of format 1, which matches codes literally. */
  boolean usesTerminology();

  Vocabulary getVocabulary();

  /** Returns these rules with other code tables. A compiled bundle starts without any. */
  RuleBundle withVocabulary(Vocabulary vocabulary);

  /**
   * Returns these rules as evaluated by {@code engineVersion}, that of their activation. A compiled
   * bundle starts with the latest version.
   */
  RuleBundle withEngineVersion(int engineVersion);

  /**
   * Checks the bundle's {@code ingredients} against its terminology.
   *
   * @throws InvalidBundleException if one is another kind of concept there or, unless {@code
   *     allowsUnknown}, is missing
   */
  void checkIngredients(boolean allowsUnknown);

  /**
   * Checks that no {@code ingredients} of the bundle are keys of {@code replacements}.
   *
   * @throws InvalidBundleException if one is
   */
  default void checkReplacements(Map<Integer, Integer> replacements) {}

  /**
   * Checks what compilation accepts only because logged bundles may have it.
   *
   * @throws InvalidBundleException if a standard code has a character outside ASCII, such as an en
   *     dash
   */
  default void checkCodes() {}

  /** Evaluates every rule. Never throws on any input. */
  Assessment evaluate(RuleInput input);

  /**
   * Returns a function from a rule's index to its assessment alone. {@code input} must not change
   * while it is in use.
   */
  default IntFunction<Assessment> prepareRules(RuleInput input) {
    return evaluate(input)::selectRule;
  }

  /**
   * Evaluates one rule as if the records that are not understood were absent and, for the clauses
   * that support {@code standing}, as if no source were behind.
   */
  Assessment evaluateFactsInHand(int ruleIndex, RuleInput input, RuleOutcome.Fires standing);

  /**
   * As {@link #evaluateFactsInHand}, but the supporting facts of {@code standing} do not expire. If
   * the rule still does not fire although they are all effective, and {@code isSameRule} says that
   * this version of it issued {@code standing} or would have, the outcome is {@code standing} with
   * its evidence updated.
   */
  Assessment evaluateStanding(
      int ruleIndex, RuleInput input, RuleOutcome.Fires standing, boolean isSameRule);

  /** Returns whether {@code fact} is or may be in a value set of the rule. */
  boolean isReadBy(String ruleId, Fact fact);

  /** Returns whether one of the rule's value sets, apart from that of all drugs, has both facts. */
  default boolean shareValueSet(String ruleId, Fact first, Fact second) {
    return false;
  }

  /**
   * Returns the lowest version that one of this bundle's rules can have after {@code predecessors},
   * which are newest first.
   */
  int findLowestVersion(String ruleId, List<RuleBundle> predecessors, boolean comparesValueSets);

  /**
   * Checks that this bundle may follow {@code predecessors}, which are newest first.
   *
   * @throws InvalidBundleException if a rule changed without a higher version
   */
  void checkSuccessorOf(List<RuleBundle> predecessors);
}
