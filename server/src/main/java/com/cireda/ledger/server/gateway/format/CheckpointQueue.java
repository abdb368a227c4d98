package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.ChartCheckpoint;
import com.cireda.ledger.service.advice.PackageCharts;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The checkpoints that syncs have made, until a background thread stores them. Thread-safe. */
public final class CheckpointQueue {
  private static final int MAX_COUNT = 16;

  private final Map<String, ChartCheckpoint> checkpointsByMember = new ConcurrentHashMap<>();

  /** Returns what adds a member's checkpoint, or null if the queue is full. */
  public @Nullable BiConsumer<String, ChartCheckpoint> findWriter() {
    return checkpointsByMember.size() < MAX_COUNT ? checkpointsByMember::put : null;
  }

  /** A checkpoint whose write fails is dropped, and the next derivation makes another. */
  public void storeCheckpoints(Cluster cluster) {
    checkpointsByMember.forEach((memberId, checkpoint) -> {
      checkpointsByMember.remove(memberId, checkpoint);
      var proposal = new Proposal();
      PackageCharts.planCheckpoint(proposal, cluster.getCatalog(), memberId, checkpoint);
      var _ = cluster.commitUnconditional(proposal);
    });
  }
}
