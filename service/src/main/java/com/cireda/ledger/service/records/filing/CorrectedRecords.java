package com.cireda.ledger.service.records.filing;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.claims.ClaimMoves;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A quarantined correction may move its record, so it also concerns the record's patients. */
public final class CorrectedRecords {
  private CorrectedRecords() {}

  /** Replaces each item's {@code corrects} with the patients of those records. */
  public static List<QuarantineItem> addPatients(
      Snapshot snapshot, String sourceId, List<QuarantineItem> items, Proposal proposal) {
    // The claims void the entry if the snapshot lacks a version of one of these records.
    var entries = new RecordEntries(snapshot, sourceId, proposal);
    boolean isClaims = snapshot.getSource(sourceId).getKind() == Source.Kind.CLAIMS;
    entries.loadEntries(
        items.stream()
            .flatMap(item -> item.getCorrectsList().stream())
            .flatMap(record -> isClaims ? streamClaimKeys(record) : Stream.of(record.getRecordId()))
            .toList());
    return items.stream().map(item -> addPatients(item, entries, isClaims)).toList();
  }

  /** An item without patients holds the watermark, and one without content is known by them. */
  private static QuarantineItem addPatients(
      QuarantineItem item, RecordEntries entries, boolean isClaims) {
    QuarantineItem.Builder result = item.toBuilder().clearCorrects();
    if (item.getPatientIdsCount() > 0 && !item.getContent().isEmpty()) {
      List<String> addedIds =
          item.getCorrectsList().stream()
              .flatMap(record ->
                  isClaims
                      ? streamClaimKeys(record)
                          .flatMap(key -> streamClaimPatients(item, entries.getEntry(key)))
                      : streamHolders(record, entries.getEntry(record.getRecordId())))
              .distinct()
              .filter(Predicate.not(Set.copyOf(item.getPatientIdsList())::contains))
              .toList();
      addedIds.stream().limit(RecordLimits.MAX_PATIENT_COUNT).forEach(result::addPatientIds);
      if (addedIds.size() > RecordLimits.MAX_PATIENT_COUNT) {
        result.setHoldsWatermark(true);
      }
    }
    return result.build();
  }

  /** A claim's entry is under its record id, or under the prefix of its facts. */
  private static Stream<String> streamClaimKeys(QuarantineItem.CorrectedRecord record) {
    var claim = Fact.newBuilder();
    claim.getFilingBuilder().setNamespace(record.getNamespace());
    return Stream.of("", "/")
        .map(suffix ->
            ClaimMoves.formatKey(claim.setRecordId(record.getRecordId() + suffix).build()));
  }

  /**
   * An entry without holders has the separate claims of two patients, who each correct their own.
   */
  private static Stream<String> streamClaimPatients(QuarantineItem item, RecordHolders entry) {
    List<String> patientIds =
        entry.getInstancesList().stream().map(RecordInstance::getPatientId).toList();
    return entry.getHoldersCount() > 0 || Collections.disjoint(patientIds, item.getPatientIdsList())
        ? patientIds.stream()
        : Stream.empty();
  }

  private static Stream<String> streamHolders(
      QuarantineItem.CorrectedRecord record, RecordHolders entry) {
    return isSameRecord(record, entry)
        ? entry.getHoldersList().stream().map(RecordHolders.Holder::getPatientId)
        : Stream.empty();
  }

  /** Another issuer's number, or one that several reports share, may be an unrelated record's. */
  private static boolean isSameRecord(QuarantineItem.CorrectedRecord record, RecordHolders entry) {
    return entry.getInstancesList().stream().map(RecordInstance::getPatientId).distinct().count()
            <= 1
        && (record.getNamespace().isEmpty()
            || entry.getNamespace().isEmpty()
            || record.getNamespace().equals(entry.getNamespace()));
  }
}
