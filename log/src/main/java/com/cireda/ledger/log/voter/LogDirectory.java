package com.cireda.ledger.log.voter;

import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.format.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.apache.ratis.util.FileUtils;

/** A node's log directory, locked for one process and tied to one format, cluster and node. */
public final class LogDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;

  private final Path root;
  private final FileChannel lockChannel;

  public LogDirectory(LogConfig config) throws IOException {
    root = Files.createDirectories(config.directory().toAbsolutePath());
    lockChannel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException(root + " is in use by another process");
      }
      checkIdentity(
          "format "
              + FORMAT_VERSION
              + ", cluster "
              + config.clusterId()
              + ", node "
              + config.self().nodeId());
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  public Path getVotersFile() {
    return root.resolve("voters");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  Path getRaftDirectory() {
    return root.resolve("raft");
  }

  boolean hasRaftDirectory() {
    return Files.exists(getRaftDirectory());
  }

  boolean hasDamagedCopy() {
    return Files.exists(getDamagedDirectory());
  }

  long getUsableBytes() {
    return root.toFile().getUsableSpace();
  }

  long countRaftBytes() {
    return countBytes(getRaftDirectory().toFile());
  }

  /** Keeps an unreadable log for manual recovery, replacing any earlier one. */
  void moveRaftDirectoryAside() throws IOException {
    FileUtils.deleteFully(getDamagedDirectory());
    Files.move(getRaftDirectory(), getDamagedDirectory());
    DurableFiles.syncPath(root);
  }

  /** Renames first, so that a crash cannot leave part of a log. */
  void deleteRaftDirectory() throws IOException {
    Path deleted = root.resolve("deleted");
    FileUtils.deleteFully(deleted);
    Files.move(getRaftDirectory(), deleted);
    FileUtils.deleteFully(deleted);
  }

  private Path getDamagedDirectory() {
    return root.resolve("damaged");
  }

  private void checkIdentity(String expected) throws IOException {
    Path file = root.resolve("identity");
    if (!Files.exists(file)) {
      DurableFiles.writeAtomically(file, expected.getBytes(StandardCharsets.UTF_8));
    }
    String actual = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    if (!actual.equals(expected)) {
      throw new IOException(file + " names " + actual + "; expected " + expected);
    }
  }

  /** Uses {@link File}, which tolerates files that are deleted meanwhile. */
  private static long countBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(LogDirectory::countBytes).sum();
  }
}
