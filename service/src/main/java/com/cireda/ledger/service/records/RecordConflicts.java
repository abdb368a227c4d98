package com.cireda.ledger.service.records;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourceProgress;
import com.cireda.ledger.records.EarlierRows;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.hash.Hashing;
import com.google.protobuf.TextFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Opens the quarantine items for rows whose record or order the directory cannot decide. */
public final class RecordConflicts {
  public static final String TWO_PATIENTS_CAUSE =
      "was sent for two patients, and is effective for both. If it is one record, retract or withdraw it for the wrong patient";

  private static final String DECIDED_RESOLUTION = "decided by another revision of the record";

  private RecordConflicts() {}

  /**
   * Flags the patients and types of {@code row} and {@code affected}. The item's id is a hash of
   * the row, so a redelivery opens no second one.
   *
   * @param cause continues the sentence that starts with the record's id
   */
  public static void proposeQuarantine(
      Fact row, List<Fact> affected, String cause, Proposal proposal) {
    proposeDispute(row, affected, List.of(), cause, proposal);
  }

  /**
   * As {@link #proposeQuarantine}, but flags only the rules that depend on the saved {@code
   * recordIds}.
   */
  public static void proposeDispute(
      Fact row, List<Fact> affected, List<String> recordIds, String cause, Proposal proposal) {
    proposeItem(
        createDispute(formatItemId(row), row, affected, recordIds, cause).build(), row, proposal);
  }

  /** Disputes {@code recordId} of two patients, for as long as both have it. */
  public static void disputeDuplicates(
      Snapshot snapshot,
      String idPrefix,
      Fact row,
      String otherPatientId,
      String recordId,
      Proposal proposal) {
    String firstId =
        idPrefix
            + '-'
            + Keys.computeDigest(
                Stream.of(row.getPatientId(), otherPatientId)
                    .sorted()
                    .collect(Collectors.joining("\0", recordId + '\0', "")));
    proposeItem(
        createDispute(
                findUndecidedId(snapshot, row.getSourceId(), firstId),
                row,
                List.of(row.toBuilder().setPatientId(otherPatientId).build()),
                List.of(recordId),
                TWO_PATIENTS_CAUSE)
            .setDisputesDuplicates(true)
            .build(),
        row,
        proposal);
  }

  /** A dispute that the source decided can arise again. One that a steward resolved cannot. */
  public static String findUndecidedId(Snapshot snapshot, String sourceId, String firstId) {
    return findItemId(snapshot, sourceId, firstId, DECIDED_RESOLUTION::equals);
  }

  /** Returns the id for a dispute that can arise again after any resolution. */
  public static String findUnresolvedId(Snapshot snapshot, String sourceId, String firstId) {
    return findItemId(snapshot, sourceId, firstId, resolution -> !resolution.isEmpty());
  }

  /** Numbers {@code firstId} past the items whose resolution passes {@code isSkipped}. */
  static String findItemId(
      Snapshot snapshot, String sourceId, String firstId, Predicate<String> isSkipped) {
    String itemId = firstId;
    for (int number = 2; ; number++) {
      QuarantineItem stored =
          snapshot.catalog().getQuarantine().get(sourceId, itemId, snapshot.asOf());
      if (stored == null || !isSkipped.test(stored.getResolution())) {
        return itemId;
      }
      itemId = firstId + '-' + number;
    }
  }

  /** The id is the same for what release 0.5.0 read from the input of {@code row}. */
  public static String formatItemId(Fact row) {
    return "record-"
        + Hashing.sha256()
            .hashBytes(
                EarlierRows.getEarlierRow(row).toBuilder()
                    .clearFiling()
                    .clearSecurityLabels()
                    .build()
                    .toByteArray());
  }

  /** {@code cause} continues the sentence that starts with the record id of {@code row}. */
  public static QuarantineItem.Builder createDispute(
      String itemId, Fact row, List<Fact> affected, List<String> recordIds, String cause) {
    return createItem(itemId, row, affected, "record '" + row.getRecordId() + "' " + cause)
        .toBuilder()
        .addAllDisputedRecordIds(recordIds);
  }

  public static QuarantineItem createItem(
      String itemId, Fact row, List<Fact> affected, String cause) {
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

  public static void proposeItem(QuarantineItem item, Fact row, Proposal proposal) {
    RecordLimits.checkItemBytes(proposal.addItemBytes(item.getSerializedSize()));
    proposal.editCatalog().getProgressBuilder().setSourceId(row.getSourceId()).addQuarantined(item);
  }

  /** Closes the item {@code itemId} of the source of {@code row}, if it is open. */
  public static void proposeResolution(String itemId, Fact row, Proposal proposal) {
    RecordLimits.checkItemBytes(proposal.addItemBytes(itemId.length()));
    SourceProgress.Builder progress =
        proposal.editCatalog().getProgressBuilder().setSourceId(row.getSourceId());
    if (progress.getResolvedIdsCount() == 0) {
      progress.setResolution(DECIDED_RESOLUTION);
    }
    progress.addResolvedIds(itemId);
  }
}
