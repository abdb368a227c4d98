package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.RecordUpdate;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Table;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** The entries of a source's record directory that one proposal reads, claims and changes. */
final class RecordEntries {
  private final Snapshot snapshot;
  private final String sourceId;
  private final Proposal proposal;
  private final Map<String, RecordHolders> stored = new HashMap<>();
  private final Map<String, RecordHolders> changed = new LinkedHashMap<>();

  RecordEntries(Snapshot snapshot, String sourceId, Proposal proposal) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    this.proposal = proposal;
  }

  /** Claims and reads, in one round, the entries that are not loaded yet. */
  void loadEntries(List<String> recordIds) {
    var missingIds = new ArrayList<String>();
    var reads = new ArrayList<Read.Get>();
    for (String recordId : recordIds) {
      if (stored.putIfAbsent(recordId, RecordHolders.getDefaultInstance()) == null) {
        proposal.claimExclusive(ClaimKeys.hashRecord(sourceId, recordId));
        missingIds.add(recordId);
        reads.add(
            new Read.Get(
                snapshot.catalog().getPartition(recordId),
                Table.RECORDS,
                Keys.encode(sourceId, recordId)));
      }
    }
    if (reads.isEmpty()) {
      return;
    }
    var rows = snapshot.readRows(List.copyOf(reads)).iterator();
    for (String recordId : missingIds) {
      RecordHolders entry = Messages.parseFirst(RecordHolders.parser(), rows.next());
      if (entry != null) {
        stored.put(recordId, entry);
      }
    }
  }

  RecordHolders getEntry(String recordId) {
    RecordHolders entry = changed.get(recordId);
    return entry != null ? entry : getStoredEntry(recordId);
  }

  /** Returns the entry without this proposal's changes. */
  RecordHolders getStoredEntry(String recordId) {
    return Objects.requireNonNull(stored.get(recordId));
  }

  void putEntry(String recordId, RecordHolders entry) {
    changed.put(recordId, entry);
  }

  void forEachChange(BiConsumer<String, RecordHolders> action) {
    changed.forEach(action);
  }

  void proposeChanges() {
    changed.forEach((recordId, entry) ->
        proposal
            .editSlice(snapshot.catalog().getPartition(recordId))
            .addRecords(
                RecordUpdate.newBuilder()
                    .setKey(ByteString.copyFrom(Keys.encode(sourceId, recordId)))
                    .setHolders(entry)));
  }
}
