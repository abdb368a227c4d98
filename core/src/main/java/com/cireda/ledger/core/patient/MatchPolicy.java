package com.cireda.ledger.core.patient;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.patient.DemographicMatch.Agreement;
import com.cireda.ledger.core.storage.Keys;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether two records that nobody has linked are probably one person's. */
public final class MatchPolicy {
  private static final int MAX_NAME_WORD_COUNT = 8;
  private static final int YEAR_LENGTH = 4;

  /** Sequences, and the numbers of specimen Social Security cards. */
  private static final List<String> PLACEHOLDER_NUMBER_DIGESTS =
      Stream.of("123456789", "987654321", "1234567890", "123456789A", "078051120", "219099999")
          .map(Keys::computeDigest)
          .toList();

  /** What agrees besides the birth date. */
  public enum Basis {
    STRONG_IDENTIFIER,
    NAME
  }

  /** The compared fields, without placeholders and initials. */
  public record Person(List<String> nameWords, String birthDate, List<String> strongIds) {
    public static Person of(Demographics stated, List<String> strongIds) {
      Demographics known = Placeholders.removePlaceholders(stated);
      String name =
          Placeholders.mayBePlaceholder(DemographicField.NAME, known) ? "" : known.getName();
      return new Person(
          DemographicMatch.splitName(name).stream()
              .filter(word -> word.length() > 1 || !Character.isLowerCase(word.charAt(0)))
              .sorted()
              .limit(MAX_NAME_WORD_COUNT)
              .toList(),
          known.getBirthDate(),
          strongIds.stream()
              .filter(id -> PLACEHOLDER_NUMBER_DIGESTS.stream().noneMatch(id::endsWith))
              .distinct()
              .toList());
    }
  }

  private MatchPolicy() {}

  /** Returns index keys, of which two people that match have at least one in common. */
  public static List<String> listBlockingKeys(Person person) {
    if (person.birthDate.length() < YEAR_LENGTH) {
      return List.of();
    }
    return Stream.concat(
            person.strongIds.stream().map(id -> id + person.birthDate.substring(0, YEAR_LENGTH)),
            person.nameWords.stream().map(word -> person.birthDate + ' ' + word))
        .toList();
  }

  public static Optional<Basis> findMatch(Person first, Person second) {
    Agreement birthDate = DemographicMatch.compareDates(first.birthDate, second.birthDate);
    if ((birthDate == Agreement.SAME || birthDate == Agreement.PARTIAL)
        && !Collections.disjoint(first.strongIds, second.strongIds)) {
      return Optional.of(Basis.STRONG_IDENTIFIER);
    }
    Agreement name =
        DemographicMatch.compareNames(
            String.join(" ", first.nameWords), String.join(" ", second.nameWords));
    return birthDate == Agreement.SAME && name == Agreement.SAME
        ? Optional.of(Basis.NAME)
        : Optional.empty();
  }
}
