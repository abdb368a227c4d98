package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.rules.FactIndex;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RuleInputSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  RuleInputSnapshot.Builder encodeRecords(Set<RecordKey> citedRecords) {
    Collection<RecordHistory> histories = chart.getTimeline().getRecords().values();
    histories.forEach(this::keepIfUnsettled);
    var settledFacts = new ArrayList<Fact>();
    IntStream.Builder prefixHashes = IntStream.builder();
    for (RecordHistory history : histories) {
      if (isSettled(history.getNumber())) {
        history.listEffective().stream().filter(rules::isRelevant).forEach(settledFacts::add);
        if (history.hasPrefixRetraction()) {
          prefixHashes.add(history.getRevisions().getFirst().getRecordId().hashCode());
        }
      }
    }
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
            .setSettledFactCount(base.getSettledFactCount() + settledFacts.size())
            .setSettledRecordBits(
                base.getSettledRecordBits() | RecordFilters.computeRecordBits(settledFacts))
            .clearSettledWideRecordBits()
            .addAllSettledWideRecordBits(
                RecordFilters.computeWideBits(base.getSettledWideRecordBitsList(), settledFacts))
            .setRelevantIdHashes(
                IdHashes.addHashes(base.getRelevantIdHashes(), chart.listKeptHashes()))
            .setOtherIdHashes(
                IdHashes.addHashes(base.getOtherIdHashes(), chart.listSkippedHashes()))
            .setPrefixIdHashes(
                IdHashes.addHashes(base.getPrefixIdHashes(), prefixHashes.build().toArray()));
    if (chart.getFacts() instanceof FactIndex facts) {
      snapshot.setReadable(rules.settleFacts(facts, this::isSettled, evaluatedAt, citedRecords));
    }
    return snapshot;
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
    List<Fact> effective = history.listEffective();
    if (effective.isEmpty()) {
      return false;
    }
    if (!(chart.getFacts() instanceof FactIndex facts) || !facts.canSettle(history.getNumber())) {
      // Some records are loaded only because another source has a relevant one with their id.
      return history.getRevisions().stream().anyMatch(rules::isRelevant);
    }
    long revision = effective.getFirst().getRevision();
    return history.getRevisions().stream().filter(fact -> fact.getRevision() == revision).count()
        > 1;
  }
}
