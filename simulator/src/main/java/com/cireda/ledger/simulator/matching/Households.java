package com.cireda.ledger.simulator.matching;

import com.cireda.ledger.simulator.population.Seeds;
import java.time.LocalDate;
import java.util.List;
import java.util.random.RandomGenerator;

/** The true people. Those with the indexes 2n and 2n + 1 are one household. */
record Households(long seed) {
  private static final LocalDate LAST_BIRTH_DATE = LocalDate.of(2008, 12, 31);
  private static final long NUMBER_COUNT = 800_000_000;

  /** Relatives sometimes present each other's numbers. */
  enum Kind {
    UNRELATED,
    SPOUSES,
    TWINS,
    PARENT_AND_CHILD
  }

  /** {@code givenNames} has the given name, and then its nicknames. */
  record Person(
      int index,
      Kind household,
      List<String> givenNames,
      String middleName,
      String familyName,
      LocalDate birthDate,
      boolean isFemale) {
    /** A bijection, in which relatives are not neighbours. */
    String formatNumber() {
      return Long.toString(100_000_000 + (index * 387_420_489L + 421_487_730) % NUMBER_COUNT);
    }
  }

  Person getPerson(int index) {
    RandomGenerator shared = Seeds.createRandom(seed, "household", index / 2);
    RandomGenerator own = Seeds.createRandom(seed, "person", index);
    double draw = shared.nextDouble();
    Kind kind =
        draw < 0.015
            ? Kind.TWINS
            : draw < 0.03 ? Kind.PARENT_AND_CHILD : draw < 0.23 ? Kind.SPOUSES : Kind.UNRELATED;
    String familyName = Names.drawFamilyName(kind == Kind.UNRELATED ? own : shared);
    LocalDate birthDate = drawBirthDate(kind == Kind.UNRELATED ? own : shared);
    boolean isSecond = index % 2 == 1;
    boolean isFemale =
        switch (kind) {
          case UNRELATED -> own.nextDouble() < 0.6;
          case SPOUSES -> isSecond;
          case TWINS -> (shared.nextDouble() < 0.35 ? shared : own).nextBoolean();
          case PARENT_AND_CHILD -> shared.nextDouble() < 0.2;
        };
    List<String> givenNames =
        Names.drawGivenNames(kind == Kind.PARENT_AND_CHILD ? shared : own, isFemale);
    if (kind == Kind.TWINS) {
      givenNames = drawTwinName(index, givenNames);
    } else if (isSecond && kind == Kind.SPOUSES) {
      birthDate = birthDate.plusDays(own.nextInt(-1500, 3000));
    } else if (isSecond && kind == Kind.PARENT_AND_CHILD) {
      birthDate = birthDate.minusDays(own.nextInt(20 * 365, 30 * 365));
    }
    String middleName = own.nextBoolean() ? Names.drawGivenNames(own, isFemale).getFirst() : "";
    return new Person(index, kind, givenNames, middleName, familyName, birthDate, isFemale);
  }

  /** Half of the twins have similar names, and none have the same. */
  private List<String> drawTwinName(int index, List<String> ordinary) {
    RandomGenerator shared = Seeds.createRandom(seed, "twins", index / 2);
    if (shared.nextBoolean()) {
      return List.of(Names.drawTwinNames(shared).get(index % 2));
    }
    if (index % 2 == 0) {
      return ordinary;
    }
    List<String> sibling = getPerson(index - 1).givenNames;
    return sibling.contains(ordinary.getFirst()) || ordinary.contains(sibling.getFirst())
        ? List.of("Secundus")
        : ordinary;
  }

  /** Seven in ten are over 65. */
  private static LocalDate drawBirthDate(RandomGenerator random) {
    return LAST_BIRTH_DATE.minusDays(
        random.nextDouble() < 0.7 ? random.nextInt(47 * 365, 75 * 365) : random.nextInt(47 * 365));
  }
}
