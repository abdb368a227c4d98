package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.timeline.ArchivePointer;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.UnknownRecords;
import java.util.List;
import java.util.stream.Stream;

/** Builds and reads the bounded table of unknown records in a member's evaluation. */
public final class UnknownRecordTable {
  private static final int MAX_ITEMS_PER_RULE = 3;
  private static final int MAX_TEXT_CODE_POINTS = 200;

  /** The newest records of one rule, and how many it has in all. */
  public record Excerpt(List<UnknownRecords.Item> items, int recordCount) {
    public static final Excerpt EMPTY = new Excerpt(List.of(), 0);

    public Excerpt prependRecords(List<UnknownRecords.Item> added) {
      return added.isEmpty()
          ? this
          : new Excerpt(
              Stream.concat(added.stream(), items.stream()).limit(MAX_ITEMS_PER_RULE).toList(),
              recordCount + added.size());
    }
  }

  private UnknownRecordTable() {}

  public static void addRecords(
      UnknownRecords.Builder table, String ruleId, List<UnknownRecords.Item> records) {
    List<UnknownRecords.Item> items =
        records.stream()
            .limit(MAX_ITEMS_PER_RULE)
            .map(record -> record.toBuilder().setFact(truncateFact(record.getFact())).build())
            .toList();
    addExcerpt(table, ruleId, new Excerpt(items, records.size()));
  }

  /** Copies what leaves a rule's outcome open from {@code source} to {@code target}. */
  public static void copyRule(Evaluation source, String ruleId, Evaluation.Builder target) {
    Excerpt excerpt = getExcerpt(source.getUnknown(), ruleId);
    if (excerpt.recordCount() > 0) {
      addExcerpt(target.getUnknownBuilder(), ruleId, excerpt);
    }
    if (source.getIndeterminateRuleIdsList().contains(ruleId)) {
      target.addIndeterminateRuleIds(ruleId);
    }
  }

  private static void addExcerpt(UnknownRecords.Builder table, String ruleId, Excerpt excerpt) {
    var rule = table.addRulesBuilder().setRuleId(ruleId).setRecordCount(excerpt.recordCount());
    for (UnknownRecords.Item item : excerpt.items()) {
      if (!table.getItemsList().contains(item)) {
        table.addItems(item);
      }
      rule.addItemIndexes(table.getItemsList().indexOf(item));
    }
  }

  public static Excerpt getExcerpt(UnknownRecords table, String ruleId) {
    for (int index = 0; index < table.getRulesCount(); index++) {
      UnknownRecords.RuleItems rule = table.getRules(index);
      if (rule.getRuleId().equals(ruleId)) {
        return new Excerpt(
            rule.getItemIndexesList().stream().map(table::getItems).toList(),
            rule.getRecordCount());
      }
    }
    return Excerpt.EMPTY;
  }

  /** Returns whether the chart, and not only a late source, leaves the rule's outcome open. */
  public static boolean isIndeterminate(Evaluation evaluation, String ruleId) {
    return evaluation.getIndeterminateRuleIdsList().contains(ruleId)
        || getExcerpt(evaluation.getUnknown(), ruleId).recordCount() > 0;
  }

  public static String truncateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_TEXT_CODE_POINTS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_CODE_POINTS)) + '…';
  }

  private static Fact.Builder truncateFact(Fact fact) {
    Fact.Builder shown = fact.toBuilder();
    if (!fact.getQuarantineId().isEmpty() && fact.getType() == Fact.Type.TYPE_UNSPECIFIED) {
      // A marker has no content of its own, so it is shown with its item's id and arrival.
      shown
          .setRecordId(fact.getQuarantineId())
          .setValidFrom(fact.getSystemTime())
          .clearPossibleTypes();
      if (fact.getPossibleTypesCount() == 1) {
        shown.setType(fact.getPossibleTypes(0));
      }
    }
    if (ArchivePointer.isPointer(fact)) {
      shown
          .setRecordId(fact.getQuarantineId())
          .clearQuarantineId()
          .setValueText("(archived readings)");
    }
    return shown
        .clearOtherCodings()
        .clearQualifiers()
        .setDisplay(truncateText(fact.getDisplay()))
        .setValueText(truncateText(shown.getValueText()))
        .setUnit(truncateText(fact.getUnit()));
  }
}
