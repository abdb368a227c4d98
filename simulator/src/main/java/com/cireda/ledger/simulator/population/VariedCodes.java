package com.cireda.ledger.simulator.population;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Replaces the standard population's few codes with thousands, skewed, and adds display texts. */
final class VariedCodes {
  /** A range of early LOINC numbers, in which no bundled rule reads a test. */
  private static final int FIRST_LOINC_NUMBER = 9000;

  private static final int LOINC_COUNT = 3000;
  private static final Set<String> ROUTINE_TESTS = RoutineFindings.listUnreadTestCodes();

  private VariedCodes() {}

  /** A member always gets the same product for one drug, as refills do. */
  static Concept varyConcept(Concept concept, long memberSeed, RandomGenerator random) {
    if (concept.type().startsWith("medication")) {
      List<DrugProducts.Product> products = DrugProducts.listSubstitutes(concept.code());
      DrugProducts.Product product =
          products.get(
              drawRank(products.size(), Seeds.createRandom(memberSeed, concept.code(), 0)));
      return concept.withCoding(product.code(), product.name());
    }
    String code =
        ROUTINE_TESTS.contains(concept.code())
            ? formatLoinc(FIRST_LOINC_NUMBER + drawRank(LOINC_COUNT, random))
            : concept.code();
    return concept.withCoding(
        code,
        "Synthetic "
            + concept.type()
            + " "
            + code
            + " "
            + Seeds.formatRecordId("term ", code.hashCode()));
  }

  /** Draws from 0 to {@code count} - 1 with a probability proportional to 1 / rank. */
  private static int drawRank(int count, RandomGenerator random) {
    return Math.min(count, (int) StrictMath.pow(count + 1, random.nextDouble())) - 1;
  }

  /** Appends the Luhn check digit. */
  static String formatLoinc(int number) {
    int sum = 0;
    for (int rest = number, factor = 2; rest > 0; rest /= 10, factor = 3 - factor) {
      int product = rest % 10 * factor;
      sum += product / 10 + product % 10;
    }
    return number + "-" + Math.floorMod(-sum, 10);
  }
}
