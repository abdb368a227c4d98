package com.cireda.ledger.engine.patient;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Demographics;
import com.google.common.base.Splitter;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognizes the demographics that systems write in place of unknown ones. */
public final class Placeholders {
  /** The epochs and extremes of common date types, and the start of any year up to 1901. */
  private static final Pattern BIRTH_DATE =
      Pattern.compile(
          "(000[01]|1[78]\\d\\d|190[01])(-01){0,2}|1840-12-31|1858-11-17|1899-12-3[01]|9999.*");

  private static final String UNKNOWN_WORD =
      "unknown|unk|unkn|unidentified|unnamed|noname|anonymous|tbd|n/a";
  private static final List<String> UNKNOWN_WORDS = Splitter.on('|').splitToList(UNKNOWN_WORD);
  private static final Pattern NAME_WORD =
      Pattern.compile("(?i)(?<![^\\s,])(" + UNKNOWN_WORD + ")(?![^\\s,])[\\s,]*");

  /** These further words are placeholders only if the name has no other. */
  private static final Pattern NAME =
      Pattern.compile(
          "(?i)(("
              + UNKNOWN_WORD
              + "|fnu|lnu|patient|name|first|last|firstname|lastname|male|female|null|none|no|not|known|given|provided|available|x+)\\b|[\\s\\p{Punct}])++");

  private static final Pattern SEX =
      Pattern.compile(
          "(?i)u|un|unk|(asked.)?(but.)?unknown|asku|ni|n/?a|null|none|unspecified|undisclosed|declined|not.(known|specified|stated|recorded)|[09]|\\p{Punct}+");

  private static final Pattern POSSIBLE_NAME =
      Pattern.compile(
          "(?i)(john|jane) doe|doe,? (john|jane)|test (test|patient)|.*\\b(trauma|baby ?(boy|girl))\\b.*");
  private static final List<String> POSSIBLE_NAME_WORDS = List.of("doe", "test", "trauma", "baby");
  private static final Set<String> UNIX_EPOCH_DATES = Set.of("1969-12-31", "1970-01-01");

  /**
   * The dates that Excel for Mac, SAS, Unix and DOS write for a time of zero, in days from
   * 1970-01-01.
   */
  private static final List<Long> EPOCH_DAYS =
      Stream.of("1904-01-01", "1960-01-01", "1969-12-31", "1970-01-01", "1980-01-01")
          .map(date -> LocalDate.parse(date).toEpochDay())
          .toList();

  /** Sequences, and the numbers of specimen Social Security cards. */
  private static final Set<String> NUMBER_DIGESTS =
      Stream.of(
              "012345678",
              "111223333",
              "123121234",
              "123456789",
              "987654321",
              "1234567890",
              "123456789A",
              "078051120",
              "219099999")
          .map(Keys::computeDigest)
          .collect(Collectors.toUnmodifiableSet());

  private Placeholders() {}

  /** {@code strongId} is as {@link PatientStatement#formatStrongId} writes it. */
  public static boolean isStrongId(String strongId) {
    return NUMBER_DIGESTS.contains(strongId.substring(strongId.indexOf(':') + 1));
  }

  /** Returns whether {@code name} is a usual placeholder that real people have too. */
  public static boolean isPossibleName(String name) {
    return containsAny(name, POSSIBLE_NAME_WORDS) && POSSIBLE_NAME.matcher(name).matches();
  }

  /** Spares nearly every name a pattern that takes ten times as long. */
  private static boolean containsAny(String name, List<String> parts) {
    String lowerCase = name.toLowerCase(Locale.ROOT);
    for (String part : parts) {
      if (lowerCase.contains(part)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #isPossibleName}, for a birth date. */
  public static boolean isPossibleBirthDate(String birthDate) {
    return UNIX_EPOCH_DATES.contains(birthDate);
  }

  /**
   * Returns whether {@code stated} has a death on a date that systems write for none, and {@code
   * known} does not.
   */
  public static boolean hasPossibleDeath(Demographics stated, Demographics known) {
    return stated.hasDeceasedAt()
        && !DeathReports.hasEqualDeaths(stated, known)
        && EPOCH_DAYS.stream()
            .anyMatch(
                day -> LifeDates.isSameDeath(TimeUnit.DAYS.toMicros(day), stated.getDeceasedAt()));
  }

  /** Returns {@code stated} without the values, and the words of a name, that describe nobody. */
  public static Demographics removePlaceholders(Demographics stated) {
    Demographics.Builder known = stated.toBuilder();
    Matcher unknownWords = NAME_WORD.matcher(stated.getName());
    if (NAME.matcher(stated.getName()).matches()) {
      known.clearName();
    } else if (containsAny(stated.getName(), UNKNOWN_WORDS) && unknownWords.find()) {
      String remainder = unknownWords.replaceAll("").strip();
      // One remaining word must not replace a whole name.
      known.setName(remainder.contains(" ") ? remainder : "");
    }
    if (BIRTH_DATE.matcher(stated.getBirthDate()).matches()) {
      known.clearBirthDate();
    }
    return (SEX.matcher(stated.getSex()).matches() ? known.clearSex() : known).build();
  }

  /** Returns whether {@code field} has a usual placeholder that real people have too. */
  static boolean mayBePlaceholder(DemographicField field, Demographics stated) {
    return switch (field) {
      case NAME -> isPossibleName(stated.getName());
      case BIRTH_DATE -> isPossibleBirthDate(stated.getBirthDate());
      case SEX -> false;
    };
  }
}
