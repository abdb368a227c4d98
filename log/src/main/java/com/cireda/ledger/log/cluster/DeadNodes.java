package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.LogConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configured nodes and members that were dead or removed while the cluster ran, and have not
 * replied since. A restart of most voters does not need them. Persisted with the log; thread-safe.
 */
public final class DeadNodes {
  private static final Logger LOG = LoggerFactory.getLogger(DeadNodes.class);

  private final Path file;
  private final List<Peer> configuredNodes;
  private final Set<String> nodeIds = ConcurrentHashMap.newKeySet();

  /** Includes the members that were added since this process read its configuration. */
  private final Set<String> trackedIds = ConcurrentHashMap.newKeySet();

  private @Nullable String savedText;

  DeadNodes(LogConfig config) {
    file = config.directory().resolve("dead-nodes");
    configuredNodes = config.layout().nodes();
    trackNodes(configuredNodes);
    try {
      ChecksummedFile stored = ChecksummedFile.readFile(file);
      if (stored.isVerified()) {
        savedText = stored.getText();
        savedText.lines().forEach(nodeIds::add);
      } else if (stored.getState() == ChecksummedFile.State.MISSING
          && Files.exists(config.directory().resolve("voters"))) {
        markAllExcept(Set.of()); // An earlier release wrote this disk, and needed no non-voter.
      }
    } catch (IOException e) {
      LOG.warn("{} is unreadable and will be written again: {}", file, e.toString());
    }
  }

  /** Returns the configured nodes that are not known to be dead. */
  public List<Peer> listLiveNodes() {
    return configuredNodes.stream().filter(node -> !nodeIds.contains(node.nodeId())).toList();
  }

  /** Writes the file if the set has changed. */
  public synchronized void saveNodeIds() throws IOException {
    String text = String.join("\n", new TreeSet<>(nodeIds));
    if (!text.equals(savedText)) {
      ChecksummedFile.writeFile(file, text.getBytes(StandardCharsets.UTF_8));
      savedText = text;
    }
  }

  void trackNodes(List<Peer> nodes) {
    nodes.forEach(node -> trackedIds.add(node.nodeId()));
  }

  void markAllExcept(Set<String> liveIds) {
    trackedIds.stream().filter(id -> !liveIds.contains(id)).forEach(nodeIds::add);
  }

  void recordReply(String nodeId) {
    nodeIds.remove(nodeId);
  }
}
