package com.cireda.ledger.core.summary;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.terminology.Code;
import com.cireda.ledger.core.view.ChartSection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What an observation means for the chart at one system time, whatever the rules are.
 *
 * @param time orders the facts of a group
 * @param end when the fact is no longer current
 */
record Placement(ChartSection section, Role role, long time, long end) {
  /** What a fact says about the subject of its group. */
  enum Role {
    MEASUREMENT,
    STATEMENT,
    /** Shown only beside a statement that is not newer. */
    NEGATION,
    /** Shown only beside statements of which none is a fill. */
    EXPIRED_FILL;

    /** Returns how many newer facts of its series hide a fact. */
    int getShownCount() {
      return this == MEASUREMENT ? 3 : 1;
    }
  }

  private static final long RECENT_MICROS = TimeUnit.DAYS.toMicros(365);
  private static final long DEFAULT_SUPPLY_MICROS = TimeUnit.DAYS.toMicros(30);
  private static final long FILL_GRACE_MICROS = TimeUnit.DAYS.toMicros(30);

  private static final String DRUG_ALLERGY_STATUS_PREFIX = "Z88";

  /** Returns null if no chart from {@code asOf} on can show {@code fact}. */
  static @Nullable Placement placeFact(Fact fact, long asOf) {
    ChartSection section = findSection(fact);
    if (section == null) {
      return null;
    }
    long start = fact.getValidFrom();
    long end = computeEnd(fact, section);
    if (section == ChartSection.RESULTS || section == ChartSection.VITALS) {
      return asOf < end ? new Placement(section, Role.MEASUREMENT, start, end) : null;
    }
    if (fact.getNegated() || asOf < end) {
      return new Placement(section, fact.getNegated() ? Role.NEGATION : Role.STATEMENT, start, end);
    }
    if (section == ChartSection.MEDICATIONS && isStop(fact)) {
      return new Placement(section, Role.NEGATION, fact.getValidTo(), end);
    }
    return fact.getType() == Fact.Type.MEDICATION_DISPENSE
        ? new Placement(section, Role.EXPIRED_FILL, start, end)
        : null;
  }

  /** Whether a medication becomes a negation when it ends. */
  static boolean isStop(Fact fact) {
    return fact.hasValidTo() && fact.getQualifiersList().contains("stopped");
  }

  /** Returns the first time after {@code asOf} at which the placement changes. */
  long findNextChange(long asOf) {
    return Math.min(asOf < end ? end : Long.MAX_VALUE, asOf < time ? time : Long.MAX_VALUE);
  }

  private static @Nullable ChartSection findSection(Fact fact) {
    return switch (fact.getType()) {
      case MEDICATION_ORDER, MEDICATION_DISPENSE, MEDICATION_STATEMENT -> ChartSection.MEDICATIONS;
      case ALLERGY -> ChartSection.ALLERGIES;
      case LAB -> ChartSection.RESULTS;
      case VITAL -> ChartSection.VITALS;
      case CONDITION, CLAIM -> findDiagnosisSection(fact);
      case ENCOUNTER, PROCEDURE, TYPE_UNSPECIFIED, UNRECOGNIZED -> null;
    };
  }

  private static @Nullable ChartSection findDiagnosisSection(Fact fact) {
    Code code = Code.normalize(fact.getSystem(), fact.getCode());
    // The codes of ICD-10-PCS, which has the same system, mostly start with a digit.
    if (!code.system().equals(Code.ICD_10) || code.code().compareTo("A") < 0) {
      return fact.getType() == Fact.Type.CONDITION ? ChartSection.CONDITIONS : null;
    }
    return code.code().startsWith(DRUG_ALLERGY_STATUS_PREFIX)
        ? ChartSection.ALLERGIES
        : ChartSection.CONDITIONS;
  }

  /** Returns the time from which {@code fact} is no longer current. */
  private static long computeEnd(Fact fact, ChartSection section) {
    long start = fact.getValidFrom();
    return switch (fact.getType()) {
      case LAB, VITAL, CLAIM ->
          section == ChartSection.ALLERGIES ? Long.MAX_VALUE : start + RECENT_MICROS;
      case MEDICATION_DISPENSE -> computeSupplyEnd(fact) + FILL_GRACE_MICROS;
      default -> fact.hasValidTo() ? fact.getValidTo() : Long.MAX_VALUE;
    };
  }

  private static long computeSupplyEnd(Fact fill) {
    if (fill.getDaysSupply() > 0) {
      return fill.getValidFrom() + TimeUnit.DAYS.toMicros(fill.getDaysSupply());
    }
    return fill.hasValidTo() && fill.getValidTo() > fill.getValidFrom()
        ? fill.getValidTo()
        : fill.getValidFrom() + DEFAULT_SUPPLY_MICROS;
  }
}
