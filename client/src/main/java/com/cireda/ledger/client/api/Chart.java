package com.cireda.ledger.client.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.List;

/** A member's current facts as of a package. */
public record Chart(
    Section medications, Section allergies, Section conditions, Section results, Section vitals) {
  /**
   * The items of a group are adjacent, and newest first.
   *
   * @param incomplete whether a quarantined record, or one of an unlinked patient, may belong here
   */
  public record Section(
      List<Item> items,
      int omittedCount,
      boolean incomplete,
      boolean stale,
      Instant staleAt,
      List<Recommendation.StaleReason> staleReasons) {}

  /**
   * A fact.
   *
   * @param group shared within a section by the facts about one drug, allergy, condition or test
   */
  public record Item(@JsonUnwrapped Recommendation.Evidence fact, int group, boolean disputed) {}
}
