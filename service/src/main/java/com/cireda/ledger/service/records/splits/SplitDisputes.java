package com.cireda.ledger.service.records.splits;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.records.PatientConflicts;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Opens the disputes of one source for a split. */
final class SplitDisputes {
  /** Each item puts a marker in its patients' charts, so further records share items. */
  private static final int MAX_SINGLE_ITEM_COUNT = 10_000;

  private static final int MAX_SINGLE_ITEM_BYTES = 8 << 20;
  private static final int RECORDS_PER_SHARED_ITEM = 1000;

  private final Snapshot snapshot;
  private final SplitSides sides;
  private final Proposal proposal;
  private final SetMultimap<List<String>, String> groupedIdsByPatients =
      LinkedHashMultimap.create();
  private int itemCount;

  /** {@code snapshot} is the one from which {@code proposal} is planned. */
  SplitDisputes(Snapshot snapshot, SplitSides sides, Proposal proposal) {
    this.snapshot = snapshot;
    this.sides = sides;
    this.proposal = proposal;
  }

  void addItem(QuarantineItem item) {
    if (itemCount < MAX_SINGLE_ITEM_COUNT && proposal.addItemBytes(0) < MAX_SINGLE_ITEM_BYTES) {
      proposeItem(item);
    } else {
      groupedIdsByPatients.putAll(
          List.copyOf(item.getPatientIdsList()), item.getDisputedRecordIdsList());
    }
  }

  /** Call after the last {@link #addItem}. */
  void proposeGroupedItems() {
    groupedIdsByPatients
        .asMap()
        .forEach((patientIds, recordIds) ->
            proposeSharedItems(patientIds, recordIds, "may be the other person's"));
  }

  /** {@code cause} continues the sentence that starts with the number of records. */
  void proposeSharedItems(List<String> patientIds, Collection<String> recordIds, String cause) {
    for (List<String> ids : Iterables.partition(recordIds, RECORDS_PER_SHARED_ITEM)) {
      proposeItem(
          QuarantineItem.newBuilder()
              .setQuarantineId("split-" + Keys.computeDigest(patientIds + "\0" + ids))
              .setCause(
                  "after split '"
                      + sides.change().getChangeId()
                      + "', "
                      + ids.size()
                      + " records "
                      + cause
                      + ". Keep or withdraw each")
              .addAllPatientIds(patientIds)
              .addAllDisputedRecordIds(ids)
              .build());
    }
  }

  /** Closes the open {@code item}, and opens a copy for {@code patientIds}. */
  void replacePatients(QuarantineItem item, Set<String> patientIds) {
    RecordConflicts.proposeResolution(
        item.getQuarantineId(), Fact.newBuilder().setSourceId(sides.sourceId()).build(), proposal);
    proposeItem(
        item.toBuilder()
            .setQuarantineId("split-" + Keys.computeDigest(item.getQuarantineId() + patientIds))
            .clearPatientIds()
            .addAllPatientIds(patientIds)
            .build());
  }

  /** Opens {@code item} again if it was resolved, because that resolution assumed one person. */
  void proposeItem(QuarantineItem item) {
    String sourceId = sides.sourceId();
    String itemId = PatientConflicts.findUnresolvedId(snapshot, sourceId, item.getQuarantineId());
    // A concurrent resolution would close an item that the split relies on.
    proposal.claimExclusive(ClaimKeys.hashResolution(sourceId + '/' + itemId));
    if (snapshot.catalog().getQuarantine().get(sourceId, itemId, snapshot.asOf()) == null) {
      // A concurrent higher revision would not close the item.
      item.getDisputedRecordIdsList()
          .forEach(id -> proposal.claimExclusive(ClaimKeys.hashRecord(sourceId, id)));
      RecordConflicts.proposeItem(
          item.toBuilder().setQuarantineId(itemId).build(),
          Fact.newBuilder().setSourceId(sourceId).build(),
          proposal);
      itemCount++;
    }
  }
}
