package com.cireda.ledger.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.format.HistoryFile;
import com.cireda.ledger.server.config.NodeAddress;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A cluster whose nodes all run on this machine. */
record LocalCluster(
    ClusterDirectory directory, ClusterDefinition definition, LocalSettings settings) {
  private static final String SETTINGS_FILE = "local.json";

  static boolean exists(Path path) {
    return Files.exists(path.resolve(SETTINGS_FILE));
  }

  static LocalCluster open(Path path) throws IOException {
    if (!exists(path)) {
      throw new IOException(path + " was not created by 'cireda cluster start'");
    }
    ClusterDirectory directory = new ClusterDirectory(path.toRealPath());
    return new LocalCluster(directory, directory.readDefinition(), readSettings(directory));
  }

  /** Creates the cluster in {@code directory}, or updates the settings of the existing one. */
  static LocalCluster configure(
      ClusterDirectory directory,
      UnaryOperator<LocalSettings> updateSettings,
      Map<String, String> overrides)
      throws IOException, GeneralSecurityException {
    directory.requireNoIncompleteRestore();
    LocalSettings settings;
    if (directory.hasDefinition()) {
      LocalCluster existing = open(directory.root());
      existing.definition.withOverrides(overrides); // A refused command must store no setting.
      LocalSettings stored = existing.settings;
      settings = updateSettings.apply(stored);
      ClusterDefinition.checkUnchanged("--base-port", stored.basePort(), settings.basePort());
      ClusterDefinition.checkUnchanged("--nodes", stored.nodeCount(), settings.nodeCount());
      ClusterDefinition.checkUnchanged("--zones", stored.zones(), settings.zones());
    } else {
      settings = updateSettings.apply(LocalSettings.DEFAULTS);
      NodeProcesses.checkPortsFree(settings.getNodes());
    }
    writeSettings(directory, settings);
    return new LocalCluster(
        directory, directory.defineCluster(settings.getNodes(), overrides), settings);
  }

  /** Blocks until no other command is changing the cluster; closing the result unlocks it. */
  static FileChannel lockDirectory(ClusterDirectory directory) throws IOException {
    FileChannel channel = FileChannel.open(directory.root().resolve(".lock"), CREATE, WRITE);
    channel.lock();
    return channel;
  }

  /** Stores changed settings. The caller holds the directory's lock. */
  LocalCluster updateSettings(UnaryOperator<LocalSettings> update) throws IOException {
    LocalSettings updated = update.apply(readSettings(directory));
    writeSettings(directory, updated);
    return new LocalCluster(directory, definition, updated);
  }

  NodeProcesses getProcesses() {
    return new NodeProcesses(directory, settings);
  }

  /** Returns the nodes named by {@code nodeIds}, or all nodes if it is empty. */
  List<NodeAddress> selectNodes(List<String> nodeIds) {
    List<NodeAddress> nodes = settings.getNodes();
    List<String> knownIds = nodes.stream().map(NodeAddress::id).toList();
    if (!knownIds.containsAll(nodeIds)) {
      throw new IllegalArgumentException("--node must be among " + knownIds + ": " + nodeIds);
    }
    return nodes.stream().filter(node -> nodeIds.isEmpty() || nodeIds.contains(node.id())).toList();
  }

  /**
   * Launches those of {@code nodes} that are down, renews due certificates, and returns all
   * processes by node id.
   */
  Map<String, ProcessHandle> startNodes(List<NodeAddress> nodes)
      throws IOException, GeneralSecurityException {
    Map<String, ProcessHandle> processes = new HashMap<>(getProcesses().findRunning());
    for (NodeAddress node : nodes) {
      if (processes.containsKey(node.id())) {
        directory.renewCertificate(definition, node);
      } else {
        directory.writeNodeFiles(definition, node);
        processes.put(node.id(), getProcesses().launchNode(node).toHandle());
      }
    }
    writeConnectionFile(processes);
    return processes;
  }

  /**
   * Finishes the restart of an interrupted {@link #addNodes}, and starts a cluster that lacks the
   * quorum to add {@code addedIds}. The caller holds the directory's lock.
   */
  void resumeNodes(List<String> addedIds)
      throws IOException, GeneralSecurityException, InterruptedException {
    List<NodeAddress> members =
        settings.withNodes(addedIds).getNodes().stream()
            .filter(definition.initialNodes()::contains)
            .toList();
    var runningIds = new HashSet<>(getProcesses().findRunning().keySet());
    var outdatedNodes = new ArrayList<NodeAddress>();
    for (NodeAddress node : members) {
      if (runningIds.contains(node.id()) && hasPredecessorData(node)) {
        outdatedNodes.add(node);
        runningIds.remove(node.id());
      }
    }
    List<String> voterIds = definition.initialVoters();
    boolean hasQuorum =
        voterIds.stream().filter(runningIds::contains).count() > voterIds.size() / 2;
    stopNodes(outdatedNodes);
    startNodes(
        members.stream()
            .filter(
                node -> !hasQuorum || outdatedNodes.contains(node) || addedIds.contains(node.id()))
            .toList());
  }

  private boolean hasPredecessorData(NodeAddress node) throws IOException {
    HistoryId history = definition.toNodeConfig(node).resolveHistoryId();
    Path stores = directory.getDataDirectory(node.id()).resolve("stores");
    return history.isSuccessor() && !HistoryFile.readRelatedHistory(stores, history).isSuccessor();
  }

  /**
   * Creates and launches {@code addedIds}. The caller holds the directory's lock.
   *
   * @param growth the nodes that restart with the successor of the history, if any
   */
  void addNodes(List<String> addedIds, @Nullable Growth growth)
      throws IOException, GeneralSecurityException, InterruptedException {
    LocalCluster grown = updateSettings(stored -> stored.withNodes(addedIds));
    if (growth == null) {
      grown.startNodes(grown.selectNodes(addedIds));
      return;
    }
    for (NodeAddress node : grown.selectNodes(addedIds)) {
      directory.writeNodeFiles(definition, node);
    }
    // Recorded first, so that any later start continues the growth.
    directory.recordSuccessorHistory(growth);
    grown.stopNodes(grown.selectNodes(growth.nodeIds()));
    open(directory.root()).startNodes(grown.selectNodes(growth.nodeIds()));
  }

  void stopNodes(List<NodeAddress> nodes) throws IOException, InterruptedException {
    getProcesses().stopNodes(nodes);
    updateConnectionFile();
  }

  void updateConnectionFile() throws IOException {
    writeConnectionFile(getProcesses().findRunning());
  }

  private void writeConnectionFile(Map<String, ProcessHandle> processes) throws IOException {
    directory.writeConnectionFile(definition.adminToken(), settings.getNodes(), processes);
  }

  static void writeSettings(ClusterDirectory directory, LocalSettings settings) throws IOException {
    PrivateFiles.writeJson(directory.root().resolve(SETTINGS_FILE), settings);
  }

  private static LocalSettings readSettings(ClusterDirectory directory) throws IOException {
    return PrivateFiles.readJson(directory.root().resolve(SETTINGS_FILE), LocalSettings.class);
  }
}
