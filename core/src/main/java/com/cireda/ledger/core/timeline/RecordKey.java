package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import java.util.Comparator;

/** What the revisions of one source record share within a chart. */
public record RecordKey(String sourceId, String patientId, String recordId)
    implements Comparable<RecordKey> {
  private static final Comparator<RecordKey> ORDER =
      Comparator.comparing(RecordKey::recordId)
          .thenComparing(RecordKey::patientId)
          .thenComparing(RecordKey::sourceId);

  public static RecordKey of(Fact fact) {
    return new RecordKey(fact.getSourceId(), fact.getPatientId(), fact.getRecordId());
  }

  Identifier toIdentifier() {
    return Identifier.newBuilder().setSourceId(sourceId).setPatientId(patientId).build();
  }

  /** Keeps a hash map's lookups logarithmic when many ids have one hash code. */
  @Override
  public int compareTo(RecordKey other) {
    return ORDER.compare(this, other);
  }
}
