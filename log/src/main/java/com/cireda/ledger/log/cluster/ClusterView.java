package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.rpc.ConnectionPool;
import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.ClusterLayout;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.PeerAddress;
import com.cireda.ledger.log.format.proto.StatusRequest;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.google.protobuf.UnsafeByteOperations;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Polls every node's status, and derives the leader, the committed index, the time and each node's
 * health.
 */
public final class ClusterView implements NodeMonitor {
  /** How often {@link #refreshReports} is called. */
  public static final Duration STEP = Duration.ofMillis(20);

  /** A report older than this says nothing about the present. */
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(1);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Polling every non-voter in every round would cost the cluster the square of its size. */
  private static final int NON_VOTERS_PER_ROUND = 5;

  private static final int MAX_ROUNDS_PER_POLL = 4;

  private final long incarnation = new SecureRandom().nextLong();
  private final ExclusionWitness witness = new ExclusionWitness();
  private final FailureDetector detector;
  private final Peer self;
  private final List<Peer> initialVoters;
  private final ClusterLayout layout;
  private final KnownVoters knownVoters;
  private final DeadNodes deadNodes;
  private final ClusterClock clock;
  private final ConnectionPool connections;
  private final Map<String, Contact> contacts = new ConcurrentHashMap<>();
  private final AtomicLong committedIndex = new AtomicLong();
  private volatile @Nullable StatusReport leader;
  private volatile List<Peer> members = List.of();
  private volatile NodeStatus ownAttachment = NodeStatus.getDefaultInstance();
  private volatile boolean pollRequested;
  private volatile boolean areTicksSuspended;
  private volatile int leadershipPenalty;
  private int roundCount;
  private long lastPollNanos = System.nanoTime() - POLL_INTERVAL_NANOS;

  /** What this node knows of one node. */
  private static final class Contact {
    final PeakDelay roundTrip = new PeakDelay();
    final BaseDelay distance = new BaseDelay();
    volatile boolean isPolling;

    /** The last reply, however old. */
    volatile @Nullable StatusReport report;

    /** Why the last poll failed, if it did. */
    volatile @Nullable String failure;

    @Nullable StatusReport findCurrentReport() {
      StatusReport last = report;
      return last != null
              && failure == null
              && System.nanoTime() - last.receivedNanos() < REPORT_LIFETIME.toNanos()
          ? last
          : null;
    }

    NodeStatus getLastStatus() {
      StatusReport last = report;
      return last == null ? NodeStatus.getDefaultInstance() : last.status();
    }
  }

  public ClusterView(LogConfig config, KnownVoters knownVoters, RpcTransport transport) {
    this.detector = new FailureDetector(config.self().nodeId());
    this.self = config.self();
    this.initialVoters = config.initialVoters();
    this.layout = config.layout();
    this.knownVoters = knownVoters;
    this.deadNodes = new DeadNodes(config);
    this.clock = new ClusterClock(config.clock());
    this.connections = new ConnectionPool(transport, REPORT_LIFETIME);
  }

  /** Records this node's own status, and polls the others if that is due. One thread calls this. */
  public void refreshReports(NodeStatus ownStatus) {
    long nowNanos = System.nanoTime();
    // Read again, because the reading must lie between the report's two times.
    NodeStatus measured =
        addMeasurements(ownStatus).setClockMicros(clock.readLocalMicros()).build();
    recordReport(self, measured, nowNanos, System.nanoTime());
    updateHealth(nowNanos);
    clock.updateEstimate(knownVoters.getVoterSet().getCurrentList(), listReports(), nowNanos);
    StatusReport current = leader;
    boolean leaderSilent =
        current == null || nowNanos - current.receivedNanos() > 2 * POLL_INTERVAL_NANOS;
    boolean isRoundDue = nowNanos - lastPollNanos >= POLL_INTERVAL_NANOS;
    if (leaderSilent || pollRequested || isRoundDue) {
      pollRequested = false;
      Protos.listPossibleVoters(knownVoters.getVoterSet()).forEach(this::pollPeer);
      if (current == null) {
        initialVoters.forEach(this::pollPeer); // Former voters know their successors.
      }
    }
    if (isRoundDue) {
      lastPollNanos = nowNanos;
      pollNonVoters();
      if (!ownStatus.getRecovered() && Protos.isMember(ownStatus.getVoters(), self.nodeId())) {
        layout.nodes().forEach(this::pollPeer);
        knownVoters.listForgottenVoters().forEach(this::pollPeer);
      }
    }
  }

  /** Completes {@code ownStatus} as the reply to another node's poll. */
  public NodeStatus answerPoll(StatusRequest request, NodeStatus ownStatus) {
    NodeStatus.Builder reply = addMeasurements(ownStatus).mergeFrom(ownAttachment);
    if (reply.getAttachmentVersion() == request.getAttachmentVersion()) {
      reply.clearAttachment();
    }
    witness.updateVoters(Protos.listMembers(knownVoters.getVoterSet()));
    return reply
        .setCallerRunId(request.getRunId())
        .setCallerExclusion(
            witness.recordPoll(request.getNodeId(), request.getRunId(), System.nanoTime()))
        .build();
  }

  @Override
  public void setMembers(List<Peer> members) {
    this.members = List.copyOf(members);
    deadNodes.trackNodes(members);
  }

  @Override
  public void setLiveNodes(Set<String> nodeIds) {
    var liveIds = new HashSet<>(nodeIds);
    liveIds.addAll(findNodeIds(_ -> true));
    deadNodes.markAllExcept(liveIds);
  }

  @Override
  public void setLeadershipPenalty(int penalty) {
    leadershipPenalty = penalty;
  }

  @Override
  public long getLeaderFirstRetainedIndex() {
    StatusReport current = leader;
    return current == null ? 0 : current.status().getFirstRetainedIndex();
  }

  public DeadNodes getDeadNodes() {
    return deadNodes;
  }

  @Override
  public void publishAttachment(byte[] attachment) {
    ownAttachment =
        NodeStatus.newBuilder()
            .setAttachmentVersion(ThreadLocalRandom.current().nextLong() | 1)
            .setAttachment(UnsafeByteOperations.unsafeWrap(attachment))
            .build();
  }

  @Override
  public @Nullable Attachment findAttachment(String nodeId) {
    Contact contact = getContact(nodeId);
    if (contact.report == null && contact.failure == null) {
      return null;
    }
    StatusReport report = contact.findCurrentReport();
    NodeStatus status = report == null ? NodeStatus.getDefaultInstance() : report.status();
    return new Attachment(
        status.getAttachmentVersion(), status.getAttachment().asReadOnlyByteBuffer());
  }

  @Override
  public Health getHealth(String nodeId) {
    return detector.getHealth(nodeId);
  }

  @Override
  public boolean hasRecoveredLog(String nodeId) {
    StatusReport report = getContact(nodeId).findCurrentReport();
    return report != null && report.status().getRecovered();
  }

  @Override
  public long getDistanceNanos(String nodeId) {
    return getContact(nodeId).distance.getBaseNanos();
  }

  @Override
  public long getCommitDistanceNanos() {
    StatusReport current = leader;
    return current == null
        ? 0
        : getDistanceNanos(current.peer().nodeId()) + current.status().getMajorityDistanceNanos();
  }

  /** Whether the node has long been far slower than the others, or has not answered at all. */
  public boolean isPersistentlySlow(String nodeId) {
    return detector.isPersistentlySlow(nodeId);
  }

  /** Brings the next poll forward, because the leader may have changed. */
  public void pollSoon() {
    pollRequested = true;
  }

  public void setTicksSuspended(boolean isSuspended) {
    areTicksSuspended = isSuspended;
  }

  public boolean areTicksSuspended() {
    return areTicksSuspended;
  }

  public KnownVoters getKnownVoters() {
    return knownVoters;
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Returns the connection for small, urgent requests, which polling keeps open. */
  public RpcConnection getControlConnection(Peer peer) {
    return connections.getConnection(peer);
  }

  public @Nullable StatusReport getLeader() {
    return leader;
  }

  /** Returns the current reports, this node's included. */
  public List<StatusReport> listReports() {
    return contacts.values().stream()
        .map(Contact::findCurrentReport)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the nodes, this one included, whose current reports satisfy {@code condition}. */
  public Set<String> findNodeIds(Predicate<NodeStatus> condition) {
    return listReports().stream()
        .map(StatusReport::status)
        .filter(condition)
        .map(NodeStatus::getNodeId)
        .collect(Collectors.toSet());
  }

  /** Returns each node's last report, however old. */
  public List<StatusReport> listLastReports() {
    return contacts.values().stream()
        .flatMap(contact -> Stream.ofNullable(contact.report))
        .toList();
  }

  /** Returns why the latest poll failed, for each voter where it did. */
  public List<String> listFailures() {
    return Protos.listMembers(knownVoters.getVoterSet()).stream()
        .flatMap(peer -> Stream.ofNullable(getContact(peer.nodeId()).failure))
        .toList();
  }

  public int getMemberCount() {
    return members.size();
  }

  public long getCommittedIndex() {
    return committedIndex.get();
  }

  public void raiseCommittedIndex(long index) {
    committedIndex.accumulateAndGet(index, Math::max);
  }

  /** Discards an index that the log has lost, as a commit at {@code index} has shown. */
  public void resetCommittedIndex(long index) {
    committedIndex.set(index);
  }

  private Contact getContact(String nodeId) {
    return contacts.computeIfAbsent(nodeId, _ -> new Contact());
  }

  private NodeStatus.Builder addMeasurements(NodeStatus ownStatus) {
    long nowNanos = System.nanoTime();
    NodeStatus.Builder status =
        ownStatus.toBuilder()
            .setIncarnation(incarnation)
            .setTicksSuspended(areTicksSuspended)
            .setLeadershipPenalty(leadershipPenalty)
            .setInPreferredZone(layout.isInPreferredZone())
            .setMajorityDistanceNanos(computeMajorityDistanceNanos(ownStatus.getVoters()));
    for (PeerAddress voter : ownStatus.getVoters().getCurrentList()) {
      status.putRoundTripNanos(
          voter.getNodeId(), getContact(voter.getNodeId()).roundTrip.getPeakNanos(nowNanos));
    }
    return status;
  }

  /** Returns 0 if no majority is reachable. */
  private long computeMajorityDistanceNanos(VoterSet voters) {
    return voters.getCurrentList().stream()
        .map(PeerAddress::getNodeId)
        .filter(this::hasRecoveredLog)
        .mapToLong(this::getDistanceNanos)
        .sorted()
        .skip(voters.getCurrentCount() / 2)
        .findFirst()
        .orElse(0);
  }

  private void updateHealth(long nowNanos) {
    var statuses = new HashMap<String, NodeStatus>();
    contacts.forEach((nodeId, contact) -> {
      if (contact.report != null) {
        statuses.put(nodeId, contact.getLastStatus());
      }
    });
    detector.updateHealth(
        knownVoters.getVoterSet().getCurrentList().stream().map(PeerAddress::getNodeId).toList(),
        statuses,
        nodeId -> getContact(nodeId).roundTrip.getPendingNanos(nowNanos),
        STEP.toNanos());
  }

  private void pollNonVoters() {
    List<Peer> voters = Protos.listMembers(knownVoters.getVoterSet());
    List<Peer> others = members.stream().filter(member -> !voters.contains(member)).toList();
    int period =
        Math.clamp(Math.ceilDiv(others.size(), NON_VOTERS_PER_ROUND), 1, MAX_ROUNDS_PER_POLL);
    for (int i = Math.floorMod(roundCount++, period); i < others.size(); i += period) {
      pollPeer(others.get(i));
    }
  }

  private void pollPeer(Peer peer) {
    Contact contact = getContact(peer.nodeId());
    if (contact.isPolling || peer.nodeId().equals(self.nodeId())) {
      return;
    }
    contact.isPolling = true;
    NodeStatus last = contact.getLastStatus();
    var request =
        StatusRequest.newBuilder()
            .setNodeId(self.nodeId())
            .setRunId(getContact(self.nodeId()).getLastStatus().getRunId())
            .setVoters(knownVoters.getVoterSet())
            .setAttachmentVersion(last.getAttachmentVersion());
    long requestedNanos = System.nanoTime();
    contact.roundTrip.recordStart(requestedNanos);
    var _ =
        connections
            .getConnection(peer)
            .call(LogMethod.STATUS, NodeStatus::parseFrom, request.build().toByteArray())
            .whenComplete((status, failure) -> {
              contact.failure = failure == null ? null : Futures.describeFailure(failure);
              if (failure != null) {
                updateLeader();
              } else {
                long nowNanos = System.nanoTime();
                contact.roundTrip.recordEnd(nowNanos);
                contact.distance.recordSample(nowNanos - requestedNanos);
                if (status.getIncarnation() != last.getIncarnation()) {
                  contact.roundTrip.reset(); // The wait was for a process that was down.
                }
                boolean isOmitted = status.getAttachmentVersion() == last.getAttachmentVersion();
                NodeStatus complete =
                    isOmitted
                        ? status.toBuilder().setAttachment(last.getAttachment()).build()
                        : status;
                recordReport(peer, complete, requestedNanos, nowNanos);
              }
              contact.isPolling = false;
            });
  }

  private void recordReport(Peer peer, NodeStatus status, long requestedNanos, long receivedNanos) {
    knownVoters.offerVoterSet(status.getVoters());
    witness.updateVoters(Protos.listMembers(knownVoters.getVoterSet()));
    witness.recordReply(status, requestedNanos);
    raiseCommittedIndex(status.getAppliedIndex());
    deadNodes.recordReply(status.getNodeId());
    Contact contact = getContact(status.getNodeId());
    contact.report =
        StatusReport.create(peer, status, requestedNanos, receivedNanos, contact.report);
    updateLeader();
  }

  private synchronized void updateLeader() {
    leader =
        listReports().stream()
            .filter(report -> report.status().getLeader())
            .max(Comparator.comparingLong(report -> report.status().getTerm()))
            .orElse(null);
  }
}
