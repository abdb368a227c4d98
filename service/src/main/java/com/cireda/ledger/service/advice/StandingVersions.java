package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks the devices, and reads the versions that each one's next sync would carry. */
public final class StandingVersions {
  private final Transactions transactions;
  private final boolean includesAllDevices;
  private String lastDeviceId = "";

  /** Unless it {@code includesAllDevices}, one that syncs through other nodes has no versions. */
  public StandingVersions(Cluster cluster, boolean includesAllDevices) {
    this.includesAllDevices = includesAllDevices;
    transactions = new Transactions(cluster, null);
  }

  /**
   * Reads on demand the next device's versions for which {@code needsContent} holds. Returns null
   * at the end.
   */
  public @Nullable Iterator<RecommendationVersion> readNextDevice(
      Predicate<VersionId> needsContent) {
    Snapshot snapshot = transactions.getLocalSnapshot();
    List<Credential> devices =
        snapshot.catalog().getCredentials().listDevices("", lastDeviceId, snapshot.asOf(), 1);
    if (devices.isEmpty()) {
      return null;
    }
    lastDeviceId = devices.getFirst().getId();
    boolean isOwnDevice =
        snapshot
            .catalog()
            .getSchedule()
            .hasRecentSync(devices.getFirst().getClinicianId(), snapshot.asOf());
    if (!includesAllDevices && !isOwnDevice) {
      return Collections.emptyIterator();
    }
    List<String> memberIds =
        List.copyOf(
            snapshot
                .catalog()
                .getSchedule()
                .listCaseload(devices.getFirst().getClinicianId(), snapshot.asOf())
                .keySet());
    Iterator<List<Row>> states =
        snapshot.streamRows(memberIds.stream().map(snapshot::planStateRead).toList());
    var ids = new ArrayList<VersionId>();
    for (String memberId : memberIds) {
      ids.addAll(AdviceAssembler.listStandingIds(memberId, Snapshot.parseState(states.next())));
    }
    ids.removeIf(needsContent.negate());
    return snapshot.streamVersions(ids);
  }
}
