package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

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

  /** Returns the record id and its prefixes that end with a slash, longest first. */
  public List<String> listCoveringIds() {
    var ids = new ArrayList<String>();
    for (int end = recordId.length(); end > 0; end = recordId.lastIndexOf('/', end - 2) + 1) {
      ids.add(recordId.substring(0, end));
    }
    return ids;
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
