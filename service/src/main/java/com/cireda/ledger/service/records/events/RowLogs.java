package com.cireda.ledger.service.records.events;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Delivery;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.SentRow;
import com.cireda.ledger.records.Dispute;
import com.cireda.ledger.records.EarlierRows;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.Reading;
import com.cireda.ledger.records.Reduction;
import com.cireda.ledger.records.ReductionContext;
import com.cireda.ledger.records.RowCompactor;
import com.cireda.ledger.records.SentRows;
import com.cireda.ledger.service.identity.MergedIds;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.legacy.EarlierTexts;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Keeps the rows of visits, orders and lists in the record directory, and stores what their
 * reducers derive. The logs that one member has under several patient ids are reduced together.
 */
public final class RowLogs {
  /** The reducers open and close the quarantine items whose ids start with this. */
  public static final String ITEM_ID_PREFIX = "reading-";

  private final Snapshot snapshot;
  private final String sourceId;
  private final RecordEntries entries;
  private final Proposal proposal;
  private final SourceZones zones;
  private final boolean mayHaveEarlierImporter;
  private final RecordSeeds seeds;
  private final ReductionContext context;
  private final ContinuedVisits continuedVisits;
  private final Map<RowLogId, RowLogEditor> editors = new LinkedHashMap<>();

  private RowLogs(
      Snapshot snapshot,
      String sourceId,
      RecordEntries entries,
      UnaryOperator<String> holders,
      Proposal proposal) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    this.entries = entries;
    this.proposal = proposal;
    zones = new SourceZones(snapshot, sourceId);
    mayHaveEarlierImporter = EarlierTexts.mayHaveEarlierImporter(snapshot);
    seeds = new RecordSeeds(snapshot, sourceId, entries, zones);
    var holdersByPatientId = new HashMap<String, String>();
    context =
        new ReductionContext(
            zones.getPresentZone(),
            snapshot.asOf(),
            patientId -> holdersByPatientId.computeIfAbsent(patientId, holders));
    continuedVisits = new ContinuedVisits(context);
  }

  /** Adds {@code rows}, which have events, to their logs. Returns the revisions that follow. */
  public static List<Fact> addRows(
      Snapshot snapshot, List<Fact> rows, RecordEntries entries, Proposal proposal) {
    String sourceId = rows.getFirst().getSourceId();
    var logs =
        new RowLogs(
            snapshot,
            sourceId,
            entries,
            patientId -> snapshot.getHolder(sourceId, patientId),
            proposal);
    var rowsByGroup = new LinkedHashMap<Map<RowLogId, String>, List<Fact>>();
    for (Fact row : OrderNumbers.assignRecordIds(numberRows(rows), entries, logs.seeds, proposal)) {
      rowsByGroup
          .computeIfAbsent(
              logs.findGroup(RowLogId.of(row), row.getPatientId(), List.of()),
              _ -> new ArrayList<>())
          .add(row);
    }
    // Whether a cancellation disputes a list depends on the reduction of its visit.
    var disputedGroups =
        new LinkedHashMap<>(
            Maps.filterValues(
                rowsByGroup, group -> group.stream().anyMatch(ContinuedVisits::isDispute)));
    rowsByGroup.keySet().removeAll(disputedGroups.keySet());
    List<Fact> revisions = logs.reduceGroups(rowsByGroup, UnaryOperator.identity());
    logs.listContinuedGroups().forEach(group -> disputedGroups.putIfAbsent(group, List.of()));
    if (!disputedGroups.isEmpty()) {
      revisions.addAll(logs.reduceGroups(disputedGroups, UnaryOperator.identity()));
    }
    return revisions;
  }

  /** Lists the groups of the lists that are still disputed although their visits go on. */
  private List<Map<RowLogId, String>> listContinuedGroups() {
    Map<RowLogId, String> lists = continuedVisits.getLists();
    entries.loadEntries(lists.keySet().stream().map(RowLogId::formatEntryId).toList());
    return lists.entrySet().stream()
        .filter(list ->
            entries.getEntry(list.getKey().formatEntryId()).getRowLog().getRowsList().stream()
                .anyMatch(row -> ContinuedVisits.isDispute(row.getFact())))
        .map(list -> findGroup(list.getKey(), list.getValue(), List.of()))
        .toList();
  }

  /**
   * Reduces the logs of {@code recordIds} again for a change of identity, and returns the revisions
   * that follow. Records without a log are ignored.
   *
   * @param holders maps a patient id to its holder after the change
   */
  public static List<Fact> reduceAgain(
      Snapshot snapshot,
      String sourceId,
      Collection<String> recordIds,
      UnaryOperator<String> holders,
      UnaryOperator<Fact> refileRow,
      RecordEntries entries,
      Proposal proposal) {
    return reduceAgain(
        snapshot, sourceId, recordIds, holders, refileRow, List.of(), entries, proposal);
  }

  /**
   * {@code refileRow} may give a stored row another patient id of its member, or one of {@code
   * furtherIds}.
   */
  public static List<Fact> reduceAgain(
      Snapshot snapshot,
      String sourceId,
      Collection<String> recordIds,
      UnaryOperator<String> holders,
      UnaryOperator<Fact> refileRow,
      Collection<String> furtherIds,
      RecordEntries entries,
      Proposal proposal) {
    entries.loadEntries(List.copyOf(recordIds));
    var logs = new RowLogs(snapshot, sourceId, entries, holders, proposal);
    var groups = new LinkedHashMap<Map<RowLogId, String>, List<Fact>>();
    for (String recordId : recordIds) {
      RecordHolders entry = entries.getEntry(recordId);
      if (!entry.getRowLogId().isEmpty()) {
        groups.put(
            logs.findGroup(
                RowLogId.parseEntryId(entry.getRowLogId()),
                entry.getHolders(0).getPatientId(),
                furtherIds),
            List.of());
      }
    }
    return logs.reduceGroups(groups, refileRow);
  }

  /**
   * Adds a steward's {@code retractions} to the logs of their records, so that only a new row
   * undoes them.
   */
  public static void rejectReadings(
      Snapshot snapshot, String sourceId, List<Fact> retractions, Proposal proposal) {
    var entries = new RecordEntries(snapshot, sourceId, proposal);
    entries.loadEntries(retractions.stream().map(Fact::getRecordId).toList());
    var zones = new SourceZones(snapshot, sourceId);
    for (Fact retraction : retractions) {
      String entryId = entries.getEntry(retraction.getRecordId()).getRowLogId();
      if (!entryId.isEmpty()) {
        entries.loadEntries(List.of(entryId));
        var editor = new RowLogEditor(RowLogId.parseEntryId(entryId), entries, zones);
        editor.addForeignRevision(retraction);
        editor.saveLog();
      }
    }
    entries.proposeChanges();
  }

  /**
   * Gives each row its index within its message. The batch is the delivery of the rows without one.
   */
  private static List<Fact> numberRows(List<Fact> rows) {
    Supplier<String> batchId =
        Suppliers.memoize(() ->
            Hashing.murmur3_128()
                .hashBytes(ChartBlock.newBuilder().addAllFacts(rows).build().toByteArray())
                .toString());
    var rowCounts = new HashMap<Delivery, Integer>();
    var numbered = new ArrayList<Fact>(rows.size());
    for (Fact row : rows) {
      Fact.Builder builder = row.toBuilder();
      Delivery.Builder delivery = builder.getFilingBuilder().getDeliveryBuilder();
      if (row.getFiling().hasDelivery()) {
        delivery.setRowIndex(rowCounts.merge(row.getFiling().getDelivery(), 1, Integer::sum) - 1);
      } else {
        // An item may be from the same message as the row that clears its list.
        boolean clearsList = row.getFiling().getEvent().getAction() == RecordEvent.Action.CLEAR;
        delivery.setId(batchId.get()).setOffset(clearsList ? 0 : numbered.size() + 1);
      }
      numbered.add(builder.build());
    }
    return numbered;
  }

  /** Returns the logs that are reduced with {@code logId}, each with a patient of its rows. */
  private Map<RowLogId, String> findGroup(
      RowLogId logId, String patientId, Collection<String> furtherIds) {
    if (logId.replacePatient(patientId, "").equals(logId)) {
      return Map.of(logId, "");
    }
    var group = new LinkedHashMap<RowLogId, String>();
    Streams.concat(Stream.of(patientId), listOtherIds(patientId).stream(), furtherIds.stream())
        .sorted()
        .forEach(otherId -> group.put(logId.replacePatient(patientId, otherId), otherId));
    return group;
  }

  private List<String> listOtherIds(String patientId) {
    String holder = snapshot.getHolder(sourceId, patientId);
    Member member = Keys.isMember(holder) ? snapshot.findMember(holder) : null;
    return member == null
        ? List.of()
        : member.getIdentifiersList().stream()
            .filter(id -> id.getSourceId().equals(sourceId) && !id.getPatientId().equals(patientId))
            .map(Identifier::getPatientId)
            .toList();
  }

  private List<Fact> reduceGroups(
      Map<Map<RowLogId, String>, List<Fact>> rowsByGroup, UnaryOperator<Fact> refileRow) {
    List<RowLogId> logIds =
        rowsByGroup.keySet().stream().flatMap(group -> group.keySet().stream()).distinct().toList();
    entries.loadEntries(
        logIds.stream().flatMap(id -> Stream.of(id.formatEntryId(), id.baseId())).toList());
    entries.selectRecords(
        List.of(), logIds.stream().filter(RowLogId::isList).map(RowLogId::baseId).toList());
    logIds.forEach(id -> editors.put(id, new RowLogEditor(id, entries, zones)));
    entries.loadEntries(
        editors.values().stream().flatMap(editor -> editor.getRecordIds().stream()).toList());
    var revisions = new ArrayList<Fact>();
    rowsByGroup.forEach((group, rows) -> {
      group.forEach(
          (logId, patientId) -> getEditor(logId).adoptStoredRecords(seeds, patientId, rows));
      List<RowLogEditor> logs = group.keySet().stream().map(this::getEditor).toList();
      logs.forEach(log -> refileRows(log, refileRow));
      addToGroup(logs, rows);
      group.keySet().forEach(logId -> continuedVisits.removeDisputes(logId, getEditor(logId)));
      List<SentRow> sentRows = listRows(logs);
      Reduction reduction = Reduction.reduceRows(sentRows, context);
      continuedVisits.addVisit(sentRows, reduction);
      revisions.addAll(storeReduction(logs, reduction));
      RecordLimits.checkDerivedRowCount(revisions.size());
    });
    editors.values().forEach(RowLogEditor::saveLog);
    return revisions;
  }

  private void refileRows(RowLogEditor log, UnaryOperator<Fact> refileRow) {
    for (SentRow row : log.getRows().listRows()) {
      Fact refiled = refileRow.apply(row.getFact());
      if (!refiled.equals(row.getFact())) {
        log.getRows().removeRow(row);
        getEditor(RowLogId.of(refiled)).getRows().addRow(row.toBuilder().setFact(refiled).build());
      }
    }
  }

  private RowLogEditor getEditor(RowLogId logId) {
    return Objects.requireNonNull(editors.get(logId));
  }

  private void addToGroup(List<RowLogEditor> logs, List<Fact> rows) {
    var fullLogs = new HashSet<RowLogEditor>();
    for (Fact row : rows) {
      RowLogEditor log = getEditor(RowLogId.of(row));
      SentRow sent = createSentRow(row.toBuilder().setSystemTime(snapshot.asOf()).build());
      if (!log.getRows().hasCapacityFor(sent) && !fullLogs.contains(log)) {
        compactLog(log, logs);
      }
      if (log.getRows().hasCapacityFor(sent)) {
        completeEarlierRow(log, row, sent);
        log.addRow(sent);
        seeds
            .findDecidedItemId(row)
            .ifPresent(itemId -> RecordConflicts.proposeResolution(itemId, row, proposal));
      } else {
        fullLogs.add(log);
        RecordLimits.proposeQuarantine(
            row,
            "has "
                + SentRows.MAX_SENDING_COUNT
                + " distinct rows, "
                + SentRows.MAX_LIST_SENDING_COUNT
                + " in its list, or "
                + SentRows.MAX_CONTENT_BYTES
                + " bytes of them",
            proposal);
      }
    }
    logs.forEach(log -> compactLog(log, logs));
  }

  /** Replaces an earlier importer's partial reading of {@code row}, if the log has one. */
  private void completeEarlierRow(RowLogEditor log, Fact row, SentRow sent) {
    if (row.getFiling().hasEarlierReading() && mayHaveEarlierImporter) {
      log.getRows().replacePartialReading(sent, context.zone(), EarlierTexts::mayHaveSameEvent);
    }
    if (EarlierRows.hasEarlierRow(row)) {
      Fact earlier =
          FactContents.removeSecurityLabels(
              createSentRow(EarlierRows.getEarlierRow(row)).getFact());
      log.getRows()
          .replacePartialReading(
              sent,
              context.zone(),
              (stored, _) ->
                  FactContents.removeSecurityLabels(stored).equals(earlier)
                      || (mayHaveEarlierImporter
                          && EarlierTexts.mayHaveSameEvent(stored, earlier)));
    }
  }

  private SentRow createSentRow(Fact row) {
    List<String> otherIds = listOtherIds(row.getPatientId());
    if (otherIds.isEmpty()) {
      return SentRows.createRow(row, context.zone(), List.of(), List.of());
    }
    // A split must see this row to undo its effect on the other ids.
    proposal.claimShared(ClaimKeys.hashMember(snapshot.getHolder(sourceId, row.getPatientId())));
    Set<String> mergedIds = Set.copyOf(MergedIds.listIds(snapshot, row, Long.MAX_VALUE));
    return SentRows.createRow(
        row,
        context.zone(),
        MergedIds.listIds(snapshot, row, row.getFiling().getClock().getSecond()),
        otherIds.stream().filter(id -> !mergedIds.contains(id)).toList());
  }

  private void compactLog(RowLogEditor log, List<RowLogEditor> group) {
    new RowCompactor(log.getRows(), () -> Reduction.reduceRows(listRows(group), context))
        .compactRows();
  }

  private static List<SentRow> listRows(List<RowLogEditor> logs) {
    return logs.stream().flatMap(log -> log.getRows().listRows().stream()).toList();
  }

  private List<Fact> storeReduction(List<RowLogEditor> logs, Reduction reduction) {
    var revisions = new ArrayList<Fact>();
    for (RowLogEditor log : logs) {
      Set<String> sentIds = log.collectSentIds();
      Predicate<Reading> isOwn = reading -> sentIds.contains(reading.fact().getRecordId());
      revisions.addAll(log.storeReadings(reduction.readings().stream().filter(isOwn).toList()));
      log.storeDisputes(
          reduction.disputes().stream()
              .map(dispute ->
                  new Dispute(
                      dispute.key(),
                      dispute.cause(),
                      dispute.row(),
                      dispute.readings().stream().filter(isOwn).toList()))
              .filter(this::needsSteward)
              .toList(),
          snapshot,
          proposal);
    }
    return revisions;
  }

  /** Omissions and cancelled visits are frequent, so only what a rule reads is worth an item. */
  private boolean needsSteward(Dispute dispute) {
    return dispute.readings().stream()
        .anyMatch(reading ->
            (dispute.cause() != Dispute.Cause.OMITTED
                    && dispute.cause() != Dispute.Cause.CANCELLED_VISIT)
                || snapshot.getEnvironment().rules().isRelevant(reading.fact()));
  }
}
