package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Variants that differ only in their details or security labels state the same, and do not
 * contradict each other.
 */
public final class DetailVariants {
  private static final String SEPARATOR = "; ";

  private DetailVariants() {}

  /**
   * Keeps the first of the {@code variants} whose {@code content} is equal without its details and
   * security labels, and gives it those of all.
   */
  public static List<Fact> mergeVariants(List<Fact> variants, UnaryOperator<Fact> content) {
    if (variants.size() <= 1) {
      return variants;
    }
    var byContent = new LinkedHashMap<Fact, List<Fact>>();
    for (Fact variant : variants) {
      byContent
          .computeIfAbsent(
              content.apply(variant).toBuilder().clearDetails().clearSecurityLabels().build(),
              _ -> new ArrayList<>())
          .add(variant);
    }
    return byContent.values().stream()
        .map(copies ->
            FactContents.addSecurityLabels(
                joinDetails(copies),
                copies.stream().flatMap(copy -> copy.getSecurityLabelsList().stream()).toList()))
        .toList();
  }

  private static Fact joinDetails(List<Fact> copies) {
    List<String> texts = copies.stream().map(Fact::getDetails).distinct().sorted().toList();
    if (texts.size() == 1) {
      return copies.getFirst();
    }
    String details =
        texts.stream()
            .flatMap(Splitter.on(SEPARATOR).omitEmptyStrings()::splitToStream)
            .distinct()
            .collect(Collectors.joining(SEPARATOR));
    return copies.getFirst().toBuilder().setDetails(details).build();
  }
}
