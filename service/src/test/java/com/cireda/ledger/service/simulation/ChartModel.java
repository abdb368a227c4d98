package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Fact;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The chart of docs/visits.md, by comparing each effective fact with every other. Has no limits.
 */
record ChartModel(RuleBundle rules, long time) {
  private static final long YEAR = 365 * FactNotation.DAY;
  private static final long MONTH = 30 * FactNotation.DAY;

  void checkChart(ChartSummary actual, List<Fact> effective, Set<ChartSection> sections) {
    for (ChartSection section : sections) {
      Collection<List<Fact>> groups =
          effective.stream()
              .filter(fact -> getSection(fact) == section)
              .collect(Collectors.groupingBy(this::getGroup))
              .values();
      Map<Integer, Set<Fact>> shown =
          actual.sections().get(section).items().stream()
              .collect(
                  Collectors.groupingBy(
                      ChartSummary.Item::group,
                      Collectors.mapping(ChartModel::parseItem, Collectors.toSet())));
      assertThat(shown.values())
          .as("the groups of %s", section)
          .containsExactlyInAnyOrderElementsOf(
              groups.stream()
                  .map(this::selectShown)
                  .filter(group -> !group.isEmpty())
                  .map(ChartModel::removeUnsentFields)
                  .toList());
    }
  }

  private static Set<Fact> removeUnsentFields(Set<Fact> facts) {
    return facts.stream()
        .map(fact -> parseItem(new ChartSummary.Item(fact, 0, false)))
        .collect(Collectors.toSet());
  }

  static Fact parseItem(ChartSummary.Item item) {
    return item.decodeFact().toBuilder().clearCodeName().build();
  }

  private Set<Fact> selectShown(List<Fact> group) {
    List<Fact> current =
        selectNewest(
            group, fact -> (isMeasurement(fact) || !fact.getNegated()) && time < getEnd(fact));
    if (current.isEmpty() || isMeasurement(current.getFirst())) {
      return Set.copyOf(current);
    }
    var shown = new HashSet<>(current);
    selectNewest(group, this::isNegation).stream()
        .filter(negation ->
            current.stream()
                .anyMatch(
                    fact -> Math.min(getTime(fact), fact.getSystemTime()) <= getLastTime(negation)))
        .forEach(shown::add);
    if (current.stream().noneMatch(ChartModel::isFill)) {
      shown.addAll(selectNewest(group, this::isExpiredFill));
    }
    return shown;
  }

  private List<Fact> selectNewest(List<Fact> group, Predicate<Fact> filter) {
    List<Fact> facts = group.stream().filter(filter).toList();
    return facts.stream()
        .filter(fact ->
            facts.stream().filter(other -> hides(other, fact)).count()
                < (isMeasurement(fact) ? 3 : 1))
        .toList();
  }

  private boolean hides(Fact newer, Fact older) {
    return getTime(newer) > getLastTime(older)
        && (getTime(newer) > time) == (getTime(older) > time)
        && (!isMeasurement(older) || describeValue(newer).equals(describeValue(older)))
        && (isMeasurement(older)
            || isExpiredFill(older)
            || getContent(newer).equals(getContent(older)));
  }

  private static String describeValue(Fact result) {
    boolean isStated = !result.getNegated() && !result.getQualifiersList().contains("pending");
    return isStated && result.hasValue()
        ? "number"
        : isStated && !result.getValueText().isEmpty() ? "text" : "none";
  }

  private static List<Object> getContent(Fact fact) {
    return List.of(
        fact.getSourceId(),
        fact.getType(),
        fact.getCode(),
        fact.getDisplay().toLowerCase(Locale.ROOT),
        Set.copyOf(fact.getOtherCodingsList()),
        fact.getValueText(),
        Set.copyOf(fact.getQualifiersList()),
        fact.getDirections());
  }

  private boolean isNegation(Fact fact) {
    return fact.getNegated() || hasStopped(fact);
  }

  private boolean hasStopped(Fact fact) {
    return !fact.getNegated()
        && getSection(fact) == ChartSection.MEDICATIONS
        && time >= getEnd(fact)
        && fact.hasValidTo()
        && fact.getQualifiersList().contains("stopped");
  }

  private boolean isExpiredFill(Fact fact) {
    return isFill(fact) && time >= getEnd(fact) && !isNegation(fact);
  }

  private long getTime(Fact fact) {
    return hasStopped(fact) ? fact.getValidTo() : fact.getValidFrom();
  }

  private long getLastTime(Fact fact) {
    return hasStopped(fact) ? fact.getValidTo() : getLastStart(fact);
  }

  private static long getLastStart(Fact fact) {
    String date = fact.getValidFromDate();
    if (date.isEmpty()) {
      return fact.getValidFrom();
    }
    Fact period = FactNotation.parseFact("r lab a:b @" + date + " to=@" + date);
    return fact.getValidFrom() + period.getValidTo() - period.getValidFrom() - 1;
  }

  /** No generated fill states its supply by its end. */
  private static long getEnd(Fact fact) {
    long start = fact.getValidFromDate().length() == 10 ? fact.getValidFrom() : getLastStart(fact);
    if (isFill(fact)) {
      long graceEnd =
          start + (fact.hasDaysSupply() ? fact.getDaysSupply() : 100) * FactNotation.DAY + MONTH;
      return fact.hasValidTo() && fact.getQualifiersList().contains("stopped")
          ? Math.min(graceEnd, fact.getValidTo())
          : graceEnd;
    }
    if (isMeasurement(fact)
        || fact.getType() == Fact.Type.CLAIM
        || (!fact.hasValidTo() && fact.getQualifiersList().equals(List.of("encounterDiagnosis")))) {
      return start + YEAR;
    }
    return fact.hasValidTo() ? fact.getValidTo() : Long.MAX_VALUE;
  }

  private Object getGroup(Fact fact) {
    ChartSection section = getSection(fact);
    List<Integer> ingredients =
        section == ChartSection.MEDICATIONS || section == ChartSection.ALLERGIES
            ? rules.listIngredients(fact)
            : List.of();
    return ingredients.isEmpty()
        ? Stream.concat(
                Stream.of(List.of(fact.getSystem(), fact.getCode())),
                fact.getOtherCodingsList().stream()
                    .map(other -> List.of(other.getSystem(), other.getCode())))
            .filter(code -> Code.isStandardSystem(code.getFirst()))
            .findFirst()
            .orElse(List.of(fact.getSystem(), fact.getCode(), fact.getDisplay()))
        : Set.copyOf(ingredients);
  }

  /** Every generated claim has a diagnosis. */
  private static ChartSection getSection(Fact fact) {
    return Stream.of(ChartSection.values())
        .filter(section -> section.listFactTypes().contains(fact.getType()))
        .findAny()
        .orElse(null);
  }

  private static boolean isFill(Fact fact) {
    return fact.getType() == Fact.Type.MEDICATION_DISPENSE;
  }

  private static boolean isMeasurement(Fact fact) {
    return fact.getType() == Fact.Type.LAB || fact.getType() == Fact.Type.VITAL;
  }
}
