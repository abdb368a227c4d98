package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.RefusalCounts;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.RefusalCount;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Makes the rows that full charts refused, which only their partitions know, visible on every node.
 */
public final class RefusalReporter {
  private static final long WARNING_MICROS = TimeUnit.DAYS.toMicros(30);

  private RefusalReporter() {}

  /** Commits the sums of the partitions' counts that exceed the catalog's. */
  public static void publishCounts(Cluster cluster) {
    Snapshot snapshot = new Transactions(cluster, null).getLocalSnapshot();
    List<Read.Scan> scans =
        IntStream.range(0, snapshot.catalog().getPartitionCount())
            .mapToObj(partition ->
                new Read.Scan(
                    partition, Table.REFUSAL_COUNTS, Keys.FIRST, Keys.LAST, ScanLimit.BATCH, false))
            .toList();
    var sums = new TreeMap<String, RefusalCount>();
    snapshot.readRows(scans).stream()
        .flatMap(rows -> Messages.parseAll(RefusalCount.parser(), rows).stream())
        .forEach(count ->
            sums.merge(
                count.getSourceId(),
                count,
                (sum, _) ->
                    RefusalCounts.addRows(sum, count.getRowCount(), count.getLastRefusedAt())));
    sums.values()
        .removeIf(sum ->
            sum.getRowCount()
                <= snapshot.catalog().getRefusalCounts().get(sum.getSourceId()).getRowCount());
    if (!sums.isEmpty()) {
      var proposal = new Proposal();
      proposal.editCatalog().addAllRefusalCounts(sums.values());
      var _ = cluster.submitProposal(proposal);
    }
  }

  /** Describes each source that had a row refused in the last 30 days. */
  public static List<String> listWarnings(Catalog catalog) {
    long now = catalog.getPosition().systemTime();
    return catalog.getEnvironments().get(now).sources().keySet().stream()
        .map(catalog.getRefusalCounts()::get)
        .filter(count -> count.getRowCount() > 0 && count.getLastRefusedAt() > now - WARNING_MICROS)
        .map(count ->
            "full charts have refused %s rows of source %s, last at %s, and their members cannot be assessed; see GET /v1/sources/%s/quarantined-facts"
                .formatted(
                    count.getRowCount(),
                    count.getSourceId(),
                    Transactions.formatTime(count.getLastRefusedAt()),
                    count.getSourceId()))
        .toList();
  }
}
