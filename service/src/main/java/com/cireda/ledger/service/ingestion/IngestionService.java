package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.ArchivedMessage;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.PatientReply;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.Pager;
import com.cireda.ledger.service.records.claims.EarlierClaims;
import com.cireda.ledger.service.records.claims.MergedClaims;
import com.cireda.ledger.service.records.events.LateMerges;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Saves a source's rows, watermark and quarantine changes in one entry. */
public final class IngestionService {
  private static final int MERGED_RECORDS_PER_ENTRY = 1000;

  /** One request. Every fact carries {@code sourceId} and no system time. */
  public record Batch(
      String sourceId,
      List<Fact> facts,
      OptionalLong watermark,
      List<QuarantineItem> quarantined,
      List<String> resolvedIds,
      List<ArchivedMessage> archived,
      List<PatientCheck> patientChecks) {
    /** Creates a batch without archived messages or demographics. */
    public Batch(
        String sourceId,
        List<Fact> facts,
        OptionalLong watermark,
        List<QuarantineItem> quarantined,
        List<String> resolvedIds) {
      this(sourceId, facts, watermark, quarantined, resolvedIds, List.of(), List.of());
    }
  }

  /**
   * {@code quarantined} has the first open items for rows that the ledger's own checks quarantined.
   */
  public record Receipt(long systemTime, List<QuarantineItem> quarantined) {}

  private final Cluster cluster;
  private final Transactions transactions;

  public IngestionService(Cluster cluster, Transactions transactions) {
    this.cluster = cluster;
    this.transactions = transactions;
  }

  /**
   * Returns the batch's system time. {@code decoder} reads the request with its partial dates in
   * the given time zone, and runs again if the source's zone turns out to have changed.
   */
  public long ingestBatch(Principal principal, String sourceId, Function<String, Batch> decoder) {
    return ingestBatch(principal, sourceId, () -> null, decoder).systemTime();
  }

  /** Applies a batch at most once per {@code requestId}. */
  public Receipt ingestBatch(
      Principal principal,
      String sourceId,
      Supplier<@Nullable String> requestId,
      Function<String, Batch> decoder) {
    BatchPlan plan;
    Source source = transactions.runConfirmedCheck(snapshot -> snapshot.getSource(sourceId));
    try {
      plan = cluster.runBulkComputation(() -> new BatchPlan(principal, source, decoder));
    } catch (RuntimeException e) {
      // The order of a date and a time depends on the zone, and the local catalog may lag.
      Source latest = transactions.beginRead(principal, OptionalLong.empty()).getSource(sourceId);
      if (latest.getTimeZone().equals(source.getTimeZone())) {
        throw e;
      }
      plan = new BatchPlan(principal, latest, decoder);
    }
    if (source.getKind() == Source.Kind.CLAIMS) {
      EarlierClaims.completeIndex(new Transactions(cluster, null), sourceId, plan.getFacts());
    }
    var request = new Transactions(cluster, requestId.get());
    long systemTime = request.commitPlan(principal, plan::createAuditedProposal).systemTime();
    return new Receipt(
        systemTime,
        request
            .findPatientReply()
            .map(PatientReply::getQuarantinedList)
            .orElse(plan.getQuarantinedRows()));
  }

  /**
   * Compares the events and claims of the ids that their source has merged with {@code patientId}.
   * It follows each identity event, also a repeated one, so a resend resumes it.
   */
  public void withdrawMergedClaims(Principal principal, String sourceId, String patientId) {
    try {
      Snapshot merged = transactions.beginRead(principal, OptionalLong.empty());
      for (List<String> recordIds :
          Lists.partition(
              LateMerges.listRecordIds(merged, sourceId, patientId), MERGED_RECORDS_PER_ENTRY)) {
        commitDerivedFacts(
            principal,
            sourceId,
            (snapshot, proposal) ->
                LateMerges.followMerges(snapshot, sourceId, recordIds, proposal));
      }
      if (merged.getSource(sourceId).getKind() != Source.Kind.CLAIMS) {
        return;
      }
      for (List<RecordKey> records :
          Lists.partition(
              MergedClaims.listSharedRecords(merged, sourceId, patientId),
              MERGED_RECORDS_PER_ENTRY)) {
        var trial = new Proposal();
        if (!MergedClaims.listWithdrawals(merged, records, trial).isEmpty()
            || trial.buildCatalogChange() != null) {
          EarlierClaims.completeIndex(transactions, sourceId);
          commitDerivedFacts(
              principal,
              sourceId,
              (snapshot, proposal) -> MergedClaims.listWithdrawals(snapshot, records, proposal));
        }
      }
    } catch (LedgerException e) {
      // Any other code says that nothing was applied.
      throw new LedgerException(
          Code.OUTCOME_UNKNOWN,
          "the event was applied, but its patients' records were not yet compared: "
              + e.getMessage());
    }
  }

  /**
   * Commits what {@code deriveFacts} returns and proposes, and closes the disputes that it decides.
   */
  public void commitDerivedFacts(
      Principal principal,
      String sourceId,
      BiFunction<Snapshot, Proposal, List<Fact>> deriveFacts) {
    var _ =
        transactions.commitPlan(
            principal,
            snapshot -> {
              var proposal = new Proposal();
              List<Fact> derived = deriveFacts.apply(snapshot, proposal);
              DecidedDisputes.closeItems(snapshot, sourceId, derived, proposal);
              List<Fact> facts = QuarantineMarkers.addMarkers(snapshot, derived, proposal);
              FactRouting.addRoutedFacts(
                  snapshot, sourceId, FactRouting.routeFacts(snapshot, facts), proposal);
              return proposal;
            });
  }

  public Page<ArchivedMessage> listArchived(
      Principal principal, String sourceId, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(principal, page.asOf(), "listArchivedMessages", "", sourceId);
    snapshot.getSource(sourceId);
    Page<ArchivedMessage> messages =
        Pager.ofAllPartitions(snapshot, Table.ARCHIVED_MESSAGES, Keys.encode(sourceId))
            .readPage(
                page,
                rows ->
                    Messages.parseAll(ArchivedMessage.parser(), rows).stream()
                        .map(List::of)
                        .toList());
    var patients = new ArchivedPatients(snapshot, sourceId);
    transactions.auditTexts(
        principal,
        "listArchivedMessages",
        snapshot,
        sourceId,
        messages.items().stream().map(patients::listPatientIds).toList());
    return messages;
  }
}
