package com.cireda.ledger.engine.rules;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The value of CEL's {@code Codes} and {@code Facts} types.
 *
 * @param facts in {@link IndexedFact} order, so by start time
 * @param candidates records that would be among {@code facts} under some reading of them
 * @param valueSet the one that the facts were selected from
 * @param basis what a list without facts and candidates means
 */
record FactList(
    EvaluationContext context,
    List<IndexedFact> facts,
    List<Candidate> candidates,
    ValueSet valueSet,
    Basis basis) {
  private static final Comparator<Candidate> CANDIDATE_ORDER =
      Comparator.comparing(Candidate::fact).thenComparing(Candidate::mode);

  /** In ascending precedence. */
  enum Basis {
    /** No such fact is known, which proves nothing while a needed source is behind. */
    ABSENCE,
    /** Facts are known, and their values do not match. */
    COMPARISON,
    /** In format 1, a value that could not be compared may match. */
    INDETERMINATE
  }

  boolean isEmpty() {
    return facts.isEmpty();
  }

  /** Implements {@code isEmpty()}, which decides on the facts in hand. */
  Object evaluateEmptiness() {
    List<Candidate> possible = isEmpty() ? listPossibleMembers() : List.of();
    return possible.isEmpty() ? isEmpty() : context.evaluateEmptiness(possible);
  }

  private List<Candidate> listPossibleMembers() {
    return selectItems(candidates, candidate -> candidate.mode() != Candidate.Mode.NO_VALUE);
  }

  boolean isCertainlyEmpty() {
    return facts.isEmpty() && candidates.isEmpty();
  }

  /** Returns a {@link Boolean} or one of {@link Truth}'s unknowns. */
  Object exists() {
    List<Candidate> possible = listPossibleMembers();
    if (!isEmpty()) {
      if (basis == Basis.COMPARISON) {
        // Another value may be worse than those in hand.
        context.addFindingCandidates(possible);
      }
      return true;
    }
    if (!possible.isEmpty()) {
      return context.createUnknown(possible);
    }
    return switch (basis) {
      case ABSENCE -> context.isBehind() ? Truth.SOURCE_BEHIND : false;
      case COMPARISON -> false;
      case INDETERMINATE -> Truth.INDETERMINATE;
    };
  }

  FactList withFacts(List<IndexedFact> selected) {
    return withFacts(selected, basis);
  }

  FactList withFacts(List<IndexedFact> selected, Basis selectionBasis) {
    return new FactList(context, selected, candidates, valueSet, selectionBasis);
  }

  FactList withCandidates(List<Candidate> selected) {
    return new FactList(context, facts, selected, valueSet, basis);
  }

  /** Drops duplicates, so that a chain of unions cannot double the list repeatedly. */
  FactList addCandidates(List<Candidate> added) {
    if (added.isEmpty()) {
      return this;
    }
    var merged = new TreeSet<>(CANDIDATE_ORDER);
    merged.addAll(candidates);
    merged.addAll(added);
    return withCandidates(List.copyOf(merged));
  }

  /** Marks a selection relative to {@code reference}, which each candidate there could change. */
  FactList addDependencyOn(FactList reference) {
    return reference.candidates.isEmpty()
        ? this
        : addCandidates(
            reference.candidates.stream()
                .map(candidate -> candidate.withMode(Candidate.Mode.WILDCARD))
                .toList());
  }

  FactList filter(Predicate<IndexedFact> predicate) {
    return filterFacts(predicate).filterCandidates(predicate);
  }

  /**
   * As {@link #filter}, for a {@code predicate} that depends on nothing but the fact and {@code
   * key}.
   */
  FactList filterMemoized(Supplier<Object> key, Predicate<IndexedFact> predicate) {
    return (isEmpty() ? this : withFacts(SortedFacts.selectMemoized(facts, key, predicate)))
        .filterCandidates(predicate);
  }

  /** Keeps what starts at or after {@code from} and before {@code to}. */
  FactList filterByStart(long from, long to) {
    return withFacts(
            facts.subList(SortedFacts.countBefore(facts, from), SortedFacts.countBefore(facts, to)))
        .filterCandidates(fact -> fact.start() >= from && fact.getEarliestStart() < to);
  }

  FactList filterFacts(Predicate<IndexedFact> predicate) {
    return isEmpty() ? this : withFacts(selectItems(facts, predicate));
  }

  FactList filterCandidates(Predicate<IndexedFact> predicate) {
    return candidates.isEmpty()
        ? this
        : withCandidates(
            selectItems(candidates, item -> item.isWildcard() || predicate.test(item.fact())));
  }

  FactList except(FactList other) {
    return filter(fact -> Collections.binarySearch(other.facts, fact) < 0);
  }

  FactList union(FactList other) {
    var merged = new ArrayList<>(facts);
    merged.addAll(other.except(this).facts);
    Collections.sort(merged);
    return withFacts(merged, basis.compareTo(other.basis) >= 0 ? basis : other.basis)
        .addCandidates(other.candidates);
  }

  static <T> List<T> selectItems(List<T> items, Predicate<T> predicate) {
    if (items.isEmpty()) {
      return items;
    }
    var selected = new ArrayList<T>();
    for (T item : items) {
      if (predicate.test(item)) {
        selected.add(item);
      }
    }
    return selected;
  }
}
