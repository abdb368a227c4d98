package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.catalog.DisputeIndex;
import com.cireda.ledger.engine.catalog.Quarantine;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.claims.EarlierClaims;
import com.cireda.ledger.service.records.events.RowLogs;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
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
    List<QuarantineItem> proposed =
        Objects.requireNonNullElse(
                proposal.buildCatalogChange(), CatalogChange.getDefaultInstance())
            .getProgress()
            .getQuarantinedList();
    Quarantine quarantine = snapshot.catalog().getQuarantine();
    Set<String> storedIds = findItemIds(snapshot, sourceId, facts);
    var items = new LinkedHashMap<String, QuarantineItem>();
    for (QuarantineItem item : proposed) {
      if (!item.hasDisputedRevision() && !item.getDisputesDuplicates()) {
        // The batch raises this dispute again, about the facts that it saves.
        storedIds.remove(item.getQuarantineId());
      } else if (quarantine.get(sourceId, item.getQuarantineId(), snapshot.asOf()) == null) {
        items.putIfAbsent(item.getQuarantineId(), item);
      }
    }
    for (String itemId : storedIds) {
      QuarantineItem stored = quarantine.get(sourceId, itemId, snapshot.asOf());
      if (stored != null && stored.getResolution().isEmpty()) {
        items.put(itemId, stored.toBuilder().clearContent().build());
      }
    }
    items
        .values()
        .removeIf(item ->
            item.getHoldsWatermark() || item.getQuarantineId().startsWith(RowLogs.ITEM_ID_PREFIX));
    if (items.isEmpty()) {
      return;
    }
    var effective = new EffectiveFacts(snapshot, sourceId, items.values(), facts);
    items.values().removeIf(item -> !isDecided(item, effective));
    Sets.intersection(items.keySet(), storedIds)
        .forEach(itemId -> RecordConflicts.proposeResolution(itemId, facts.getFirst(), proposal));
    // A dispute that its own batch decides is never opened.
    if (!proposed.isEmpty()) {
      proposal
          .editCatalog()
          .getProgressBuilder()
          .clearQuarantined()
          .addAllQuarantined(
              Iterables.filter(proposed, item -> !items.containsKey(item.getQuarantineId())));
    }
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
    List<List<Fact>> records = effective.listRecords(item);
    boolean isDuplicate = item.getDisputesDuplicates() || EarlierClaims.disputesDuplicates(item);
    return (isDuplicate && records.size() <= 1)
        || records.stream()
            .flatMap(List::stream)
            .allMatch(fact ->
                item.hasDisputedRevision()
                    ? fact.getRevision() > item.getDisputedRevision()
                    : !isDuplicate && fact.getSystemTime() > item.getSystemTime());
  }
}
