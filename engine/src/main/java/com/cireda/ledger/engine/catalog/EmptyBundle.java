package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.rules.Assessment;
import com.cireda.ledger.engine.rules.FactIndex;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.Fact;
import com.google.common.primitives.ImmutableLongArray;
import java.util.List;

/** The rules before the first activation. */
record EmptyBundle(Vocabulary vocabulary) implements RuleBundle {
  @Override
  public List<Rule> getRules() {
    return List.of();
  }

  @Override
  public boolean isRelevant(Fact fact) {
    return false;
  }

  @Override
  public long computeSetBits(Fact fact) {
    return 0;
  }

  @Override
  public FactIndex indexFacts(List<Fact> facts) {
    throw new IllegalArgumentException("no fact is relevant before the first activation");
  }

  @Override
  public boolean isUnclassified(Fact fact) {
    return false;
  }

  @Override
  public boolean usesTerminology() {
    return true;
  }

  @Override
  public Vocabulary getVocabulary() {
    return vocabulary;
  }

  @Override
  public RuleBundle withVocabulary(Vocabulary newVocabulary) {
    return new EmptyBundle(newVocabulary);
  }

  @Override
  public RuleBundle withEngineVersion(int engineVersion) {
    return this;
  }

  @Override
  public void checkIngredients(boolean allowsUnknown) {}

  @Override
  public Assessment evaluate(RuleInput input) {
    return new Assessment(List.of(), Long.MAX_VALUE, ImmutableLongArray.of(SetBits.ALL));
  }

  @Override
  public Assessment evaluateFactsInHand(
      int ruleIndex, RuleInput input, RuleOutcome.Fires standing) {
    throw new IndexOutOfBoundsException(ruleIndex);
  }

  @Override
  public Assessment evaluateStanding(
      int ruleIndex, RuleInput input, RuleOutcome.Fires standing, boolean isSameRule) {
    return evaluateFactsInHand(ruleIndex, input, standing);
  }

  @Override
  public boolean isReadBy(String ruleId, Fact fact) {
    return false;
  }

  @Override
  public int findLowestVersion(
      String ruleId, List<RuleBundle> predecessors, boolean comparesValueSets) {
    throw new IllegalArgumentException("ruleId " + ruleId + " is not in the bundle");
  }

  @Override
  public void checkSuccessorOf(List<RuleBundle> predecessors) {}
}
