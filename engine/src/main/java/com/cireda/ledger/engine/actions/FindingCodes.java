package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FactOrBuilder;
import com.google.common.base.Suppliers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A finding repeats the code of the chart's item that it is about. This finds the source of that
 * item, whose code map then applies to the finding.
 */
public final class FindingCodes {
  private record Usage(String sourceId, String display) {}

  private final Environment environment;
  private final Supplier<Map<LocalCodes.Key, Set<Usage>>> usagesByCode;

  /** {@code chart} is read at most once, and only for a finding with an unknown code. */
  public FindingCodes(Environment environment, Supplier<Iterable<RecordHistory>> chart) {
    this.environment = environment;
    usagesByCode = Suppliers.memoize(() -> indexUsages(chart.get()));
  }

  /** Leaves {@code finding} unchanged if its code has several meanings in the chart, or none. */
  public Fact.Builder addCodeSource(Fact.Builder finding) {
    if (!environment.isEnabled(EngineFeature.FINDING_CODE_SOURCES) || !isDrugOrAllergy(finding)) {
      return finding;
    }
    Fact fact = finding.build();
    if (!fact.getOrigin().getCodeSourceId().isEmpty()
        || !(environment.rules().listIngredients(fact).isEmpty()
            || fact.getQualifiersList().contains("mixture"))) {
      return finding;
    }
    Set<Usage> usages = usagesByCode.get().getOrDefault(createKey(fact), Set.of());
    List<Usage> matches =
        usages.stream().filter(usage -> usage.display().equals(getDisplay(fact))).toList();
    if (matches.isEmpty() && usages.stream().map(Usage::sourceId).distinct().count() == 1) {
      matches = List.copyOf(usages);
    }
    Vocabulary vocabulary = environment.rules().getVocabulary();
    matches.stream()
        .map(Usage::sourceId)
        .min(
            Comparator.comparing((String sourceId) ->
                    !vocabulary.hasMapping(
                        fact.toBuilder().setSourceId(sourceId).build(),
                        fact.getSystem(),
                        fact.getCode()))
                .thenComparing(Comparator.naturalOrder()))
        .ifPresent(sourceId -> finding.getOriginBuilder().setCodeSourceId(sourceId));
    return finding;
  }

  private static Map<LocalCodes.Key, Set<Usage>> indexUsages(Iterable<RecordHistory> records) {
    var usages = new HashMap<LocalCodes.Key, Set<Usage>>();
    for (RecordHistory record : records) {
      for (Fact fact : record.getRevisions()) {
        String sourceId = Vocabulary.getCodeSourceId(fact);
        if (isDrugOrAllergy(fact) && !sourceId.equals(Findings.SOURCE_ID)) {
          usages
              .computeIfAbsent(createKey(fact), _ -> new HashSet<>())
              .add(new Usage(sourceId, getDisplay(fact)));
        }
      }
    }
    return usages;
  }

  private static boolean isDrugOrAllergy(FactOrBuilder fact) {
    return switch (fact.getType()) {
      case MEDICATION_ORDER, MEDICATION_DISPENSE, MEDICATION_STATEMENT, ALLERGY -> true;
      default -> false;
    };
  }

  private static LocalCodes.Key createKey(Fact fact) {
    return LocalCodes.Key.of(fact.getSystem(), fact.getCode(), fact.getType());
  }

  private static String getDisplay(Fact fact) {
    return fact.getDisplay().toLowerCase(Locale.ROOT);
  }
}
