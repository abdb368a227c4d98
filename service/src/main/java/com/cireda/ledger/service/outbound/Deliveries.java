package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Derives whether a device has ever listed a package with a standing version as held, for answers
 * before engine version 5.
 */
record Deliveries(Snapshot snapshot) {
  private static final ScanLimit EVENT_BATCH = new ScanLimit(8, 8 << 10);

  /**
   * A device that has received a package lists it in its next sync, which abandoned requests can
   * precede.
   */
  private static final ScanLimit NEXT_SYNCS = new ScanLimit(4, 16 << 10);

  /**
   * Bounds the work for a member whose clients never list packages. It then counts as undelivered.
   */
  private static final int MAX_ROUND_COUNT = 128;

  /** Returns those of {@code standing} that were delivered. */
  Set<VersionId> selectDelivered(List<RecommendationVersion> standing) {
    var delivered = new HashSet<VersionId>();
    var startTimes = new LinkedHashMap<VersionId, Long>();
    standing.forEach(version -> startTimes.put(VersionId.of(version), version.getSystemTime()));
    for (int round = 0; round < MAX_ROUND_COUNT && !startTimes.isEmpty(); round++) {
      List<VersionId> ids = List.copyOf(startTimes.keySet());
      Iterator<List<Row>> answers =
          snapshot
              .readRows(
                  ids.stream()
                      .map(id ->
                          planScan(
                              Table.EVENTS,
                              id.memberId(),
                              Objects.requireNonNull(startTimes.get(id)),
                              EVENT_BATCH))
                      .toList())
              .iterator();
      var packages = new ArrayList<Map.Entry<VersionId, FlatEvent>>();
      startTimes.clear();
      for (VersionId id : ids) {
        List<Row> rows = answers.next();
        rows.stream()
            .map(row -> FlatEvent.of(row.value()))
            .filter(FlatEvent::hasPackage)
            .forEach(event -> packages.add(Map.entry(id, event)));
        if (EVENT_BATCH.isReachedBy(rows)) {
          startTimes.put(id, FlatEvent.of(rows.getLast().value()).systemTime() + 1);
        }
      }
      addHeld(packages, delivered);
      startTimes.keySet().removeAll(delivered);
    }
    return delivered;
  }

  private void addHeld(List<Map.Entry<VersionId, FlatEvent>> packages, Set<VersionId> delivered) {
    Iterator<List<Row>> answers =
        snapshot
            .readRows(
                packages.stream()
                    .map(Map.Entry::getValue)
                    .map(event ->
                        planScan(
                            Table.DEVICE_SYNCS,
                            event.deviceId().decodeText(),
                            event.systemTime() + 1,
                            NEXT_SYNCS))
                    .toList())
            .iterator();
    for (Map.Entry<VersionId, FlatEvent> issued : packages) {
      String packageId = issued.getValue().parsePackage().getPackageId();
      if (Messages.parseAll(DeviceSync.parser(), answers.next()).stream()
          .anyMatch(sync -> sync.getHeldPackageIdsList().contains(packageId))) {
        delivered.add(issued.getKey());
      }
    }
  }

  private Read planScan(Table table, String id, long startTime, ScanLimit limit) {
    return new Read.Scan(
        snapshot.catalog().getPartition(id),
        table,
        Keys.encode(id, startTime),
        Keys.encode(id, snapshot.asOf() + 1),
        limit,
        false);
  }
}
