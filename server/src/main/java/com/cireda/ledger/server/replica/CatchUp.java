package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.topology.PartitionNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the log into newly opened replicas from a tail of its own, so that serving replicas do
 * not wait, and passes each one to the apply loop when it is near the head.
 */
final class CatchUp implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  /** The most entries that are routed while the apply loop is paused for a hand-over. */
  private static final int MAX_HAND_OVER_GAP = 256;

  private static final Duration MAX_HAND_OVER_LAG = Duration.ofMillis(50);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  private final ReplicatedLog log;
  private final ApplyLoop applyLoop;
  private final SliceRouter router;
  private final List<PartitionReplica> replicas;

  /** No entry after this one can have been applied before the replicas were opened. */
  private final long replayEndIndex;

  CatchUp(ReplicatedLog log, ApplyLoop applyLoop, List<PartitionReplica> replicas) {
    this.log = log;
    this.applyLoop = applyLoop;
    router =
        SliceRouter.createFor(applyLoop.getCatalog().getCatalog().getPartitionCount(), replicas);
    this.replicas = new ArrayList<>(replicas);
    replayEndIndex = applyLoop.getRouter().getPosition().index();
  }

  @Override
  public void run() {
    var partitions = replicas.stream().map(Replica::getStoreId).collect(Collectors.toSet());
    String names = PartitionNames.formatRanges(partitions);
    LOG.info(
        "Replaying {} from index {} of {}", names, router.getPosition().index(), getHead().index());
    try (var follower = new LogFollower(log, partitions, null, router, "")) {
      while (!replicas.isEmpty()) {
        // Partitions read the catalog as of their entry, so they must not pass the apply loop.
        follower.routeThrough(getHead().index(), POLL_TIMEOUT);
        if (isNearHead() && replicas.stream().anyMatch(this::isDrained)) {
          handOver(follower);
        }
        replicas.removeIf(Replica::isStopped);
        if (isNearHead()) {
          Thread.sleep(RETRY_INTERVAL);
        }
      }
      LOG.info("Replayed {} through index {}", names, router.getPosition().index());
    } catch (LogTruncatedException e) {
      // The others are opened again, without the replicas that are too old.
      for (PartitionReplica replica : replicas) {
        if (replica.getProgress().index() + 1 < e.getFirstRetainedIndex()) {
          replica.fail(e);
        }
        replica.stop();
      }
    } catch (Throwable e) {
      replicas.forEach(replica -> replica.fail(e));
    }
  }

  private void handOver(LogFollower follower)
      throws IOException, InterruptedException, LogTruncatedException {
    applyLoop.getLock().lockInterruptibly();
    try {
      long headIndex = getHead().index();
      if (isNearHead()) {
        follower.routeThrough(headIndex, POLL_TIMEOUT);
      }
      // The router starts after the head if every store does; the replicas ignore what they have.
      if (router.getPosition().index() < headIndex) {
        return;
      }
      for (PartitionReplica replica : List.copyOf(replicas)) {
        if (isDrained(replica) && applyLoop.isSubscribed(replica.getStoreId())) {
          router.removeReplica(replica);
          replicas.remove(replica);
          applyLoop.getRouter().addReplica(replica);
          replica.markCaughtUp();
        }
      }
    } finally {
      applyLoop.getLock().unlock();
    }
  }

  private Position getHead() {
    return applyLoop.getRouter().getPosition();
  }

  private boolean isNearHead() {
    return getHead().index() - router.getPosition().index() <= MAX_HAND_OVER_GAP;
  }

  /** A slice that was only just queued has no lag, so the replay's end is checked as well. */
  private boolean isDrained(PartitionReplica replica) {
    return replica.getAppliedBound().index() >= replayEndIndex
        && replica.getLagNanos() < MAX_HAND_OVER_LAG.toNanos();
  }
}
