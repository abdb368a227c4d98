package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.topology.Liveness;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.StoreReport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The latest report of every node, this one included. */
public final class Reports implements Liveness {
  private static final Duration MAX_REPORT_AGE = Duration.ofSeconds(1);

  /** Above the time that an election, or the suspension of a member, takes. */
  private static final Duration MIN_HALT_DURATION = Duration.ofSeconds(3);

  /** Above the time that a reconnection takes. */
  private static final Duration MIN_DEAD_NODE_SILENCE = Duration.ofSeconds(5);

  /** Above the time that a restart takes. */
  static final Duration MAX_RESTART_DURATION = Duration.ofSeconds(30);

  /**
   * What is known of one node.
   *
   * @param silentSinceNanos when the report arrived, or when this node last could not have had one
   * @param earlierSilenceNanos for how long this node had missed the report before that time
   */
  private record Contact(
      NodeReport report, boolean connected, long silentSinceNanos, long earlierSilenceNanos) {}

  private record ReplicaId(String nodeId, int partition) {}

  private final Map<String, Contact> contacts = new ConcurrentHashMap<>();
  private final AtomicLong divergenceCount = new AtomicLong();
  private final AtomicLong lostServerCount = new AtomicLong();
  private final Set<ReplicaId> servers = new HashSet<>();
  private final Map<Integer, Long> unservedSinceNanos = new ConcurrentHashMap<>();
  private volatile Set<Integer> stalledPartitions = Set.of();
  private final Duration deadNodeTimeout;
  private final LongSupplier nanoClock;
  private volatile boolean isRepairUrgent;

  public Reports(Duration deadNodeTimeout, LongSupplier nanoClock) {
    this.deadNodeTimeout = deadNodeTimeout;
    this.nanoClock = nanoClock;
  }

  void recordReport(NodeReport report) {
    long newCount = report.getDivergenceCount();
    // A restarted node counts from 0 again.
    if (newCount > 0 && newCount != getLast(report.getNodeId()).getDivergenceCount()) {
      divergenceCount.incrementAndGet();
    }
    contacts.put(report.getNodeId(), new Contact(report, true, nanoClock.getAsLong(), 0));
  }

  /** Returns how many reports have told of a replica that newly came into dispute. */
  public long getDivergenceCount() {
    return divergenceCount.get();
  }

  /**
   * Also rises when a replica is lost, since nobody has compared the digest of its last answers.
   */
  public long getCacheGeneration() {
    return divergenceCount.get() + lostServerCount.get();
  }

  /** Follows each replica that has served until it is closed or unreachable. For one thread. */
  public void trackServers(Topology topology) {
    if (servers.removeIf(server -> !isOpen(server.nodeId(), server.partition()))) {
      lostServerCount.incrementAndGet();
    }
    var stalled = new HashSet<Integer>();
    for (int partition = 0; partition < topology.placements().size(); partition++) {
      boolean isServed = false;
      boolean isAdvancing = false;
      for (String nodeId : topology.getPlacement(partition).listHolders()) {
        if (isServing(nodeId, partition)) {
          servers.add(new ReplicaId(nodeId, partition));
          isServed = true;
          isAdvancing |= !getStore(nodeId, partition).getStalled();
        }
      }
      if (isServed && !isAdvancing) {
        stalled.add(partition);
      }
      if (isServed) {
        unservedSinceNanos.remove(partition);
      } else {
        unservedSinceNanos.putIfAbsent(partition, nanoClock.getAsLong());
      }
    }
    stalledPartitions = stalled;
  }

  /** Whether every serving replica waits for another partition's facts, while one has halted. */
  boolean isStalledBesideHalt(int partition) {
    return stalledPartitions.contains(partition)
        && unservedSinceNanos.keySet().stream().anyMatch(this::isHalted);
  }

  /** Whether no replica has served the partition for so long that a request should not wait. */
  boolean isHalted(int partition) {
    Long sinceNanos = unservedSinceNanos.get(partition);
    return sinceNanos != null && nanoClock.getAsLong() - sinceNanos > MIN_HALT_DURATION.toNanos();
  }

  /** Shortens the dead-node timeout while the log outgrows its budget for lack of replicas. */
  public void setRepairUrgent(boolean isUrgent) {
    isRepairUrgent = isUrgent;
  }

  /** Whether the node is reachable and has the store open. */
  boolean isOpen(String nodeId, int storeId) {
    NodeReport report = findCurrent(nodeId);
    return report != null && report.containsStores(storeId);
  }

  void recordFailure(String nodeId) {
    contacts.compute(
        nodeId,
        (_, last) ->
            last == null
                ? new Contact(NodeReport.getDefaultInstance(), false, nanoClock.getAsLong(), 0)
                : new Contact(
                    last.report(), false, last.silentSinceNanos(), last.earlierSilenceNanos()));
  }

  /** Omits from every dead-node timeout a time in which this node was the silent one. */
  void discountSilenceSince(long startNanos) {
    contacts.replaceAll((_, last) ->
        new Contact(
            last.report(),
            isCurrent(last),
            nanoClock.getAsLong(),
            last.earlierSilenceNanos() + Math.max(0, startNanos - last.silentSinceNanos())));
  }

  void retainNodes(Set<String> nodeIds) {
    contacts.keySet().retainAll(nodeIds);
  }

  /** Whether the node has answered or failed to answer at least once. */
  boolean isKnown(String nodeId) {
    return contacts.containsKey(nodeId);
  }

  /**
   * Whether the node has had {@code duration} to send a report, since its last one or this start.
   */
  boolean isSilentFor(String nodeId, Duration duration) {
    Contact contact = contacts.get(nodeId);
    return contact != null && getSilenceNanos(contact) > duration.toNanos();
  }

  /** Returns the node's report, or null if it is unreachable. */
  private @Nullable NodeReport findCurrent(String nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact != null && isCurrent(contact) ? contact.report() : null;
  }

  /** Returns the node's last report however old it is, or an empty one. */
  public NodeReport getLast(String nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact == null ? NodeReport.getDefaultInstance() : contact.report();
  }

  /** Returns the first of {@code candidateIds} without a stalled task, or else the first. */
  public Optional<String> chooseTaskRunner(List<String> candidateIds) {
    return candidateIds.stream()
        .filter(id -> !getLast(id).getHasStalledTask())
        .findFirst()
        .or(() -> candidateIds.stream().findFirst());
  }

  /** Returns the current report of a store; an empty one if it is closed or unreachable. */
  StoreReport getStore(String nodeId, int storeId) {
    NodeReport report = findCurrent(nodeId);
    StoreReport absent = StoreReport.getDefaultInstance();
    return report == null ? absent : report.getStoresOrDefault(storeId, absent);
  }

  @Override
  public boolean isReachable(String nodeId) {
    return findCurrent(nodeId) != null;
  }

  @Override
  public boolean isDead(String nodeId) {
    Contact contact = contacts.get(nodeId);
    // A node that has returned during this one's pause needs time to report.
    if (contact == null
        || getSilenceNanos(contact)
            < Math.min(MIN_DEAD_NODE_SILENCE.toNanos(), deadNodeTimeout.toNanos())) {
      return false;
    }
    long silenceNanos = contact.earlierSilenceNanos() + getSilenceNanos(contact);
    return silenceNanos > deadNodeTimeout.toNanos()
        || (isRepairUrgent && silenceNanos > MAX_RESTART_DURATION.toNanos());
  }

  @Override
  public boolean isServing(String nodeId, int storeId) {
    return getStore(nodeId, storeId).getServing();
  }

  @Override
  public boolean lacksStorage(String nodeId) {
    NodeReport report = findCurrent(nodeId);
    return report != null && report.getLacksStorage();
  }

  private boolean isCurrent(Contact contact) {
    return contact.connected() && getSilenceNanos(contact) < MAX_REPORT_AGE.toNanos();
  }

  private long getSilenceNanos(Contact contact) {
    return nanoClock.getAsLong() - contact.silentSinceNanos();
  }
}
