package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.identity.ReferenceChecker;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The demographics that one row of a batch states for its patient.
 *
 * @param rowText the row as it was sent, from which it can be replayed
 */
public record PatientCheck(int rowIndex, Demographics demographics, Supplier<String> rowText) {
  private static final String QUARANTINE_FORMAT = "observation";

  /**
   * Returns {@code rows} without those that describe another person, which {@code proposal}
   * quarantines.
   */
  static List<Fact> quarantineContradicted(
      Snapshot snapshot,
      List<Fact> rows,
      List<PatientCheck> checks,
      Proposal proposal,
      boolean claimsMembers) {
    if (checks.isEmpty()) {
      return rows;
    }
    var checker = new ReferenceChecker(snapshot, rows.getFirst().getSourceId());
    var contradicted = new BitSet();
    for (PatientCheck check : checks) {
      Fact row = rows.get(check.rowIndex);
      checker
          .findContradiction(row.getPatientId(), check.demographics)
          .ifPresent(cause -> {
            contradicted.set(check.rowIndex);
            proposal
                .editCatalog()
                .getProgressBuilder()
                .setSourceId(row.getSourceId())
                .addQuarantined(check.createItem(row, cause));
          });
    }
    checker.addChanges(proposal, claimsMembers);
    return IntStream.range(0, rows.size())
        .filter(index -> !contradicted.get(index))
        .mapToObj(rows::get)
        .toList();
  }

  /** The id is the row's digest, so a resend adds no item and reopens none. */
  private QuarantineItem.Builder createItem(Fact row, String cause) {
    String content = rowText.get();
    var item =
        QuarantineItem.newBuilder()
            .setQuarantineId(Keys.computeDigest(content))
            .setCause(cause)
            .setFormat(QUARANTINE_FORMAT)
            .setContent(content)
            .addPatientIds(row.getPatientId());
    return row.getType() == Fact.Type.TYPE_UNSPECIFIED ? item : item.addTypes(row.getType());
  }
}
