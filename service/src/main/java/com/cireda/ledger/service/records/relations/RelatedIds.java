package com.cireda.ledger.service.records.relations;

import com.cireda.ledger.model.Fact;
import java.util.List;

/** The ids and prefixes that a row's relation names. */
final class RelatedIds {
  private RelatedIds() {}

  /**
   * A record of {@code namespace} is stored under the plain {@code id} or under a qualified one.
   */
  static List<String> listStoredForms(String namespace, String id) {
    return namespace.isEmpty() ? List.of(id) : List.of(id, namespace + '^' + id);
  }

  /**
   * Returns the retraction of the revisions under {@code prefix} that are below {@code revision}.
   */
  static Fact.Builder startPrefixRetraction(
      String sourceId, String patientId, String prefix, long revision) {
    return Fact.newBuilder()
        .setSourceId(sourceId)
        .setPatientId(patientId)
        .setRecordId(prefix)
        .setRevision(revision)
        .setStatus(Fact.Status.RETRACTED)
        .setPrefix(true);
  }
}
