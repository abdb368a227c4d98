package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.hash.Hashing;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * One of the things that a dispute keeps effective: a variant of a record, or one patient's records
 * under a disputed prefix. {@code readingId} changes with {@code facts}.
 */
public record DisputedReading(String readingId, List<Fact> facts) {
  private static final int ID_LENGTH = 12;

  public String getPatientId() {
    return facts.getFirst().getPatientId();
  }

  /**
   * Returns the readings of {@code item} among {@code effective}, which are facts of its source.
   */
  static List<DisputedReading> listReadings(QuarantineItem item, EffectiveFacts effective) {
    var readings = new LinkedHashSet<DisputedReading>();
    for (List<Fact> facts : effective.listRecords(item)) {
      if (facts.stream().map(Fact::getRecordId).distinct().count() == 1) {
        facts.forEach(variant -> readings.add(of(List.of(variant))));
      } else {
        readings.add(of(facts));
      }
    }
    return List.copyOf(readings);
  }

  static List<DisputedReading> readReadings(
      Snapshot snapshot, String sourceId, QuarantineItem item) {
    return listReadings(item, new EffectiveFacts(snapshot, sourceId, List.of(item), List.of()));
  }

  DisputedReading withCodeNames(Snapshot snapshot) {
    return new DisputedReading(readingId, facts.stream().map(snapshot::addCodeName).toList());
  }

  private static DisputedReading of(List<Fact> facts) {
    var hasher = Hashing.sha256().newHasher();
    facts.forEach(fact -> hasher.putBytes(fact.toByteArray()));
    return new DisputedReading(hasher.hash().toString().substring(0, ID_LENGTH), facts);
  }
}
