package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.SourceProgress;
import com.cireda.ledger.core.service.Proposal;
import com.google.common.hash.Hashing;
import com.google.protobuf.TextFormat;
import java.util.List;
import java.util.stream.Stream;

/** Opens the quarantine items for rows whose record or order the directory cannot decide. */
public final class RecordConflicts {
  static final String TWO_PATIENTS_CAUSE =
      "was sent for two patients, and is effective for both. If it is one record, retract it for the wrong patient; then resolve this item";

  static final String UNKNOWN_ORDER_CAUSE =
      "has another version, and nothing tells which is the later, so this one has no effect. Send a change with a later time; for a resend or an earlier version, resolve this item";

  private RecordConflicts() {}

  /**
   * Flags the patients and types of {@code row} and {@code affected}. The item's id is a hash of
   * the row, so a redelivery opens no second one.
   *
   * @param cause continues the sentence that starts with the record's id
   */
  static void proposeQuarantine(Fact row, List<Fact> affected, String cause, Proposal proposal) {
    proposeDispute(row, affected, List.of(), cause, proposal);
  }

  /**
   * As {@link #proposeQuarantine}, but flags only the rules that depend on the saved {@code
   * recordIds}.
   */
  static void proposeDispute(
      Fact row, List<Fact> affected, List<String> recordIds, String cause, Proposal proposal) {
    String itemId =
        "record-" + Hashing.sha256().hashBytes(row.toBuilder().clearFiling().build().toByteArray());
    proposeItem(
        createItem(itemId, row, affected, "record '" + row.getRecordId() + "' " + cause).toBuilder()
            .addAllDisputedRecordIds(recordIds)
            .build(),
        row,
        proposal);
  }

  static QuarantineItem createItem(String itemId, Fact row, List<Fact> affected, String cause) {
    List<Fact> facts = Stream.concat(Stream.of(row), affected.stream()).toList();
    return QuarantineItem.newBuilder()
        .setQuarantineId(itemId)
        .setCause(cause)
        .setContent(TextFormat.printer().escapingNonAscii(false).printToString(row))
        .addAllPatientIds(
            facts.stream()
                .map(Fact::getPatientId)
                .distinct()
                .limit(RecordLimits.MAX_PATIENT_COUNT)
                .toList())
        .addAllTypes(
            facts.stream()
                .map(Fact::getType)
                .filter(type -> type != Fact.Type.TYPE_UNSPECIFIED)
                .distinct()
                .toList())
        .build();
  }

  static void proposeItem(QuarantineItem item, Fact row, Proposal proposal) {
    RecordLimits.checkItemBytes(proposal.addItemBytes(item.getSerializedSize()));
    proposal.editCatalog().getProgressBuilder().setSourceId(row.getSourceId()).addQuarantined(item);
  }

  /** Closes the item {@code itemId} of the source of {@code row}, if it is open. */
  public static void proposeResolution(String itemId, Fact row, Proposal proposal) {
    RecordLimits.checkItemBytes(proposal.addItemBytes(itemId.length()));
    SourceProgress.Builder progress =
        proposal.editCatalog().getProgressBuilder().setSourceId(row.getSourceId());
    if (progress.getResolvedIdsCount() == 0) {
      progress.setResolution("decided by another revision of the record");
    }
    progress.addResolvedIds(itemId);
  }
}
