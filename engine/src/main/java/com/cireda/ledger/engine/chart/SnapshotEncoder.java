package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.rules.FactIndex;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RuleInputSnapshot;
import com.cireda.ledger.model.SettledFactSets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Settles the records of a {@link RelevantChart} that an evaluation has seen. */
final class SnapshotEncoder {
  private final RelevantChart chart;
  private final RuleBundle rules;
  private final long evaluatedAt;
  private final Set<Integer> unsettledNumbers = new HashSet<>();
  private int recentBytes;

  SnapshotEncoder(RelevantChart chart, RuleBundle rules, long evaluatedAt) {
    this.chart = chart;
    this.rules = rules;
    this.evaluatedAt = evaluatedAt;
  }

  /**
   * Returns the records' part of the snapshot. {@code citedRecords} are those of the standing
   * versions of the evaluation.
   */
  RuleInputSnapshot.Builder encodeRecords(Supplier<Set<RecordKey>> citedRecords) {
    Collection<RecordHistory> histories = chart.getTimeline().getRecords().values();
    histories.forEach(this::keepIfUnsettled);
    var settled = new ArrayList<SettledRecordTable.Entry>();
    IntStream.Builder prefixHashes = IntStream.builder();
    for (RecordHistory history : histories) {
      if (isSettled(history.getNumber())) {
        settled.add(createEntry(history));
        if (history.hasPrefixRetraction()) {
          prefixHashes.add(settled.getLast().idHash());
        }
      }
    }
    int[] factHashes =
        settled.stream()
            .filter(SettledRecordTable.Entry::hasFact)
            .mapToInt(SettledRecordTable.Entry::idHash)
            .toArray();
    chart
        .listUnlinkedIds()
        .forEach(id -> settled.add(new SettledRecordTable.Entry(id.hashCode(), 0, false, 0)));
    RuleInputSnapshot base = chart.getBase();
    RuleInputSnapshot.Builder snapshot =
        base.toBuilder()
            .setEvaluatedAt(evaluatedAt)
            .setTimeline(
                chart
                    .getTimeline()
                    .saveRecords(history -> !isSettled(history.getNumber()))
                    .toByteString())
            .setRecentBytes(recentBytes)
            .setSettledFactCount(base.getSettledFactCount() + factHashes.length)
            .clearSettledFilters()
            .addAllSettledFilters(
                RecordFilters.addRecords(base.getSettledFiltersList(), factHashes))
            .setSettledRecords(new SettledRecordTable(base.getSettledRecords()).encodeWith(settled))
            .setOtherIdHashes(
                IdHashes.addHashes(base.getOtherIdHashes(), chart.listSkippedHashes()))
            .setPrefixIdHashes(
                IdHashes.addHashes(base.getPrefixIdHashes(), prefixHashes.build().toArray()));
    if (chart.getFacts() instanceof FactIndex facts) {
      snapshot.setReadable(
          base.hasReadable() && !isExpiryDue(base.getReadable())
              ? facts.appendSettled(this::isSettled)
              : rules.settleFacts(facts, this::isSettled, evaluatedAt, citedRecords.get()));
    }
    return snapshot;
  }

  /** Finding the expired facts decodes all, so it waits until they have grown by a quarter. */
  private static boolean isExpiryDue(SettledFactSets readable) {
    return readable.getEntries().size() > readable.getUnexpiredBytes() / 4 * 5;
  }

  private SettledRecordTable.Entry createEntry(RecordHistory history) {
    long earliestTime = Long.MAX_VALUE;
    for (Fact fact : history.getRevisions()) {
      earliestTime = Math.min(earliestTime, fact.getSystemTime());
    }
    return new SettledRecordTable.Entry(
        history.getRevisions().getFirst().getRecordId().hashCode(),
        history.getNumber(),
        hasOrdinaryFact(history),
        earliestTime);
  }

  private boolean hasOrdinaryFact(RecordHistory history) {
    return chart.getFacts() instanceof FactIndex facts && facts.canSettle(history.getNumber());
  }

  private boolean isSettled(int recordNumber) {
    return !unsettledNumbers.contains(recordNumber);
  }

  private void keepIfUnsettled(RecordHistory history) {
    List<Fact> revisions = history.getRevisions();
    boolean isRecent =
        revisions.stream().anyMatch(fact -> fact.getSystemTime() > evaluatedAt)
            || history.isReplacedSince(evaluatedAt);
    if (isRecent) {
      revisions.forEach(fact -> recentBytes += fact.getSerializedSize());
    }
    if (isRecent || needsHistory(history)) {
      for (RecordHistory kept = history; kept != null; kept = kept.findCoveringRecord()) {
        unsettledNumbers.add(kept.getNumber());
      }
    }
  }

  /** An evaluation looks for a cited record's variants, and for a correction to an unread code. */
  private boolean needsHistory(RecordHistory history) {
    if (history.getRevisions().size() == 1 && hasOrdinaryFact(history)) {
      return false;
    }
    List<Fact> effective = history.listEffective();
    if (effective.isEmpty()) {
      return false;
    }
    if (!hasOrdinaryFact(history)) {
      // Some records are loaded only because another source has a relevant one with their id.
      return history.getRevisions().stream().anyMatch(rules::isRelevant);
    }
    long revision = effective.getFirst().getRevision();
    return history.getRevisions().stream().filter(fact -> fact.getRevision() == revision).count()
        > 1;
  }
}
