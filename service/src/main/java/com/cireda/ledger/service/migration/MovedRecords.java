package com.cireda.ledger.service.migration;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.legacy.EncodedEvents;
import com.cireda.ledger.service.records.legacy.ReusedNumbers;
import com.cireda.ledger.service.records.versions.OverwrittenResults;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the HL7 results, orders and visits that a release before 0.4.0 withdrew from a member
 * because another member's row had their number. Nothing stored tells a corrected patient from two
 * people's records, so each needs a steward.
 */
final class MovedRecords {
  private static final Pattern RECORD_ID = Pattern.compile("(^|\\^)(OBX|RXE|PV1)/");
  private static final Comparator<Fact> REVISION_ORDER =
      Comparator.comparingLong(Fact::getRevision);

  /** The patient's last {@code version} of a record, and the first withdrawal above it. */
  record Move(Fact version, Fact withdrawal) {}

  /** What a record shares with its repeat or restoration, whose id has a suffix. */
  private record Content(String sourceId, String baseId, String code, long time, double value) {
    static Content of(Fact fact, String baseId) {
      return new Content(
          fact.getSourceId(), baseId, fact.getCode(), fact.getValidFrom(), fact.getValue());
    }
  }

  private final Snapshot snapshot;
  private final long upgradeTime;

  MovedRecords(Snapshot snapshot) {
    this.snapshot = snapshot;
    upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
  }

  /**
   * Whether {@code lost} is a moved order or visit. It is only flagged, until its source repeats
   * it: the row log of its number would not know a restored one.
   */
  static boolean isMovedEvent(Fact lost, Fact withdrawal) {
    return withdrawal.getStatus() == Fact.Status.REASSIGNED
        && RECORD_ID.matcher(lost.getRecordId()).find()
        && !OverwrittenResults.isResult(lost);
  }

  /** Reads the record's revisions under its other patients. */
  Optional<SuspectedLoss> inspectMove(Move move) {
    boolean isResult = OverwrittenResults.isResult(move.version());
    return isInferred(move)
        ? Optional.of(
            new SuspectedLoss(
                move.version(),
                move.withdrawal(),
                "was withdrawn by an earlier release for another patient's row with its number"
                    + (isResult ? ", and is effective again" : ""),
                isResult))
        : Optional.empty();
  }

  /**
   * Lists the withdrawn ones among a chart's {@code records} that have no repeat or restoration.
   */
  List<Move> listMoves(Collection<RecordHistory> records) {
    Set<Content> restored =
        records.stream()
            .flatMap(history -> history.getRevisions().stream())
            .filter(stored -> stored.getRecordId().contains("~"))
            .map(stored -> Content.of(stored, stored.getRecordId().replaceFirst("~[^~]*$", "")))
            .collect(Collectors.toSet());
    return records.stream()
        .filter(RecordHistory::isWithdrawn)
        .flatMap(history -> findMove(history.getRevisions()).stream())
        .filter(
            move -> !restored.contains(Content.of(move.version(), move.version().getRecordId())))
        .toList();
  }

  private Optional<Move> findMove(List<Fact> revisions) {
    return revisions.stream()
        .filter(stored -> stored.getStatus() != Fact.Status.REASSIGNED)
        .max(REVISION_ORDER)
        .filter(version ->
            FactContents.isActive(version) && RECORD_ID.matcher(version.getRecordId()).find())
        .flatMap(version ->
            revisions.stream()
                .filter(stored -> stored.getRevision() > version.getRevision())
                .min(REVISION_ORDER)
                .filter(withdrawal -> withdrawal.getSystemTime() < upgradeTime)
                .map(withdrawal -> new Move(version, withdrawal)));
  }

  /** Whether the row that caused {@code move} would now leave the record with its patient. */
  private boolean isInferred(Move move) {
    Fact version = move.version();
    var entries = new RecordEntries(snapshot, version.getSourceId(), new Proposal());
    entries.loadEntries(List.of(version.getRecordId()));
    List<Fact> revisions = entries.readRevisions(List.of(version.getRecordId()));
    Snapshot then = snapshot.rewindTo(move.withdrawal().getSystemTime());
    return !ReusedNumbers.findWrongPatients(
                revisions.stream()
                    .filter(stored ->
                        stored.getRevision() > version.getRevision()
                            && stored.getSystemTime() < upgradeTime)
                    .toList())
            .contains(RecordKey.of(version))
        && revisions.stream()
            .filter(cause ->
                cause.getRevision() == move.withdrawal().getRevision()
                    && cause.getStatus() != Fact.Status.REASSIGNED)
            .anyMatch(cause ->
                !then.hasSameHolder(
                        version.getSourceId(), cause.getPatientId(), version.getPatientId())
                    && !isLaterCorrection(version, cause));
  }

  /** Only a result's status can mark it as a correction of its patient. */
  private static boolean isLaterCorrection(Fact version, Fact cause) {
    return OverwrittenResults.isResult(version)
        && ReusedNumbers.isChange(cause)
        && EncodedEvents.decodeSecond(cause.getRevision())
            >= EncodedEvents.decodeSecond(version.getRevision());
  }
}
