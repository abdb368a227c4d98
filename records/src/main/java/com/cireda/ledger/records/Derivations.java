package com.cireda.ledger.records;

import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;

/** Creates the facts that the ledger derives from a source's row. */
public final class Derivations {
  private Derivations() {}

  public static Derivation of(Derivation.Kind kind, Fact cause) {
    return Derivation.newBuilder()
        .setKind(kind)
        .setPatientId(cause.getPatientId())
        .setRecordId(cause.getRecordId())
        .setRevision(cause.getRevision())
        .build();
  }

  /**
   * Returns the fact that withdraws the record or prefix of {@code cause} from {@code patientId}.
   */
  public static Fact createWithdrawal(Derivation.Kind kind, Fact cause, String patientId) {
    return Fact.newBuilder()
        .setSourceId(cause.getSourceId())
        .setPatientId(patientId)
        .setRecordId(cause.getRecordId())
        .setRevision(cause.getRevision())
        .setStatus(Fact.Status.REASSIGNED)
        .setPrefix(cause.getPrefix())
        .setDerivation(of(kind, cause))
        .build();
  }
}
