package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.topology.Liveness;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.StoreReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The latest report of every node, this one included. */
public final class Reports implements Liveness {
  private static final Duration MAX_REPORT_AGE = Duration.ofSeconds(1);

  /**
   * What is known of one node.
   *
   * @param silentSinceNanos when the report arrived, or when this node last could not have had one
   */
  private record Contact(NodeReport report, boolean connected, long silentSinceNanos) {}

  private final Map<String, Contact> contacts = new ConcurrentHashMap<>();
  private final AtomicLong divergenceCount = new AtomicLong();
  private final AtomicLong lostSoleServerCount = new AtomicLong();
  private final Map<Integer, String> soleServerIdsByStoreId = new HashMap<>();
  private final Duration deadNodeTimeout;
  private final LongSupplier nanoClock;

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
    contacts.put(report.getNodeId(), new Contact(report, true, nanoClock.getAsLong()));
  }

  /** Returns how many reports have told of a replica that newly came into dispute. */
  public long getDivergenceCount() {
    return divergenceCount.get();
  }

  /** Also rises when a replica that served alone is lost, since it cannot report a divergence. */
  public long getCacheGeneration() {
    return divergenceCount.get() + lostSoleServerCount.get();
  }

  /** Notes the replicas that serve with no other to compare digests with. For one thread. */
  public void trackSoleServers(Topology topology) {
    if (soleServerIdsByStoreId.values().removeIf(nodeId -> !isReachable(nodeId))) {
      lostSoleServerCount.incrementAndGet();
    }
    IntStream.range(0, topology.placements().size())
        .forEach(storeId -> {
          List<String> serverIds =
              topology.getPlacement(storeId).replicas().stream()
                  .filter(id -> isServing(id, storeId))
                  .toList();
          String formerId =
              serverIds.size() == 1
                  ? soleServerIdsByStoreId.put(storeId, serverIds.getFirst())
                  : serverIds.isEmpty() ? null : soleServerIdsByStoreId.remove(storeId);
          if (formerId != null && !serverIds.contains(formerId)) {
            lostSoleServerCount.incrementAndGet();
          }
        });
  }

  void recordFailure(String nodeId) {
    contacts.compute(
        nodeId,
        (_, last) ->
            last == null
                ? new Contact(NodeReport.getDefaultInstance(), false, nanoClock.getAsLong())
                : new Contact(last.report(), false, last.silentSinceNanos()));
  }

  /** Restarts every dead-node timeout, after a time in which this node was the silent one. */
  void restartTimeouts() {
    contacts.replaceAll(
        (_, last) -> new Contact(last.report(), isCurrent(last), nanoClock.getAsLong()));
  }

  void retainNodes(Set<String> nodeIds) {
    contacts.keySet().retainAll(nodeIds);
  }

  /** Whether the node has answered or failed to answer at least once. */
  boolean isKnown(String nodeId) {
    return contacts.containsKey(nodeId);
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
    return contact != null && getSilenceNanos(contact) > deadNodeTimeout.toNanos();
  }

  @Override
  public boolean isServing(String nodeId, int storeId) {
    return getStore(nodeId, storeId).getServing();
  }

  private boolean isCurrent(Contact contact) {
    return contact.connected() && getSilenceNanos(contact) < MAX_REPORT_AGE.toNanos();
  }

  private long getSilenceNanos(Contact contact) {
    return nanoClock.getAsLong() - contact.silentSinceNanos();
  }
}
