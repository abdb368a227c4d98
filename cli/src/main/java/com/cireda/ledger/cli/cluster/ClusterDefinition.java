package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.topology.Zones;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Everything from which the nodes' configuration files are generated.
 *
 * @param overrides values of optional configuration fields, by field name, or by node id, a period
 *     and field name
 */
record ClusterDefinition(
    List<NodeAddress> initialNodes,
    List<String> initialVoters,
    String clusterSecret,
    String adminToken,
    Map<String, String> overrides) {
  static final String PARTITION_COUNT_FIELD = "partitionCount";

  /** A comma-separated override that goes into the certificates, not the configuration files. */
  static final String PUBLIC_NAMES_FIELD = "publicNames";

  static final String SIMULATED_CLOCK_FIELD = "simulatedClock";
  static final String HISTORY_ID_FIELD = "historyId";
  static final Path DATA_DIRECTORY = Path.of("data");
  static final TlsFiles TLS_FILES =
      new TlsFiles(Path.of("ca.pem"), Path.of("cert.pem"), Path.of("key.pem"));

  private static final Set<String> GENERATED_FIELDS =
      Set.of("dataDir", "clusterSecret", "adminToken");
  private static final Set<String> CLUSTER_FIELDS =
      Set.of(
          "clusterId",
          HISTORY_ID_FIELD,
          PARTITION_COUNT_FIELD,
          SIMULATED_CLOCK_FIELD,
          "preferredLeaderZone");
  private static final Pattern NODE_PREFIX = Pattern.compile("^n\\d+\\.");
  private static final int SECRET_BYTE_COUNT = 32;

  /** Defines a new cluster with random secrets. */
  static ClusterDefinition create(List<NodeAddress> nodes, Map<String, String> overrides) {
    var fields = new TreeMap<>(overrides);
    fields.putIfAbsent(HISTORY_ID_FIELD, HistoryId.generate().value());
    return new ClusterDefinition(
        nodes, selectVoters(nodes), generateSecret(), generateSecret(), fields);
  }

  /** Returns a copy with {@code changes} applied, unless one alters a field fixed at creation. */
  ClusterDefinition withOverrides(Map<String, String> changes) throws IOException {
    Map<String, String> merged = new TreeMap<>(overrides);
    NodeConfig before = toNodeConfig(initialNodes.getFirst());
    merged.putIfAbsent(HISTORY_ID_FIELD, before.resolveHistoryId().value());
    merged.putAll(changes);
    ClusterDefinition updated =
        new ClusterDefinition(initialNodes, initialVoters, clusterSecret, adminToken, merged);
    NodeConfig after = updated.toNodeConfig(initialNodes.getFirst());
    checkUnchanged("clusterId", before.clusterId(), after.clusterId());
    checkUnchanged(HISTORY_ID_FIELD, before.resolveHistoryId(), after.resolveHistoryId());
    checkUnchanged(PARTITION_COUNT_FIELD, before.partitionCount(), after.partitionCount());
    checkUnchanged(SIMULATED_CLOCK_FIELD, before.simulatedClock(), after.simulatedClock());
    return updated;
  }

  @Nullable String findHistoryId() {
    return overrides.get(HISTORY_ID_FIELD);
  }

  ClusterDefinition withHistoryId(@Nullable String historyId) {
    var fields = new TreeMap<>(overrides);
    fields.compute(HISTORY_ID_FIELD, (_, _) -> historyId);
    return new ClusterDefinition(initialNodes, initialVoters, clusterSecret, adminToken, fields);
  }

  ClusterDefinition withMembers(List<NodeAddress> nodes, List<String> voterIds) {
    return new ClusterDefinition(nodes, voterIds, clusterSecret, adminToken, overrides);
  }

  /** Continues a sole voter's history with {@code nodes}, the first of which is that voter. */
  ClusterDefinition withSuccessorHistory(List<NodeAddress> nodes, List<NodeAddress> voterCandidates)
      throws IOException {
    HistoryId history = toNodeConfig(nodes.getFirst()).resolveHistoryId();
    if (history.isSuccessor()) {
      return this; // Some nodes may already have started with these voters.
    }
    var fields = new TreeMap<>(overrides);
    fields.put(HISTORY_ID_FIELD, history.getSuccessor().value());
    return new ClusterDefinition(
        nodes, selectVoters(voterCandidates), clusterSecret, adminToken, fields);
  }

  List<String> listPublicNames() {
    String names = overrides.getOrDefault(PUBLIC_NAMES_FIELD, "");
    return names.isEmpty() ? List.of() : List.of(names.split(",", -1));
  }

  /** Returns the configuration of {@code node}, with paths relative to the node's directory. */
  NodeConfig toNodeConfig(NodeAddress node) throws IOException {
    NodeConfig config =
        NodeConfig.withDefaults(
                node,
                DATA_DIRECTORY,
                initialNodes,
                initialVoters,
                TLS_FILES,
                clusterSecret,
                adminToken)
            .withSetting("bindHost", node.host());
    // A node's own settings come last, so that they win.
    for (String key :
        overrides.keySet().stream()
            .sorted(Comparator.comparing(NODE_PREFIX.asPredicate()::test))
            .toList()) {
      String field = NODE_PREFIX.matcher(key).replaceFirst("");
      // Other nodes' settings are applied to a copy, so that an invalid one is refused at once.
      NodeConfig changed = applyOverride(config, key, field);
      config = key.equals(field) || key.equals(node.id() + "." + field) ? changed : config;
    }
    return config;
  }

  private NodeConfig applyOverride(NodeConfig config, String key, String field) throws IOException {
    String value = Objects.requireNonNull(overrides.get(key));
    try {
      if (key.equals(PUBLIC_NAMES_FIELD)) {
        if (!listPublicNames().stream().allMatch(CertificateAuthority::isValidHost)) {
          throw new IllegalArgumentException(
              "each must be a DNS name or an IP address, without a scheme or port");
        }
        return config;
      }
      if (GENERATED_FIELDS.contains(field)) {
        throw new IllegalArgumentException("the field is generated");
      }
      if (!key.equals(field) && CLUSTER_FIELDS.contains(field)) {
        throw new IllegalArgumentException("the field must be the same on all nodes");
      }
      return config.withSetting(field, value);
    } catch (IllegalArgumentException e) {
      String reason = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw new IllegalArgumentException("invalid setting " + key + "=" + value + ": " + reason, e);
    }
  }

  static void checkUnchanged(String setting, Object current, Object requested) {
    if (!current.equals(requested)) {
      throw new IllegalArgumentException(
          "%s was fixed at %s when the cluster was created and cannot become %s"
              .formatted(setting, current, requested));
    }
  }

  /**
   * Selects 1, 3 or 5 voters round-robin over the zones, so that no zone has needless votes, and
   * none of three or more zones a majority.
   */
  private static List<String> selectVoters(List<NodeAddress> nodes) {
    record Candidate(NodeAddress node, int indexInZone) {}
    Map<String, Integer> nodeCountByZone = new HashMap<>();
    List<Candidate> candidates = new ArrayList<>();
    for (NodeAddress node : nodes) {
      candidates.add(new Candidate(node, nodeCountByZone.merge(node.zone(), 1, Integer::sum)));
    }
    int voterCount = nodes.size() >= 5 ? 5 : nodes.size() >= 3 ? 3 : 1;
    List<NodeAddress> voters =
        candidates.stream()
            .sorted(Comparator.comparingInt(Candidate::indexInZone))
            .limit(voterCount)
            .map(Candidate::node)
            .toList();
    boolean isConcentrated =
        Zones.isMultiZone(voters.stream().map(NodeAddress::zone))
            && Zones.findMajorityZone(voters.stream().map(NodeAddress::zone)).isPresent();
    return voters.stream().limit(isConcentrated ? 3 : voterCount).map(NodeAddress::id).toList();
  }

  private static String generateSecret() {
    byte[] bytes = new byte[SECRET_BYTE_COUNT];
    new SecureRandom().nextBytes(bytes);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "ClusterDefinition" + initialNodes;
  }
}
