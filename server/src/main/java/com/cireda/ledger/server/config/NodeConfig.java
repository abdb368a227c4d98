package com.cireda.ledger.server.config;

import com.cireda.ledger.io.file.SecretFiles;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.HistoryId;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A node's configuration file. Optional fields take their values from {@code node-defaults.json}.
 *
 * @param node this node; one that is absent from {@code initialNodes} waits until it is added
 * @param logDir holds the log instead of {@code dataDir}, in a directory with the id of the node
 * @param voterRecordFile a copy of the voters, which reveals a rolled-back {@code dataDir}; beside
 *     that directory if absent
 * @param bindHost interface to listen on and to connect to other nodes from
 * @param http3 whether the client port also serves HTTP/3 over UDP. It saves a cold sync one round
 *     trip and survives a change of address. Off, because it costs more CPU time per sync and needs
 *     a load balancer for UDP (journal/http3.md). Turn it on for tablets on slow links.
 * @param initialNodes the members at cluster creation, identical on all of them; later membership
 *     changes are recorded in the log
 * @param initialVoters ids of the initial nodes that replicate the log
 * @param clusterId identical on all nodes; a cluster restored from a backup needs a new one
 * @param historyId identical on all nodes; if absent, as in release 0.1.0, it is derived from
 *     {@code clusterId} and {@code clusterSecret}
 * @param restored whether the cluster starts from a backup, and so never with an empty log
 * @param clusterSecret key for tokens and signing keys, identical on all nodes
 * @param partitionCount fixed at cluster creation
 * @param simulatedClock whether {@code POST /v1/admin/clock} may advance system time
 * @param memoryBudgetMiB off-heap memory for the block cache and write buffers of all replicas
 * @param memberCacheMiB disk space for the visited members' rule inputs and charts, which are
 *     recomputable; zero keeps none
 * @param deadNodeTimeoutSeconds how long a node is unreachable before its replicas are reassigned
 * @param flushIntervalMiB log growth between flushes of a replica, which bounds replay at restart
 * @param logRetentionMiB log size up to which entries are kept for replicas that are behind
 * @param copyMiBPerSecond highest rate at which this node copies checkpoints
 * @param oidcFile the settings of single sign-on, which is off without them
 * @param archiveUrl the continuous archive, identical on all nodes; off if absent or empty
 * @param archiveKeyFile the key that encrypts it
 * @param archiveRetentionWeeks for how long a time stays restorable from it; 2 if absent
 * @param backupDir where this node writes the backups requested from it
 * @param preferredLeaderZone the zone whose voters lead when they can, identical on all nodes
 */
public record NodeConfig(
    NodeAddress node,
    Path dataDir,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Path logDir,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Path voterRecordFile,
    String bindHost,
    boolean http3,
    List<NodeAddress> initialNodes,
    List<String> initialVoters,
    TlsFiles tls,
    String clusterId,
    @Nullable String historyId,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restored,
    String clusterSecret,
    String adminToken,
    int partitionCount,
    boolean simulatedClock,
    int memoryBudgetMiB,
    int memberCacheMiB,
    int deadNodeTimeoutSeconds,
    int flushIntervalMiB,
    int logRetentionMiB,
    int copyMiBPerSecond,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Path oidcFile,
    Path backupDir,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable String archiveUrl,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Path archiveKeyFile,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer archiveRetentionWeeks,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable String preferredLeaderZone) {

  private static final int MIN_SECRET_LENGTH = 32;
  private static final int MAX_PARTITION_COUNT = 1024;
  private static final int MIN_MEMORY_BUDGET_MIB = 64;

  /** The archive's head, which is written every 5 s, lists 28 checkpoints a week. */
  private static final int MAX_RETENTION_WEEKS = 53;

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .registerModule(
              new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance));

  public NodeConfig {
    checkSetting(node != null, "node is missing");
    checkSetting(dataDir != null, "dataDir is missing");
    checkSetting(tls != null, "tls is missing");
    checkSetting(initialNodes != null && !initialNodes.isEmpty(), "initialNodes is missing");
    checkSetting(initialVoters != null && !initialVoters.isEmpty(), "initialVoters is missing");
    initialNodes = List.copyOf(initialNodes);
    initialVoters = List.copyOf(initialVoters);
    List<String> nodeIds = initialNodes.stream().map(NodeAddress::id).distinct().toList();
    checkSetting(nodeIds.size() == initialNodes.size(), "initialNodes repeats an id");
    checkSetting(nodeIds.containsAll(initialVoters), "initialVoters must be ids of initialNodes");
    requireSecret("clusterSecret", clusterSecret);
    requireSecret("adminToken", adminToken);
    checkSetting(
        partitionCount >= 1 && partitionCount <= MAX_PARTITION_COUNT,
        "partitionCount must be between 1 and " + MAX_PARTITION_COUNT + ": " + partitionCount);
    checkSetting(
        memoryBudgetMiB >= MIN_MEMORY_BUDGET_MIB,
        "memoryBudgetMiB must be at least " + MIN_MEMORY_BUDGET_MIB + ": " + memoryBudgetMiB);
    checkSetting(memberCacheMiB >= 0, "memberCacheMiB must not be negative: " + memberCacheMiB);
    checkSetting(clusterId != null && !clusterId.isBlank(), "clusterId must not be empty");
    if (historyId != null) {
      var _ = new HistoryId(historyId);
    }
    checkSetting(bindHost != null && backupDir != null, "bindHost and backupDir must not be null");
    requirePositive("deadNodeTimeoutSeconds", deadNodeTimeoutSeconds);
    requirePositive("flushIntervalMiB", flushIntervalMiB);
    requirePositive("logRetentionMiB", logRetentionMiB);
    requirePositive("copyMiBPerSecond", copyMiBPerSecond);
    checkSetting(
        archiveRetentionWeeks == null
            || (archiveRetentionWeeks >= 1 && archiveRetentionWeeks <= MAX_RETENTION_WEEKS),
        "archiveRetentionWeeks must be between 1 and "
            + MAX_RETENTION_WEEKS
            + ": "
            + archiveRetentionWeeks);
    if (archiveUrl != null && !archiveUrl.isEmpty()) {
      checkSetting(
          archiveUrl.matches("(s3://|file:/|/).+"),
          "archiveUrl must be an absolute path, or start with file:/ or s3://");
      checkSetting(
          archiveKeyFile != null && archiveKeyFile.isAbsolute(),
          "archiveUrl needs an absolute archiveKeyFile");
    }
  }

  /** Returns a configuration with the packaged default in every optional field. */
  public static NodeConfig withDefaults(
      NodeAddress node,
      Path dataDir,
      List<NodeAddress> initialNodes,
      List<String> initialVoters,
      TlsFiles tls,
      String clusterSecret,
      String adminToken)
      throws IOException {
    ObjectNode fields =
        readDefaults()
            .putPOJO("node", node)
            .putPOJO("dataDir", dataDir)
            .putPOJO("initialNodes", initialNodes)
            .putPOJO("initialVoters", initialVoters)
            .putPOJO("tls", tls)
            .put("clusterSecret", clusterSecret)
            .put("adminToken", adminToken);
    return MAPPER.readValue(MAPPER.writeValueAsBytes(fields), NodeConfig.class);
  }

  /** Reads {@code file}, resolving relative paths against the file's directory. */
  public static NodeConfig read(Path file) throws IOException {
    // In a container, this is the cgroup's limit.
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return read(file, totalBytes >> 20);
  }

  static NodeConfig read(Path file, long totalMemoryMiB) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    try {
      ObjectNode fields =
          readDefaults().setAll(MAPPER.readValue(Files.readAllBytes(file), ObjectNode.class));
      readSecretFile(fields, "clusterSecret", directory);
      readSecretFile(fields, "adminToken", directory);
      limitDefaultBudget(fields, totalMemoryMiB);
      NodeConfig parsed = MAPPER.treeToValue(fields, NodeConfig.class);
      if (parsed.logDir != null) {
        parsed = parsed.withSetting("logDir", directory.resolve(parsed.logDir));
      }
      if (parsed.voterRecordFile != null) {
        parsed = parsed.withSetting("voterRecordFile", directory.resolve(parsed.voterRecordFile));
      }
      if (parsed.oidcFile != null) {
        parsed = parsed.withSetting("oidcFile", directory.resolve(parsed.oidcFile));
      }
      return parsed
          .withSetting("dataDir", directory.resolve(parsed.dataDir))
          .withSetting("backupDir", directory.resolve(parsed.backupDir))
          .withSetting("tls", parsed.tls.resolveAgainst(directory));
    } catch (JsonProcessingException e) {
      String reason =
          e.getCause() instanceof IllegalArgumentException cause
              ? cause.getMessage()
              : e.getOriginalMessage();
      throw new IOException("Invalid node configuration " + file + ": " + reason, e);
    }
  }

  /** Returns a validated copy in which the JSON field {@code name} has {@code value}. */
  public NodeConfig withSetting(String name, Object value) {
    ObjectNode fields = MAPPER.valueToTree(this);
    return MAPPER.convertValue(fields.set(name, MAPPER.valueToTree(value)), NodeConfig.class);
  }

  public Path resolveVoterRecordFile() {
    return Objects.requireNonNullElse(voterRecordFile, Path.of(dataDir.normalize() + ".voters"));
  }

  public HistoryId resolveHistoryId() {
    if (historyId != null) {
      return new HistoryId(historyId);
    }
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256")
              .digest(
                  ("history " + clusterId + " " + clusterSecret).getBytes(StandardCharsets.UTF_8));
      return new HistoryId(UUID.nameUUIDFromBytes(digest).toString());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the file's content, which includes the secrets. */
  public String toJson() throws IOException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
  }

  /** Omits the secrets, so that a configuration is safe to log. */
  @Override
  public String toString() {
    return "NodeConfig[node=" + node + ", dataDir=" + dataDir + "]";
  }

  /** Replaces the field {@code name + "File"} with the field {@code name}. */
  private static void readSecretFile(ObjectNode fields, String name, Path directory)
      throws IOException {
    JsonNode file = fields.remove(name + "File");
    if (file != null) {
      if (fields.has(name)) {
        throw new IOException(
            "Invalid node configuration: it has both %s and %sFile".formatted(name, name));
      }
      fields.put(name, SecretFiles.readSecret(directory.resolve(file.asText())));
    }
  }

  /** Keeps the default within a quarter of {@code totalMiB}. */
  private static void limitDefaultBudget(ObjectNode fields, long totalMiB) throws IOException {
    JsonNode budget = fields.get("memoryBudgetMiB");
    if (budget.equals(readDefaults().get("memoryBudgetMiB"))) {
      fields.put(
          "memoryBudgetMiB", Math.clamp(totalMiB / 4, MIN_MEMORY_BUDGET_MIB, budget.asInt()));
    }
  }

  private static ObjectNode readDefaults() throws IOException {
    try (InputStream input = NodeConfig.class.getResourceAsStream("node-defaults.json")) {
      return MAPPER.readValue(input, ObjectNode.class);
    }
  }

  private static void requirePositive(String field, int value) {
    checkSetting(value > 0, field + " must be positive: " + value);
  }

  private static void requireSecret(String field, String value) {
    checkSetting(
        value != null && value.length() >= MIN_SECRET_LENGTH,
        field + " must have at least " + MIN_SECRET_LENGTH + " characters");
  }

  private static void checkSetting(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
