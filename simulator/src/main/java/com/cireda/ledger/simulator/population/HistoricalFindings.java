package com.cireda.ledger.simulator.population;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The findings of one member's years of history, which leave the profiles' conclusions intact. */
final class HistoricalFindings {
  private static final int DRUG_COUNT = 12;

  /** Older fills and results do not change the conclusion of a profile. */
  private static final int MIN_REPEAT_AGE_DAYS = 181;

  /** Lab results that repeat a test of the member's profiles. */
  private static final double REPEATED_TEST_SHARE = 0.2;

  private static final double WEIGHT_SHARE = 0.2;

  /** Older than the week that {@code heart-failure-weight} compares. */
  private static final Finding WEIGHT =
      new Finding(Concept.ofVital("29463-7", "[lb_av]"), 165, 181, 14, 14);

  /** Allopurinol, omeprazole, ferrous sulfate and montelukast, which no bundled rule reads. */
  private static final List<Finding> FURTHER_DISPENSES =
      Stream.of("197319", "198051", "310325", "200224")
          .map(code -> Finding.of(Concept.ofDispense(code), 0, 0))
          .toList();

  private final int maxAgeDays;
  private final List<Finding> repeatedTests;
  private final List<Finding> routineDispenses;
  private final List<Finding> dispenses;

  HistoricalFindings(List<Profile> profiles, int years) {
    maxAgeDays = 365 * years;
    repeatedTests = listRepeats(profiles, SourceKind.LAB);
    List<Finding> repeatedDispenses = listRepeats(profiles, SourceKind.PHARMACY);
    routineDispenses =
        Stream.concat(RoutineFindings.DISPENSES.stream(), FURTHER_DISPENSES.stream())
            .limit(Math.max(0, DRUG_COUNT - repeatedDispenses.size()))
            .toList();
    dispenses = Stream.concat(repeatedDispenses.stream(), routineDispenses.stream()).toList();
  }

  /** Lists one fill of each drug that the member takes. */
  List<Finding> listDispenses() {
    return dispenses;
  }

  /** Lists the current fills of the drugs that belong to no profile. */
  List<Finding> listCurrentFills() {
    return routineDispenses.stream().map(fill -> fill.withAgeDays(2, 20)).toList();
  }

  Finding selectFinding(SourceKind kind, RandomGenerator random) {
    Finding finding;
    if (kind == SourceKind.PHARMACY) {
      finding = dispenses.get(random.nextInt(dispenses.size()));
    } else if (kind == SourceKind.LAB
        && !repeatedTests.isEmpty()
        && random.nextDouble() < REPEATED_TEST_SHARE) {
      finding = repeatedTests.get(random.nextInt(repeatedTests.size()));
    } else if (kind == SourceKind.HOME && random.nextDouble() < WEIGHT_SHARE) {
      finding = WEIGHT;
    } else {
      finding = RoutineFindings.selectHistorical(kind, random);
    }
    return finding.withAgeDays(finding.minAgeDays(), maxAgeDays);
  }

  private List<Finding> listRepeats(List<Profile> profiles, SourceKind kind) {
    return profiles.stream()
        .flatMap(profile -> profile.findings().stream())
        .filter(finding -> finding.concept().kind() == kind)
        .map(finding ->
            finding.withAgeDays(
                Math.max(MIN_REPEAT_AGE_DAYS, finding.maxAgeDays() + 1), maxAgeDays))
        .distinct()
        .toList();
  }
}
