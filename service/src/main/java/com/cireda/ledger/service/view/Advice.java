package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.model.Member;
import java.util.List;
import java.util.OptionalLong;

/**
 * A member's recommendations and flags at {@code freshness.systemTime()}.
 *
 * @param member in a package, with only the identifiers of sources of scope linked
 * @param freshness its sources carry the current watermarks
 * @param staleness over the kinds that any rule needs
 * @param reassessAt when an outcome can next change by time alone
 */
public record Advice(
    Member member,
    Freshness freshness,
    Staleness staleness,
    OptionalLong reassessAt,
    List<CannotAssess> cannotAssess,
    List<RecommendationView> recommendations) {
  /** A rule whose conclusion may be wrong: a source is behind, or a record is not understood. */
  public record CannotAssess(
      String ruleId,
      String title,
      Staleness staleness,
      boolean indeterminate,
      UnknownRecordTable.Excerpt records) {}
}
