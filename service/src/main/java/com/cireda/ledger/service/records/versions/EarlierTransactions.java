package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.TieLog;
import com.cireda.ledger.model.TieLog.Transaction;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.TiedTransactions;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Restores a bill that an earlier release replaced with the repeat of earlier transactions of its
 * time. That release recorded no file, so only a resent file shows where a delivery may have begun.
 */
record EarlierTransactions(RecordEntries entries, EarlierReleases releases, Proposal proposal) {
  /** Returns disputed readings. {@code resent} has the rows of each file for each record. */
  List<Fact> restoreBills(Collection<List<Fact>> resent) {
    var readings = new ArrayList<Fact>();
    var restoredKeys = new HashSet<RecordKey>();
    for (List<Fact> rows : resent) {
      RecordKey key = RecordKey.of(rows.getLast());
      if (rows.stream().allMatch(TieLogs::isTransaction) && !restoredKeys.contains(key)) {
        if (readings.addAll(restoreRecord(rows, entries.readRecords(List.of(key))))) {
          restoredKeys.add(key);
        }
      }
    }
    return readings;
  }

  private List<Fact> restoreRecord(List<Fact> rows, List<Fact> stored) {
    Filing filing = rows.getLast().getFiling();
    long highest = stored.stream().mapToLong(Fact::getRevision).max().orElse(-1);
    List<Fact> latest = stored.stream().filter(fact -> fact.getRevision() == highest).toList();
    // A further variant is disputed already, or is a steward's decision.
    if (latest.size() != 1
        || highest > filing.getTieTo()
        || latest.getFirst().getStatus() == Fact.Status.REASSIGNED
        || !releases.predatesReaders(latest.getFirst().getSystemTime())) {
      return List.of();
    }
    Set<Long> outcomes =
        listOtherOutcomes(
            TieLogs.startLog(filing, stored, filing.getTieFrom()),
            rows.stream()
                .filter(row -> row.getFiling().getTieFrom() == filing.getTieFrom())
                .map(TieLogs::toTransaction)
                .toList());
    return stored.stream()
        .filter(fact -> FactContents.isActive(fact) && outcomes.remove(TieLogs.computeDigest(fact)))
        .flatMap(bill ->
            UnorderedRows.disputeOrder(
                bill.toBuilder().clearSystemTime().clearFormerReading().build(), latest, proposal)
                .stream())
        .toList();
  }

  /**
   * Returns the outcomes of {@code log} if a delivery begins wherever it has the contents of {@code
   * sent}, unless they include the content of its last transaction.
   */
  private static Set<Long> listOtherOutcomes(TieLog log, List<Transaction> sent) {
    List<Long> digests = Lists.transform(log.getTransactionsList(), Transaction::getContentDigest);
    List<Long> sentDigests = Lists.transform(sent, Transaction::getContentDigest);
    var others = new HashSet<Long>();
    TieLog.Builder divided = log.toBuilder();
    int end = digests.size();
    for (int start = end - sent.size(); start > 0; start--) {
      if (start + sent.size() <= end
          && digests.subList(start, start + sent.size()).equals(sentDigests)) {
        for (int index = start; index < end; index++) {
          Transaction.Builder transaction =
              divided.getTransactionsBuilder(index).setDeliveryHash(start);
          // A raised revision has lost its action.
          if (index - start < sent.size()) {
            transaction.setAction(sent.get(index - start).getAction());
          }
        }
        end = start;
        Set<Long> outcomes = TiedTransactions.listOutcomes(divided.build());
        if (!outcomes.contains(digests.getLast())) {
          others.addAll(outcomes);
        }
      }
    }
    return others;
  }
}
