package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.catalog.Quarantine;
import com.cireda.ledger.engine.freshness.SourceKinds;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourceProgress;
import com.cireda.ledger.service.identity.ItemReferences;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Puts a marker in the chart of each patient that an open quarantine item names, and retracts it
 * when the item is resolved. As a fact, a marker follows links, merges and splits, and makes its
 * member pending in the item's own entry.
 */
final class QuarantineMarkers {
  /** No source can send a control character, so none can replace or retract a marker. */
  private static final String RECORD_ID_PREFIX = "\u0001";

  private static final int MAX_NAMED_ITEM_BYTES = 32 << 20;

  private QuarantineMarkers() {}

  /** Returns {@code facts} and the markers for the quarantine changes of {@code proposal}. */
  static List<Fact> addMarkers(Snapshot snapshot, List<Fact> facts, Proposal proposal) {
    CatalogChange change = proposal.buildCatalogChange();
    if (change == null || !changesQuarantine(change.getProgress())) {
      return facts;
    }
    SourceProgress progress = change.getProgress();
    Source source = snapshot.getSource(progress.getSourceId());
    Quarantine quarantine = snapshot.catalog().getQuarantine();
    checkItemBytes(snapshot, progress);
    var extended = new ArrayList<>(facts);
    var opened = new HashMap<String, QuarantineItem>();
    for (QuarantineItem item : progress.getQuarantinedList()) {
      String id = item.getQuarantineId();
      if (quarantine.get(source.getSourceId(), id, snapshot.asOf()) == null
          && opened.putIfAbsent(id, item) == null) {
        claimItem(proposal, source, id);
        extended.addAll(createMarkers(source, item, Fact.Status.ACTIVE));
      }
    }
    for (String id : progress.getResolvedIdsList()) {
      QuarantineItem item =
          opened.getOrDefault(id, quarantine.get(source.getSourceId(), id, snapshot.asOf()));
      if (item == null || item.getResolution().isEmpty()) {
        claimItem(proposal, source, id);
      }
      if (item != null && item.getResolution().isEmpty()) {
        extended.addAll(createMarkers(source, item, Fact.Status.RETRACTED));
      }
    }
    return extended;
  }

  /** Every node's catalog loads the stored items that an entry names. */
  private static void checkItemBytes(Snapshot snapshot, SourceProgress progress) {
    long byteCount = 0;
    for (String id :
        Iterables.concat(
            progress.getResolvedIdsList(),
            Lists.transform(progress.getQuarantinedList(), QuarantineItem::getQuarantineId))) {
      QuarantineItem stored =
          snapshot.catalog().getQuarantine().get(progress.getSourceId(), id, snapshot.asOf());
      byteCount += stored == null ? 0 : stored.getSerializedSize();
      if (byteCount > MAX_NAMED_ITEM_BYTES) {
        throw new LedgerException(
            LedgerException.Code.REQUEST_TOO_LARGE,
            "the batch names quarantine items of more than "
                + MAX_NAMED_ITEM_BYTES
                + " bytes; name fewer in one batch");
      }
    }
  }

  static boolean changesQuarantine(SourceProgress progress) {
    return progress.getQuarantinedCount() > 0 || progress.getResolvedIdsCount() > 0;
  }

  /** Voids the entry if the item was opened after the snapshot, which would orphan its markers. */
  static void claimItem(Proposal proposal, Source source, String quarantineId) {
    proposal.claimExclusive(
        ClaimKeys.hashRecord(source.getSourceId(), RECORD_ID_PREFIX + quarantineId));
  }

  static List<Fact> createMarkers(Source source, QuarantineItem stated, Fact.Status status) {
    QuarantineItem item = ItemReferences.inheritEffects(stated);
    var marker =
        Fact.newBuilder()
            .setSourceId(source.getSourceId())
            .setRecordId(RECORD_ID_PREFIX + item.getQuarantineId())
            .setQuarantineId(item.getQuarantineId())
            .setStatus(status)
            .setDisputesDeath(item.getDisputesDeath())
            .setDoubtsLink(item.getDoubtsLink())
            .addAllDisputedRecordIds(item.getDisputedRecordIdsList())
            .setRevision(status == Fact.Status.ACTIVE ? 1 : 2)
            .addAllPossibleTypes(
                item.getTypesCount() > 0
                    ? item.getTypesList()
                    : SourceKinds.listUsualTypes(source.getKind()));
    return item.getPatientIdsList().stream()
        .distinct()
        .map(patientId -> marker.setPatientId(patientId).build())
        .toList();
  }
}
