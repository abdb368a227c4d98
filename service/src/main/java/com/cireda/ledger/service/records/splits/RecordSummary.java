package com.cireda.ledger.service.records.splits;

import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;

/**
 * What a split keeps of a record after it has released the chart.
 *
 * @param type unspecified if the record has only withdrawals
 */
record RecordSummary(RecordKey key, Fact.Type type, long lastSystemTime, boolean isEffective) {
  static RecordSummary of(RecordHistory history) {
    Fact last = history.getRevisions().getLast();
    Fact content =
        history.getRevisions().stream().filter(FactContents::isActive).findFirst().orElse(last);
    return new RecordSummary(
        RecordKey.of(last), content.getType(), last.getSystemTime(), !history.isWithdrawn());
  }
}
