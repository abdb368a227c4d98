package com.cireda.ledger.core.service.ingestion;

import com.cireda.ledger.core.catalog.DisputeIndex;
import com.cireda.ledger.core.catalog.Quarantine;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.records.RecordConflicts;
import com.cireda.ledger.core.timeline.RecordKey;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Closes the disputes that a source's later revisions and retractions decide. */
final class DecidedDisputes {
  private DecidedDisputes() {}

  /** {@code facts} are all that {@code proposal} saves for {@code sourceId}. */
  static void closeItems(Snapshot snapshot, String sourceId, List<Fact> facts, Proposal proposal) {
    CatalogChange change =
        Objects.requireNonNullElse(
            proposal.buildCatalogChange(), CatalogChange.getDefaultInstance());
    Quarantine quarantine = snapshot.catalog().getQuarantine();
    Set<String> storedIds = findItemIds(snapshot, sourceId, facts);
    var items = new LinkedHashMap<String, QuarantineItem>();
    for (QuarantineItem proposed : change.getProgress().getQuarantinedList()) {
      // A dispute that this batch raises again is not decided.
      if (!storedIds.remove(proposed.getQuarantineId())
          && (proposed.hasDisputedRevision() || proposed.getDisputesDuplicates())
          && quarantine.get(sourceId, proposed.getQuarantineId(), snapshot.asOf()) == null) {
        items.putIfAbsent(proposed.getQuarantineId(), proposed);
      }
    }
    for (String itemId : storedIds) {
      QuarantineItem stored = quarantine.get(sourceId, itemId, snapshot.asOf());
      if (stored != null && stored.getResolution().isEmpty()) {
        items.put(itemId, stored.toBuilder().clearContent().build());
      }
    }
    items.values().removeIf(QuarantineItem::getHoldsWatermark);
    if (items.isEmpty() || facts.isEmpty()) {
      return;
    }
    var effective = new EffectiveFacts(snapshot, sourceId, items.values(), facts);
    items.forEach((itemId, item) -> {
      if (isDecided(item, effective)) {
        RecordConflicts.proposeResolution(itemId, facts.getFirst(), proposal);
      }
    });
  }

  private static Set<String> findItemIds(Snapshot snapshot, String sourceId, List<Fact> facts) {
    var itemIds = new LinkedHashSet<String>();
    if (snapshot.getSource(sourceId).getAttributedCount() > 0) {
      facts.stream()
          .map(fact -> DisputeIndex.truncateKey(RecordKey.of(fact)))
          .distinct()
          .forEach(record -> itemIds.addAll(snapshot.catalog().getDisputes().listItemIds(record)));
    }
    return itemIds;
  }

  private static boolean isDecided(QuarantineItem item, EffectiveFacts effective) {
    List<List<Fact>> records =
        item.getPatientIdsList().stream()
            .flatMap(patientId ->
                item.getDisputedRecordIdsList().stream()
                    .map(recordId -> effective.listFacts(patientId, recordId)))
            .filter(variants -> !variants.isEmpty())
            .toList();
    return item.getDisputesDuplicates()
        ? records.size() <= 1
        : records.stream()
            .flatMap(List::stream)
            .allMatch(fact ->
                item.hasDisputedRevision()
                    ? fact.getRevision() > item.getDisputedRevision()
                    : fact.getSystemTime() > item.getSystemTime());
  }
}
