package com.cireda.ledger.service.records;

import com.cireda.ledger.engine.timeline.FormerReadings;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.Derivations;
import com.cireda.ledger.records.EarlierRows;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.transaction.Proposal;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Keeps both readings of a record whose latest version the input does not determine. */
public final class UnorderedRows {
  private UnorderedRows() {}

  /**
   * Disputes the record of {@code row}, and returns the fact that makes the row effective beside
   * the highest of the record's {@code revisions}. A withdrawal needs none: it is the item's
   * content.
   */
  public static Optional<Fact> disputeOrder(Fact row, List<Fact> revisions, Proposal proposal) {
    return disputeOrder(row, revisions, UnaryOperator.identity(), proposal);
  }

  /** {@code mapItemId} receives the id that every delivery of {@code row} has. */
  public static Optional<Fact> disputeOrder(
      Fact row, List<Fact> revisions, UnaryOperator<String> mapItemId, Proposal proposal) {
    long revision = revisions.stream().mapToLong(Fact::getRevision).max().orElse(row.getRevision());
    Fact reading = createReading(row, revision);
    String cause =
        FactContents.isActive(row)
            ? "has another version, and nothing tells which is the later, so this one is effective too. Send the current version with a later time, or keep or withdraw each reading"
            : "was withdrawn, but nothing tells whether before or after its latest version, which stays effective. Send the withdrawal with a later time, or keep or withdraw the record";
    RecordConflicts.proposeItem(
        RecordConflicts.createDispute(
                mapItemId.apply(
                    RecordConflicts.formatItemId(
                        createReading(EarlierRows.getEarlierRow(row), revision))),
                row,
                revisions.stream()
                    .filter(
                        stored -> FactContents.isActive(stored) && stored.getRevision() == revision)
                    .toList(),
                List.of(row.getRecordId()),
                cause)
            .setDisputedRevision(revision)
            .build(),
        row,
        proposal);
    return Optional.of(reading).filter(FactContents::isActive);
  }

  /**
   * Returns the fact that withdraws only the variant {@code reading}, as the resolution of {@code
   * itemId}. {@code actor} is empty if the source's rows decided the item.
   */
  public static Fact createRetraction(Fact reading, String itemId, String actor) {
    return Fact.newBuilder()
        .setSourceId(reading.getSourceId())
        .setPatientId(reading.getPatientId())
        .setRecordId(reading.getRecordId())
        .setRevision(reading.getRevision())
        .setStatus(Fact.Status.RETRACTED)
        .setDerivation(
            Derivation.newBuilder()
                .setKind(Derivation.Kind.RESOLUTION)
                .setActor(actor)
                .setQuarantineId(itemId)
                .setReadingDigest(FormerReadings.computeDigest(reading)))
        .build();
  }

  public static boolean isReading(Fact fact) {
    return fact.getDerivation().getKind() == Derivation.Kind.UNKNOWN_ORDER;
  }

  /**
   * Returns {@code row} as a variant of {@code revision}, without anything that would order it
   * again.
   */
  public static Fact createReading(Fact row, long revision) {
    return row.toBuilder()
        .setRevision(revision)
        .clearReissueRevision()
        .setFiling(
            row.getFiling().toBuilder()
                .clearOrder()
                .clearClock()
                .clearInherits()
                .clearEarlierReading()
                .clearRestatementRevision()
                .clearTieFrom()
                .clearTieTo()
                .clearTiePrefix())
        .setDerivation(Derivations.of(Derivation.Kind.UNKNOWN_ORDER, row))
        .build();
  }
}
