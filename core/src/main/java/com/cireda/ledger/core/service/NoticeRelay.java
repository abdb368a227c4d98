package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.DeviceNotices;
import com.cireda.ledger.core.model.NoticeBatch;
import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;

/**
 * Indexes undermined actions by device. Only the member's partition knows of one, and the device's
 * syncs may no longer touch that member. For one thread; relays on several nodes void each other.
 */
public final class NoticeRelay {
  private static final int MAX_ROWS_PER_PARTITION = 64;

  private final Transactions transactions;

  /** Ahead of the catalog's key while the scanned rows hold only conflicts. */
  private byte[] nextKey = Keys.FIRST;

  public NoticeRelay(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /**
   * Relays every review item up to this node's latest snapshot, unless another relay interferes.
   */
  public void relayNotices() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    byte[] finalKey = Keys.encode(snapshot.asOf() + 1);
    while (true) {
      byte[] committedKey = snapshot.catalog().getNotices().getNextReviewKey();
      if (Arrays.compareUnsigned(nextKey, committedKey) < 0) {
        nextKey = committedKey;
      }
      if (Arrays.compareUnsigned(nextKey, finalKey) >= 0) {
        return;
      }
      var rows = new ArrayList<Row>();
      byte[] endKey =
          Pager.ofTimeOrderedTable(snapshot, Table.REVIEWS)
              .scanRows(nextKey, MAX_ROWS_PER_PARTITION, rows);
      NoticeBatch.Builder batch = groupByDevice(Messages.parseAll(ReviewItems.parser(), rows));
      if (batch.getDevicesCount() > 0) {
        var proposal =
            new Proposal()
                .setReadIndex(snapshot.index())
                .requireUnchanged(Registers.NOTICES, snapshot.index())
                .markChanged(Registers.NOTICES);
        proposal.editCatalog().setNotices(batch.setNextKey(ByteString.copyFrom(endKey)));
        Cluster.Commit commit = snapshot.cluster().submitProposal(proposal);
        if (!commit.admitted()) {
          return;
        }
        snapshot = transactions.awaitSnapshot(commit.position());
      }
      nextKey = endKey;
    }
  }

  private static NoticeBatch.Builder groupByDevice(List<ReviewItems> rows) {
    var batch = NoticeBatch.newBuilder();
    var noticesByDevice = new HashMap<String, DeviceNotices.Builder>();
    for (ReviewItems row : rows) {
      row.getItemsList().stream()
          .filter(NoticeReader::isUndermined)
          .map(ReviewItem::getDeviceId)
          .distinct()
          .forEach(deviceId ->
              noticesByDevice
                  .computeIfAbsent(deviceId, id -> batch.addDevicesBuilder().setDeviceId(id))
                  .addReferencesBuilder()
                  .setMemberId(row.getMemberId())
                  .setSystemTime(row.getSystemTime()));
    }
    return batch;
  }
}
