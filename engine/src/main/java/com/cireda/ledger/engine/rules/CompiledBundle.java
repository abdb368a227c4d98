package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.engine.terminology.Terminology;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.SettledFactSets;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates the rules that {@link BundleCompiler} produced. */
final class CompiledBundle implements RuleBundle {
  private final List<CompiledRule> compiledRules;
  private final List<Rule> rules;
  private final List<ValueSet> usedSets;
  private final List<ValueSetParser.Ingredient> ingredients;
  private final Classifier classifier;
  private final SetMultimap<Integer, SetRead> readsBySet;
  private final boolean readsDrugsAndAllergies;
  private final int setCount;
  private final int bindingCount;

  CompiledBundle(
      List<CompiledRule> compiledRules,
      List<ValueSet> usedSets,
      List<ValueSetParser.Ingredient> ingredients,
      Classifier classifier,
      SetMultimap<Integer, SetRead> readsBySet,
      int bindingCount) {
    this.readsBySet = readsBySet;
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
  public SettledFactSets settleFacts(
      FactIndex facts, IntPredicate isSettled, long systemTime, Set<RecordKey> citedRecords) {
    FactExpiry expiry = createExpiry(facts, systemTime);
    List<IndexedFact> readable =
        FactList.selectItems(
            facts.getIndexedFacts(),
            fact ->
                isSettled.test(FactIndex.getRecordNumber(fact))
                    && (!expiry.hasExpired(fact)
                        || citedRecords.contains(RecordKey.of(fact.fact()))));
    SettledFactSets.Builder settled =
        SettledFacts.appendFacts(SettledFactSets.getDefaultInstance(), readable, setCount);
    expiry.recordPremises(settled);
    return settled.setExpiredAt(systemTime).setUnexpiredBytes(settled.getEntries().size()).build();
  }

  @Override
  public boolean keepsHorizons(FactIndex facts, SettledFactSets settled, List<Fact> replacedFacts) {
    var changedSets = new BitSet();
    for (Fact fact : replacedFacts) {
      changedSets.or(classifier.classifyFact(fact).sets());
      if (ValueSet.isDrugOrAllergy(fact)) {
        changedSets.set(ValueSet.DRUGS_AND_ALLERGIES_INDEX);
      }
    }
    return createExpiry(facts, settled.getExpiredAt()).checkPremises(settled, changedSets);
  }

  private FactExpiry createExpiry(FactIndex facts, long systemTime) {
    var input =
        new RuleInput(
            Demographics.getDefaultInstance(), facts, systemTime, Set.of(), _ -> List.of());
    return new FactExpiry(
        compiledRules, readsBySet, createContext(input, facts, DateReading.WIDEST, Set.of(), null));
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
  public List<Integer> listIngredients(Fact fact) {
    return classifier.classifyFact(fact).ingredients();
  }

  @Override
  public boolean isTopical(Fact fact) {
    return fact.getQualifiersList().contains("topical")
        || classifier.classifyFact(fact).hasTopicalForm();
  }

  @Override
  public FactMeaning describeFact(Fact fact) {
    return FactMeaning.of(fact, classifier, usedSets);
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
    return new CompiledBundle(
        compiledRules, usedSets, ingredients, newClassifier, readsBySet, bindingCount);
  }

  @Override
  public void checkIngredients(boolean allowsUnknown) {
    for (ValueSetParser.Ingredient ingredient : ingredients) {
      Terminology terminology = getVocabulary().terminology();
      var code = new Code(Code.RXNORM, Integer.toString(ingredient.rxcui()));
      if (!terminology.isIngredient(ingredient.rxcui())
          && !(allowsUnknown && terminology.findComposition(code) == null)) {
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
  public void checkReplacements(Map<Integer, Integer> replacements) {
    for (ValueSetParser.Ingredient ingredient : ingredients) {
      Integer replacement = replacements.get(ingredient.rxcui());
      if (replacement != null) {
        throw new InvalidBundleException(
            ingredient.line(),
            "%s: the products of RxCUI %s now have RxCUI %s"
                .formatted(ingredient.name(), ingredient.rxcui(), replacement));
      }
    }
  }

  @Override
  public void checkCodes() {
    for (CompiledRule rule : compiledRules) {
      for (ValueSet.Pattern pattern :
          Iterables.concat(Iterables.transform(rule.valueSets(), ValueSet::patterns))) {
        if (Code.isStandardSystem(pattern.system())
            && !CharMatcher.ascii().matchesAllOf(pattern.code())) {
          throw new InvalidBundleException(
              rule.line(),
              "rule "
                  + rule.rule().id()
                  + " reads the code '"
                  + pattern.code()
                  + "' of "
                  + pattern.system()
                  + ", which has a character outside ASCII");
        }
      }
    }
  }

  @Override
  public Assessment evaluate(RuleInput input) {
    FactIndex facts = indexFacts(input.facts());
    if (!EngineFeature.DISPUTED_READINGS.isEnabledIn(classifier.engineVersion())) {
      return LegacyDisputedFacts.evaluateAlternatives(
          facts,
          selected -> evaluateRules(compiledRules, input.withFacts(selected), Set.of(), null));
    }
    return prepareSelection(input, facts).apply(compiledRules);
  }

  /** A context credits a deadline only to its first reader, so each rule gets its own. */
  @Override
  public IntFunction<Assessment> prepareRules(RuleInput input) {
    if (!EngineFeature.RULE_DEPENDENCIES.isEnabledIn(classifier.engineVersion())) {
      return RuleBundle.super.prepareRules(input);
    }
    var evaluator = prepareSelection(input, indexFacts(input.facts()));
    return ruleIndex -> evaluator.apply(List.of(compiledRules.get(ruleIndex)));
  }

  private Function<List<CompiledRule>, Assessment> prepareSelection(
      RuleInput input, FactIndex facts) {
    FactIndex extended = DisputedFacts.addPossibleFindings(facts, this);
    RuleInput indexed = input.withFacts(extended);
    List<DisputedFacts.DisputedFact> disputed = DisputedFacts.findUncertain(extended, facts.size());
    if (disputed.isEmpty()) {
      return selected -> evaluateRules(selected, indexed, Set.of(), null);
    }
    return selected ->
        Assessment.concatenate(
            selected.stream()
                .map(rule ->
                    DisputedFacts.evaluateSubsets(
                        rule,
                        extended,
                        disputed,
                        omitted -> evaluateRules(List.of(rule), indexed, omitted, null)))
                .toList());
  }

  @Override
  public Assessment evaluateFactsInHand(
      int ruleIndex, RuleInput input, RuleOutcome.Fires standing) {
    return evaluateRules(List.of(compiledRules.get(ruleIndex)), input, Set.of(), standing);
  }

  @Override
  public Assessment evaluateStanding(
      int ruleIndex, RuleInput input, RuleOutcome.Fires standing, boolean isSameRule) {
    var context =
        createContext(input, indexFacts(input.facts()), DateReading.WIDEST, Set.of(), standing);
    context.suspendExpiry(standing.supporting());
    CompiledRule rule = compiledRules.get(ruleIndex);
    RuleOutcome outcome = rule.evaluate(input, context);
    if (isSameRule && !(outcome instanceof RuleOutcome.Fires)) {
      outcome = rule.updateEvidence(standing, context);
    }
    return new Assessment(
        List.of(outcome),
        context.getNextChangeAt(),
        ImmutableLongArray.of(context.drainReadSetBits()));
  }

  private Assessment evaluateRules(
      List<CompiledRule> selectedRules,
      RuleInput input,
      Set<Long> omittedFacts,
      RuleOutcome.@Nullable Fires standing) {
    FactIndex facts = indexFacts(input.facts());
    var context = createContext(input, facts, DateReading.WIDEST, omittedFacts, standing);
    long[] readSetBits = new long[selectedRules.size()];
    Demographics demographics = input.demographics();
    if (demographics.hasDeceasedAt() && !context.isBefore(demographics.getDeceasedAt())) {
      Arrays.fill(readSetBits, context.drainReadSetBits());
      return DisputedDeaths.evaluateIfDisputed(
              facts, input, living -> evaluateRules(selectedRules, living, omittedFacts, standing))
          .orElseGet(() ->
              new Assessment(
                  Collections.nCopies(selectedRules.size(), new RuleOutcome.Clear()),
                  Long.MAX_VALUE,
                  ImmutableLongArray.copyOf(readSetBits)));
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
    var narrowContext = createContext(input, facts, DateReading.NARROWEST, omittedFacts, standing);
    long nextChangeAt = context.getNextChangeAt();
    for (int index = 0; index < outcomes.size(); index++) {
      CompiledRule rule = selectedRules.get(index);
      for (EvaluationContext other :
          Iterables.concat(
              List.of(narrowContext),
              Iterables.transform(
                  listMixedReadings(rule, facts, demographics),
                  dates -> createContext(input, facts, dates, omittedFacts, standing)))) {
        outcomes.set(index, combineOutcomes(outcomes.get(index), rule.evaluate(input, other)));
        readSetBits[index] |= other.drainReadSetBits();
        nextChangeAt = Math.min(nextChangeAt, other.getNextChangeAt());
        if (isIndeterminate(outcomes.get(index))) {
          break;
        }
      }
      if (EngineFeature.PARTIAL_DATE_SEARCH.isEnabledIn(classifier.engineVersion())
          && hasReadPartialDate(rule, readSetBits[index], facts)) {
        Assessment searched =
            searchPartialDates(
                rule,
                outcomes.get(index),
                input,
                dates -> createContext(input, facts, dates, omittedFacts, standing));
        outcomes.set(index, searched.outcomes().getFirst());
        readSetBits[index] |= searched.readSetBits();
        nextChangeAt = Math.min(nextChangeAt, searched.nextChangeAt());
      }
    }
    return new Assessment(outcomes, nextChangeAt, ImmutableLongArray.copyOf(readSetBits));
  }

  private static boolean isIndeterminate(RuleOutcome outcome) {
    return outcome instanceof RuleOutcome.Unknown unknown && unknown.indeterminate();
  }

  private static boolean hasReadPartialDate(CompiledRule rule, long readSetBits, FactIndex facts) {
    return facts.getImpreciseFacts().stream().anyMatch(fact -> rule.hasRead(fact, readSetBits));
  }

  /** Combines the outcome {@code atBounds} with those of all other readings of partial dates. */
  private Assessment searchPartialDates(
      CompiledRule rule,
      RuleOutcome atBounds,
      RuleInput input,
      Function<DateReading, EvaluationContext> contextFactory) {
    RuleOutcome combined = atBounds;
    long readSetBits = 0;
    long nextChangeAt = Long.MAX_VALUE;
    for (DateBound birthBound :
        DateBound.isImprecise(input.demographics().getBirthDate())
            ? List.of(DateBound.values())
            : List.of(DateBound.WIDEST)) {
      var search = new DateSearch(input.now());
      var dates = new DateReading(birthBound, null, search);
      for (boolean hasReading = !isIndeterminate(combined); hasReading; ) {
        EvaluationContext context = contextFactory.apply(dates);
        context.skipEvidence();
        RuleOutcome outcome = rule.evaluate(input, context);
        if (hasLowerSeverity(outcome, combined)) {
          context = contextFactory.apply(dates);
          outcome = rule.evaluate(input, context);
        }
        combined = combineOutcomes(combined, outcome);
        readSetBits |= context.drainReadSetBits();
        nextChangeAt = Math.min(nextChangeAt, context.getNextChangeAt());
        hasReading = !isIndeterminate(combined) && search.selectNextReading();
      }
      nextChangeAt = Math.min(nextChangeAt, search.getNextChangeAt());
      combined = search.isOverLimit() ? combined.toIndeterminate() : combined;
    }
    return new Assessment(List.of(combined), nextChangeAt, ImmutableLongArray.of(readSetBits));
  }

  private static boolean hasLowerSeverity(RuleOutcome outcome, RuleOutcome other) {
    return outcome instanceof RuleOutcome.Fires finding
        && other instanceof RuleOutcome.Fires otherFinding
        && finding.severity().compareTo(otherFinding.severity()) < 0;
  }

  private List<DateReading> listMixedReadings(
      CompiledRule rule, FactIndex facts, Demographics demographics) {
    return !EngineFeature.COMBINED_READINGS.isEnabledIn(classifier.engineVersion())
            || EngineFeature.PARTIAL_DATE_SEARCH.isEnabledIn(classifier.engineVersion())
        ? List.of()
        : DateReading.listMixedReadings(
            facts.getImpreciseFacts().stream().filter(rule::mayRead).toList(),
            DateBound.isImprecise(demographics.getBirthDate()));
  }

  /** Returns what holds under two readings of partial dates. */
  private RuleOutcome combineOutcomes(RuleOutcome first, RuleOutcome second) {
    if (first.getClass() != second.getClass()
        || (EngineFeature.DISPUTED_READINGS.isEnabledIn(classifier.engineVersion())
            && isIndeterminate(second)
            && !isIndeterminate(first))) {
      return new RuleOutcome.Unknown(
          true,
          Stream.of(first, second)
              .flatMap(outcome -> outcome.unknownRecords().stream())
              .distinct()
              .toList());
    }
    if (EngineFeature.COMBINED_READINGS.isEnabledIn(classifier.engineVersion())
        && first instanceof RuleOutcome.Fires firstFinding
        && second instanceof RuleOutcome.Fires secondFinding
        && (firstFinding.severity() != secondFinding.severity()
            || !firstFinding.summary().equals(secondFinding.summary()))) {
      RuleOutcome.Fires certain =
          secondFinding.severity().compareTo(firstFinding.severity()) < 0
              ? secondFinding
              : firstFinding;
      return certain.toIndeterminate();
    }
    return first;
  }

  @Override
  public boolean isReadBy(String ruleId, Fact fact) {
    CompiledRule rule = findRule(ruleId);
    return rule != null
        && rule.mayRead(IndexedFact.of(fact, 0, DateBound.WIDEST, classifier.classifyFact(fact)));
  }

  @Override
  public boolean shareValueSet(String ruleId, Fact first, Fact second) {
    CompiledRule rule = findRule(ruleId);
    BitSet firstSets = classifier.classifyFact(first).sets();
    BitSet secondSets = classifier.classifyFact(second).sets();
    return rule != null
        && rule.valueSets().stream()
            .mapToInt(ValueSet::index)
            .filter(index -> index != ValueSet.DRUGS_AND_ALLERGIES_INDEX)
            .anyMatch(index -> firstSets.get(index) && secondSets.get(index));
  }

  @Override
  public int findLowestVersion(
      String ruleId, List<RuleBundle> predecessors, boolean comparesValueSets) {
    CompiledRule previous = findLastDefinition(ruleId, predecessors);
    if (previous == null) {
      return 1;
    }
    return previous.rule().version()
        + (Objects.requireNonNull(findRule(ruleId)).hasSameDefinition(previous, comparesValueSets)
            ? 0
            : 1);
  }

  @Override
  public void checkSuccessorOf(List<RuleBundle> predecessors) {
    for (CompiledRule rule : compiledRules) {
      CompiledRule previous = findLastDefinition(rule.rule().id(), predecessors);
      if (previous != null) {
        checkVersion(rule, previous);
      }
    }
  }

  private static @Nullable CompiledRule findLastDefinition(
      String ruleId, List<RuleBundle> newestFirst) {
    for (RuleBundle bundle : newestFirst) {
      CompiledRule rule =
          bundle instanceof CompiledBundle compiled ? compiled.findRule(ruleId) : null;
      if (rule != null) {
        return rule;
      }
    }
    return null;
  }

  private @Nullable CompiledRule findRule(String ruleId) {
    return compiledRules.stream()
        .filter(rule -> rule.rule().id().equals(ruleId))
        .findFirst()
        .orElse(null);
  }

  private static void checkVersion(CompiledRule rule, CompiledRule previous) {
    int version = rule.rule().version();
    int previousVersion = previous.rule().version();
    if (version < previousVersion
        || (version == previousVersion
            && !rule.hasSameDefinition(previous, /* comparesValueSets= */ true))) {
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
      RuleInput input,
      FactIndex facts,
      DateReading dates,
      Set<Long> omittedFacts,
      RuleOutcome.@Nullable Fires standing) {
    var context =
        new EvaluationContext(
            input, facts, dates, omittedFacts, classifier, setCount, bindingCount);
    if (standing != null) {
      context.beginRevision(standing.supporting());
    }
    return context;
  }
}
