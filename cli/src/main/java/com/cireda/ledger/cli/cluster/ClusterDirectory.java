package com.cireda.ledger.cli.cluster;

import static com.cireda.ledger.cli.cluster.ClusterDefinition.TLS_FILES;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.io.rpc.CertificateFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.server.backup.Restore;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.DataDirectory;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.runtime.NodeStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The files of a cluster: its definition, its certificate authority, the connection file for
 * clients, and one self-contained directory per node that can be copied to that node's machine.
 */
record ClusterDirectory(Path root) {
  private static final Duration RENEWAL_PERIOD = Duration.ofDays(90);
  private static final String HISTORY_FILE_NAME = "history-id";

  /** Opens {@code path}, creating it if necessary. */
  static ClusterDirectory create(Path path) throws IOException {
    return new ClusterDirectory(PrivateFiles.createDirectories(path).toRealPath());
  }

  /**
   * Reads a node's configuration, unless a cluster directory around it shows that it is outdated.
   */
  static NodeConfig readCurrentConfig(Path configFile) throws IOException {
    NodeConfig config = NodeConfig.read(configFile);
    HistoryId history = config.resolveHistoryId();
    var directory = new ClusterDirectory(configFile.toAbsolutePath().resolve("../..").normalize());
    if (config.initialVoters().size() == 1 && Files.isReadable(directory.getDefinitionFile())) {
      HistoryId defined = directory.readDefinition().toNodeConfig(config.node()).resolveHistoryId();
      if (defined.equals(history.getSuccessor())) {
        throw new IOException(
            "%s has historyId %s, but the cluster has grown and continues with %s; write the current one with cluster start or cluster configure"
                .formatted(configFile, history, defined));
      }
    }
    return config;
  }

  Path getCaFile() {
    return root.resolve(TLS_FILES.caFile());
  }

  /** Returns the authorities that this machine's commands trust. */
  Path getClientCaFile() {
    Path operatorFile = root.resolve("https-ca.pem");
    return Files.exists(operatorFile) ? operatorFile : getCaFile();
  }

  Path getConnectionFile() {
    return root.resolve("cluster.json");
  }

  Path getConfigFile(String nodeId) {
    return root.resolve(nodeId, "node.json");
  }

  Path getLogFile(String nodeId) {
    return root.resolve(nodeId, "node.log");
  }

  Path getDataDirectory(String nodeId) {
    return root.resolve(nodeId).resolve(ClusterDefinition.DATA_DIRECTORY);
  }

  /** Exists from before a restore writes its first file until after its last. */
  Path getRestoreMarker() {
    return root.resolve(DataDirectory.RESTORE_MARKER_FILE);
  }

  void requireNoIncompleteRestore() throws IOException {
    if (DurableFiles.exists(getRestoreMarker())) {
      throw new IOException(root + " holds an incomplete restore; repeat 'cireda cluster restore'");
    }
  }

  /** Deletes what a killed restore has written, unless one of its nodes has run since. */
  void discardIncompleteRestore() throws IOException {
    if (!DurableFiles.exists(getRestoreMarker()) || !hasDefinition()) {
      return;
    }
    var files = new ArrayList<Path>();
    for (NodeAddress node : readDefinition().initialNodes()) {
      if (DurableFiles.exists(getDataDirectory(node.id()).resolve("stores"))) {
        return;
      }
      files.addAll(Restore.listWrittenPaths(getDataDirectory(node.id())));
      files.add(root.resolve(node.id()).resolve(TLS_FILES.certFile()));
      files.add(getConfigFile(node.id()));
    }
    files.add(getDefinitionFile());
    for (Path file : files) {
      StoreDirectory.deleteRecursively(file);
    }
  }

  boolean hasDefinition() {
    return Files.exists(getDefinitionFile());
  }

  ClusterDefinition readDefinition() throws IOException {
    return readDefinition(getDefinitionFile());
  }

  /** Also reads the id in the history file beside {@code file}. */
  static ClusterDefinition readDefinition(Path file) throws IOException {
    ClusterDefinition stored = PrivateFiles.readJson(file, ClusterDefinition.class);
    Path historyFile = file.resolveSibling(HISTORY_FILE_NAME);
    return stored.findHistoryId() == null && DurableFiles.exists(historyFile)
        ? stored.withHistoryId(Files.readString(historyFile).strip())
        : stored;
  }

  /**
   * Release 0.1.0 refuses a definition with a historyId, and must be able to restore its backup
   * with the one that it wrote. So the id that was derived for such a cluster has a file of its
   * own.
   */
  private void writeDefinition(ClusterDefinition definition) throws IOException {
    String historyId = definition.findHistoryId();
    if (historyId != null
        && !new HistoryId(historyId).isSuccessor()
        && hasDefinition()
        && PrivateFiles.readJson(getDefinitionFile(), ClusterDefinition.class).findHistoryId()
            == null) {
      PrivateFiles.writeText(getHistoryFile(), historyId + "\n");
      PrivateFiles.writeJson(getDefinitionFile(), definition.withHistoryId(null));
    } else {
      PrivateFiles.writeJson(getDefinitionFile(), definition);
    }
  }

  boolean isConfigured(String nodeId) {
    return Files.exists(getConfigFile(nodeId));
  }

  /** Creates the cluster of {@code nodes}, or applies {@code overrides} to the existing one. */
  ClusterDefinition defineCluster(List<NodeAddress> nodes, Map<String, String> overrides)
      throws IOException, GeneralSecurityException {
    requireNoIncompleteRestore();
    if (!hasDefinition()) {
      return createCluster(ClusterDefinition.create(nodes, overrides));
    }
    ClusterDefinition definition = readDefinition().withOverrides(overrides);
    for (NodeAddress node : nodes) {
      checkAddressUnchanged(node);
    }
    writeDefinition(definition);
    return definition;
  }

  /** Stores the definition of a new cluster and creates its certificate authority. */
  ClusterDefinition createCluster(ClusterDefinition definition)
      throws IOException, GeneralSecurityException {
    List<NodeAddress> nodes = definition.initialNodes();
    definition.toNodeConfig(nodes.getFirst()); // Validates the overrides before any write.
    // New secrets would invalidate every token and package of the data that is already there.
    for (NodeAddress node : nodes) {
      if (Files.exists(getConfigFile(node.id()))) {
        throw new IOException(
            getConfigFile(node.id()) + " exists, but " + getDefinitionFile() + " is missing");
      }
    }
    getAuthority().createAuthority();
    writeDefinition(definition);
    return definition;
  }

  /** Makes {@code members} the initial nodes, through which an empty disk finds the cluster. */
  void recordMembers(List<NodeStatus.Member> members) throws IOException, GeneralSecurityException {
    List<NodeAddress> nodes =
        readAddresses(
            members.stream().map(NodeStatus.Member::id).filter(this::isConfigured).toList());
    List<String> voterIds =
        members.stream()
            .filter(NodeStatus.Member::voter)
            .map(NodeStatus.Member::id)
            .filter(this::isConfigured)
            .toList();
    replaceDefinition(readDefinition().withMembers(nodes, voterIds));
  }

  /** See {@link ClusterDefinition#withSuccessorHistory}. */
  void recordSuccessorHistory(Growth growth) throws IOException, GeneralSecurityException {
    replaceDefinition(
        readDefinition()
            .withSuccessorHistory(
                readAddresses(growth.nodeIds()), readAddresses(growth.voterCandidateIds())));
  }

  List<NodeAddress> readAddresses(List<String> nodeIds) throws IOException {
    List<NodeAddress> nodes = new ArrayList<>();
    for (String nodeId : nodeIds) {
      nodes.add(NodeConfig.read(getConfigFile(nodeId)).node());
    }
    return nodes;
  }

  private void replaceDefinition(ClusterDefinition definition)
      throws IOException, GeneralSecurityException {
    writeDefinition(definition);
    for (NodeAddress node : definition.initialNodes()) {
      writeNodeFiles(definition, node);
    }
  }

  /** Rewrites the configuration of {@code node}, and renews its certificate if that is due. */
  void writeNodeFiles(ClusterDefinition definition, NodeAddress node)
      throws IOException, GeneralSecurityException {
    checkSecretsUnchanged(List.of(node.id()));
    Path directory = PrivateFiles.createDirectories(root.resolve(node.id()));
    renewCertificate(definition, node);
    PrivateFiles.writeText(directory.resolve(TLS_FILES.caFile()), Files.readString(getCaFile()));
    PrivateFiles.writeText(getConfigFile(node.id()), definition.toNodeConfig(node).toJson());
  }

  /**
   * Issues a certificate unless {@code node} has one with every public name and over 90 days left.
   */
  void renewCertificate(ClusterDefinition definition, NodeAddress node)
      throws IOException, GeneralSecurityException {
    Path directory = root.resolve(node.id());
    Path certificateFile = directory.resolve(TLS_FILES.certFile());
    Path keyFile = directory.resolve(TLS_FILES.keyFile());
    List<String> publicNames = definition.listPublicNames();
    if (Files.notExists(certificateFile)
        || Files.notExists(keyFile)
        || CertificateFiles.readExpiry(certificateFile).isBefore(Instant.now().plus(RENEWAL_PERIOD))
        || (!publicNames.isEmpty()
            && !CertificateAuthority.coversHosts(certificateFile, publicNames))) {
      List<String> hosts = Stream.concat(Stream.of(node.host()), publicNames.stream()).toList();
      getAuthority().issueCertificate(node.id(), hosts, certificateFile, keyFile);
    }
  }

  /**
   * Records whether {@code nodeIds} have left a cluster of several machines, and rewrites the
   * connection file. Their directories stay, because a host's position determines its id.
   */
  void setRemoved(List<String> nodeIds, boolean isRemoved) throws IOException {
    for (String nodeId : nodeIds.stream().filter(this::isConfigured).toList()) {
      if (isRemoved) {
        PrivateFiles.writeText(getRemovalMarker(nodeId), "");
      } else {
        Files.deleteIfExists(getRemovalMarker(nodeId));
      }
    }
    List<String> knownIds =
        Stream.concat(
                ClusterFile.read(root).nodes().stream().map(ClusterFile.Node::id), nodeIds.stream())
            .distinct()
            .filter(this::isConfigured)
            .toList();
    writeConnectionFile(readDefinition().adminToken(), readAddresses(knownIds), Map.of());
  }

  private Path getRemovalMarker(String nodeId) {
    return root.resolve(nodeId, "removed");
  }

  /**
   * Writes the connection file, without removed nodes, and with a {@code pid} for each node that
   * has a process.
   */
  void writeConnectionFile(
      String adminToken, List<NodeAddress> nodes, Map<String, ProcessHandle> processesByNodeId)
      throws IOException {
    List<ClusterFile.Node> entries = new ArrayList<>();
    for (NodeAddress node : nodes) {
      if (Files.exists(getRemovalMarker(node.id()))) {
        continue;
      }
      ProcessHandle process = processesByNodeId.get(node.id());
      entries.add(
          new ClusterFile.Node(
              node.id(),
              process == null ? null : process.pid(),
              URI.create(node.toUrl()),
              getDataDirectory(node.id()).toString()));
    }
    PrivateFiles.writeJson(
        getConnectionFile(), new ClusterFile(getClientCaFile().toString(), adminToken, entries));
  }

  /** Writing the definition's secrets over replaced ones would make ended tokens valid again. */
  void checkSecretsUnchanged(List<String> nodeIds) throws IOException {
    ClusterDefinition definition = readDefinition();
    for (String nodeId : nodeIds.stream().filter(this::isConfigured).toList()) {
      NodeConfig current = NodeConfig.read(getConfigFile(nodeId));
      if (!current.clusterSecret().equals(definition.clusterSecret())
          || !current.adminToken().equals(definition.adminToken())) {
        throw new IllegalArgumentException(
            "clusterSecret or adminToken differs between %s and %s; write the current values into both"
                .formatted(getConfigFile(nodeId), getDefinitionFile()));
      }
    }
  }

  private void checkAddressUnchanged(NodeAddress node) throws IOException {
    if (Files.exists(getConfigFile(node.id()))) {
      NodeAddress current = NodeConfig.read(getConfigFile(node.id())).node();
      if (!current.equals(node)) {
        throw new IllegalArgumentException(
            "%s is already configured as %s; keep the order of the hosts and append new ones"
                .formatted(node.id(), current));
      }
    }
  }

  private Path getHistoryFile() {
    return root.resolve(HISTORY_FILE_NAME);
  }

  private Path getDefinitionFile() {
    return root.resolve("definition.json");
  }

  private CertificateAuthority getAuthority() {
    return new CertificateAuthority(getCaFile(), root.resolve("ca-key.pem"));
  }
}
