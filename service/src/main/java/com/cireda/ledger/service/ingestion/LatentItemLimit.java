package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.catalog.LatentItems;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Bounds the latent items of one patient id, all of which its link must open in one entry. A daily
 * file's title would otherwise add one for ever. Content that does not fit is archived.
 */
final class LatentItemLimit {
  private static final int MAX_SIZE_BYTES = 2048;

  private LatentItemLimit() {}

  /** Returns the {@code items} to propose. */
  static List<QuarantineItem> limitItems(
      Snapshot snapshot, String sourceId, List<QuarantineItem> items, Proposal proposal) {
    var accepted = new ArrayList<QuarantineItem>(items.size());
    var itemsByPatient = new HashMap<String, List<QuarantineItem>>();
    LatentItems stored = snapshot.catalog().getQuarantine().getLatentItems();
    for (QuarantineItem item : items) {
      if (!item.getLatent() || Keys.isMember(snapshot.getHolder(sourceId, item.getPatientIds(0)))) {
        accepted.add(item);
        continue;
      }
      List<QuarantineItem> earlier =
          itemsByPatient.computeIfAbsent(
              item.getPatientIds(0), id -> new ArrayList<>(stored.listItems(sourceId, id)));
      if (earlier.stream()
          .anyMatch(other -> other.getQuarantineId().equals(item.getQuarantineId()))) {
        continue;
      }
      int earlierBytes = earlier.stream().mapToInt(QuarantineItem::getSerializedSize).sum();
      boolean fits = earlierBytes + item.getSerializedSize() <= MAX_SIZE_BYTES;
      if (!fits) {
        archiveContent(snapshot, sourceId, item, proposal);
      }
      if (earlierBytes < MAX_SIZE_BYTES) {
        earlier.add(fits ? item : item.toBuilder().clearContent().build());
        accepted.add(earlier.getLast());
      }
    }
    return accepted;
  }

  private static void archiveContent(
      Snapshot snapshot, String sourceId, QuarantineItem item, Proposal proposal) {
    String messageId = item.getQuarantineId() + "-000";
    proposal
        .editSlice(snapshot.catalog().getPartition(messageId))
        .addArchivedBuilder()
        .setSourceId(sourceId)
        .setMessageId(messageId)
        .setContent(item.getContent())
        .addAllPatientIds(item.getPatientIdsList());
  }
}
