package com.cireda.ledger.server.sync;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead what syncs need: every device's credential and caseload, and its members' profiles,
 * probable matches and heads. Also fills the index of links and the filter of merged ids. For one
 * thread.
 */
public final class CacheLoader {
  private static final int DEVICES_PER_STEP = 100;

  /** Well within the lifetime of a cached caseload. */
  private static final Duration SWEEP_INTERVAL = Duration.ofHours(1);

  private final LocalReplicas replicas;
  private final BooleanSupplier hasSpareCapacity;
  private List<PartitionReplica> sweptReplicas = List.of();
  private long sweepStartNanos;

  /** Null between sweeps. */
  private @Nullable String lastDeviceId;

  /** A request loads only what it needs, so reading ahead waits for {@code hasSpareCapacity}. */
  public CacheLoader(LocalReplicas replicas, BooleanSupplier hasSpareCapacity) {
    this.hasSpareCapacity = hasSpareCapacity;
    this.replicas = replicas;
  }

  public void loadCaches() {
    if (!replicas.isCaughtUp() || !hasSpareCapacity.getAsBoolean()) {
      return;
    }
    Catalog catalog = replicas.getCatalog().getCatalog();
    catalog.getMergedIdFilter().loadNextIds();
    catalog.getDirectory().loadLinkIndex();
    catalog.getSchedule().drainChangedClinicians().forEach(id -> loadCaseload(catalog, id));
    List<PartitionReplica> caughtUp =
        replicas.listPartitions().stream().filter(PartitionReplica::isCaughtUp).toList();
    if (!sweptReplicas.containsAll(caughtUp)
        || System.nanoTime() - sweepStartNanos > SWEEP_INTERVAL.toNanos()) {
      sweepStartNanos = System.nanoTime();
      lastDeviceId = "";
    }
    sweptReplicas = caughtUp;
    if (lastDeviceId != null) {
      long systemTime = catalog.getPosition().systemTime();
      List<Credential> devices =
          catalog.getCredentials().listDevices("", lastDeviceId, systemTime, DEVICES_PER_STEP);
      for (Credential device : devices) {
        var _ = catalog.getCredentials().get(device.getKind(), device.getId(), systemTime);
        loadCaseload(catalog, device.getClinicianId());
      }
      lastDeviceId = devices.isEmpty() ? null : devices.getLast().getId();
    }
  }

  private void loadCaseload(Catalog catalog, String clinicianId) {
    long systemTime = catalog.getPosition().systemTime();
    for (String memberId : catalog.getSchedule().listCaseload(clinicianId, systemTime).keySet()) {
      catalog.getProbableMatches().prefetchMatches(memberId, systemTime);
      PartitionReplica replica = replicas.findPartition(catalog.getPartition(memberId));
      if (replica != null && replica.isCaughtUp()) {
        replica.getPartition().loadHead(memberId, replica.getProgress().systemTime());
      }
    }
  }
}
