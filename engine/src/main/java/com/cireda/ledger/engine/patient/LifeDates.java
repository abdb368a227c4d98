package com.cireda.ledger.engine.patient;

import com.cireda.ledger.model.DemographicsOrBuilder;
import java.time.LocalDate;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Checks dates of birth and death, on which every rule depends. */
public final class LifeDates {
  private static final int MAX_AGE_YEARS = 150;

  /** The latest day that systems write in place of an unknown date. */
  private static final LocalDate PLACEHOLDER_DATE = LocalDate.of(1900, 1, 1);

  private LifeDates() {}

  /** Returns why the dates are impossible at {@code now}. It allows one day for time zones. */
  public static Optional<String> findError(DemographicsOrBuilder person, long now) {
    LocalDate tomorrow = toDate(now).plusDays(1);
    // ISO dates compare as text, and a partial one precedes all of its days.
    String birthDate = person.getBirthDate();
    if (birthDate.compareTo(tomorrow.toString()) > 0) {
      return Optional.of("birthDate is in the future");
    }
    if (!birthDate.isEmpty()
        && birthDate.compareTo(tomorrow.minusYears(MAX_AGE_YEARS).toString()) < 0) {
      return Optional.of("birthDate is more than " + MAX_AGE_YEARS + " years ago");
    }
    if (!person.hasDeceasedAt()) {
      return Optional.empty();
    }
    LocalDate deathDate = toDate(person.getDeceasedAt());
    if (deathDate.isAfter(tomorrow)) {
      return Optional.of("deceasedAt is in the future");
    }
    if (!deathDate.isAfter(PLACEHOLDER_DATE)) {
      return Optional.of("deceasedAt is not after " + PLACEHOLDER_DATE);
    }
    return isPossibleDeath(birthDate, person.getDeceasedAt())
        ? Optional.empty()
        : Optional.of("deceasedAt precedes birthDate");
  }

  public static boolean isPossibleDeath(String birthDate, long deceasedAt) {
    return birthDate.compareTo(toDate(deceasedAt).plusDays(1).toString()) <= 0;
  }

  /**
   * Returns whether the times are equal, or one is a date on which the other lies in some time
   * zone.
   */
  public static boolean isSameDeath(long first, long second) {
    return first == second || isOnDate(first, second) || isOnDate(second, first);
  }

  private static boolean isOnDate(long time, long date) {
    long dayMicros = TimeUnit.DAYS.toMicros(1);
    return date % dayMicros == 0
        && time % dayMicros != 0
        && time >= date - TimeUnit.HOURS.toMicros(14)
        && time < date + TimeUnit.HOURS.toMicros(36);
  }

  /** As {@link #findError}, unless {@code stored} has that error, which must not block updates. */
  public static Optional<String> findNewError(
      DemographicsOrBuilder stored, DemographicsOrBuilder updated, long now) {
    return findError(updated, now)
        .filter(error -> !findError(stored, now).equals(Optional.of(error)));
  }

  private static LocalDate toDate(long micros) {
    return LocalDate.ofEpochDay(Math.floorDiv(micros, TimeUnit.DAYS.toMicros(1)));
  }
}
