package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.Fact;
import java.util.BitSet;
import java.util.Map;

/** Applies the retractions that name a prefix of record ids, such as the lines of one claim. */
final class PrefixRetractions {
  private PrefixRetractions() {}

  /** Costs one lookup per record and distinct prefix length. Repeating it changes no result. */
  static void applyAll(Map<RecordKey, RecordHistory> records) {
    var prefixLengths = new BitSet();
    for (RecordHistory history : records.values()) {
      for (Fact fact : history.getRevisions()) {
        if (fact.getPrefix()) {
          prefixLengths.set(fact.getRecordId().length());
        }
      }
    }
    records.forEach((key, history) -> {
      for (int length = prefixLengths.previousSetBit(key.recordId().length() - 1);
          length > 0;
          length = prefixLengths.previousSetBit(length - 1)) {
        String prefix = key.recordId().substring(0, length);
        RecordHistory covering =
            records.get(new RecordKey(key.sourceId(), key.patientId(), prefix));
        if (covering != null) {
          covering.getRevisions().stream()
              .filter(Fact::getPrefix)
              .forEach(history::addPrefixRetraction);
        }
      }
    });
  }
}
