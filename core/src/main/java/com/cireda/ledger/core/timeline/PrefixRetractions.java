package com.cireda.ledger.core.timeline;

import java.util.BitSet;
import java.util.Map;

/** Applies the retractions that name a prefix of record ids, such as the lines of one claim. */
final class PrefixRetractions {
  private PrefixRetractions() {}

  /**
   * Links each record to its longest retracted prefix, at one lookup per distinct prefix length.
   * Repeating it changes no result.
   */
  static void applyAll(Map<RecordKey, RecordHistory> records) {
    var prefixLengths = new BitSet();
    records.forEach((key, history) -> {
      if (history.hasPrefixRetraction()) {
        prefixLengths.set(key.recordId().length());
      }
    });
    records.forEach((key, history) -> {
      for (int length = prefixLengths.previousSetBit(key.recordId().length() - 1);
          length > 0;
          length = prefixLengths.previousSetBit(length - 1)) {
        String prefix = key.recordId().substring(0, length);
        RecordHistory covering =
            records.get(new RecordKey(key.sourceId(), key.patientId(), prefix));
        if (covering != null && covering.hasPrefixRetraction()) {
          history.setCoveringRecord(covering);
          break;
        }
      }
    });
  }
}
