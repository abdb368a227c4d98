package com.cireda.ledger.service.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.UnclassifiedCodes;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.CodeReport;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/**
 * Logs each batch's unclassified codes, and sums them on reading, so that apply only appends. A
 * report omits the codes that have been classified since.
 */
public final class UnclassifiedCodeLog {
  /** The source id of a mark that concerns every source of its time. */
  static final String ALL_SOURCES = "";

  private static final int MAX_BATCH_CODE_COUNT = 2_000;
  private static final int MAX_REPORT_CODE_COUNT = 20_000;
  private static final int MAX_REPORT_INPUT_BYTES = 4 << 20;

  private record Key(Fact.Type type, String system, String code) {
    Fact toFact(String sourceId, UnclassifiedCodes.Item item) {
      return Fact.newBuilder()
          .setSourceId(sourceId)
          .setType(type)
          .setSystem(system)
          .setCode(code)
          .setUnit(item.getUnit())
          .setDisplay(item.getCoding().getDisplay())
          .build();
    }
  }

  private record Total(UnclassifiedCodes.Item latest, Set<Integer> recordHashes) {
    CodeReport.Item toReportItem() {
      return new CodeReport.Item(latest.getType(), latest.getCoding(), recordHashes.size());
    }
  }

  private UnclassifiedCodeLog() {}

  public static void addCodes(
      Snapshot snapshot, String sourceId, List<Fact> facts, Proposal proposal) {
    RuleBundle rules = snapshot.getEnvironment().rules();
    var items = new LinkedHashMap<Key, UnclassifiedCodes.Item.Builder>();
    for (Fact fact : facts) {
      if (fact.getStatus() == Fact.Status.ACTIVE && rules.isUnclassified(fact)) {
        var key = new Key(fact.getType(), fact.getSystem(), fact.getCode());
        if (items.size() < MAX_BATCH_CODE_COUNT || items.containsKey(key)) {
          items
              .computeIfAbsent(key, _ -> createItem(fact))
              .addRecordHashes((int) ClaimKeys.hashRecord(fact.getPatientId(), fact.getRecordId()));
        } else {
          markIncomplete(sourceId, proposal);
        }
      }
    }
    for (UnclassifiedCodes.Item.Builder item : items.values()) {
      proposal.editCatalog().getUnclassifiedCodesBuilder().setSourceId(sourceId).addItems(item);
    }
  }

  static void markIncomplete(String sourceId, Proposal proposal) {
    proposal.editCatalog().getUnclassifiedCodesBuilder().setSourceId(sourceId).setIncomplete(true);
  }

  static CodeReport createReport(Snapshot snapshot, String sourceId) {
    RuleBundle rules = snapshot.getEnvironment().rules();
    var totals = new LinkedHashMap<Key, Total>();
    long inputBytes = 0;
    boolean hasGap = predatesClassifier(snapshot, sourceId);
    var history = snapshot.catalog().getUnclassifiedCodes();
    UnclassifiedCodes mark = history.findLatest(ALL_SOURCES, snapshot.asOf());
    hasGap |=
        mark != null
            && snapshot
                .rewindTo(mark.getSystemTime())
                .getEnvironment()
                .sources()
                .containsKey(sourceId);
    UnclassifiedCodes batch = history.findLatest(sourceId, snapshot.asOf());
    while (batch != null
        && inputBytes < MAX_REPORT_INPUT_BYTES
        && totals.size() < MAX_REPORT_CODE_COUNT) {
      for (UnclassifiedCodes.Item item : batch.getItemsList()) {
        var key = new Key(item.getType(), item.getCoding().getSystem(), item.getCoding().getCode());
        if (totals.containsKey(key) || rules.isUnclassified(key.toFact(sourceId, item))) {
          totals
              .computeIfAbsent(key, _ -> new Total(item, new HashSet<>()))
              .recordHashes()
              .addAll(item.getRecordHashesList());
        }
      }
      hasGap |= batch.getIncomplete();
      inputBytes += batch.getSerializedSize();
      batch = history.findLatest(sourceId, batch.getSystemTime() - 1);
    }
    return new CodeReport(
        totals.values().stream()
            .map(Total::toReportItem)
            .sorted(Comparator.comparingInt(CodeReport.Item::recordCount).reversed())
            .toList(),
        batch == null && !hasGap);
  }

  /** Earlier engine versions took more codes as classified, and did not log them. */
  private static boolean predatesClassifier(Snapshot snapshot, String sourceId) {
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.UNKNOWN_CODES);
    return upgradeTime <= snapshot.asOf()
        && snapshot.rewindTo(upgradeTime - 1).getEnvironment().sources().containsKey(sourceId);
  }

  private static UnclassifiedCodes.Item.Builder createItem(Fact fact) {
    return UnclassifiedCodes.Item.newBuilder()
        .setType(fact.getType())
        .setUnit(UnknownRecordTable.truncateText(fact.getUnit()))
        .setCoding(
            Coding.newBuilder()
                .setSystem(fact.getSystem())
                .setCode(fact.getCode())
                .setDisplay(UnknownRecordTable.truncateText(fact.getDisplay())));
  }
}
