package com.cireda.ledger.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Crash-safe file replacement. */
public final class AtomicFiles {
  private AtomicFiles() {}

  /** Replaces {@code file} durably with {@code content}, readable by its owner only. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
