package com.cireda.ledger.server.node;

import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.service.transaction.LedgerException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a sole voter for the restart that gives it other voters. Its stores are then the only
 * source of the data, so they are verified while a damaged one can still be copied.
 */
final class GrowthPreparation {
  private final ReplicatedLog log;
  private final LocalReplicas replicas;
  private final Executor thread;
  private @Nullable CompletableFuture<Boolean> verification;

  GrowthPreparation(ReplicatedLog log, LocalReplicas replicas, Executor thread) {
    this.log = log;
    this.replicas = replicas;
    this.thread = thread;
  }

  /** Returns true once every store is verified, and no later process will serve this history. */
  synchronized boolean prepareGrowth() {
    if (log.getStatus().voters().size() > 1) {
      return true;
    }
    if (verification == null) {
      // A store that fails is replaced, and a later call verifies the copy.
      verification =
          CompletableFuture.supplyAsync(this::verifyStores, thread).exceptionally(_ -> false);
    }
    if (!verification.isDone()) {
      return false;
    }
    boolean isVerified = verification.join();
    verification = null;
    try {
      if (isVerified) {
        log.recordSuccessor();
      }
      return isVerified;
    } catch (IOException e) {
      throw new LedgerException(LedgerException.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  private boolean verifyStores() {
    List<Replica> open = replicas.listReplicas();
    if (open.size() <= replicas.getTopology().placements().size()
        || !open.stream().allMatch(Replica::isServing)) {
      return false;
    }
    open.forEach(replica -> replica.getStore().verifyChecksums());
    return true;
  }
}
