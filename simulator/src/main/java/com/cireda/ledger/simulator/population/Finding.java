package com.cireda.ledger.simulator.population;

import com.cireda.ledger.client.api.Identifier;
import java.time.Duration;
import java.time.Instant;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A template for facts: a concept with ranges for its value and its age.
 *
 * @param minValue the lowest value, used only when the concept has a unit
 * @param minAgeDays the least time between the fact's valid time and the reference time
 */
record Finding(Concept concept, double minValue, double maxValue, int minAgeDays, int maxAgeDays) {
  private static final int DAYS_SUPPLY = 30;
  private static final long SECONDS_PER_DAY = 86_400;
  private static final Duration LENGTH_OF_STAY = Duration.ofDays(3);

  static Finding of(Concept concept, int minAgeDays, int maxAgeDays) {
    return new Finding(concept, 0, 0, minAgeDays, maxAgeDays);
  }

  Finding withConcept(Concept newConcept) {
    return new Finding(newConcept, minValue, maxValue, minAgeDays, maxAgeDays);
  }

  Finding withAgeDays(int minDays, int maxDays) {
    return new Finding(concept, minValue, maxValue, minDays, maxDays);
  }

  Fact generateFact(
      Identifier identifier, String recordId, Instant reference, RandomGenerator random) {
    long ageSeconds =
        random.nextLong(minAgeDays * SECONDS_PER_DAY, (maxAgeDays + 1) * SECONDS_PER_DAY);
    Instant validFrom = reference.minusSeconds(ageSeconds);
    return new Fact(
        identifier.sourceId(),
        identifier.patientId(),
        recordId,
        1,
        false,
        concept,
        generateValue(random),
        concept.kind() == SourceKind.PHARMACY ? DAYS_SUPPLY : null,
        validFrom,
        concept.code().equals(Concept.INPATIENT_STAY.code())
            ? validFrom.plus(LENGTH_OF_STAY)
            : null);
  }

  private @Nullable Double generateValue(RandomGenerator random) {
    return concept.unit() == null
        ? null
        : Math.round(random.nextDouble(minValue, maxValue) * 10) / 10.0;
  }
}
