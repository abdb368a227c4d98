package com.cireda.ledger.service.records.claims;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordHolders.Holder;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.identity.UnlinkedPatients;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Indexes by id the claims that earlier releases stored only in their patients' charts, so that
 * {@link ClaimMoves} can follow them to another patient.
 */
public final class EarlierClaims {
  /**
   * No source can send a control character, so no record has such an id. The entry of the prefix
   * alone is the cursor: its holder is the last indexed patient, with revision 1 after all of them.
   */
  private static final String KEY_PREFIX = "\u0011";

  /** The id that the lines of a FHIR claim share. */
  private static final Pattern RESOURCE_ID = Pattern.compile("(Claim|ExplanationOfBenefit)/[^/]+/");

  /** A third patient shows that the source numbers claims within each patient. */
  private static final int MAX_PATIENT_COUNT = 3;

  private static final int PATIENTS_PER_PAGE = 256;
  private static final int CLAIMS_PER_ENTRY = 5000;

  private EarlierClaims() {}

  /**
   * Completes the index before the first of {@code rows} that may move a claim. A failed call is
   * resumable.
   */
  public static void completeIndex(Transactions transactions, String sourceId, List<Fact> rows) {
    if (rows.stream()
        .anyMatch(row -> FactContents.isActive(row) && ClaimMoves.mayBeCorrection(row))) {
      completeIndex(transactions, sourceId);
    }
  }

  /** Does nothing for a source that no earlier release had. A failed call is resumable. */
  public static void completeIndex(Transactions transactions, String sourceId) {
    Snapshot snapshot = transactions.getLocalSnapshot();
    if (!new EarlierReleases(snapshot, sourceId, new SourceZones(snapshot, sourceId))
        .hasUpgraded()) {
      return;
    }
    Holder cursor = readCursor(new RecordEntries(snapshot, sourceId, new Proposal()));
    while (cursor.getHighestRevision() == 0) {
      cursor = indexPage(transactions, sourceId, cursor);
    }
  }

  /** Release 0.3.0 did not mark its disputes of two patients' claims as such. */
  public static boolean disputesDuplicates(QuarantineItem item) {
    return item.getQuarantineId().startsWith("claim-");
  }

  /** Whether the index has a third patient with the id of the claim of {@code row}. */
  public static boolean hasPatientScopedId(Fact row, RecordEntries entries) {
    String entryId = formatEntryId(row.getRecordId());
    entries.loadEntries(List.of(entryId));
    return entries.getEntry(entryId).getHoldersCount() >= MAX_PATIENT_COUNT;
  }

  public static String formatEntryId(String recordId) {
    Matcher resourceId = RESOURCE_ID.matcher(recordId);
    return KEY_PREFIX + (resourceId.lookingAt() ? resourceId.group() : recordId);
  }

  /**
   * Reads the claim of the only other patient with the id of {@code row}, whose entry must be
   * loaded.
   */
  public static List<Fact> readOtherClaim(Fact row, RecordEntries entries) {
    List<String> patientIds =
        entries.getEntry(formatEntryId(row.getRecordId())).getHoldersList().stream()
            .map(Holder::getPatientId)
            .filter(id -> !id.equals(row.getPatientId()))
            .toList();
    if (patientIds.size() != 1) {
      return List.of();
    }
    return row.getGroupPrefix().isEmpty()
        ? entries.readRecords(
            List.of(new RecordKey(row.getSourceId(), patientIds.getFirst(), row.getRecordId())))
        : entries.readPrefix(
            new RecordKey(row.getSourceId(), patientIds.getFirst(), row.getGroupPrefix()));
  }

  /** Returns the next cursor. Of concurrent requests, only the first to advance it continues. */
  private static Holder indexPage(Transactions transactions, String sourceId, Holder cursor) {
    Snapshot snapshot = transactions.getLocalSnapshot();
    List<String> patientIds = listPatientIds(snapshot, sourceId, cursor.getPatientId());
    Iterable<RecordKey> claims =
        FluentIterable.from(patientIds)
            .transformAndConcat(patientId -> readClaims(snapshot, sourceId, patientId));
    for (List<RecordKey> part : Iterables.partition(claims, CLAIMS_PER_ENTRY)) {
      commitEntries(transactions, sourceId, entries -> addClaims(part, entries));
    }
    Holder next =
        (patientIds.isEmpty()
                ? cursor.toBuilder().setHighestRevision(1)
                : cursor.toBuilder().setPatientId(patientIds.getLast()))
            .build();
    commitEntries(
        transactions,
        sourceId,
        entries -> {
          if (!patientIds.isEmpty() && !readCursor(entries).equals(cursor)) {
            throw new LedgerException(
                LedgerException.Code.UNAVAILABLE,
                "another request is indexing the claims that an earlier release stored for source '"
                    + sourceId
                    + "'");
          }
          entries.putEntry(KEY_PREFIX, RecordHolders.newBuilder().addHolders(next).build());
        });
    return next;
  }

  /** Returns the next linked and unlinked patients in key order, without a gap. */
  private static List<String> listPatientIds(Snapshot snapshot, String sourceId, String afterId) {
    List<List<String>> pages =
        List.of(
            UnlinkedPatients.scanPatientIds(snapshot, sourceId, afterId),
            snapshot
                .catalog()
                .getDirectory()
                .listLinkedPatientIds(sourceId, afterId, PATIENTS_PER_PAGE));
    var patientIds =
        new TreeSet<String>(
            Comparator.comparing((String id) -> Keys.encode(id), Arrays::compareUnsigned));
    pages.forEach(patientIds::addAll);
    pages.stream()
        .filter(page -> !page.isEmpty())
        .forEach(page -> patientIds.tailSet(page.getLast(), false).clear());
    return List.copyOf(patientIds);
  }

  /** Each key has the id of its entry as its record id. */
  private static List<RecordKey> readClaims(Snapshot snapshot, String sourceId, String patientId) {
    return snapshot.readChart(
        snapshot.getHolder(sourceId, patientId),
        chart ->
            Streams.stream(chart.parseBlocks(snapshot.asOf()))
                .flatMap(block -> block.getFactsList().stream())
                .filter(fact ->
                    fact.getSourceId().equals(sourceId)
                        && fact.getPatientId().equals(patientId)
                        && FactContents.isActive(fact)
                        && fact.getQuarantineId().isEmpty())
                .map(fact -> new RecordKey(sourceId, patientId, formatEntryId(fact.getRecordId())))
                .distinct()
                .toList());
  }

  private static void addClaims(List<RecordKey> claims, RecordEntries entries) {
    entries.loadEntries(claims.stream().map(RecordKey::recordId).toList());
    for (RecordKey claim : claims) {
      RecordHolders entry = entries.getEntry(claim.recordId());
      var patient = Holder.newBuilder().setPatientId(claim.patientId()).build();
      if (entry.getHoldersCount() < MAX_PATIENT_COUNT
          && !entry.getHoldersList().contains(patient)) {
        entries.putEntry(claim.recordId(), entry.toBuilder().addHolders(patient).build());
      }
    }
  }

  private static Holder readCursor(RecordEntries entries) {
    entries.loadEntries(List.of(KEY_PREFIX));
    return Iterables.getFirst(
        entries.getEntry(KEY_PREFIX).getHoldersList(), Holder.getDefaultInstance());
  }

  private static void commitEntries(
      Transactions transactions, String sourceId, Consumer<RecordEntries> update) {
    transactions.awaitSnapshot(
        transactions.commitPlan(
            Principal.ROOT,
            snapshot -> {
              var proposal = new Proposal();
              var entries = new RecordEntries(snapshot, sourceId, proposal);
              update.accept(entries);
              entries.proposeChanges();
              return proposal;
            }));
  }
}
