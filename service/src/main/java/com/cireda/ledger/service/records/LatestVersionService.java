package com.cireda.ledger.service.records;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.SentRow;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.SentRows;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells what orders the stored versions of a record or a patient. */
public final class LatestVersionService {
  /**
   * The stored versions of a record.
   *
   * @param revision the highest of the record and its parts
   * @param isRetracted whether the record's own highest revision withdraws it
   */
  public record LatestRevision(long revision, boolean isRetracted) {}

  /** Whether a patient's latest update had a {@code statedAt} and a {@code version}. */
  public record LatestUpdate(boolean hasTime, boolean hasVersion) {}

  private static final List<String> PART_SEPARATORS = List.of("#", "/");

  private final Transactions transactions;

  public LatestVersionService(Transactions transactions) {
    this.transactions = transactions;
  }

  public AsOf<Optional<LatestRevision>> findLatestRevision(Principal principal, RecordKey record) {
    Snapshot snapshot =
        transactions.beginPatientRead(
            principal, "readLatestVersion", record.sourceId(), record.patientId());
    var entries = new RecordEntries(snapshot, record.sourceId(), new Proposal());
    entries.loadEntries(List.of(record.recordId()));
    List<String> prefixes = PART_SEPARATORS.stream().map(record.recordId()::concat).toList();
    // Selected before the first read, so that each chart is read and counted once.
    entries.selectRecords(List.of(), prefixes);
    var own = new ArrayList<>(entries.readRevisions(List.of(record.recordId())));
    // The directory of a claims source lacks most records.
    own.addAll(entries.readRecords(List.of(record)));
    Stream<Fact> parts =
        prefixes.stream()
            .map(prefix -> new RecordKey(record.sourceId(), record.patientId(), prefix))
            .flatMap(prefix -> entries.readPrefix(prefix).stream());
    boolean isRetracted =
        own.stream()
            .max(Comparator.comparingLong(Fact::getRevision).thenComparing(FactContents::isActive))
            .filter(latest -> !FactContents.isActive(latest))
            .isPresent();
    return new AsOf<>(
        snapshot.asOf(),
        Stream.concat(own.stream(), parts)
            .map(Fact::getRevision)
            .max(Comparator.naturalOrder())
            .map(revision -> new LatestRevision(revision, isRetracted)));
  }

  /**
   * Lists the patient's rows in the log of {@code record}, each with one sending, by recorded time.
   */
  public AsOf<List<SentRow>> listSentRows(Principal principal, RecordKey record) {
    Snapshot snapshot =
        transactions.beginPatientRead(
            principal, "readSentRows", record.sourceId(), record.patientId());
    var entries = new RecordEntries(snapshot, record.sourceId(), new Proposal());
    entries.loadEntries(List.of(record.recordId()));
    String entryId = entries.getEntry(record.recordId()).getRowLogId();
    entries.loadEntries(List.of(entryId));
    return new AsOf<>(
        snapshot.asOf(),
        entries.getEntry(entryId).getRowLog().getRowsList().stream()
            .filter(row ->
                row.getFact().getPatientId().equals(record.patientId())
                    && !row.getFact().getFiling().getEvent().getSynthetic())
            .flatMap(row ->
                row.getSendingsList().stream()
                    .map(sending ->
                        SentRow.newBuilder()
                            .setFact(SentRows.restoreStart(row.getFact(), sending))
                            .addSendings(sending)
                            .build()))
            .sorted(Comparator.comparingLong(row -> row.getSendings(0).getRecordedSecond()))
            .toList());
  }

  public AsOf<Optional<LatestUpdate>> findLatestUpdate(
      Principal principal, String sourceId, String patientId) {
    Snapshot snapshot =
        transactions.beginPatientRead(principal, "readLatestVersion", sourceId, patientId);
    SourcePatient known =
        snapshot.catalog().getDirectory().getSourcePatients().get(sourceId, patientId);
    // The times 0 and 1 stand for no update and an undated one.
    boolean hasTime = known.hasOrder() ? known.getOrder().getDated() : known.getUpdatedAt() > 1;
    return new AsOf<>(
        snapshot.asOf(),
        known.getUpdatedAt() == 0
            ? Optional.empty()
            : Optional.of(new LatestUpdate(hasTime, known.getOrder().getVersion() != 0)));
  }
}
