package com.cireda.ledger.core.service.ingestion;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.model.ArchivedMessage;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.HolderFacts;
import com.cireda.ledger.core.model.PatientReply;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.model.SourceProgress;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.PageRequest;
import com.cireda.ledger.core.service.Pager;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.SplitGuard;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.service.legacy.EarlierClaims;
import com.cireda.ledger.core.service.legacy.EarlierDirections;
import com.cireda.ledger.core.service.legacy.EarlierLosses;
import com.cireda.ledger.core.service.records.claims.MergedClaims;
import com.cireda.ledger.core.service.records.events.LateMerges;
import com.cireda.ledger.core.service.records.events.RowLogs;
import com.cireda.ledger.core.service.records.filing.ClaimDirectory;
import com.cireda.ledger.core.service.records.filing.CorrectedRecords;
import com.cireda.ledger.core.service.records.filing.RecordDirectory;
import com.cireda.ledger.core.service.records.splits.SeparatedRecords;
import com.cireda.ledger.core.service.rules.UnclassifiedCodeLog;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.timeline.FormerReadings;
import com.cireda.ledger.core.timeline.RecordKey;
import com.cireda.ledger.core.view.AsOf;
import com.cireda.ledger.core.view.Page;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Saves a source's rows, watermark and quarantine changes in one entry. */
public final class IngestionService {
  private static final long MAX_WATERMARK_SKEW_MICROS = TimeUnit.MINUTES.toMicros(5);

  /** After this many entries voided by link changes, the catalog routes the rows instead. */
  private static final int MAX_ROUTING_ATTEMPTS = 2;

  private static final int MERGED_RECORDS_PER_ENTRY = 1000;
  private static final int MAX_AUDITED_ID_COUNT = 100;
  private static final int MAX_RECEIPT_ITEM_COUNT = 100;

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

  /**
   * Applies a batch with ties at most once per {@code requestId}. Any other batch can be repeated,
   * and an id costs a row on every node.
   */
  public Receipt ingestBatch(
      Principal principal,
      String sourceId,
      Supplier<@Nullable String> requestId,
      Function<String, Batch> decoder) {
    Plan plan;
    Source source = transactions.runConfirmedCheck(snapshot -> snapshot.getSource(sourceId));
    try {
      plan = cluster.runBulkComputation(() -> new Plan(principal, source, decoder));
    } catch (RuntimeException e) {
      // The order of a date and a time depends on the zone, and the local catalog may lag.
      Source latest = transactions.beginRead(principal, OptionalLong.empty()).getSource(sourceId);
      if (latest.getTimeZone().equals(source.getTimeZone())) {
        throw e;
      }
      plan = new Plan(principal, latest, decoder);
    }
    if (source.getKind() == Source.Kind.CLAIMS) {
      EarlierClaims.completeIndex(new Transactions(cluster, null), sourceId, plan.batch.facts());
    }
    Transactions request =
        plan.hasTie()
            ? new Transactions(cluster, requestId.get())
            : Transactions.ofRepeatable(cluster, requestId.get());
    long systemTime = request.commitPlan(principal, plan::createAuditedProposal).systemTime();
    return new Receipt(
        systemTime,
        request
            .findPatientReply()
            .map(PatientReply::getQuarantinedList)
            .orElse(plan.quarantinedRows));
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
              addRoutedFacts(snapshot, sourceId, routeFacts(snapshot, facts), proposal);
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

  /** Returns what the item {@code quarantineId} keeps effective; nothing unless it is a dispute. */
  public AsOf<List<DisputedReading>> listReadings(
      Principal principal, String sourceId, String quarantineId, OptionalLong asOf) {
    Snapshot snapshot =
        transactions.beginAuditedRead(principal, asOf, "listQuarantine", "", sourceId);
    QuarantineItem item = getItem(snapshot, sourceId, quarantineId);
    transactions.auditMembers(
        principal,
        "listQuarantine",
        item.getPatientIdsList().stream()
            .map(patientId -> snapshot.getHolder(sourceId, patientId)));
    return new AsOf<>(
        snapshot.asOf(),
        DisputedReading.readReadings(snapshot, sourceId, item).stream()
            .map(reading -> reading.withCodeNames(snapshot))
            .toList());
  }

  private static QuarantineItem getItem(Snapshot snapshot, String sourceId, String quarantineId) {
    QuarantineItem item =
        snapshot.catalog().getQuarantine().get(sourceId, quarantineId, snapshot.asOf());
    if (item == null) {
      throw new LedgerException(
          Code.NOT_FOUND,
          "source '" + sourceId + "' has no quarantine item '" + quarantineId + "'");
    }
    return item;
  }

  /** Closes a quarantine item without replaying it. The readings of a dispute stay effective. */
  public long resolveQuarantined(
      Principal principal, String sourceId, String quarantineId, String reason) {
    return resolveQuarantined(
        principal, sourceId, quarantineId, new Resolution(reason, null, List.of()));
  }

  public long resolveQuarantined(
      Principal principal, String sourceId, String quarantineId, Resolution request) {
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          QuarantineItem item = getItem(snapshot, sourceId, quarantineId);
          String reason = request.formatText();
          String resolution = principal.formatActor() + ": " + reason;
          if (!item.getResolution().isEmpty() && !item.getResolution().equals(resolution)) {
            throw new LedgerException(
                Code.ALREADY_RESOLVED, "the item was already resolved: " + item.getResolution());
          }
          var proposal = new Proposal();
          if (!item.getResolution().isEmpty()) {
            return proposal;
          }
          proposal.claimExclusive(ClaimKeys.hashResolution(sourceId + '/' + quarantineId));
          proposal
              .editCatalog()
              .getProgressBuilder()
              .setSourceId(sourceId)
              .addResolvedIds(quarantineId)
              .setResolution(resolution);
          List<Fact> retractions =
              request.listRetractions(snapshot, sourceId, item, principal.formatActor());
          RowLogs.rejectReadings(snapshot, sourceId, retractions, proposal);
          SeparatedRecords.claimMembers(snapshot, retractions, proposal);
          List<Fact> facts = QuarantineMarkers.addMarkers(snapshot, retractions, proposal);
          if (!facts.isEmpty()) {
            addRoutedFacts(snapshot, sourceId, routeFacts(snapshot, facts), proposal);
          }
          String detail = sourceId + '/' + quarantineId + ": " + reason;
          return Transactions.addAudit(
              proposal, snapshot, principal, "resolveQuarantine", "", detail);
        };
    return transactions.commitPlan(principal, planner).systemTime();
  }

  static List<HolderFacts> routeFacts(Snapshot snapshot, List<Fact> facts) {
    return snapshot
        .catalog()
        .getDirectory()
        .routeFacts(facts, snapshot.asOf(), snapshot.getEnvironment());
  }

  static void addRoutedFacts(
      Snapshot snapshot, String sourceId, List<HolderFacts> groups, Proposal proposal) {
    long rulesActivatedAt = snapshot.getEnvironment().rulesActivatedAt();
    for (HolderFacts group : groups) {
      proposal
          .editSlice(snapshot.catalog().getPartition(group.getHolder()))
          .setFactsRulesActivatedAt(rulesActivatedAt)
          .addFacts(group);
      if (!Keys.isMember(group.getHolder())) {
        proposal.claimShared(ClaimKeys.hashUnlinkedChart(group.getHolder()));
      }
      if (snapshot.catalog().getProbableMatches().isNewUnlinkedChart(group.getHolder())) {
        proposal.editCatalog().addUnlinkedHolders(group.getHolder());
      }
      if (snapshot.catalog().getUnlinkedPatients().needsEntry(group)) {
        proposal.editCatalog().addObservedHolders(group.getHolder());
      }
    }
    SplitGuard.declareFacts(snapshot, Lists.transform(groups, HolderFacts::getHolder), proposal);
    proposal.requireUnchanged(Registers.formatLinks(sourceId), snapshot.index());
  }

  private static final class Plan {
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

    Plan(Principal principal, Source source, Function<String, Batch> decoder) {
      this.principal = principal;
      this.decoder = decoder;
      timeZone = source.getTimeZone();
      batch = decoder.apply(timeZone);
      // An insurance claim's key includes its patient, so it needs no record directory.
      tracksRecords = !batch.facts().isEmpty() && source.getKind() != Source.Kind.CLAIMS;
    }

    boolean hasTie() {
      return batch.facts().stream().anyMatch(fact -> fact.getFiling().getTieTo() != 0);
    }

    Proposal createAuditedProposal(Snapshot snapshot) {
      Proposal proposal = createProposal(snapshot);
      quarantinedRows = listQuarantinedRows(snapshot, proposal);
      if (hasTie()) {
        // A resend is not planned again, so it needs the stored receipt.
        quarantinedRows.forEach(item ->
            proposal
                .editCatalog()
                .getPatientReplyBuilder()
                .addQuarantinedBuilder()
                .setQuarantineId(item.getQuarantineId())
                .setCause(item.getCause()));
      }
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
      List<HolderFacts> groups = routeFacts(snapshot, facts);
      if (staleRoutingCount < MAX_ROUTING_ATTEMPTS) {
        addRoutedFacts(snapshot, batch.sourceId(), groups, proposal);
        return proposal;
      }
      // This entry depends on no link, so a burst of link changes cannot livelock ingestion.
      proposal.editCatalog().addAllUnroutedFacts(facts);
      SplitGuard.declareFacts(
          snapshot,
          Lists.transform(
              facts, fact -> Keys.formatHolder(fact.getSourceId(), fact.getPatientId())),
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
              && (stored == null || !EarlierLosses.lacksAttribution(snapshot, stored, item))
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
      batch.watermark().ifPresent(progress::setWatermark);
      if (progress.getWatermark() > snapshot.asOf() + MAX_WATERMARK_SKEW_MICROS) {
        throw new LedgerException(
            Code.FUTURE_WATERMARK,
            "watermark "
                + Transactions.formatTime(progress.getWatermark())
                + " is more than 5 minutes after the system time "
                + Transactions.formatTime(snapshot.asOf()));
      }
      if (progress.hasWatermark()
          || progress.getQuarantinedCount() > 0
          || progress.getResolvedIdsCount() > 0) {
        proposal.editCatalog().setProgress(progress);
      }
    }
  }
}
