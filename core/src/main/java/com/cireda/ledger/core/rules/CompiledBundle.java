package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.UnknownRecords;
import com.cireda.ledger.core.terminology.Vocabulary;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Evaluates the rules that {@link BundleCompiler} produced. */
final class CompiledBundle implements RuleBundle {
  private final List<CompiledRule> compiledRules;
  private final List<Rule> rules;
  private final List<ValueSet> usedSets;
  private final List<ValueSetParser.Ingredient> ingredients;
  private final Classifier classifier;
  private final boolean readsDrugsAndAllergies;
  private final int setCount;
  private final int bindingCount;

  CompiledBundle(
      List<CompiledRule> compiledRules,
      List<ValueSet> usedSets,
      List<ValueSetParser.Ingredient> ingredients,
      Classifier classifier,
      int bindingCount) {
    this.ingredients = ingredients;
    this.classifier = classifier;
    this.compiledRules = compiledRules;
    this.usedSets = usedSets;
    this.bindingCount = bindingCount;
    rules = compiledRules.stream().map(CompiledRule::rule).toList();
    setCount = usedSets.stream().mapToInt(ValueSet::index).max().orElse(0) + 1;
    readsDrugsAndAllergies =
        usedSets.stream().anyMatch(set -> set.index() == ValueSet.DRUGS_AND_ALLERGIES_INDEX);
  }

  @Override
  public List<Rule> getRules() {
    return rules;
  }

  @Override
  public boolean isRelevant(Fact fact) {
    if (!fact.getQuarantineId().isEmpty()
        || (readsDrugsAndAllergies && ValueSet.isDrugOrAllergy(fact))) {
      return true;
    }
    Classification classification = classifier.classifyFact(fact);
    return !classification.sets().isEmpty()
        || (classification.status() == Classification.Status.UNCLASSIFIED
            && IndexedFact.needsClassification(fact));
  }

  @Override
  public long computeSetBits(Fact fact) {
    return SetBits.ofFact(fact, classifier.classifyFact(fact));
  }

  @Override
  public FactIndex indexFacts(List<Fact> facts) {
    if (facts instanceof FactIndex index && index.isClassifiedBy(classifier)) {
      return index;
    }
    var index = new FactIndex(classifier, DateBound.WIDEST, setCount);
    facts.forEach(fact -> index.putRecord(index.size(), List.of(fact)));
    return index;
  }

  @Override
  public boolean isUnclassified(Fact fact) {
    return classifier.classifyFact(fact).status() == Classification.Status.UNCLASSIFIED;
  }

  @Override
  public String findCodeName(Fact fact) {
    return fact.getDisplay().isEmpty()
        ? classifier.codeNames().findName(classifier.classifyFact(fact))
        : "";
  }

  @Override
  public boolean usesTerminology() {
    return classifier.format().usesTerminology();
  }

  @Override
  public Vocabulary getVocabulary() {
    return classifier.vocabulary();
  }

  @Override
  public RuleBundle withVocabulary(Vocabulary vocabulary) {
    return withClassifier(classifier.withVocabulary(vocabulary));
  }

  @Override
  public RuleBundle withEngineVersion(int engineVersion) {
    return withClassifier(classifier.withEngineVersion(engineVersion));
  }

  private RuleBundle withClassifier(Classifier newClassifier) {
    return new CompiledBundle(compiledRules, usedSets, ingredients, newClassifier, bindingCount);
  }

  @Override
  public void checkIngredients() {
    for (ValueSetParser.Ingredient ingredient : ingredients) {
      if (!getVocabulary().terminology().isIngredient(ingredient.rxcui())) {
        throw new InvalidBundleException(
            ingredient.line(),
            ingredient.name()
                + ": RxCUI "
                + ingredient.rxcui()
                + " is not an ingredient (IN) in the terminology");
      }
    }
  }

  @Override
  public Assessment evaluate(RuleInput input) {
    return evaluateRules(compiledRules, input, /* readsUnknownFacts= */ true);
  }

  @Override
  public Assessment evaluateFactsInHand(int ruleIndex, RuleInput input) {
    return evaluateRules(
        List.of(compiledRules.get(ruleIndex)), input, /* readsUnknownFacts= */ false);
  }

  @Override
  public Assessment evaluateStanding(int ruleIndex, RuleInput input, RuleOutcome.Fires standing) {
    var context =
        createContext(
            input, indexFacts(input.facts()), DateBound.WIDEST, /* readsUnknownFacts= */ false);
    context.suspendExpiry(standing.supporting());
    CompiledRule rule = compiledRules.get(ruleIndex);
    RuleOutcome outcome = rule.evaluate(input, context);
    if (!(outcome instanceof RuleOutcome.Fires)) {
      outcome = rule.updateContradicting(standing, context);
    }
    return new Assessment(
        List.of(outcome),
        context.getNextChangeAt(),
        ImmutableLongArray.of(context.drainReadSetBits()));
  }

  private Assessment evaluateRules(
      List<CompiledRule> selectedRules, RuleInput input, boolean readsUnknownFacts) {
    FactIndex facts = indexFacts(input.facts());
    var context = createContext(input, facts, DateBound.WIDEST, readsUnknownFacts);
    long[] readSetBits = new long[selectedRules.size()];
    Demographics demographics = input.demographics();
    if (demographics.hasDeceasedAt() && !context.isBefore(demographics.getDeceasedAt())) {
      Arrays.fill(readSetBits, context.drainReadSetBits());
      return new Assessment(
          Collections.nCopies(selectedRules.size(), new RuleOutcome.Clear()),
          Long.MAX_VALUE,
          ImmutableLongArray.copyOf(readSetBits));
    }
    var outcomes = new ArrayList<RuleOutcome>(selectedRules.size());
    for (CompiledRule rule : selectedRules) {
      outcomes.add(rule.evaluate(input, context));
      readSetBits[outcomes.size() - 1] = context.drainReadSetBits();
    }
    if (!context.hasImpreciseDate()) {
      return new Assessment(
          outcomes, context.getNextChangeAt(), ImmutableLongArray.copyOf(readSetBits));
    }
    var narrowContext = createContext(input, facts, DateBound.NARROWEST, readsUnknownFacts);
    for (int index = 0; index < outcomes.size(); index++) {
      RuleOutcome narrowOutcome = selectedRules.get(index).evaluate(input, narrowContext);
      readSetBits[index] |= narrowContext.drainReadSetBits();
      if (narrowOutcome.getClass() != outcomes.get(index).getClass()) {
        List<UnknownRecords.Item> records =
            Stream.of(outcomes.get(index), narrowOutcome)
                .flatMap(outcome -> outcome.unknownRecords().stream())
                .distinct()
                .toList();
        outcomes.set(index, new RuleOutcome.Unknown(true, records));
      }
    }
    return new Assessment(
        outcomes,
        Math.min(context.getNextChangeAt(), narrowContext.getNextChangeAt()),
        ImmutableLongArray.copyOf(readSetBits));
  }

  @Override
  public RuleBundle removeRulesOf(RuleBundle other) {
    return new CompiledBundle(
        compiledRules.stream().filter(rule -> !other.getRules().contains(rule.rule())).toList(),
        usedSets,
        ingredients,
        classifier,
        bindingCount);
  }

  @Override
  public void checkSuccessorOf(RuleBundle previous) {
    if (!(previous instanceof CompiledBundle previousBundle)) {
      return;
    }
    for (CompiledRule rule : compiledRules) {
      for (CompiledRule previousRule : previousBundle.compiledRules) {
        if (rule.rule().id().equals(previousRule.rule().id())) {
          checkVersion(rule, previousRule);
        }
      }
    }
  }

  private static void checkVersion(CompiledRule rule, CompiledRule previous) {
    int version = rule.rule().version();
    int previousVersion = previous.rule().version();
    if (version < previousVersion
        || (version == previousVersion && !rule.logic().equals(previous.logic()))) {
      throw new InvalidBundleException(
          rule.line(),
          "rule "
              + rule.rule().id()
              + " differs from its activated version "
              + previousVersion
              + " in logic, value sets or version; set its version to at least "
              + (previousVersion + 1));
    }
  }

  private EvaluationContext createContext(
      RuleInput input, FactIndex facts, DateBound bound, boolean readsUnknownFacts) {
    var context =
        new EvaluationContext(input, facts, bound, classifier.format(), setCount, bindingCount);
    if (!readsUnknownFacts) {
      context.discardUnknownFacts();
    }
    return context;
  }
}
