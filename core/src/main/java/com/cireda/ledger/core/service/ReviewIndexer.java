package com.cireda.ledger.core.service;

import com.cireda.ledger.core.catalog.ReviewIndex;
import com.cireda.ledger.core.model.DeviceNotices;
import com.cireda.ledger.core.model.NoticeBatch;
import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.model.ReviewProgress;
import com.cireda.ledger.core.partition.ActionReviews;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies to the catalog's {@link ReviewIndex} what the partitions have raised. Only a member's
 * partition knows of an undermined action, and the device's syncs may no longer touch that member.
 * Indexers on several nodes void each other.
 */
public final class ReviewIndexer {
  private static final int MAX_ROWS_PER_PARTITION = 64;

  private final Transactions transactions;

  public ReviewIndexer(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /** Indexes the items up to this node's latest snapshot, unless an entry is void. */
  public void indexNewItems() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    byte[] finalKey = Keys.encode(snapshot.asOf());
    while (!snapshot.catalog().getReviewIndex().isIndexed(finalKey)) {
      ReviewIndex index = snapshot.catalog().getReviewIndex();
      NoticeBatch batch = readBatch(snapshot, index.getProgress(snapshot.asOf()));
      if (batch == null) {
        return;
      }
      var proposal =
          new Proposal()
              .setReadIndex(snapshot.index())
              .requireUnchanged(Registers.REVIEW_INDEX, snapshot.index())
              .markChanged(Registers.REVIEW_INDEX);
      proposal.editCatalog().setNoticeBatch(batch);
      Cluster.Commit commit = snapshot.cluster().submitProposal(proposal);
      if (!commit.admitted()) {
        return;
      }
      snapshot = transactions.awaitSnapshot(commit.position());
    }
  }

  /** Reads the first items that {@code indexed} does not cover; null if there are none. */
  static @Nullable NoticeBatch readBatch(Snapshot snapshot, ReviewProgress indexed) {
    Pager pager = Pager.ofTimeOrderedTable(snapshot, Table.REVIEWS);
    byte[] startKey = indexed.getNextKey().toByteArray();
    if (Arrays.compareUnsigned(startKey, pager.to()) >= 0) {
      return null;
    }
    var rows = new ArrayList<Row>();
    byte[] endKey = pager.scanRows(startKey, MAX_ROWS_PER_PARTITION, rows);
    if (rows.isEmpty()) {
      return null;
    }
    List<ReviewItems> items = Messages.parseAll(ReviewItems.parser(), rows);
    long openCount = StoredReview.countOpen(snapshot, items);
    return groupByDevice(items)
        .setProgress(
            ReviewProgress.newBuilder()
                .setNextKey(ByteString.copyFrom(endKey))
                .setOpenCount(openCount))
        .build();
  }

  private static NoticeBatch.Builder groupByDevice(List<ReviewItems> rows) {
    var batch = NoticeBatch.newBuilder();
    var noticesByDevice = new HashMap<String, DeviceNotices.Builder>();
    for (ReviewItems row : rows) {
      Stream.concat(row.getItemsList().stream(), row.getUpdatesList().stream())
          .filter(ActionReviews::isUndermined)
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
