package com.cireda.ledger.simulator.matching;

import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.simulator.matching.Households.Kind;
import com.cireda.ledger.simulator.matching.Households.Person;
import com.cireda.ledger.simulator.population.Seeds;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A roster of about {@code memberCount} people, and a feed of about {@code patientCount} with
 * errors. A person's ids in both end in their index, which is the truth.
 */
public record MatchPopulation(long seed, int memberCount, int patientCount) {
  private static final String MEMBER_PREFIX = "person-";
  private static final String PATIENT_PREFIX = "patient-";
  private static final double MEMBER_SHARE = 0.85;

  public MatchPopulation {
    if (patientCount > memberCount) {
      throw new IllegalArgumentException("patientCount must not exceed memberCount");
    }
  }

  int countPeople() {
    return (int) (memberCount / MEMBER_SHARE);
  }

  static String formatMemberId(int index) {
    return MEMBER_PREFIX + index;
  }

  static String formatPatientId(int index) {
    return PATIENT_PREFIX + index;
  }

  static int parseIndex(String patientId) {
    return Integer.parseInt(patientId.substring(PATIENT_PREFIX.length()));
  }

  boolean isMember(int index) {
    return Seeds.createRandom(seed, "isMember", index).nextDouble() < MEMBER_SHARE;
  }

  IntStream streamMembers() {
    return IntStream.range(0, countPeople()).filter(this::isMember);
  }

  IntStream streamPatients() {
    return IntStream.range(0, countPeople()).filter(this::isPatient);
  }

  private boolean isPatient(int index) {
    return index < countPeople()
        && Seeds.createRandom(seed, "isPatient", index).nextInt(countPeople()) < patientCount;
  }

  /** Returns whether the patient and the member have the person's own number and birth date. */
  boolean isIntact(int index) {
    PatientStatement patient = getPatient(index);
    Member member = getMember(index);
    String number = getNumber(index);
    return number.equals(patient.socialSecurityNumber())
        && number.equals(member.socialSecurityNumber())
        && member.birthDate().equals(patient.birthDate());
  }

  /** Returns whether a relative presents the person's number, in the roster or the feed. */
  boolean isNumberShared(int index) {
    String number = getNumber(index);
    int relative = index ^ 1;
    return (isPatient(relative) && number.equals(getPatient(relative).socialSecurityNumber()))
        || (isMember(relative) && number.equals(getMember(relative).socialSecurityNumber()));
  }

  /** Nine in ten have a number. One wife in a hundred has her husband's. */
  Member getMember(int index) {
    Person person = new Households(seed).getPerson(index);
    RandomGenerator random = Seeds.createRandom(seed, "roster", index);
    boolean hasSpouseNumber =
        person.household() == Kind.SPOUSES && person.isFemale() && random.nextDouble() < 0.01;
    return new Member(
        formatMemberId(index),
        formatName(index, person.givenNames().getFirst(), person.middleName(), person.familyName()),
        person.birthDate().toString(),
        formatSex(person.isFemale()),
        null,
        List.of(),
        null,
        random.nextDouble() < 0.9 ? getNumber(hasSpouseNumber ? index ^ 1 : index) : null);
  }

  PatientStatement getPatient(int index) {
    Person person = new Households(seed).getPerson(index);
    RandomGenerator random = Seeds.createRandom(seed, "feed", index);
    String name = drawName(random, person);
    String birthDate = drawBirthDate(random, person.birthDate());
    String sex =
        random.nextDouble() < 0.05
            ? null
            : formatSex(person.isFemale() ^ (random.nextDouble() < 0.002));
    String number = drawNumber(random, person);
    return new PatientStatement(
        formatPatientId(index),
        null,
        null,
        null,
        name,
        birthDate,
        sex,
        null,
        null,
        null,
        null,
        number);
  }

  private String drawName(RandomGenerator random, Person person) {
    List<String> givenNames = person.givenNames();
    String given =
        givenNames.size() > 1 && random.nextDouble() < 0.1
            ? givenNames.get(random.nextInt(1, givenNames.size()))
            : givenNames.getFirst();
    String family =
        person.isFemale() && random.nextDouble() < 0.03
            ? Names.drawFamilyName(random)
            : person.familyName();
    if (random.nextDouble() < 0.02) {
      given = Names.addTypingError(random, given);
    }
    if (random.nextDouble() < 0.03) {
      family = Names.addTypingError(random, family);
    }
    String middle = person.middleName();
    middle =
        middle.substring(0, Math.min(middle.length(), List.of(0, 0, 1, 99).get(random.nextInt(4))));
    return random.nextDouble() < 0.3
        ? joinWords(family + ',', given, middle).toUpperCase(Locale.ROOT)
        : formatName(person.index(), given, middle, family);
  }

  /** Three households in a hundred write the family name first, without a comma. */
  private String formatName(int index, String given, String middle, String family) {
    return Seeds.createRandom(seed, "order", index / 2).nextDouble() < 0.03
        ? joinWords(family, given, middle)
        : joinWords(given, middle, family);
  }

  private static String drawBirthDate(RandomGenerator random, LocalDate date) {
    double draw = random.nextDouble();
    if (draw < 0.04 && date.getDayOfMonth() <= 12) {
      return LocalDate.of(date.getYear(), date.getDayOfMonth(), date.getMonthValue()).toString();
    }
    if (draw > 0.99) {
      return (random.nextBoolean() ? date.minusYears(1) : date.plusDays(1)).toString();
    }
    return (draw > 0.989 ? LocalDate.of(1900, 1, 1) : date).toString();
  }

  private @Nullable String drawNumber(RandomGenerator random, Person person) {
    double relativeShare = person.household() == Kind.SPOUSES ? 0.02 : 0.1;
    if (person.household() != Kind.UNRELATED && random.nextDouble() < relativeShare) {
      return getNumber(person.index() ^ 1);
    }
    double draw = random.nextDouble();
    if (draw < 0.01) {
      var typed = new StringBuilder(person.formatNumber());
      typed.setCharAt(random.nextInt(typed.length()), (char) random.nextInt('0', '9' + 1));
      return typed.toString();
    }
    if (draw < 0.02) {
      String lastDigits = person.formatNumber().substring(5);
      // The last is no known placeholder, but one clerk's habit.
      return List.of(
              "999-99-9999",
              "123-45-6789",
              "XXX-XX-" + lastDigits,
              "000-00-" + lastDigits,
              "100-20-3004")
          .get(random.nextInt(5));
    }
    return draw < 0.4 ? null : person.formatNumber();
  }

  private String getNumber(int index) {
    return new Households(seed).getPerson(index).formatNumber();
  }

  private static String formatSex(boolean isFemale) {
    return isFemale ? "female" : "male";
  }

  private static String joinWords(String... words) {
    return String.join(" ", words).replace("  ", " ").strip();
  }
}
