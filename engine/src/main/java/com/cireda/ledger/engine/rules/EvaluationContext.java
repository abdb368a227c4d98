package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import dev.cel.runtime.CelUnknownSet;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one evaluation of one member. Every deadline passes through {@link #isBefore}, so
 * the earliest deadline that was tested is the earliest time at which any result can change.
 */
final class EvaluationContext {
  private final RuleInput input;
  private final DateReading dates;

  /** The arrival orders of the facts that this evaluation treats as absent. */
  private final Set<Long> omittedFacts;

  private final BundleFormat format;
  private final int engineVersion;

  /** The facts that may belong to any value set. */
  private final List<Candidate> unknownFacts = new ArrayList<>();

  /** What each unknown from {@link #createUnknown} rests on. */
  private final List<List<Candidate>> candidateLists = new ArrayList<>();

  private final FactIndex inputFacts;
  private final FactIndex index;
  private final @Nullable FactList[] visibleFactsBySet;
  private final @Nullable Object[] bindingValues;

  /** The bindings' values during {@link #evaluateStrictly}; null outside it. */
  private @Nullable Object @Nullable [] strictBindingValues;

  private boolean hasIgnoredCandidates;
  private boolean skipsEvidence;
  private @Nullable Set<RecordKey> standingRecords;
  private @Nullable Object age;
  private long nextChangeAt = Long.MAX_VALUE;
  private long readSetBits = SetBits.UNKNOWN_CODE;
  private Set<Fact> nonExpiringFacts = Set.of();

  // The rule being evaluated.
  private boolean isBehind;
  private Map<RecordKey, List<Fact>> retainedFacts = Map.of();
  private boolean hasError;
  private final List<Candidate> findingCandidates = new ArrayList<>();

  EvaluationContext(
      RuleInput input,
      FactIndex inputFacts,
      DateReading dates,
      Set<Long> omittedFacts,
      Classifier classifier,
      int setCount,
      int bindingCount) {
    this.input = input;
    this.inputFacts = inputFacts;
    this.dates = dates;
    this.omittedFacts = omittedFacts;
    format = classifier.format();
    engineVersion = classifier.engineVersion();
    index =
        dates.bound() == DateBound.NARROWEST
                && dates.narrowedFacts() == null
                && dates.search() == null
            ? inputFacts.getNarrowIndex()
            : inputFacts;
    visibleFactsBySet = new FactList[setCount];
    bindingValues = new Object[bindingCount];
    for (IndexedFact fact : readIndexes(source -> List.copyOf(source.getUnknownFacts()))) {
      if (!isBefore(fact.start())) {
        unknownFacts.add(fact.toCandidate());
      }
    }
  }

  private List<IndexedFact> readIndexes(Function<FactIndex, List<IndexedFact>> reader) {
    List<IndexedFact> facts = readAtBounds(reader);
    if (dates.search() != null) {
      facts = dates.search().moveFacts(facts);
    }
    return omittedFacts.isEmpty()
        ? facts
        : FactList.selectItems(facts, fact -> !omittedFacts.contains(fact.arrivalOrder()));
  }

  /** Returns the facts that {@code reader} finds, each at its bound. */
  private List<IndexedFact> readAtBounds(Function<FactIndex, List<IndexedFact>> reader) {
    LongPredicate isNarrowed = dates.narrowedFacts();
    if (isNarrowed == null) {
      return reader.apply(index);
    }
    return Stream.concat(
            reader.apply(index).stream().filter(fact -> !isNarrowed.test(fact.arrivalOrder())),
            reader.apply(index.getNarrowIndex()).stream()
                .filter(fact -> isNarrowed.test(fact.arrivalOrder())))
        .sorted()
        .toList();
  }

  int getEngineVersion() {
    return engineVersion;
  }

  boolean isEnabled(EngineFeature feature) {
    return feature.isEnabledIn(engineVersion);
  }

  /**
   * Revises, on the facts in hand, a recommendation that {@code facts} support. Must precede the
   * first rule.
   */
  void beginRevision(List<Fact> facts) {
    unknownFacts.clear();
    standingRecords = facts.stream().map(RecordKey::of).collect(Collectors.toSet());
  }

  /** Returns null unless a recommendation is being revised. */
  @Nullable Set<RecordKey> getStandingRecords() {
    return standingRecords;
  }

  /** Returns the value of {@code isEmpty()} for a list with only {@code candidates}. */
  Object evaluateEmptiness(List<Candidate> candidates) {
    hasIgnoredCandidates = true;
    // Archived readings are known to exist, so their absence is no reading of the facts in hand.
    return strictBindingValues == null
            && candidates.stream().noneMatch(item -> item.fact().isArchive())
        ? true
        : createUnknown(candidates);
  }

  /**
   * Returns the unknown that the evaluated {@code condition} would be if {@code isEmpty()} did not
   * ignore candidates, or null if its value is certain.
   */
  @Nullable CelUnknownSet evaluateStrictly(Expression condition) {
    if (!EngineFeature.UNKNOWN_CODES.isEnabledIn(engineVersion) || !hasIgnoredCandidates) {
      return null;
    }
    strictBindingValues = new Object[bindingValues.length];
    Object result = condition.evaluate(this);
    strictBindingValues = null;
    findingCandidates.clear();
    return result instanceof CelUnknownSet unknown ? unknown : null;
  }

  FactIndex getInputFacts() {
    return inputFacts;
  }

  /** A caller must also pass the next deadline that it derives from this to {@link #isBefore}. */
  long getNow() {
    return input.now();
  }

  void recordRead(long setBits) {
    readSetBits |= setBits;
  }

  /** Returns what was read since the last call. */
  long drainReadSetBits() {
    long drained = readSetBits;
    readSetBits = SetBits.UNKNOWN_CODE;
    return drained;
  }

  /** Must precede the first rule. */
  void suspendExpiry(List<Fact> facts) {
    nonExpiringFacts = Set.copyOf(facts);
  }

  boolean hasNonExpiringFacts() {
    return !nonExpiringFacts.isEmpty();
  }

  boolean isNonExpiring(IndexedFact fact) {
    return hasNonExpiringFacts() && nonExpiringFacts.contains(fact.fact());
  }

  /** Returns whether the fact that expires at {@code expiryTime} still counts. */
  boolean isUnexpired(FactTime expiryTime) {
    return isNonExpiring(expiryTime.fact()) || isBefore(expiryTime);
  }

  void beginClause(boolean isBehind) {
    this.isBehind = isBehind;
  }

  void beginRule(Map<RecordKey, List<Fact>> retainedFacts) {
    this.retainedFacts = retainedFacts;
    hasError = false;
  }

  /** Returns whether the system time is before {@code deadline}, and if so schedules it. */
  boolean isBefore(long deadline) {
    if (input.now() >= deadline) {
      return false;
    }
    nextChangeAt = Math.min(nextChangeAt, deadline);
    return true;
  }

  /** As {@link #isBefore(long)}, for a deadline that moves with a fact's partial date. */
  boolean isBefore(FactTime deadline) {
    if (dates.search() == null) {
      return isBefore(deadline.toMicros());
    }
    dates.search().recordDeadline(deadline);
    return input.now() < deadline.toMicros();
  }

  /**
   * Returns the search that this evaluation is part of, if any. A function must report to it each
   * comparison of two facts' times on which its result depends.
   */
  @Nullable DateSearch getDateSearch() {
    return dates.search();
  }

  /** Makes a finding omit its evidence, whose comparisons would only lengthen a search. */
  void skipEvidence() {
    skipsEvidence = true;
  }

  boolean skipsEvidence() {
    return skipsEvidence;
  }

  /** Returns the facts in {@code valueSet} that have started. */
  FactList getFacts(ValueSet valueSet) {
    recordRead(SetBits.ofSet(valueSet.index()));
    FactList visible = visibleFactsBySet[valueSet.index()];
    if (visible == null) {
      List<IndexedFact> facts =
          readIndexes(source -> {
            SortedFacts set = source.findSet(valueSet.index());
            return set == null ? List.of() : set.listStarted(this);
          });
      if (valueSet.index() == ValueSet.DRUGS_AND_ALLERGIES_INDEX) {
        facts = new DrugsAndAllergies(facts, this);
      }
      List<Candidate> candidates =
          FactList.selectItems(unknownFacts, item -> item.fact().mayBelongTo(valueSet));
      // In format 1, a set without facts passes no units on to a union.
      boolean hasUnits = index.findSet(valueSet.index()) != null || format.usesTerminology();
      visible =
          new FactList(
              this,
              facts,
              candidates,
              hasUnits ? valueSet : ValueSet.ALL_DRUGS_AND_ALLERGIES,
              FactList.Basis.ABSENCE);
      visibleFactsBySet[valueSet.index()] = visible;
    }
    return visible;
  }

  /** Returns an unknown from which {@link #listCandidates} recovers {@code candidates}. */
  CelUnknownSet createUnknown(List<Candidate> candidates) {
    candidateLists.add(candidates);
    return Truth.ofCandidateList(candidateLists.size() - 1);
  }

  List<Candidate> listCandidates(CelUnknownSet unknown) {
    return Truth.listCandidateListIndexes(unknown)
        .sorted()
        .mapToObj(candidateLists::get)
        .flatMap(List::stream)
        .toList();
  }

  /** Records candidates that could change the finding if the current clause fires. */
  void addFindingCandidates(List<Candidate> candidates) {
    if (!candidates.isEmpty()) {
      findingCandidates.addAll(candidates);
    }
  }

  List<Candidate> drainFindingCandidates() {
    List<Candidate> drained = List.copyOf(findingCandidates);
    findingCandidates.clear();
    return drained;
  }

  BundleFormat getFormat() {
    return format;
  }

  boolean hasUnknownCode() {
    return !unknownFacts.isEmpty();
  }

  Object getValue(Variable.Binding binding) {
    @Nullable Object[] values = strictBindingValues == null ? bindingValues : strictBindingValues;
    Object value = values[binding.index()];
    if (value == null) {
      value = binding.expression().evaluate(this);
      values[binding.index()] = value;
    }
    return value;
  }

  /** Returns the age in years as a {@link Long}, or an unknown without a birth date. */
  Object getAge() {
    if (age == null) {
      String birthDate = input.demographics().getBirthDate();
      age =
          birthDate.isEmpty()
              ? Truth.INDETERMINATE
              : computeAge(dates.bound().resolveStart(birthDate));
    }
    return age;
  }

  /** Returns whether {@code fill} counts although its supply may have run out. */
  boolean isRetainedFill(IndexedFact fill) {
    List<Fact> cited =
        retainedFacts.isEmpty() ? null : retainedFacts.get(RecordKey.of(fill.fact()));
    // A correction takes the cited fact's position; another variant of its revision does not.
    return cited != null
        && (fill.fact().getRevision() > cited.getLast().getRevision()
            || cited.contains(fill.fact()));
  }

  void recordError() {
    hasError = true;
  }

  boolean hasError() {
    return hasError;
  }

  boolean isBehind() {
    return isBehind;
  }

  boolean hasFill() {
    return index.hasFill();
  }

  boolean hasImpreciseDate() {
    return index.hasImpreciseDate() || DateBound.isImprecise(input.demographics().getBirthDate());
  }

  long getNextChangeAt() {
    return nextChangeAt;
  }

  private long computeAge(LocalDate birthDate) {
    var today = LocalDate.ofEpochDay(Math.floorDiv(input.now(), TimeFilters.DAY_MICROS));
    long years = ChronoUnit.YEARS.between(birthDate, today);
    // Counted from the first of the month, so that 29 February becomes 1 March in a common year.
    long nextBirthday =
        birthDate.withDayOfMonth(1).plusYears(years + 1).toEpochDay()
            + birthDate.getDayOfMonth()
            - 1;
    // Years before the birth date round toward zero, so they do not change on birthdays.
    long nextChangeDay = years < 0 ? today.toEpochDay() + 1 : nextBirthday;
    nextChangeAt = Math.min(nextChangeAt, nextChangeDay * TimeFilters.DAY_MICROS);
    return years;
  }
}
