package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.UnknownRecords;
import dev.cel.runtime.CelUnknownSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A rule that fires when any of its clauses does.
 *
 * @param line of the rule's version in the bundle's source
 * @param logic all that decides an outcome apart from {@code valueSets}, for comparison with
 *     another bundle's rule
 * @param findings in order of precedence; the last applies when no other does
 * @param clauses one for each {@code forEach} item
 */
record CompiledRule(
    Rule rule,
    int line,
    Logic logic,
    List<ValueSet> valueSets,
    List<Finding> findings,
    List<Clause> clauses) {
  private static final RuleOutcome CLEAR = new RuleOutcome.Clear();
  private static final RuleOutcome INDETERMINATE = new RuleOutcome.Unknown(true, List.of());

  /** A quarantined record has no time, and may be the newest. */
  private static final Comparator<IndexedFact> NEWEST_FIRST =
      Comparator.comparing(IndexedFact::isMarker).thenComparing(fact -> fact).reversed();

  record Finding(Severity severity, String summary) {}

  /** {@code findingConditions} has an item for every finding but the last. */
  record Clause(
      Expression condition,
      List<Expression> findingConditions,
      List<Expression> supporting,
      List<Expression> contradicting) {}

  /** {@code terms} are the format and the sources of the expressions. */
  record Logic(Set<Source.Kind> neededKinds, List<Finding> findings, List<Object> terms) {}

  /** Returns whether {@code fact} is or may be in one of the rule's value sets. */
  boolean mayRead(IndexedFact fact) {
    return valueSets.stream().anyMatch(set -> mayContain(set, fact));
  }

  /** Returns whether an evaluation of this rule that read {@code readSetBits} read {@code fact}. */
  boolean hasRead(IndexedFact fact, long readSetBits) {
    return (SetBits.ofFact(fact.fact(), fact.classification()) & readSetBits) != 0
        && valueSets.stream()
            .anyMatch(
                set -> (SetBits.ofSet(set.index()) & readSetBits) != 0 && mayContain(set, fact));
  }

  private static boolean mayContain(ValueSet set, IndexedFact fact) {
    return fact.classification().sets().get(set.index())
        || (set.index() == ValueSet.DRUGS_AND_ALLERGIES_INDEX
            && ValueSet.isDrugOrAllergy(fact.fact()))
        || (fact.hasUnknownCode() && fact.mayBelongTo(set));
  }

  boolean hasSameDefinition(CompiledRule other, boolean comparesValueSets) {
    return logic.equals(other.logic)
        && (!comparesValueSets || listSetContents().equals(other.listSetContents()));
  }

  private List<List<Object>> listSetContents() {
    return valueSets.stream().map(ValueSet::listContents).toList();
  }

  RuleOutcome evaluate(RuleInput input, EvaluationContext context) {
    context.beginRule(readRetainedFacts(input, context));
    List<Clause> firedClauses = List.of();
    boolean isUnknown = false;
    boolean isIndeterminate = false;
    var candidates = new ArrayList<Candidate>();
    for (Clause clause : clauses) {
      context.beginClause(isBehind(input) && !isStanding(clause, context));
      Object result = clause.condition.evaluate(context);
      List<Candidate> findingCandidates = context.drainFindingCandidates();
      if (result instanceof CelUnknownSet cause) {
        isUnknown = true;
        if (Truth.isIndeterminate(cause)) {
          isIndeterminate = true;
          candidates.addAll(context.listCandidates(cause));
        }
      } else if (result.equals(true)) {
        firedClauses = firedClauses.isEmpty() ? new ArrayList<>() : firedClauses;
        firedClauses.add(clause);
        candidates.addAll(findingCandidates);
        addIgnoredCandidates(clause.condition, context, candidates);
      }
    }
    RuleOutcome outcome = CLEAR;
    if (!firedClauses.isEmpty()) {
      outcome = describeFinding(firedClauses, candidates, context);
    } else if (isUnknown) {
      outcome = new RuleOutcome.Unknown(isIndeterminate, listRecords(candidates));
    }
    return context.hasError() ? INDETERMINATE : outcome;
  }

  /**
   * Returns whether {@code clause} supports the recommendation that is being revised. Only such a
   * clause has established its absences; another must not conclude one from a late source.
   */
  private boolean isStanding(Clause clause, EvaluationContext context) {
    Set<RecordKey> records = context.getStandingRecords();
    return records != null
        && (clauses.size() == 1
            || isEstablished(clause, fact -> records.contains(RecordKey.of(fact.fact())), context));
  }

  /**
   * Returns whether the cited facts show that {@code clause} has fired. They do not if another
   * clause accounts for them all, unless this one adds nothing to the support of that.
   */
  private boolean isEstablished(
      Clause clause, Predicate<IndexedFact> isCited, EvaluationContext context) {
    if (!context.isEnabled(EngineFeature.ESTABLISHED_SUPPORT)) {
      return streamFacts(clause.supporting, context).anyMatch(isCited);
    }
    List<IndexedFact> support = streamFacts(clause.supporting, context).toList();
    List<IndexedFact> cited = FactList.selectItems(support, isCited);
    return !cited.isEmpty()
        && clauses.stream()
            .map(other -> new TreeSet<>(streamFacts(other.supporting, context).toList()))
            .noneMatch(other -> other.containsAll(cited) && !other.containsAll(support));
  }

  private static void addIgnoredCandidates(
      Expression condition, EvaluationContext context, List<Candidate> candidates) {
    CelUnknownSet unknown = context.evaluateStrictly(condition);
    if (unknown != null) {
      candidates.addAll(context.listCandidates(unknown));
    }
  }

  /**
   * Returns {@code standing} without replaced contradicting facts and with new evidence, or clear
   * if a supporting fact was replaced. Its supporting facts must be non-expiring in {@code
   * context}.
   */
  RuleOutcome updateEvidence(RuleOutcome.Fires standing, EvaluationContext context) {
    var effective = new HashSet<>(context.getInputFacts());
    if (!effective.containsAll(standing.supporting()) || hasReclassifiedSupport(context)) {
      return CLEAR;
    }
    List<Clause> standingClauses =
        clauses.stream()
            .filter(clause -> isEstablished(clause, context::isNonExpiring, context))
            .toList();
    var supporting = new ArrayList<>(standing.supporting());
    Set<RecordKey> supportingKeys =
        supporting.stream().map(RecordKey::of).collect(Collectors.toCollection(HashSet::new));
    var contradicting = new LinkedHashSet<>(standing.contradicting());
    contradicting.retainAll(effective);
    if (context.isEnabled(EngineFeature.UPDATED_STANDING_EVIDENCE)) {
      for (Clause clause : standingClauses) {
        for (Fact fact : streamFacts(clause.supporting, context).map(IndexedFact::fact).toList()) {
          if (!contradicting.contains(fact) && supportingKeys.add(RecordKey.of(fact))) {
            supporting.add(fact);
          }
        }
      }
    }
    var added =
        new LinkedHashSet<>(
            FactList.selectItems(
                context.getInputFacts(), fact -> supportingKeys.contains(RecordKey.of(fact))));
    for (Clause clause : standingClauses) {
      streamFacts(clause.contradicting, context).forEach(fact -> added.add(fact.fact()));
    }
    supporting.forEach(added::remove);
    contradicting.addAll(added);
    return new RuleOutcome.Fires(
        standing.severity(), standing.summary(), supporting, List.copyOf(contradicting), List.of());
  }

  /** Whether a change of terminology has taken a supporting fact out of this rule's value sets. */
  private boolean hasReclassifiedSupport(EvaluationContext context) {
    return context.isEnabled(EngineFeature.ESTABLISHED_SUPPORT)
        && context.getInputFacts().getIndexedFacts().stream()
            .anyMatch(fact -> context.isNonExpiring(fact) && !mayRead(fact));
  }

  private static Stream<IndexedFact> streamFacts(
      List<Expression> expressions, EvaluationContext context) {
    return expressions.stream().flatMap(expression -> evaluateFacts(expression, context).stream());
  }

  private static List<UnknownRecords.Item> listRecords(List<Candidate> candidates) {
    if (candidates.isEmpty()) {
      return List.of();
    }
    var records = new TreeMap<IndexedFact, UnknownRecords.Item>(NEWEST_FIRST);
    for (Candidate candidate : candidates) {
      UnknownRecords.Item.Reason reason = candidate.reason();
      if (reason != null) {
        records.computeIfAbsent(
            candidate.fact(),
            fact ->
                UnknownRecords.Item.newBuilder().setReason(reason).setFact(fact.fact()).build());
      }
    }
    return List.copyOf(records.values());
  }

  private RuleOutcome describeFinding(
      List<Clause> firedClauses, List<Candidate> candidates, EvaluationContext context) {
    int findingIndex = findings.size() - 1;
    int firstUnknownIndex = findingIndex;
    var evidence = new Evidence(context.getInputFacts());
    for (Clause clause : firedClauses) {
      for (int index = 0; index < findingIndex; index++) {
        Object result = clause.findingConditions.get(index).evaluate(context);
        if (result.equals(true)) {
          findingIndex = index;
        } else if (result instanceof CelUnknownSet cause
            && context.isEnabled(EngineFeature.ESTABLISHED_SUPPORT)) {
          List<Candidate> causes = context.listCandidates(cause);
          candidates.addAll(causes);
          if (listRecords(causes).isEmpty()) {
            firstUnknownIndex = Math.min(firstUnknownIndex, index);
          }
        }
        addIgnoredCandidates(clause.findingConditions.get(index), context, candidates);
      }
      if (!context.skipsEvidence()) {
        clause.supporting.forEach(item -> evidence.addSupporting(evaluateFacts(item, context)));
        clause.contradicting.forEach(
            item -> evidence.addContradicting(evaluateFacts(item, context)));
      }
    }
    Finding finding = findings.get(findingIndex);
    return new RuleOutcome.Fires(
        finding.severity,
        finding.summary,
        evidence.getSupporting(),
        evidence.getContradicting(),
        listRecords(candidates),
        /* indeterminate= */ firstUnknownIndex < findingIndex);
  }

  private static List<IndexedFact> evaluateFacts(Expression expression, EvaluationContext context) {
    return expression.evaluate(context) instanceof FactList list ? list.facts() : List.of();
  }

  private boolean isBehind(RuleInput input) {
    for (Source.Kind kind : rule.neededKinds()) {
      if (input.behindKinds().contains(kind)) {
        return true;
      }
    }
    return false;
  }

  /** Reads outside CEL, which would turn one replica's storage failure into an outcome. */
  private Map<RecordKey, List<Fact>> readRetainedFacts(RuleInput input, EvaluationContext context) {
    List<Fact> facts = context.hasFill() ? input.retainedEvidence().apply(rule.id()) : List.of();
    return facts.isEmpty()
        ? Map.of()
        : facts.stream().collect(Collectors.groupingBy(RecordKey::of));
  }
}
