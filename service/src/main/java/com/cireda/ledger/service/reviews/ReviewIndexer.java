package com.cireda.ledger.service.reviews;

import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.DeviceNotices;
import com.cireda.ledger.model.NoticeBatch;
import com.cireda.ledger.model.OpenReviewRow;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.ReviewProgress;
import com.cireda.ledger.service.paging.Pager;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ReviewView;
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
      CatalogChange batch = readBatch(snapshot, index.getProgress(snapshot.asOf()));
      if (batch == null) {
        return;
      }
      var proposal =
          new Proposal()
              .setReadIndex(snapshot.index())
              .requireUnchanged(Registers.REVIEW_INDEX, snapshot.index())
              .markChanged(Registers.REVIEW_INDEX);
      proposal.editCatalog().mergeFrom(batch);
      Cluster.Commit commit = snapshot.cluster().submitProposal(proposal);
      if (!commit.admitted()) {
        return;
      }
      snapshot = transactions.awaitSnapshot(commit.position());
    }
  }

  /** Reads the first items that {@code indexed} does not cover; null if there are none. */
  static @Nullable CatalogChange readBatch(Snapshot snapshot, ReviewProgress indexed) {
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
    List<ReviewItems> items = ReviewRows.parseRows(rows);
    List<OpenReviewRow> openRows = StoredReview.listOpenRows(snapshot, items);
    var progress =
        ReviewProgress.newBuilder()
            .setNextKey(ByteString.copyFrom(endKey))
            .setOpenCount(openRows.stream().mapToLong(OpenReviewRow::getOpenCount).sum());
    return CatalogChange.newBuilder()
        .setNoticeBatch(groupByRecipient(snapshot, items).setProgress(progress))
        .addAllOpenReviewRows(openRows)
        .build();
  }

  /**
   * Adds the open ones among those {@code rows} that earlier batches covered. A concurrent
   * resolution leaves a count too high, which only costs a list one more read.
   */
  public static void addIndexedOpenRows(Snapshot snapshot, List<Row> rows, Proposal proposal) {
    List<Row> indexed =
        rows.stream()
            .filter(row ->
                Keys.decodeNumber(row.key()) <= snapshot.asOf()
                    && snapshot.catalog().getReviewIndex().isIndexed(row.key()))
            .toList();
    proposal
        .editCatalog()
        .addAllOpenReviewRows(StoredReview.listOpenRows(snapshot, ReviewRows.parseRows(indexed)));
  }

  private static NoticeBatch.Builder groupByRecipient(Snapshot snapshot, List<ReviewItems> rows) {
    var batch = NoticeBatch.newBuilder();
    var noticesByRecipient = new HashMap<DeviceNotices, DeviceNotices.Builder>();
    for (ReviewItems row : rows) {
      StoredReview.streamActionReviews(snapshot, row)
          .flatMap(ReviewIndexer::streamRecipients)
          .distinct()
          .forEach(recipient ->
              noticesByRecipient
                  .computeIfAbsent(recipient, _ -> batch.addDevicesBuilder().mergeFrom(recipient))
                  .addReferencesBuilder()
                  .setMemberId(row.getMemberId())
                  .setSystemTime(row.getSystemTime()));
    }
    return batch;
  }

  /** A device learns of a conflict from its verdict, but the clinician may have left it by then. */
  private static Stream<DeviceNotices> streamRecipients(ReviewView review) {
    Stream.Builder<DeviceNotices> recipients = Stream.builder();
    if (review.isUndermined()) {
      recipients.add(DeviceNotices.newBuilder().setDeviceId(review.action().deviceId()).build());
    }
    if (!review.action().clinicianId().isEmpty()) {
      recipients.add(
          DeviceNotices.newBuilder().setClinicianId(review.action().clinicianId()).build());
    }
    return recipients.build();
  }
}
