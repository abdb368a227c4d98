package com.cireda.ledger.core.view;

import com.cireda.ledger.core.model.Fact;
import java.util.List;
import java.util.Map;

/**
 * The facts of one member that a clinician needs at a visit.
 *
 * @param validUntil before this system time, the same facts and rules give the same sections
 */
public record ChartSummary(
    Map<ChartSection, Section> sections, long asOf, long validUntil, long rulesActivatedAt) {
  /**
   * A bounded list, in which the items of a group are adjacent and newest first.
   *
   * @param isIncomplete whether a quarantined record may belong to it
   */
  public record Section(List<Item> items, int omittedCount, boolean isIncomplete) {}

  /**
   * A fact, with long texts shortened.
   *
   * @param group shared within a section by the facts about one drug, allergy, condition or test
   */
  public record Item(Fact fact, int group, boolean isDisputed) {}

  public int countBytes() {
    return sections.values().stream()
        .flatMap(section -> section.items().stream())
        .mapToInt(item -> item.fact().getSerializedSize())
        .sum();
  }
}
