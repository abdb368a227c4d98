package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.FormerReadings;
import com.cireda.ledger.model.ArchivedMessage;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourceProgress;
import com.cireda.ledger.service.identity.ItemReferences;
import com.cireda.ledger.service.ingestion.IngestionService.Batch;
import com.cireda.ledger.service.records.filing.ClaimDirectory;
import com.cireda.ledger.service.records.filing.CorrectedRecords;
import com.cireda.ledger.service.records.filing.RecordDirectory;
import com.cireda.ledger.service.records.legacy.EarlierDirections;
import com.cireda.ledger.service.records.legacy.EarlierItems;
import com.cireda.ledger.service.records.splits.SeparatedRecords;
import com.cireda.ledger.service.rules.UnclassifiedCodeLog;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SplitGuard;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Plans the entry of one batch, again for each attempt. */
final class BatchPlan {
  private static final long MAX_WATERMARK_SKEW_MICROS = TimeUnit.MINUTES.toMicros(5);

  /** After this many entries voided by link changes, the catalog routes the rows instead. */
  private static final int MAX_ROUTING_ATTEMPTS = 2;

  private static final int MAX_AUDITED_ID_COUNT = 100;
  private static final int MAX_RECEIPT_ITEM_COUNT = 100;

  private final Principal principal;
  private final Function<String, Batch> decoder;
  private final boolean tracksRecords;
  private String timeZone;
  private Batch batch;
  private long plannedAt = Long.MAX_VALUE;
  private int staleRoutingCount;

  /** How many of the proposal's first items are the batch's own. */
  private int statedItemCount;

  private List<QuarantineItem> quarantinedRows = List.of();

  BatchPlan(Principal principal, Source source, Function<String, Batch> decoder) {
    this.principal = principal;
    this.decoder = decoder;
    timeZone = source.getTimeZone();
    batch = decoder.apply(timeZone);
    // An insurance claim's key includes its patient, so it needs no record directory.
    tracksRecords = !batch.facts().isEmpty() && source.getKind() != Source.Kind.CLAIMS;
  }

  List<Fact> getFacts() {
    return batch.facts();
  }

  /** Returns the items of the last proposal that belong in the receipt. */
  List<QuarantineItem> getQuarantinedRows() {
    return quarantinedRows;
  }

  Proposal createAuditedProposal(Snapshot snapshot) {
    Proposal proposal = createProposal(snapshot);
    quarantinedRows = listQuarantinedRows(snapshot, proposal);
    // A resend is not planned again, so it needs the stored receipt.
    quarantinedRows.forEach(item ->
        proposal
            .editCatalog()
            .getPatientReplyBuilder()
            .addQuarantinedBuilder()
            .setQuarantineId(item.getQuarantineId())
            .setCause(item.getCause()));
    return batch.resolvedIds().isEmpty()
        ? proposal
        : Transactions.addAudit(
            proposal,
            snapshot,
            principal,
            "replayQuarantine",
            "",
            batch.sourceId()
                + ": "
                + batch.resolvedIds().size()
                + " items, starting with "
                + batch.resolvedIds().stream().limit(MAX_AUDITED_ID_COUNT).toList());
  }

  /** Of the disputes, lists only those about the order of a row, which its sender can decide. */
  private List<QuarantineItem> listQuarantinedRows(Snapshot snapshot, Proposal proposal) {
    CatalogChange change = proposal.buildCatalogChange();
    return change == null
        ? List.of()
        : change.getProgress().getQuarantinedList().stream()
            .skip(statedItemCount)
            .filter(item ->
                item.getDisputedRecordIdsCount() == 0
                    || (item.hasDisputedRevision() && !item.getDisputesDuplicates()))
            .filter(item ->
                Objects.requireNonNullElse(
                        snapshot
                            .catalog()
                            .getQuarantine()
                            .get(batch.sourceId(), item.getQuarantineId(), snapshot.asOf()),
                        item)
                    .getResolution()
                    .isEmpty())
            .distinct()
            .limit(MAX_RECEIPT_ITEM_COUNT)
            .toList();
  }

  private Proposal createProposal(Snapshot snapshot) {
    String currentTimeZone = snapshot.getSource(batch.sourceId()).getTimeZone();
    if (!currentTimeZone.equals(timeZone)) {
      timeZone = currentTimeZone;
      batch = decoder.apply(timeZone);
    }
    var proposal = new Proposal();
    addProgress(snapshot, proposal);
    for (ArchivedMessage message : batch.archived()) {
      proposal
          .editSlice(snapshot.catalog().getPartition(message.getMessageId()))
          .addArchived(message);
    }
    List<Fact> rows =
        FormerReadings.addUpgradeTime(
            PatientCheck.quarantineContradicted(
                snapshot,
                EarlierDirections.removeFromEarlierRows(snapshot, batch.facts()),
                batch.patientChecks(),
                proposal,
                staleRoutingCount < MAX_ROUTING_ATTEMPTS),
            () -> snapshot.catalog().getEnvironments().findUpgradeTime(batch.sourceId()));
    if (rows.isEmpty()) {
      return addFacts(snapshot, List.of(), proposal);
    }
    // Registering the source, which sets its time zone, changes this register.
    proposal.requireUnchanged(
        Registers.formatCredential(Credential.Kind.SOURCE, batch.sourceId()), snapshot.index());
    List<Fact> facts =
        tracksRecords
            ? RecordDirectory.trackRecords(snapshot, rows, proposal)
            : ClaimDirectory.trackClaims(snapshot, rows, proposal);
    DecidedDisputes.closeItems(snapshot, batch.sourceId(), facts, proposal);
    SeparatedRecords.claimMembers(snapshot, Iterables.concat(rows, facts), proposal);
    return snapshot.cluster().runBulkComputation(() -> addFacts(snapshot, facts, proposal));
  }

  private Proposal addFacts(Snapshot snapshot, List<Fact> rows, Proposal proposal) {
    keepRefusedOpen(proposal);
    List<Fact> facts = QuarantineMarkers.addMarkers(snapshot, rows, proposal);
    if (facts.isEmpty()) {
      return proposal;
    }
    Catalog catalog = snapshot.catalog();
    staleRoutingCount += catalog.getDirectory().getLinksChangedAt() > plannedAt ? 1 : 0;
    plannedAt = snapshot.asOf();
    UnclassifiedCodeLog.addCodes(snapshot, batch.sourceId(), batch.facts(), proposal);
    List<HolderFacts> groups = FactRouting.routeFacts(snapshot, facts);
    if (staleRoutingCount < MAX_ROUTING_ATTEMPTS) {
      FactRouting.addRoutedFacts(snapshot, batch.sourceId(), groups, proposal);
      return proposal;
    }
    // This entry depends on no link, so a burst of link changes cannot livelock ingestion.
    proposal.editCatalog().addAllUnroutedFacts(facts);
    SplitGuard.declareFacts(
        snapshot,
        Lists.transform(facts, fact -> Keys.formatHolder(fact.getSourceId(), fact.getPatientId())),
        proposal);
    // A linked identifier never becomes unlinked.
    if (!groups.stream().map(HolderFacts::getHolder).allMatch(Keys::isMember)) {
      proposal.markChanged(Registers.formatUnlinkedFacts(batch.sourceId()));
    }
    for (int partition = 0; partition < catalog.getPartitionCount(); partition++) {
      proposal.editSlice(partition).setRoutedByCatalog(true);
    }
    return proposal;
  }

  /** Other content under a used id is another item, which would otherwise be dropped. */
  private QuarantineItem assignId(
      Snapshot snapshot, QuarantineItem item, Map<String, QuarantineItem> firstById) {
    String id = item.getQuarantineId();
    QuarantineItem stored =
        snapshot.catalog().getQuarantine().get(batch.sourceId(), id, snapshot.asOf());
    QuarantineItem first = stored != null ? stored : firstById.computeIfAbsent(id, _ -> item);
    return formatSubject(first).equals(formatSubject(item))
            && (stored == null || !EarlierItems.lacksAttribution(snapshot, stored, item))
        ? item
        : item.toBuilder()
            .setQuarantineId(Keys.computeDigest(id + '\n' + formatSubject(item)))
            .build();
  }

  private static String formatSubject(QuarantineItem item) {
    return item.getContent().isEmpty() ? item.getPatientIdsList().toString() : item.getContent();
  }

  /** A replayed row that the checks quarantine again does not resolve its item. */
  private void keepRefusedOpen(Proposal proposal) {
    if (!batch.resolvedIds().isEmpty()) {
      SourceProgress.Builder progress = proposal.editCatalog().getProgressBuilder();
      Set<String> replayedIds = Set.copyOf(batch.resolvedIds());
      var resolvedIds = new LinkedHashSet<>(progress.getResolvedIdsList());
      progress.getQuarantinedList().stream()
          .skip(statedItemCount)
          .filter(item -> replayedIds.contains(item.getQuarantineId()))
          .forEach(item -> resolvedIds.remove(item.getQuarantineId()));
      progress.clearResolvedIds().addAllResolvedIds(resolvedIds);
    }
  }

  private void addProgress(Snapshot snapshot, Proposal proposal) {
    var firstById = new HashMap<String, QuarantineItem>();
    var progress =
        SourceProgress.newBuilder()
            .setSourceId(snapshot.getSource(batch.sourceId()).getSourceId())
            .addAllQuarantined(
                LatentItemLimit.limitItems(
                    snapshot,
                    batch.sourceId(),
                    CorrectedRecords.addPatients(
                            snapshot, batch.sourceId(), batch.quarantined(), proposal)
                        .stream()
                        .map(item -> assignId(snapshot, item, firstById))
                        .toList(),
                    proposal))
            .addAllResolvedIds(batch.resolvedIds())
            .setResolution("replayed");
    statedItemCount = progress.getQuarantinedCount();
    ItemReferences.resolveReplacedItems(snapshot, progress);
    batch.watermark().ifPresent(progress::setWatermark);
    if (progress.getWatermark() > snapshot.asOf() + MAX_WATERMARK_SKEW_MICROS) {
      throw new LedgerException(
          Code.FUTURE_WATERMARK,
          "watermark "
              + Transactions.formatTime(progress.getWatermark())
              + " is more than 5 minutes after the system time "
              + Transactions.formatTime(snapshot.asOf()));
    }
    progress.setEndsPendingScope(
        snapshot.getSource(batch.sourceId()).getScope() == Source.Scope.PENDING
            && (progress.hasWatermark() || !batch.facts().isEmpty()));
    if (progress.hasWatermark()
        || progress.getEndsPendingScope()
        || progress.getQuarantinedCount() > 0
        || progress.getResolvedIdsCount() > 0) {
      proposal.editCatalog().setProgress(progress);
    }
  }
}
