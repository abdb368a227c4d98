package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Fact;
import com.google.common.base.Splitter;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;

/**
 * A named set of codes.
 *
 * @param index unique in the bundle, counted from zero
 * @param ingredients RxCUIs; every product that contains one is in the set
 * @param units the units in which results with these codes can be compared
 * @param possibleValues a result outside this range is a placeholder or, if unclassified, another
 *     test
 * @param displayFilter selects the displays with which an unlisted code may belong to the set
 */
record ValueSet(
    int index,
    SortedSet<Pattern> patterns,
    List<Integer> ingredients,
    List<Unit> units,
    Interval possibleValues,
    DisplayFilter displayFilter) {
  /** The predefined set of every medication and allergy fact, whatever its code. */
  static final String DRUGS_AND_ALLERGIES = "drugsAndAllergies";

  static final int DRUGS_AND_ALLERGIES_INDEX = 0;

  static final ValueSet ALL_DRUGS_AND_ALLERGIES =
      new ValueSet(
          DRUGS_AND_ALLERGIES_INDEX,
          Collections.emptySortedSet(),
          List.of(),
          List.of(),
          new Interval(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY),
          DisplayFilter.NONE);

  /**
   * Passes a display with one of {@code keywords}, one of any {@code required}, and none of {@code
   * excluded}.
   */
  record DisplayFilter(Keywords keywords, Keywords required, Keywords excluded) {
    static final DisplayFilter NONE =
        new DisplayFilter(Keywords.NONE, Keywords.NONE, Keywords.NONE);

    private static final Splitter CLAUSE_SPLITTER =
        Splitter.onPattern(
            "(?i)\\b(and|or|with|after|following|complicat\\w+|(due|secondary) to|caused by)\\b|[;&+]");

    /**
     * Returns whether {@code display} names several concepts, of which one has a keyword and no
     * exclusion, as "diabetes mellitus and insipidus" does.
     */
    boolean matchesClause(String display) {
      String text = display.substring(0, Math.min(display.length(), Keywords.MAX_TEXT_LENGTH));
      String words = Keywords.normalizeText(text);
      return keywords.matchesText(words)
          && (required.isEmpty() || required.matchesText(words))
          && CLAUSE_SPLITTER.splitToStream(text).anyMatch(this::matchesListItem);
    }

    /** An item without a keyword qualifies the others, as in "diabetes, gestational". */
    private boolean matchesListItem(String clause) {
      List<String> items =
          Splitter.on(',').splitToStream(clause).map(Keywords::normalizeText).toList();
      return items.stream()
              .anyMatch(item -> keywords.matchesText(item) && !excluded.matchesText(item))
          && items.stream()
              .noneMatch(item -> !keywords.matchesText(item) && excluded.matchesText(item));
    }
  }

  /** A code without its dots, or a prefix of such codes. */
  record Pattern(String system, String code, boolean isPrefix) implements Comparable<Pattern> {
    @Override
    public int compareTo(Pattern other) {
      int order = system.compareTo(other.system);
      order = order != 0 ? order : code.compareTo(other.code);
      return order != 0 ? order : Boolean.compare(isPrefix, other.isPrefix);
    }
  }

  /**
   * A value in this unit is compared as {@code value * factor + offset}.
   *
   * @param isDistinctive whether a result in this unit is unclassified if no value set has its code
   */
  record Unit(String name, double factor, double offset, boolean isDistinctive) {}

  /**
   * Returns whether a fact of {@code type} with an unclassified code may belong to the set. The
   * listed systems tell what the set is about; SNOMED CT alone does not.
   */
  boolean mayContain(Fact.Type type) {
    return switch (type) {
      case CONDITION -> listsSystem(Code.ICD_10) || hasAmbiguousDomain();
      case CLAIM -> listsSystem(Code.ICD_10) || listsSystem(Code.CPT) || hasAmbiguousDomain();
      case PROCEDURE -> listsSystem(Code.CPT) || hasAmbiguousDomain();
      case ENCOUNTER -> listsSystem(Code.ACT_CODE) || hasAmbiguousDomain();
      default -> true;
    };
  }

  /** Returns whether a fact's normalized displays or unit suggest the concept of this set. */
  boolean isSuggestedBy(String displays, String unitName) {
    boolean hasKeyword =
        displayFilter.keywords().matchesText(displays)
            && (displayFilter.required().isEmpty()
                || displayFilter.required().matchesText(displays));
    return (hasKeyword || hasDistinctiveUnit(unitName))
        && !displayFilter.excluded().matchesText(displays);
  }

  boolean hasDistinctiveUnit(String unitName) {
    Unit unit = Units.findUnit(units, unitName);
    return unit != null && unit.isDistinctive();
  }

  /** Returns everything but the index, for comparison with another bundle's set. */
  List<Object> listContents() {
    return List.of(patterns, units, possibleValues, displayFilter);
  }

  boolean listsDiagnoses() {
    return listsSystem(Code.ICD_10);
  }

  private boolean hasAmbiguousDomain() {
    return listsSystem(Code.SNOMED)
        && Stream.of(Code.ICD_10, Code.CPT, Code.ACT_CODE).noneMatch(this::listsSystem);
  }

  private boolean listsSystem(String system) {
    SortedSet<Pattern> tail = patterns.tailSet(new Pattern(system, "", false));
    return !tail.isEmpty() && tail.first().system().equals(system);
  }

  static boolean isDrugOrAllergy(Fact fact) {
    return IndexedFact.isMedication(fact.getType()) || fact.getType() == Fact.Type.ALLERGY;
  }

  static String normalizeCode(String code) {
    return code.replace(".", "");
  }
}
