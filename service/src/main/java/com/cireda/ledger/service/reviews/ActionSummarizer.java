package com.cireda.ledger.service.reviews;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.reviews.ActionSummaries;
import com.cireda.ledger.engine.reviews.ActionSummaryBuilder;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.ActionSummaryWrite;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Summarizes the actions of the members whose syncs have requested it, so that a retraction, merge
 * or split reads only the events that it selects. It reads outside of apply, and logs the result.
 */
public final class ActionSummarizer {
  private static final int MAX_REQUESTS_PER_PARTITION = 64;

  /** Fewer events cost a scan less than a summary would save. */
  private static final int MIN_SUMMARIZED_BYTES = 256 << 10;

  private final Transactions transactions;

  public ActionSummarizer(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /** Serves a batch of each partition's requests. */
  public void summarizeRequestedMembers() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    byte[] prefix = ListIndex.encodeSummaryRequest(Keys.FIRST);
    List<Read.Scan> scans =
        IntStream.range(0, snapshot.catalog().getPartitionCount())
            .filter(partition -> !snapshot.cluster().isHalted(partition))
            .mapToObj(partition ->
                new Read.Scan(
                    partition,
                    Table.LIST_INDEXES,
                    prefix,
                    Keys.getPrefixEnd(prefix),
                    MAX_REQUESTS_PER_PARTITION,
                    false))
            .toList();
    var endedRequests = new Proposal();
    for (List<Row> requests : snapshot.readRows(scans)) {
      for (Row request : requests) {
        String memberId = Keys.decodeId(request.key()).substring(prefix.length);
        summarizeMember(memberId);
        endedRequests
            .editSlice(snapshot.catalog().getPartition(memberId))
            .addActionSummariesBuilder()
            .setMemberId(memberId)
            .setEndsRequest(true);
      }
    }
    if (endedRequests.countSlices() > 0) {
      commitProposal(snapshot, endedRequests);
    }
  }

  /** Logs one summary per batch of events, until few are left. */
  public void summarizeMember(String memberId) {
    for (boolean hasMore = true; hasMore; ) {
      Snapshot snapshot = transactions.getLocalSnapshot();
      int partition = snapshot.catalog().getPartition(memberId);
      long endTime = snapshot.asOf() + 1;
      long startTime =
          ActionSummaries.parseEndTime(
              snapshot.readRows(ActionSummaries.planLastRead(partition, memberId, endTime)));
      List<Row> events =
          snapshot.readRows(
              new Read.Scan(
                  partition,
                  Table.EVENTS,
                  Keys.encode(memberId, startTime),
                  Keys.encode(memberId, endTime),
                  ScanLimit.BATCH,
                  false));
      hasMore = ScanLimit.BATCH.isReachedBy(events);
      if (hasMore || Row.countValueBytes(events) >= MIN_SUMMARIZED_BYTES) {
        var builder = new ActionSummaryBuilder(memberId, startTime);
        FlatEvent.parseRows(events).forEach(builder::addEvent);
        ActionSummaryWrite.Builder write = builder.buildWrite(snapshot::streamVersions);
        var proposal = new Proposal();
        proposal.editSlice(partition).addActionSummaries(write);
        commitProposal(snapshot, proposal);
      }
    }
  }

  private void commitProposal(Snapshot snapshot, Proposal proposal) {
    transactions.awaitSnapshot(snapshot.cluster().submitProposal(proposal).position());
  }
}
