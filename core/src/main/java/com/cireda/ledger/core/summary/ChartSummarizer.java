package com.cireda.ledger.core.summary;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.terminology.Code;
import com.cireda.ledger.core.timeline.ArchivePointer;
import com.cireda.ledger.core.timeline.ChartRecords;
import com.cireda.ledger.core.timeline.RecordHistory;
import com.cireda.ledger.core.timeline.RecordKey;
import com.cireda.ledger.core.timeline.RecordTooLargeException;
import com.cireda.ledger.core.timeline.StoredChart;
import com.cireda.ledger.core.timeline.Timeline;
import com.cireda.ledger.core.view.ChartSection;
import com.cireda.ledger.core.view.ChartSummary;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the current facts, as docs/visits.md defines them. Stored packages derive their charts
 * again, so a change of the selection takes an engine version.
 */
public final class ChartSummarizer {
  private static final long RECENT_MICROS = TimeUnit.DAYS.toMicros(365);
  private static final long DEFAULT_SUPPLY_MICROS = TimeUnit.DAYS.toMicros(30);
  private static final long FILL_GRACE_MICROS = TimeUnit.DAYS.toMicros(30);

  private static final String DRUG_ALLERGY_STATUS_PREFIX = "Z88";

  /**
   * Codes that name no subject: the importer's for a text, and HL7's null flavors and absent
   * reasons.
   */
  private static final Set<String> PLACEHOLDER_CODES =
      Set.of("uncoded", "oth", "unk", "ni", "unknown", "other");

  private final RuleBundle rules;
  private final long asOf;
  private final Map<ChartSection, SectionBuilder> builders = new EnumMap<>(ChartSection.class);
  private final Set<RecordKey> disputedKeys = new HashSet<>();
  private long validUntil = Long.MAX_VALUE;

  private ChartSummarizer(RuleBundle rules, long asOf) {
    this.rules = rules;
    this.asOf = asOf;
  }

  public static ChartSummary summarizeChart(StoredChart chart, Environment environment, long asOf) {
    var summarizer = new ChartSummarizer(environment.rules(), asOf);
    try {
      new ChartRecords(chart, environment.engineVersion())
          .iterateRecords(asOf)
          .forEach(summarizer::addRecord);
    } catch (RecordTooLargeException _) {
      summarizer.markIncomplete(List.of());
    }
    var sections = new EnumMap<ChartSection, ChartSummary.Section>(ChartSection.class);
    for (ChartSection section : ChartSection.values()) {
      sections.put(
          section,
          summarizer
              .getBuilder(section)
              .buildSection(summarizer.disputedKeys, environment.rules()));
    }
    return new ChartSummary(sections, asOf, summarizer.validUntil, environment.rulesActivatedAt());
  }

  private void addRecord(RecordHistory record) {
    for (Fact fact : record.listEffective()) {
      if (Timeline.isObservation(fact)) {
        addObservation(fact, record.isContradicted(fact));
      } else if (fact.getDisputedRecordIdsCount() > 0) {
        fact.getDisputedRecordIdsList()
            .forEach(
                id -> disputedKeys.add(new RecordKey(fact.getSourceId(), fact.getPatientId(), id)));
      } else if (!ArchivePointer.isPointer(fact)) {
        markIncomplete(fact.getPossibleTypesList());
      }
    }
  }

  /** Empty {@code possibleTypes} stand for any type. */
  private void markIncomplete(List<Fact.Type> possibleTypes) {
    for (ChartSection section : ChartSection.values()) {
      if (possibleTypes.isEmpty()
          || !Collections.disjoint(possibleTypes, section.listFactTypes())) {
        getBuilder(section).markIncomplete();
      }
    }
  }

  private void addObservation(Fact fact, boolean isContradicted) {
    ChartSection section = findSection(fact);
    if (section == null) {
      return;
    }
    long end = computeEnd(fact, section);
    boolean isCurrent = asOf < end;
    if (isCurrent) {
      validUntil = Math.min(validUntil, end);
    }
    boolean isDrug = section == ChartSection.MEDICATIONS;
    long time = fact.getValidFrom();
    SectionBuilder.Role role;
    if (section == ChartSection.RESULTS || section == ChartSection.VITALS) {
      role = isCurrent ? SectionBuilder.Role.MEASUREMENT : null;
    } else if (fact.getNegated()) {
      role = SectionBuilder.Role.NEGATION;
    } else if (isCurrent) {
      role = SectionBuilder.Role.STATEMENT;
    } else if (isDrug && fact.hasValidTo() && fact.getQualifiersList().contains("stopped")) {
      role = SectionBuilder.Role.NEGATION;
      time = fact.getValidTo();
    } else {
      role =
          fact.getType() == Fact.Type.MEDICATION_DISPENSE ? SectionBuilder.Role.EXPIRED_FILL : null;
    }
    if (role != null) {
      boolean isFuture = time > asOf;
      if (isFuture) {
        validUntil = Math.min(validUntil, time);
      }
      getBuilder(section)
          .addCandidate(
              formatGroupKey(fact, isDrug || section == ChartSection.ALLERGIES),
              new SectionBuilder.Candidate(fact, role, time, isFuture, isContradicted));
    }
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

  /** An order's RxCUI and a fill's NDC name one drug if their ingredients are equal. */
  private String formatGroupKey(Fact fact, boolean mayBeDrug) {
    List<Integer> ingredients = mayBeDrug ? rules.listIngredients(fact) : List.of();
    if (!ingredients.isEmpty()) {
      return new TreeSet<>(ingredients).toString();
    }
    String code = Code.normalize(fact.getSystem(), fact.getCode()).toString();
    return PLACEHOLDER_CODES.contains(fact.getCode().toLowerCase(Locale.ROOT))
        ? code + '\0' + fact.getDisplay().toLowerCase(Locale.ROOT)
        : code;
  }

  private SectionBuilder getBuilder(ChartSection section) {
    return builders.computeIfAbsent(section, _ -> new SectionBuilder());
  }
}
