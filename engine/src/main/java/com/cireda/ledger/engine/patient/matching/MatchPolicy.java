package com.cireda.ledger.engine.patient.matching;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.DemographicMatch.Agreement;
import com.cireda.ledger.model.MatchGrade;

/**
 * Grades a {@link Comparison}. Flags and candidates are derived on reading, so a change in this
 * package takes a new policy version and a new engine version.
 */
public final class MatchPolicy {
  public static final int LATEST_VERSION = 2;

  private static final int MAX_POINTS = 110;
  private static final int MIN_PROBABLE_POINTS = 55;
  private static final int MIN_POSSIBLE_POINTS = 40;

  private MatchPolicy() {}

  public static int getVersion(int engineVersion) {
    return EngineFeature.MATCH_POLICY_2.isEnabledIn(engineVersion) ? 2 : 1;
  }

  public static MatchGrade gradeComparison(Comparison comparison, int policyVersion) {
    if (!isCandidate(comparison)) {
      return MatchGrade.UNMATCHED;
    }
    return countPoints(comparison) >= MIN_PROBABLE_POINTS
            || (policyVersion >= 2 && isRarelyCoincidence(comparison))
        ? MatchGrade.PROBABLE
        : MatchGrade.POSSIBLE;
  }

  /** Returns whether the pair is at least possible, which all versions agree on. */
  public static boolean isCandidate(Comparison comparison) {
    return countPoints(comparison) >= MIN_POSSIBLE_POINTS;
  }

  /** Most such pairs are one person (journal/bugs/RD10-possible-patient-flags-nobody.md). */
  private static boolean isRarelyCoincidence(Comparison comparison) {
    return switch (comparison.birthDate()) {
      case SAME, SWAPPED -> comparison.name().isAtLeast(NameAgreement.VARIANT);
      default -> comparison.name() == NameAgreement.SAME && !comparison.sameIdTypes().isEmpty();
    };
  }

  /** Returns at most 100, which is the agreement of name, birth date and a strong identifier. */
  public static int computeScore(Comparison comparison) {
    return 100 * countPoints(comparison) / MAX_POINTS;
  }

  /** Returns whether the two may be linked, provided that nobody else has their number. */
  public static boolean permitsLink(Comparison comparison) {
    return !comparison.sameIdTypes().isEmpty()
        && comparison.birthDate() == DateAgreement.SAME
        && comparison.sex() != Agreement.DIFFERENT
        && switch (comparison.name()) {
          case SAME, VARIANT, OTHER_FAMILY_NAME, UNKNOWN ->
              comparison.isNameExact() || !suggestsTwin(comparison);
          case SIMILAR, DIFFERENT -> false;
        };
  }

  /** Returns whether a twin, who need not be a member, may have presented the number. */
  private static boolean suggestsTwin(Comparison comparison) {
    return comparison.isMultipleBirth() || !comparison.differentIdTypes().isEmpty();
  }

  /** Returns whether two holders of one number are more likely relatives than one person. */
  public static boolean indicatesTwoPeople(Comparison comparison) {
    return comparison.name() == NameAgreement.DIFFERENT
        || comparison.birthDate() == DateAgreement.DIFFERENT
        || (comparison.sex() == Agreement.DIFFERENT && comparison.name() != NameAgreement.SAME);
  }

  private static int countPoints(Comparison comparison) {
    int namePoints =
        switch (comparison.name()) {
          case SAME -> 35;
          case VARIANT -> 30;
          case SIMILAR -> 25;
          case OTHER_FAMILY_NAME -> 10;
          case UNKNOWN -> 0;
          case DIFFERENT -> -15;
        };
    int datePoints =
        switch (comparison.birthDate()) {
          case SAME -> 30;
          case SWAPPED -> 22;
          case MISTYPED, PARTIAL -> 12;
          case UNKNOWN -> 0;
          case DIFFERENT -> -30;
        };
    int conflictPoints = comparison.differentIdTypes().isEmpty() ? 0 : -10;
    return namePoints
        + datePoints
        + (comparison.sameIdTypes().isEmpty() ? conflictPoints : 45)
        + (comparison.sex() == Agreement.DIFFERENT ? -10 : 0);
  }
}
