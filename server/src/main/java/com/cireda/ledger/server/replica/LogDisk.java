package com.cireda.ledger.server.replica;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.format.HistoryFile;
import com.cireda.ledger.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log on a disk of its own, where flushes and merges cannot delay its fsync. A symbolic
 * link in the data directory records the location, so that neither a changed setting nor an
 * unmounted disk starts a node without its log.
 */
public final class LogDisk {
  private LogDisk() {}

  /**
   * Names the node's directory in {@code logDir}. Under its id, a restored node may find the old
   * cluster's log, so it uses that name only for a log that is its own.
   */
  public static String selectDirectoryName(NodeConfig config, Path logPath) throws IOException {
    String nodeId = config.node().id();
    Path logDir = config.logDir();
    if (!config.restored() || logDir == null) {
      return nodeId;
    }
    Path candidate = logDir.resolve(nodeId);
    boolean isOwnLog =
        Files.isDirectory(candidate)
            && (Files.exists(logPath)
                ? Files.isSameFile(logPath, candidate)
                : HistoryFile.hasRelatedHistory(candidate, config.resolveHistoryId()));
    return isOwnLog ? nodeId : nodeId + "-" + config.clusterId();
  }

  /** Links {@code logPath} to the node's directory in {@code logDir}, unless that is null. */
  public static void linkLog(Path logPath, @Nullable Path logDir, String directoryName)
      throws IOException {
    if (Files.isSymbolicLink(logPath) && !Files.exists(logPath)) {
      throw new IOException(
          "the log %s is missing; mount its disk, or delete the link %s if the log is lost or was moved"
              .formatted(Files.readSymbolicLink(logPath), logPath));
    }
    if (logDir == null) {
      return;
    }
    if (!Files.isDirectory(logDir)) {
      throw new IOException("logDir " + logDir + " is not a directory; mount or create it");
    }
    Path target = logDir.resolve(directoryName).toAbsolutePath();
    if (!Files.exists(logPath, NOFOLLOW_LINKS)) {
      DataDirectory.createPrivateDirectory(target);
      Files.createSymbolicLink(logPath, target);
      DurableFiles.syncPath(logPath.resolveSibling("."));
    } else if (!Files.exists(target) || !Files.isSameFile(logPath, target)) {
      throw new IOException(
          "the log is in %s; move that directory to %s, or remove logDir"
              .formatted(logPath.toRealPath(), target));
    }
  }
}
