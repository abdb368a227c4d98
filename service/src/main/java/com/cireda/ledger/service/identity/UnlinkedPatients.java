package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.UnlinkedPatient;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IndexBuild;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.Pager;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds a source's unlinked patients among the charts that are keyed by an identifier. */
public final class UnlinkedPatients {
  private static final int SCAN_ROW_COUNT = 64;
  private static final int CHARTS_PER_READ = 32;

  /**
   * Bounds one request's work when most charts were linked since; the page is then short. Charts
   * that are empty as of the snapshot do not count, because their number grows afterwards.
   */
  private static final int MAX_LINKED_COUNT = 10_000;

  private UnlinkedPatients() {}

  /** The cursor is the last patient id that was examined. */
  static Page<UnlinkedPatient> readPage(Snapshot snapshot, String sourceId, PageRequest page) {
    var patients = new ArrayList<UnlinkedPatient>();
    String cursor = page.cursor();
    int linkedCount = 0;
    while (linkedCount < MAX_LINKED_COUNT) {
      List<String> patientIds =
          snapshot
                  .catalog()
                  .getIndexBuilds()
                  .isComplete(IndexBuild.Index.UNLINKED_CHARTS, snapshot.asOf())
              ? snapshot
                  .catalog()
                  .getUnlinkedPatients()
                  .listPatientIds(sourceId, cursor, snapshot.asOf(), SCAN_ROW_COUNT)
              : scanPatientIds(snapshot, sourceId, cursor);
      if (patientIds.isEmpty()) {
        return new Page<>(snapshot.asOf(), patients, null);
      }
      var unlinked = new ArrayList<String>();
      for (int index = 0; index < patientIds.size() && linkedCount < MAX_LINKED_COUNT; index++) {
        cursor = patientIds.get(index);
        if (Keys.isMember(snapshot.getHolder(sourceId, cursor))) {
          linkedCount++;
        } else {
          unlinked.add(cursor);
        }
      }
      for (List<String> ids : Lists.partition(unlinked, CHARTS_PER_READ)) {
        Iterator<List<Row>> answers =
            snapshot
                .readRows(
                    ids.stream()
                        .map(id ->
                            snapshot.planChartRead(
                                Keys.formatHolder(sourceId, id),
                                ChartMemory.SMALL_CHART_HEAP_BYTES))
                        .toList())
                .iterator();
        for (String id : ids) {
          int factCount =
              snapshot.decodeChart(
                  Keys.formatHolder(sourceId, id),
                  answers.next(),
                  chart ->
                      new ChartRecords(
                              snapshot.addArchivedReadings(chart),
                              snapshot.getEnvironment().engineVersion())
                          .iterateRecords(snapshot.asOf())
                          .transformAndConcat(RecordHistory::listEffective)
                          .filter(Timeline::isObservation)
                          .size());
          if (factCount > 0) {
            patients.add(new UnlinkedPatient(id, factCount, getStated(snapshot, sourceId, id)));
          }
          if (patients.size() == page.limit()) {
            return new Page<>(snapshot.asOf(), patients, id);
          }
        }
      }
    }
    return new Page<>(snapshot.asOf(), patients, cursor);
  }

  private static Demographics getStated(Snapshot snapshot, String sourceId, String patientId) {
    var identifier = Identifier.newBuilder().setSourceId(sourceId).setPatientId(patientId).build();
    return !snapshot.getEnvironment().isEnabled(EngineFeature.PATIENT_MATCHING)
        ? Demographics.getDefaultInstance()
        : snapshot
            .catalog()
            .getDirectory()
            .getSourcePatients()
            .getVersion(identifier, snapshot.asOf())
            .getCurrent();
  }

  /** Returns the next patient ids after {@code afterId} in key order, without a gap. */
  public static List<String> scanPatientIds(Snapshot snapshot, String sourceId, String afterId) {
    List<Integer> partitions =
        IntStream.range(0, snapshot.catalog().getPartitionCount()).boxed().toList();
    byte[] from = Keys.getSuccessor(Keys.encode(sourceId, afterId));
    byte[] end = Keys.getPrefixEnd(Keys.encode(sourceId));
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    for (Table table : List.of(Table.LEGACY_CHARTS, Table.CHARTS)) {
      var rows = new ArrayList<Row>();
      end = new Pager(snapshot, partitions, table, from, end).scanRows(from, SCAN_ROW_COUNT, rows);
      rows.forEach(row -> keys.add(row.key()));
    }
    return keys.headSet(end).stream()
        .map(key -> Keys.decodeId(key).substring(sourceId.length() + 1))
        .toList();
  }
}
