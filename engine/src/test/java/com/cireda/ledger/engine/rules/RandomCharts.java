package com.cireda.ledger.engine.rules;

import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.StringJoiner;

/** Random charts in which every fact matters to some bundled rule. */
final class RandomCharts {
  private static final List<String> DRUGS =
      List.of(
          "860975", "314076", "855332", "310965", "1049221", "197591", "312938", "314231", "308182",
          "312615", "198051", "197361", "0");
  private static final List<String> EVENTS =
      List.of(
          "condition sct:44054006",
          "claim icd:E11.9",
          "condition sct:88805009",
          "claim icd:N18.4",
          "claim icd:W19.XXXA",
          "claim cpt:99495",
          "claim cpt:85610",
          "claim cpt:83036",
          "encounter act:IMP",
          "allergy rx:7984",
          "allergy rx:197361",
          "allergy local:1",
          "lab local:1",
          "lab loinc:2823-3",
          "procedure sct:385763009");

  private RandomCharts() {}

  static RuleInput generateInput(Random random, int factCount) {
    var chart = new StringJoiner(";");
    chart.add(
        "born=" + formatDate(random, LocalDate.of(1948, 1, 1).plusDays(random.nextInt(15_000))));
    if (random.nextInt(4) == 0) {
      chart.add("behind=" + pickItem(random, List.of("lab", "pharmacy", "clinic", "claims")));
    }
    for (int index = 0; index < factCount; index++) {
      chart.add("r" + index + " " + generateFact(random));
    }
    return FactNotation.parseInput(chart.toString());
  }

  private static String generateFact(Random random) {
    double daysAgo = random.nextDouble(-2, pickItem(random, List.of(10, 100, 400)));
    String time =
        random.nextInt(5) == 0
            ? "@" + formatDate(random, LocalDate.of(2027, 1, 7).minusDays((long) daysAgo))
            : String.valueOf(daysAgo);
    String common =
        " " + time + " source=s" + random.nextInt(2) + (random.nextInt(15) == 0 ? " negated" : "");
    String end = random.nextBoolean() ? "" : " to=" + (daysAgo - random.nextDouble(1, 40));
    return switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          "fill rx:"
              + pickItem(random, DRUGS)
              + common
              + " supply="
              + pickItem(random, List.of(7, 30, 90));
      case 3 ->
          pickItem(random, List.of("order", "statement"))
              + " rx:"
              + pickItem(random, DRUGS)
              + common
              + end;
      case 4 -> "lab loinc:33914-3" + common + generateValue(random, 15, 70);
      case 5 -> "lab loinc:2823-3" + common + generateValue(random, 4, 6.5);
      case 6 ->
          "lab loinc:"
              + pickItem(random, List.of("4548-4", "6301-6"))
              + common
              + generateValue(random, 6, 10)
              + " unit=%";
      case 7 -> "vital loinc:29463-7" + common + generateValue(random, 80, 85) + " unit=kg";
      default -> pickItem(random, EVENTS) + common + end;
    };
  }

  private static String generateValue(Random random, double minimum, double maximum) {
    return String.format(
        Locale.ROOT,
        " value=%s%.1f",
        random.nextInt(15) == 0 ? "<" : "",
        random.nextDouble(minimum, maximum));
  }

  private static String formatDate(Random random, LocalDate date) {
    return date.toString().substring(0, random.nextInt(20) == 0 ? 7 : 10);
  }

  private static <T> T pickItem(Random random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
