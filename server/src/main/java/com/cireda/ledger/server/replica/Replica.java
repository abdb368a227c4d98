package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.StoreException;
import com.cireda.ledger.store.WriteSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open store and the state machine on it. A replica that fails never skips the entry: it stops
 * applying and answering, and {@link ReplicaSupervisor} replaces the instance.
 */
public abstract sealed class Replica permits CatalogReplica, PartitionReplica {
  /** The catalog's store id. A partition's is its number. */
  public static final int CATALOG_ID = -1;

  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final int storeId;
  private final Store store;
  private final DigestHistory digests;
  private final AtomicReference<ReplicaState> state = new AtomicReference<>(ReplicaState.OPENED);

  Replica(int storeId, Store store) {
    this.storeId = storeId;
    this.store = store;
    digests = new DigestHistory(store.getState());
  }

  public static String formatName(int storeId) {
    return storeId == CATALOG_ID ? "catalog" : "partition-" + storeId;
  }

  public int getStoreId() {
    return storeId;
  }

  public Store getStore() {
    return store;
  }

  public DigestHistory getDigests() {
    return digests;
  }

  /** Whether the replica has caught up with the log and still follows it. */
  public boolean isCaughtUp() {
    return state.get().phase() == ReplicaState.Phase.FOLLOWING;
  }

  /** Whether it has caught up, and its digest is confirmed. */
  public boolean isServing() {
    return state.get().isServing();
  }

  /** Whether it may answer a read of an index that it has reached. */
  boolean isReadable() {
    return state.get().isReadable();
  }

  boolean isDisputed() {
    return state.get().verification() == VerificationState.DISPUTED;
  }

  public void setVerification(VerificationState verification) {
    state.updateAndGet(current -> current.withVerification(verification));
  }

  /** Returns the position through which every entry is applied, as far as that is known. */
  public abstract Position getProgress();

  /** Stores the progress, so that the log can be truncated past entries that changed nothing. */
  public void saveProgress() {
    store.advancePosition(getProgress());
  }

  public void fail(Throwable cause) {
    state.updateAndGet(current -> current.toStopped(cause));
    stop();
  }

  /** Returns why the replica failed, including a failed read on any thread, or null. */
  @Nullable Throwable getFailure() {
    StoreException storeFailure = store.getFailure();
    return storeFailure != null ? storeFailure : state.get().failure();
  }

  public boolean isStopped() {
    return state.get().phase() == ReplicaState.Phase.STOPPED;
  }

  void stop() {
    state.updateAndGet(current -> current.toStopped(null));
  }

  void markCaughtUp() {
    state.updateAndGet(ReplicaState::toFollowing);
  }

  void commitWrites(Position position, WriteSet writes) {
    store.commit(position, writes);
    digests.recordDigest(store.getState());
  }

  /** Stops and closes the store, flushing it first to shorten the next replay. */
  void close() {
    Position progress = getProgress();
    stop();
    try (store) {
      if (store.getFailure() == null) {
        store.advancePosition(progress);
        store.flush();
      }
    } catch (StoreException e) {
      LOG.warn("Cannot flush {} before closing it: {}", formatName(storeId), e.getMessage());
    }
  }
}
