package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.summary.ChartSummarizer;
import com.cireda.ledger.core.view.ChartSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks the devices, and reads the versions that each one's next sync would carry. */
public final class StandingVersions {
  private final Transactions transactions;
  private final boolean includesAllDevices;
  private String lastDeviceId = "";
  private List<String> memberIds = List.of();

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
    if (!includesAllDevices
        && !snapshot
            .catalog()
            .getSchedule()
            .hasRecentSync(devices.getFirst().getClinicianId(), snapshot.asOf())) {
      return Collections.emptyIterator();
    }
    memberIds =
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

  /**
   * Summarizes those charts of the last device that are on this node, and that {@code rendered}
   * lacks.
   */
  public void summarizeCharts(RenderedCharts rendered, BiConsumer<String, ChartSummary> consumer) {
    for (String memberId : memberIds) {
      OptionalLong changedAt = transactions.getLocalSnapshot().cluster().watchChart(memberId);
      Snapshot snapshot = transactions.getLocalSnapshot();
      if (changedAt.isPresent()
          && !rendered.tryHoldChart(memberId, changedAt.getAsLong(), snapshot)) {
        consumer.accept(
            memberId,
            snapshot.readChart(
                memberId,
                chart ->
                    ChartSummarizer.summarizeChart(
                        chart, snapshot.getEnvironment(), snapshot.asOf())));
      }
    }
  }
}
