package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.DateBound;
import com.cireda.ledger.engine.rules.EncounterDiagnoses;
import com.cireda.ledger.engine.rules.Supplies;
import com.cireda.ledger.model.Fact;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What an observation means for the chart at one system time.
 *
 * @param time orders the facts of a group
 * @param dayCount how many days from {@code time} its date can mean; 0 for an instant
 * @param contestedFrom the earliest time of a negation that is shown beside it
 * @param end when the fact is no longer current
 */
record Placement(
    ChartSection section, Role role, long time, int dayCount, long contestedFrom, long end) {
  /** What a fact says about the subject of its group. */
  enum Role {
    MEASUREMENT,
    STATEMENT,
    /** Shown only if a statement with its code is not newer. */
    NEGATION,
    /** Shown only beside statements of which none is a fill. */
    EXPIRED_FILL;

    /** Returns how many newer facts of its series hide a fact. */
    int getShownCount() {
      return this == MEASUREMENT ? 3 : 1;
    }
  }

  private static final long RECENT_MICROS = TimeUnit.DAYS.toMicros(365);
  private static final long FILL_GRACE_MICROS = TimeUnit.DAYS.toMicros(30);

  /** Returns null if {@code section} cannot show {@code fact} from {@code asOf} on. */
  static @Nullable Placement placeFact(
      Fact fact, ChartSection section, long asOf, int engineVersion) {
    long start = fact.getValidFrom();
    int dayCount =
        !EngineFeature.CODED_CHART_LAYOUT.isEnabledIn(engineVersion)
            ? 0
            : DateBound.countDays(fact.getValidFromDate());
    // As in the rules, a window counts from the start of a day, but from any instant of a month.
    long end =
        computeEnd(
            fact, section, dayCount > 1 ? getLastTime(start, dayCount) : start, engineVersion);
    if (EngineFeature.AUTHOR_STOPS.isEnabledIn(engineVersion)
        && section == ChartSection.MEDICATIONS
        && isStop(fact)) {
      end = Math.min(end, fact.getValidTo());
    }
    Role role;
    if (section == ChartSection.RESULTS || section == ChartSection.VITALS) {
      role = asOf < end ? Role.MEASUREMENT : null;
    } else if (fact.getNegated() || asOf < end) {
      role = fact.getNegated() ? Role.NEGATION : Role.STATEMENT;
    } else if (section == ChartSection.MEDICATIONS && isStop(fact)) {
      return new Placement(section, Role.NEGATION, fact.getValidTo(), 0, fact.getValidTo(), end);
    } else {
      role = fact.getType() == Fact.Type.MEDICATION_DISPENSE ? Role.EXPIRED_FILL : null;
    }
    // A patient can decline an order before its start.
    long contestedFrom =
        EngineFeature.NEGATED_FUTURE_STATEMENTS.isEnabledIn(engineVersion)
            ? Math.min(start, fact.getSystemTime())
            : start;
    return role == null ? null : new Placement(section, role, start, dayCount, contestedFrom, end);
  }

  /** Returns the last instant that a date of {@code dayCount} days from {@code time} can mean. */
  static long getLastTime(long time, int dayCount) {
    return dayCount == 0 ? time : time + TimeUnit.DAYS.toMicros(dayCount) - 1;
  }

  /** Whether a medication becomes a negation when it ends. */
  static boolean isStop(Fact fact) {
    return fact.hasValidTo() && fact.getQualifiersList().contains("stopped");
  }

  /** Returns the first time after {@code asOf} at which the placement changes. */
  long findNextChange(long asOf) {
    return Math.min(asOf < end ? end : Long.MAX_VALUE, asOf < time ? time : Long.MAX_VALUE);
  }

  /** Whether {@code fact} will join another series, where it may be shown although it is hidden. */
  boolean isLatent(Fact fact, long asOf) {
    return time > asOf || (role == Role.STATEMENT && isStop(fact));
  }

  /** Whether {@code fact} next leaves the chart, after all the facts that it hides. */
  boolean agesOut(Fact fact, long asOf) {
    return !isLatent(fact, asOf)
        && (role == Role.MEASUREMENT
            || (role == Role.STATEMENT && fact.getType() == Fact.Type.CLAIM));
  }

  /** Returns the section of a fact whose codes do not select another. */
  static @Nullable ChartSection findSectionOfType(Fact.Type type) {
    return switch (type) {
      case MEDICATION_ORDER, MEDICATION_DISPENSE, MEDICATION_STATEMENT -> ChartSection.MEDICATIONS;
      case ALLERGY -> ChartSection.ALLERGIES;
      case LAB -> ChartSection.RESULTS;
      case VITAL -> ChartSection.VITALS;
      case CONDITION, CLAIM -> ChartSection.CONDITIONS;
      case ENCOUNTER, PROCEDURE, TYPE_UNSPECIFIED, UNRECOGNIZED -> null;
    };
  }

  /** Returns the time from which {@code fact} is no longer current if it began at {@code start}. */
  private static long computeEnd(Fact fact, ChartSection section, long start, int engineVersion) {
    if (section == ChartSection.CONDITIONS
        && EncounterDiagnoses.expiresLikeClaim(fact, engineVersion)) {
      return start + RECENT_MICROS;
    }
    return switch (fact.getType()) {
      case LAB, VITAL, CLAIM ->
          section == ChartSection.ALLERGIES ? Long.MAX_VALUE : start + RECENT_MICROS;
      case MEDICATION_DISPENSE -> computeSupplyEnd(fact, start, engineVersion) + FILL_GRACE_MICROS;
      default -> fact.hasValidTo() ? fact.getValidTo() : Long.MAX_VALUE;
    };
  }

  private static long computeSupplyEnd(Fact fill, long start, int engineVersion) {
    if (fill.getDaysSupply() > 0) {
      return start + TimeUnit.DAYS.toMicros(fill.getDaysSupply());
    }
    if (fill.hasValidTo() && fill.getValidTo() > fill.getValidFrom()) {
      return fill.getValidTo();
    }
    return start
        + TimeUnit.DAYS.toMicros(
            EngineFeature.UNKNOWN_SUPPLIES.isEnabledIn(engineVersion)
                ? Supplies.LONGEST_USUAL_DAYS
                : Supplies.SHORTEST_USUAL_DAYS);
  }
}
