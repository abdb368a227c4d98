package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.replica.Fault.RecoveryAction;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.StoreException;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records each store's fault and gets its files into a state from which replay can continue. */
final class StoreRecovery implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);

  /** Up to this log length, replay into an empty store is faster than a copy. */
  private static final long MAX_REPLAY_ENTRY_COUNT = 1000;

  private static final int PERSISTENT_FAULT_COUNT = 4;
  private static final int MAX_COPY_COUNT = 4;

  private final ReplicatedLog log;
  private final StoreDirectory directory;
  private final CheckpointSource checkpoints;
  private final ServedDigests servedDigests;
  private final Map<Integer, Fault> faults = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> deviceErrorCounts = new ConcurrentHashMap<>();
  private final Set<Integer> copying = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Store> openedAhead = new ConcurrentHashMap<>();
  private final ExecutorService copier =
      Executors.newFixedThreadPool(
          MAX_COPY_COUNT, Thread.ofPlatform().name("copier-", 0).daemon().factory());

  StoreRecovery(
      ReplicatedLog log,
      StoreDirectory directory,
      CheckpointSource checkpoints,
      ServedDigests servedDigests) {
    this.servedDigests = servedDigests;
    this.log = log;
    this.directory = directory;
    this.checkpoints = checkpoints;
  }

  /** Records why a store, which is now closed, failed. */
  void recordFault(int storeId, Throwable cause) {
    Fault fault = Fault.of(cause, faults.get(storeId));
    // A store with an unreadable sector opens and serves, and fails again at each read of it.
    if (fault.description().contains("Input/output error")
        && deviceErrorCounts.merge(storeId, 1, Integer::sum) % PERSISTENT_FAULT_COUNT == 0) {
      fault = fault.withRecoveryAction(RecoveryAction.COPY);
    }
    faults.put(storeId, fault);
    LOG.warn(
        "{} stopped ({}); recovery action: {}",
        Replica.formatName(storeId),
        fault.description(),
        fault.recoveryAction());
  }

  /** Clears the fault of a store that serves again. */
  void clearFault(int storeId) {
    if (faults.remove(storeId) != null) {
      LOG.info("{} has recovered", Replica.formatName(storeId));
      try {
        directory.getPartialCopy(storeId).deleteFiles();
      } catch (IOException e) {
        LOG.warn("Cannot delete the partial copy of {}", Replica.formatName(storeId), e);
      }
    }
  }

  boolean isCopying() {
    return !copying.isEmpty();
  }

  /** Whether the store is being copied, or its next attempt is not due yet. */
  boolean isWaiting(int storeId) {
    if (copying.contains(storeId)) {
      return true;
    }
    Fault fault = faults.get(storeId);
    return fault != null && !fault.isDue();
  }

  /** Whether the store's files can be opened now. If they need a copy first, this starts it. */
  boolean prepareStore(int storeId, long headIndex) throws IOException {
    if (isWaiting(storeId)) {
      return false;
    }
    Fault fault = faults.get(storeId);
    RecoveryAction recoveryAction = fault == null ? RecoveryAction.REOPEN : fault.recoveryAction();
    if (recoveryAction == RecoveryAction.DISCARD) {
      directory.quarantineStore(storeId);
      recoveryAction = RecoveryAction.COPY;
      setRecoveryAction(storeId, recoveryAction);
    }
    boolean prefersCopy =
        recoveryAction == RecoveryAction.COPY
            || recoveryAction == RecoveryAction.SET_ASIDE
            || (fault == null
                && headIndex > MAX_REPLAY_ENTRY_COUNT
                && !directory.contains(storeId));
    if (prefersCopy && checkpoints.isAvailable(storeId)) {
      copying.add(storeId);
      StoreDirectory target =
          recoveryAction == RecoveryAction.SET_ASIDE
              ? directory.withReplacedStoresKept()
              : directory;
      copier.execute(() -> copyStore(storeId, target));
      return false;
    }
    return true;
  }

  private void copyStore(int storeId, StoreDirectory target) {
    try {
      checkpoints.copyCheckpoint(storeId, target);
      setRecoveryAction(storeId, RecoveryAction.REOPEN);
    } catch (IOException | StoreException e) {
      // The next attempt opens the local files, so a peer's failure cannot block a usable store.
      recordFault(storeId, new IOException("copy failed: " + e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      copying.remove(storeId);
    }
  }

  private void setRecoveryAction(int storeId, RecoveryAction recoveryAction) {
    faults.computeIfPresent(storeId, (_, fault) -> fault.withRecoveryAction(recoveryAction));
  }

  /** Opens a store's files, if there are any, for a later {@link #openReplica}. Needs no log. */
  void openStoreAhead(int storeId) {
    try {
      if (directory.contains(storeId)) {
        openedAhead.put(storeId, directory.openStore(storeId));
      }
    } catch (StoreException _) {
      // openReplica fails in the same way, and records the fault.
    }
  }

  /**
   * Opens a prepared store and builds its replica, or records the fault and returns null.
   *
   * @param headIndex an index committed after the store was last written
   */
  <T extends Replica> @Nullable T openReplica(
      int storeId, long headIndex, Function<Store, T> factory) {
    Store store = null;
    try {
      store = openedAhead.remove(storeId);
      store = store == null ? directory.openOrCreate(storeId) : store;
      requireEntryOfLog(store.getState().position(), headIndex);
      T replica = factory.apply(store);
      replica.getDigests().setServedDigest(servedDigests.getDigest(storeId));
      return replica;
    } catch (IOException | LogTruncatedException | RuntimeException e) {
      if (store != null) {
        store.close();
      }
      recordFault(storeId, e);
      return null;
    }
  }

  private void requireEntryOfLog(Position stored, long headIndex)
      throws IOException, LogTruncatedException {
    if (stored.index() > headIndex
        || (stored.index() > 0 && log.readSystemTime(stored.index()) != stored.systemTime())) {
      throw new ReplicaException(
          ReplicaException.Reason.FOREIGN_HISTORY,
          "its entry %d is not in the log; the log was lost or is another cluster's"
              .formatted(stored.index()));
    }
  }

  /** Deletes a closed store that this node no longer needs. */
  void deleteStore(int storeId) throws IOException {
    if (!copying.contains(storeId)) {
      Optional.ofNullable(openedAhead.remove(storeId)).ifPresent(Store::close);
      directory.deleteStore(storeId);
      directory.getPartialCopy(storeId).deleteFiles();
      faults.remove(storeId);
    }
  }

  /** Whether the store has failed so often that recovery is not to be expected soon. */
  boolean hasPersistentFault(int storeId) {
    Fault fault = faults.get(storeId);
    return fault != null && fault.count() >= PERSISTENT_FAULT_COUNT;
  }

  /** Whether the store awaits a copy or keeps failing, and so cannot evaluate a member. */
  boolean isUnreplayable(int storeId) {
    Fault fault = faults.get(storeId);
    return (fault == null || !fault.isMemberFailure())
        && (copying.contains(storeId) || hasPersistentFault(storeId));
  }

  /** Describes what a store that is not serving waits for. */
  String describeStatus(int storeId) {
    Fault fault = faults.get(storeId);
    if (copying.contains(storeId)) {
      return "a copy from another node";
    }
    if (fault == null) {
      return "replay of the log";
    }
    return switch (fault.recoveryAction()) {
          case HALT -> "an operator: ";
          case SET_ASIDE -> "another node's copy, or an operator: ";
          case REOPEN, COPY, DISCARD -> "recovery: ";
        }
        + fault.description();
  }

  @Override
  public void close() {
    copier.shutdownNow();
    copier.close();
    openedAhead.values().forEach(Store::close);
  }
}
