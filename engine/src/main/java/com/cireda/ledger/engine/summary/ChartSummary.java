package com.cireda.ledger.engine.summary;

import com.cireda.ledger.model.Fact;
import java.util.List;
import java.util.Map;

/** The facts of one member that a clinician needs at a visit. */
public record ChartSummary(Map<ChartSection, Section> sections) {
  /**
   * A bounded list, in which the items of a group are adjacent and newest first.
   *
   * @param isIncomplete whether a quarantined record may belong to it
   */
  public record Section(List<Item> items, int omittedCount, boolean isIncomplete) {}

  /**
   * A fact with long texts shortened.
   *
   * @param group shared within a section by the facts about one drug, allergy, condition or test
   */
  public record Item(ChartFact content, int group, boolean isDisputed) {
    public Item(Fact fact, int group, boolean isDisputed) {
      this(ChartFact.of(fact), group, isDisputed);
    }

    /** Returns the fields that a package shows. */
    public Fact decodeFact() {
      return content.decodeFact();
    }
  }

  int countBytes() {
    int byteCount = 0;
    for (Section section : sections.values()) {
      for (Item item : section.items()) {
        byteCount += item.content().countBytes();
      }
    }
    return byteCount;
  }
}
