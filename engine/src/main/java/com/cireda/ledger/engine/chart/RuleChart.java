package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import java.util.List;

/** What an evaluation reads of one member's chart. For one thread at a time. */
public interface RuleChart {
  /** Has the records that have had a relevant revision, unless a snapshot has settled them. */
  Timeline getTimeline();

  /**
   * Returns the effective, relevant facts, in order of their records' first arrival. It may omit
   * those that no rule can read any more, and that no standing version cites.
   */
  List<Fact> getFacts();

  /** Returns at least those facts that follow the member's last evaluation, without decoding. */
  default List<Fact> getUnsettledFacts() {
    return getFacts();
  }

  /** Adds the block that the entry being applied has appended. */
  void addFindings(ChartBlock block);

  default int getRelevantFactCount() {
    return getFacts().size();
  }

  default void setRecordFilters(Evaluation.Builder evaluation) {
    RecordFilters.setRelevantRecords(evaluation, getFacts());
  }

  /**
   * Returns the {@link SetBits} of the records that follow {@code last}, or all bits if an earlier
   * one may have changed.
   */
  default long computeNewSetBits(Evaluation last, RuleBundle rules) {
    if (getTimeline().mayHaveReplacedSince(last.getSystemTime())) {
      return SetBits.ALL;
    }
    long bits = 0;
    int earlierCount = getRelevantFactCount();
    for (Fact fact : getUnsettledFacts()) {
      if (fact.getSystemTime() > last.getSystemTime()) {
        bits |= rules.computeSetBits(fact);
        earlierCount--;
      }
    }
    return earlierCount == last.getRelevantFactCount() ? bits : SetBits.ALL;
  }
}
