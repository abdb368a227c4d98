package com.cireda.ledger.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** A copy of the files of a stopped cluster, kept in a subdirectory of its {@code directory}. */
record ClusterSnapshot(Path directory) {
  boolean exists() {
    return Files.exists(getSnapshotDirectory());
  }

  /** Moves the cluster's files into the snapshot. */
  void saveFiles() throws IOException {
    List<Path> entries = listWorkingFiles();
    Files.createDirectory(getSnapshotDirectory());
    for (Path entry : entries) {
      Files.move(entry, getSnapshotDirectory().resolve(entry.getFileName()));
    }
  }

  /** Requires that the working files have been saved or deleted. */
  void restoreFiles() throws IOException {
    try (Stream<Path> files = Files.walk(getSnapshotDirectory())) {
      for (Path file : files.skip(1).toList()) {
        Path target = directory.resolve(getSnapshotDirectory().relativize(file));
        if (file.toString().endsWith(".sst")) {
          Files.createLink(target, file); // RocksDB never modifies a table file.
        } else {
          Files.copy(file, target, StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
  }

  List<Path> listWorkingFiles() throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(entry -> !entry.equals(getSnapshotDirectory())).toList();
    }
  }

  void deleteWorkingFiles() throws IOException {
    for (Path entry : listWorkingFiles()) {
      PathUtils.delete(entry);
    }
  }

  private Path getSnapshotDirectory() {
    return directory.resolve("snapshot");
  }
}
