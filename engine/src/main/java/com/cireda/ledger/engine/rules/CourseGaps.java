package com.cireda.ledger.engine.rules;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the qualifiers by which a drug is not, or may not be, taken throughout its valid time. */
final class CourseGaps {
  private static final String GAP_PREFIX = "gap:";

  private record Gap(long start, long end) {}

  private CourseGaps() {}

  /** Returns whether the course has a gap or an end whose time is unknown. */
  static boolean isUncertain(IndexedFact drug) {
    return drug.fact().getQualifiersCount() > 0
        && drug.fact().getQualifiersList().stream()
            .anyMatch(text ->
                text.equals("gap")
                    || text.equals("inferredEnd")
                    || (text.startsWith(GAP_PREFIX) && parseGap(text) == null));
  }

  /** Returns whether a stated gap covers the time {@code shiftMicros} ago. */
  static boolean isInGap(IndexedFact drug, long shiftMicros, EvaluationContext context) {
    for (int index = 0; index < drug.fact().getQualifiersCount(); index++) {
      Gap gap = parseGap(drug.fact().getQualifiers(index));
      if (gap != null
          && !context.isNonExpiring(drug)
          && !context.isBefore(gap.start + shiftMicros)
          && context.isBefore(gap.end + shiftMicros)) {
        return true;
      }
    }
    return false;
  }

  /** Returns null unless {@code qualifier} is {@code gap:START/END} with two ISO 8601 instants. */
  private static @Nullable Gap parseGap(String qualifier) {
    int separatorIndex = qualifier.indexOf('/');
    if (!qualifier.startsWith(GAP_PREFIX) || separatorIndex < 0) {
      return null;
    }
    try {
      return new Gap(
          parseMicros(qualifier.substring(GAP_PREFIX.length(), separatorIndex)),
          parseMicros(qualifier.substring(separatorIndex + 1)));
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static long parseMicros(String instant) {
    return TimeUnit.SECONDS.toMicros(Instant.parse(instant).getEpochSecond());
  }
}
