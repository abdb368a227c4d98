package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.storage.Row;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks the devices, and reads the versions that each one's next sync would carry. */
public final class StandingVersions {
  private final Transactions transactions;
  private String lastDeviceId = "";

  public StandingVersions(Cluster cluster) {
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
