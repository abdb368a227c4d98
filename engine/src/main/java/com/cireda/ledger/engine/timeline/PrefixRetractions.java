package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.Fact;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;

/** Applies the retractions that name a prefix of record ids, such as the lines of one claim. */
final class PrefixRetractions {
  private final Map<RecordKey, RecordHistory> records;
  private final BitSet prefixLengths = new BitSet(0);

  PrefixRetractions(Map<RecordKey, RecordHistory> records) {
    this.records = records;
  }

  void addPrefix(String prefix) {
    prefixLengths.set(prefix.length());
  }

  /**
   * Links each of {@code histories} to its longest retracted prefix, at one lookup per distinct
   * prefix length.
   */
  void linkRecords(Collection<RecordHistory> histories) {
    if (prefixLengths.isEmpty()) {
      return;
    }
    for (RecordHistory history : histories) {
      Fact fact = history.getRevisions().getFirst();
      for (int length = prefixLengths.previousSetBit(fact.getRecordId().length() - 1);
          length > 0;
          length = prefixLengths.previousSetBit(length - 1)) {
        RecordHistory covering =
            records.get(
                new RecordKey(
                    fact.getSourceId(),
                    fact.getPatientId(),
                    fact.getRecordId().substring(0, length)));
        if (covering != null && covering.hasPrefixRetraction()) {
          history.setCoveringRecord(covering);
          break;
        }
      }
    }
  }
}
