package com.cireda.ledger.io.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file}, which keeps its content if the write fails. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".pending");
    try {
      Files.write(temporary, content);
      syncPath(temporary);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncPath(file.toAbsolutePath().resolveSibling("."));
  }

  /** Unlike {@link Files#exists}, throws on an I/O error, which is no evidence of absence. */
  public static boolean exists(Path path) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Returns the entries of {@code directory}; none if it is missing. */
  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw new IOException("cannot list " + directory, e);
    }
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
    while (exists(directory.resolve(name + "-" + number))) {
      number++;
    }
    return directory.resolve(name + "-" + number);
  }
}
