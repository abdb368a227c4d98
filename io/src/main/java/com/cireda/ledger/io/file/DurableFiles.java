package com.cireda.ledger.io.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** File operations that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path temporary = file.resolveSibling("pending.tmp");
    Files.write(temporary, content);
    syncPath(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(file.toAbsolutePath().resolveSibling("."));
  }

  /** Syncs a file's content or a directory's entries. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory}, and returns the first of name-1, name-2, ... that it lacks. */
  public static Path findUnusedPath(Path directory, String name) throws IOException {
    Files.createDirectories(directory);
    int number = 1;
    while (Files.exists(directory.resolve(name + "-" + number))) {
      number++;
    }
    return directory.resolve(name + "-" + number);
  }
}
