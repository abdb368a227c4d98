package com.cireda.ledger.server.sync;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.replica.CatalogReplica;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead what syncs need: every device's credential, and the heads of the visited members of
 * this node's replicas. Caseloads, profiles and probable matches are loaded for all devices if they
 * fit, and otherwise for those that sync through this node. For one thread.
 */
public final class CacheLoader {
  private static final int DEVICES_PER_STEP = 100;

  /** Well within the lifetime of a cached caseload. */
  private static final Duration SWEEP_INTERVAL = Duration.ofHours(1);

  private final LocalReplicas replicas;
  private final BooleanSupplier hasSpareCapacity;
  private final MemberPreparer preparer;
  private long sweptActivationTime;
  private List<PartitionReplica> sweptReplicas = List.of();
  private long sweepStartNanos;
  private long sweptVisitCount;
  private boolean exceedsCaches;

  /** Null between sweeps. */
  private @Nullable String lastDeviceId;

  /** A request loads only what it needs, so reading ahead waits for {@code hasSpareCapacity}. */
  public CacheLoader(
      LocalReplicas replicas, BooleanSupplier hasSpareCapacity, MemberPreparer preparer) {
    this.preparer = preparer;
    this.hasSpareCapacity = hasSpareCapacity;
    this.replicas = replicas;
  }

  /**
   * Fills the indexes that route facts, on a thread of its own. Waiting for spare capacity would
   * defer this into the first backfill (journal/age.md).
   */
  public static void loadRoutingIndexes(LocalReplicas replicas) {
    for (boolean hasMore = true;
        hasMore && replicas.isCaughtUp() && !Thread.currentThread().isInterrupted(); ) {
      Catalog catalog = replicas.getCatalog().getCatalog();
      catalog.getMergedIdFilter().loadNextIds();
      hasMore = catalog.getDirectory().loadLinkIndex();
    }
  }

  public void loadCaches() {
    if (!replicas.isCaughtUp() || !hasSpareCapacity.getAsBoolean()) {
      return;
    }
    Catalog catalog = replicas.getCatalog().getCatalog();
    for (String clinicianId : catalog.getSchedule().drainChangedClinicians()) {
      var _ = loadCaseload(catalog, clinicianId);
      preparer.addChangedClinician(clinicianId);
    }
    long activationTime =
        catalog.getEnvironments().get(catalog.getPosition().systemTime()).rulesActivatedAt();
    List<PartitionReplica> caughtUp =
        replicas.listPartitions().stream().filter(PartitionReplica::isCaughtUp).toList();
    if (!sweptReplicas.containsAll(caughtUp)
        || activationTime != sweptActivationTime
        || System.nanoTime() - sweepStartNanos > SWEEP_INTERVAL.toNanos()) {
      sweepStartNanos = System.nanoTime();
      lastDeviceId = "";
      sweptVisitCount = 0;
    }
    sweptReplicas = caughtUp;
    sweptActivationTime = activationTime;
    if (lastDeviceId != null) {
      long systemTime = catalog.getPosition().systemTime();
      List<Credential> devices =
          catalog.getCredentials().listDevices("", lastDeviceId, systemTime, DEVICES_PER_STEP);
      for (Credential device : devices) {
        var _ = catalog.getCredentials().get(device.getKind(), device.getId(), systemTime);
        sweptVisitCount += loadCaseload(catalog, device.getClinicianId());
        preparer.addClinician(device.getClinicianId());
      }
      exceedsCaches =
          sweptVisitCount > CatalogReplica.CACHE_SIZES.getMemberCount()
              || (exceedsCaches && !devices.isEmpty());
      lastDeviceId = devices.isEmpty() ? null : devices.getLast().getId();
    }
  }

  /** Returns the number of its members. */
  private int loadCaseload(Catalog catalog, String clinicianId) {
    long systemTime = catalog.getPosition().systemTime();
    Schedule schedule = catalog.getSchedule();
    boolean loadsProfiles = !exceedsCaches || schedule.hasRecentSync(clinicianId, systemTime);
    if (loadsProfiles) {
      schedule.cacheCaseload(clinicianId, systemTime);
    }
    Collection<String> memberIds =
        loadsProfiles
            ? schedule.listCaseload(clinicianId, systemTime).keySet()
            : schedule.listVisitedIds(clinicianId, systemTime);
    for (String memberId : memberIds) {
      if (loadsProfiles) {
        catalog.getProbableMatches().prefetchMatches(memberId, systemTime);
      }
      PartitionReplica replica = replicas.findPartition(catalog.getPartition(memberId));
      if (replica != null && replica.isCaughtUp()) {
        replica.getPartition().loadHead(memberId, replica.getProgress().systemTime());
      }
    }
    return memberIds.size();
  }
}
