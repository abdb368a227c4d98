package com.cireda.ledger.core.service.outbound;

import com.cireda.ledger.core.model.DeviceSync;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.partition.FlatEvent;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.ScanLimit;
import com.cireda.ledger.core.storage.Table;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Derives from history whether a device has listed as held a package with a standing version. */
record Deliveries(Snapshot snapshot) {
  private static final ScanLimit EVENT_BATCH = new ScanLimit(8, 8 << 10);

  /**
   * A device that has received a package lists it in its next sync, which abandoned requests can
   * precede. Those issue packages too, so from engine version 5 the syncs after any package of a
   * version are searched for all of them.
   */
  private static final ScanLimit NEXT_SYNCS = new ScanLimit(4, 16 << 10);

  /**
   * Bounds the work for a member whose clients never list packages. It then counts as undelivered.
   */
  private static final int MAX_ROUND_COUNT = 128;

  /** Returns those of {@code standing} that were delivered. */
  Set<VersionId> selectDelivered(List<RecommendationVersion> standing) {
    var delivered = new HashSet<VersionId>();
    SetMultimap<VersionId, String> packageIds = HashMultimap.create();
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
      addHeld(packages, packageIds, delivered);
      startTimes.keySet().removeAll(delivered);
    }
    return delivered;
  }

  /** {@code packageIds} has those of earlier calls, and gains those of {@code packages}. */
  private void addHeld(
      List<Map.Entry<VersionId, FlatEvent>> packages,
      SetMultimap<VersionId, String> packageIds,
      Set<VersionId> delivered) {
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
      packageIds.put(issued.getKey(), packageId);
      Set<String> soughtIds =
          snapshot.getEnvironment().engineVersion() >= 5
              ? packageIds.get(issued.getKey())
              : Set.of(packageId);
      if (Messages.parseAll(DeviceSync.parser(), answers.next()).stream()
          .anyMatch(sync -> sync.getHeldPackageIdsList().stream().anyMatch(soughtIds::contains))) {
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
