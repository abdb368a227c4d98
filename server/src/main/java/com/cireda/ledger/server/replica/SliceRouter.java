package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.apply.SliceOutline;
import com.cireda.ledger.engine.apply.SliceTask;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.server.replica.IndexWaiters.Waiter;
import com.cireda.ledger.server.transport.wire.EntryControl;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes the slices of consecutive entries to replicas and publishes how far it has got. */
final class SliceRouter {
  /** Counts an entry's fixed replay cost, so that many small entries also lead to a flush. */
  private static final long ENTRY_OVERHEAD_BYTES = 2048;

  private final AtomicReferenceArray<@Nullable PartitionReplica> replicas;
  private final IndexWaiters waiters = new IndexWaiters();
  private final AtomicLong logOffset = new AtomicLong();
  private final List<List<SliceTask>> roundByPartition;
  private Position roundEnd;
  private volatile Position position;
  private volatile long lastEntryNanos = System.nanoTime();

  SliceRouter(int partitionCount, Position position) {
    replicas = new AtomicReferenceArray<>(partitionCount);
    this.position = position;
    roundEnd = position;
    roundByPartition =
        Stream.<List<SliceTask>>generate(ArrayList::new).limit(partitionCount).toList();
  }

  /** Returns a router for {@code group} that starts at the earliest position among them. */
  static SliceRouter createFor(int partitionCount, List<PartitionReplica> group) {
    Position earliest =
        group.stream()
            .map(PartitionReplica::getProgress)
            .min(Comparator.comparingLong(Position::index))
            .orElseThrow();
    var router = new SliceRouter(partitionCount, earliest);
    group.forEach(router::addReplica);
    return router;
  }

  /** Returns the position through which every slice has been queued. */
  Position getPosition() {
    return position;
  }

  /** Returns the size of the entries routed so far. */
  long getLogOffset() {
    return logOffset.get();
  }

  /** Counts as an entry: the log has confirmed that there is no later one. */
  void recordIdleLog() {
    lastEntryNanos = System.nanoTime();
  }

  long getLastEntryNanos() {
    return lastEntryNanos;
  }

  /** Adds a replica that has queued or stored every slice through {@link #getPosition}. */
  void addReplica(PartitionReplica replica) {
    replicas.set(replica.getStoreId(), replica);
    replica.setRouter(this);
  }

  void removeReplica(PartitionReplica replica) {
    replicas.compareAndSet(replica.getStoreId(), replica, null);
  }

  void stopAllExcept(Set<Integer> partitions) {
    for (int partition = 0; partition < replicas.length(); partition++) {
      PartitionReplica replica = replicas.get(partition);
      if (replica != null && !partitions.contains(partition)) {
        replica.stop();
      }
    }
  }

  /**
   * Adds an entry to the round. {@code responderId} is this node's id, or empty if it pushes no
   * rows to gateways.
   */
  void addEntry(CommittedEntry entry, EntryControl control, String responderId) {
    BitSet pushed =
        BitSet.valueOf(control.getRespondersOrDefault(responderId, ByteString.EMPTY).toByteArray());
    roundEnd = new Position(entry.index(), entry.systemTimeMicros());
    long offset = logOffset.addAndGet(measureBytes(entry));
    long nowNanos = System.nanoTime();
    lastEntryNanos = nowNanos;
    for (Slice slice : entry.slices()) {
      String gatewayId = pushed.get(slice.partition()) ? control.getGatewayId() : null;
      roundByPartition
          .get(slice.partition())
          .add(
              new SliceTask(roundEnd, new SliceOutline(slice.data()), offset, nowNanos, gatewayId));
    }
  }

  /** Routes one partition's slices after another's, while its state is in the CPU's cache. */
  void routeRound() throws InterruptedException {
    for (int partition = 0; partition < replicas.length(); partition++) {
      List<SliceTask> tasks = roundByPartition.get(partition);
      PartitionReplica replica = tasks.isEmpty() ? null : replicas.get(partition);
      if (replica != null) {
        replica.enqueueTasks(tasks);
      }
      tasks.clear();
    }
    synchronized (this) {
      position = roundEnd;
      waiters.releaseThrough(roundEnd.index());
    }
  }

  private long measureBytes(CommittedEntry entry) {
    ByteBuffer broadcast = entry.broadcast();
    long byteCount = ENTRY_OVERHEAD_BYTES + (broadcast == null ? 0 : broadcast.remaining());
    for (Slice slice : entry.slices()) {
      byteCount += slice.data().remaining();
    }
    return byteCount;
  }

  /** Returns whether {@code index} was routed before the deadline. */
  boolean awaitIndex(long index, long deadlineNanos) throws InterruptedException {
    if (position.index() >= index) {
      return true;
    }
    var waiter = new Waiter(index, new CountDownLatch(1));
    synchronized (this) {
      waiters.add(waiter);
      waiters.releaseThrough(position.index());
    }
    if (waiter.latch().await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      return true;
    }
    synchronized (this) {
      waiters.remove(waiter);
    }
    return false;
  }
}
