package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.timeline.RecordKey;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;

/** What a split keeps of a record after it has released the chart. */
record RecordSummary(RecordKey key, Fact.Type type, long lastSystemTime, boolean isEffective) {
  /** Lists the records that have ever had content. */
  static List<RecordSummary> listAll(Timeline timeline) {
    var summaries = new ArrayList<RecordSummary>();
    timeline
        .getRecords()
        .forEach((key, history) ->
            history.getRevisions().stream()
                .filter(RecordContents::isActive)
                .findFirst()
                .ifPresent(fact ->
                    summaries.add(
                        new RecordSummary(
                            key,
                            fact.getType(),
                            history.getRevisions().getLast().getSystemTime(),
                            !history.isWithdrawn()))));
    return summaries;
  }
}
