package com.cireda.ledger.service.devices;

import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.HashSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the records of a device's syncs. */
public final class DeviceSyncs {
  private static final long MAX_PLAN_AGE_MICROS = TimeUnit.HOURS.toMicros(12);

  private DeviceSyncs() {}

  /** Returns the last sync that the device made itself, with its lists resolved. */
  public static @Nullable DeviceSync findLastDirectSync(Snapshot snapshot, String deviceId) {
    return new SavedActions(snapshot, deviceId).findLastDirectSync();
  }

  /** As {@link #findLastDirectSync}, or a later report of an erasure, which lists no package. */
  public static @Nullable DeviceSync findLastListing(Snapshot snapshot, String deviceId) {
    return new SavedActions(snapshot, deviceId)
        .findLastSync(sync -> !sync.getRelayed() || sync.getReportsErasure());
  }

  /** Adds the device id and the lists that {@code sync} shares with an earlier record. */
  public static DeviceSync resolveLists(Snapshot snapshot, String deviceId, DeviceSync sync) {
    if (sync.getListsTime() == 0) {
      return sync;
    }
    var read =
        new Read.Get(
            snapshot.catalog().getPartition(deviceId),
            Table.DEVICE_SYNCS,
            Keys.encode(deviceId, sync.getListsTime()));
    DeviceSync listing =
        Messages.parse(DeviceSync.parser(), snapshot.readRows(read).getFirst().value());
    return sync.toBuilder()
        .setDeviceId(deviceId)
        .addAllHeldPackageIds(listing.getHeldPackageIdsList())
        .addAllOfferedMemberIds(listing.getOfferedMemberIdsList())
        .build();
  }

  /**
   * Returns the time of the last renewal of the package of {@code issue} whose reply was released,
   * or zero. A renewal that fails {@code isReleasable} was not, even if no later sync says so.
   */
  public static long findLastRenewal(
      Snapshot snapshot, String memberId, MemberEvent issue, LongPredicate isReleasable) {
    // A renewal needs the package's visits, so none follows their last sync window.
    long lastTime =
        Math.min(
            snapshot.asOf(),
            issue.getIssuedPackage().getVisits(0).getStart()
                + Schedule.LOOK_BACK_MICROS
                + MAX_PLAN_AGE_MICROS);
    String deviceId = issue.getDeviceId();
    var scan =
        new Read.Scan(
            snapshot.catalog().getPartition(deviceId),
            Table.DEVICE_SYNCS,
            Keys.encode(deviceId, issue.getSystemTime() + 1),
            Keys.encode(deviceId, Math.max(lastTime, issue.getSystemTime()) + 1),
            ScanLimit.BATCH,
            true);
    var skippedTimes = new HashSet<Long>();
    long unrelatedListsTime = -1;
    for (DeviceSync stored :
        RowScanner.parseRows(DeviceSync.parser(), RowScanner.scanRows(scan, snapshot::readRows))) {
      skippedTimes.add(stored.getDiscardedTime());
      if (skippedTimes.remove(stored.getSystemTime())
          || stored.getListsTime() == unrelatedListsTime) {
        continue;
      }
      DeviceSync sync = resolveLists(snapshot, deviceId, stored);
      int index = sync.getOfferedMemberIdsList().indexOf(memberId);
      if (index < 0
          || !sync.getHeldPackageIds(index).equals(issue.getIssuedPackage().getPackageId())) {
        unrelatedListsTime = stored.getListsTime() == 0 ? -1 : stored.getListsTime();
      } else if (snapshot.readRows(snapshot.planEventRead(memberId, sync.getSystemTime())).isEmpty()
          && isReleasable.test(sync.getSystemTime())) {
        return sync.getSystemTime();
      }
    }
    return 0;
  }
}
