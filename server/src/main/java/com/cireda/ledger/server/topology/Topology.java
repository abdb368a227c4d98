package com.cireda.ledger.server.topology;

import com.cireda.ledger.engine.catalog.Suspensions.Suspension;
import com.cireda.ledger.server.config.NodeAddress;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's members and the placement of every partition. Each version is one log entry.
 *
 * @param version 0 until the first topology is committed
 * @param placements indexed by partition
 * @param secretFingerprint that of the cluster secret in force; null until a leader records one
 * @param replacedFingerprints those of the secrets that were in force earlier
 * @param suspensions the ended ones stay, for replays
 */
// Storage format 1 has this property.
@JsonIgnoreProperties("engineVersion")
public record Topology(
    long version,
    List<Member> members,
    List<Placement> placements,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long secretFingerprint,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> replacedFingerprints,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Suspension> suspensions) {
  public static final Topology NONE =
      new Topology(0, List.of(), List.of(), null, List.of(), List.of());

  private static final ObjectMapper MAPPER = new ObjectMapper();

  public enum State {
    ACTIVE,
    /** Gives up its replicas and its vote, and continues as a gateway. */
    DRAINING,
    /** Like DRAINING, and then leaves the topology. */
    REMOVING
  }

  public record Member(NodeAddress address, State state) {
    public String id() {
      return address.id();
    }

    public String zone() {
      return address.zone();
    }
  }

  /**
   * Where one partition is stored.
   *
   * @param incoming a node that is copying the partition; it joins {@code replicas} once it serves
   * @param outgoing the replica that {@code incoming} replaces, if any
   */
  public record Placement(
      List<String> replicas, @Nullable String incoming, @Nullable String outgoing) {
    public Placement {
      replicas = List.copyOf(replicas);
    }

    static Placement of(List<String> replicas) {
      return new Placement(replicas, null, null);
    }

    public int countMajority() {
      return replicas.size() / 2 + 1;
    }

    /** Returns the nodes that store the partition now, complete or not. */
    public List<String> listHolders() {
      return Stream.concat(replicas.stream(), Stream.ofNullable(incoming)).toList();
    }

    /** Returns the replicas as they are after the move in progress. */
    List<String> listFinalReplicas() {
      return listHolders().stream().filter(id -> !id.equals(outgoing)).toList();
    }
  }

  public Topology {
    members = List.copyOf(members);
    placements = List.copyOf(placements);
    replacedFingerprints = List.copyOf(Objects.requireNonNullElse(replacedFingerprints, List.of()));
    suspensions = List.copyOf(Objects.requireNonNullElse(suspensions, List.of()));
  }

  public static Topology decode(byte[] json) {
    try {
      return MAPPER.readValue(json, Topology.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public byte[] encode() {
    try {
      return MAPPER.writeValueAsBytes(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Optional<Member> findMember(String nodeId) {
    return members.stream().filter(member -> member.id().equals(nodeId)).findFirst();
  }

  /** Returns a partition's placement, or all members for the catalog's negative store id. */
  public Placement getPlacement(int storeId) {
    return storeId < 0
        ? Placement.of(members.stream().map(Member::id).toList())
        : placements.get(storeId);
  }

  /** Returns the nodes other than {@code nodeId} that have a complete replica of the store. */
  public List<NodeAddress> listPeers(int storeId, String nodeId) {
    return getPlacement(storeId).replicas().stream()
        .filter(id -> !id.equals(nodeId))
        .flatMap(id -> findMember(id).stream())
        .map(Member::address)
        .toList();
  }

  /** Returns the ids of the members in the zone of {@code nodeId}; none if it is not a member. */
  public Set<String> findZoneMembers(String nodeId) {
    String zone = findMember(nodeId).map(member -> member.address().zone()).orElse(null);
    return members.stream()
        .filter(member -> member.address().zone().equals(zone))
        .map(Member::id)
        .collect(Collectors.toSet());
  }

  /**
   * Returns each partition's replicas in the order in which they take on work that only one of them
   * does. The first ones are spread evenly over the nodes.
   */
  public List<List<String>> rankReplicas() {
    var firstCounts = new HashMap<String, Integer>();
    var rankings = new ArrayList<List<String>>();
    for (Placement placement : placements) {
      List<String> ranking =
          placement.replicas().stream()
              .sorted(Comparator.comparing(id -> firstCounts.getOrDefault(id, 0)))
              .toList();
      ranking.stream().limit(1).forEach(id -> firstCounts.merge(id, 1, Integer::sum));
      rankings.add(ranking);
    }
    return rankings;
  }

  /** Whether the active members are in enough zones that every write must be stored in two. */
  public boolean requiresTwoZones() {
    return Zones.isMultiZone(
        members.stream().filter(member -> member.state() == State.ACTIVE).map(Member::zone));
  }

  /** Whether every majority of {@code voterIds} includes two zones. */
  public boolean spreadsVoters(Collection<String> voterIds) {
    return Zones.findMajorityZone(listZones(voterIds)).isEmpty();
  }

  /** Whether a majority of {@code voterIds} remains after the loss of any one zone. */
  public boolean toleratesZoneLoss(Collection<String> voterIds) {
    List<String> zones = listZones(voterIds).toList();
    return zones.stream().allMatch(zone -> 2 * Collections.frequency(zones, zone) < zones.size());
  }

  private Stream<String> listZones(Collection<String> nodeIds) {
    return members.stream().filter(member -> nodeIds.contains(member.id())).map(Member::zone);
  }

  /** Returns the partitions whose replicas are all in one zone, although two are required. */
  public List<Integer> listSingleZonePartitions() {
    return requiresTwoZones()
        ? IntStream.range(0, placements.size())
            .filter(partition ->
                listZones(placements.get(partition).replicas()).distinct().count() == 1)
            .boxed()
            .toList()
        : List.of();
  }

  public boolean hasMoves() {
    return placements.stream().anyMatch(placement -> placement.incoming() != null);
  }

  public long countActiveMembers() {
    return members.stream().filter(member -> member.state() == State.ACTIVE).count();
  }

  /** Returns the partitions that {@code nodeId} stores or is copying. */
  public Set<Integer> findPartitions(String nodeId) {
    return IntStream.range(0, placements.size())
        .filter(partition -> placements.get(partition).listHolders().contains(nodeId))
        .boxed()
        .collect(Collectors.toUnmodifiableSet());
  }

  public Topology withMember(Member member) {
    var changed = new ArrayList<>(withoutMember(member.id()).members);
    changed.add(member);
    changed.sort(Comparator.comparing(Member::id));
    return new Topology(
        version, changed, placements, secretFingerprint, replacedFingerprints, suspensions);
  }

  public Topology withoutMember(String nodeId) {
    return new Topology(
        version,
        members.stream().filter(other -> !other.id().equals(nodeId)).toList(),
        placements,
        secretFingerprint,
        replacedFingerprints,
        suspensions);
  }

  public Topology withVersion(long newVersion) {
    return new Topology(
        newVersion, members, placements, secretFingerprint, replacedFingerprints, suspensions);
  }

  /** Oldest first. Never publish them: an upgraded cluster's storage keys derive from the first. */
  public Stream<Long> streamFingerprints() {
    return Stream.concat(replacedFingerprints.stream(), Stream.ofNullable(secretFingerprint));
  }

  public Topology withSecretFingerprint(long fingerprint) {
    List<Long> replaced = streamFingerprints().filter(earlier -> earlier != fingerprint).toList();
    return new Topology(version, members, placements, fingerprint, replaced, suspensions);
  }

  public Topology withSuspensions(List<Suspension> next) {
    return new Topology(
        version, members, placements, secretFingerprint, replacedFingerprints, next);
  }

  /** Returns this proposal as an entry with {@code systemTime} establishes it. */
  public Topology withEntryTime(long systemTime) {
    return withSuspensions(
        suspensions.stream()
            .map(period ->
                period.endTime() == Suspension.ENTRY_TIME ? period.withEndTime(systemTime) : period)
            .toList());
  }

  Topology withPlacements(List<Placement> newPlacements) {
    return new Topology(
        version, members, newPlacements, secretFingerprint, replacedFingerprints, suspensions);
  }
}
