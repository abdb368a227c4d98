package com.cireda.ledger.server.archive;

import com.cireda.ledger.io.file.DurableFiles;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** One file per object. {@code root} is never created, so an unmounted volume is an error. */
record DirectoryObjectStore(Path root) implements ObjectStore {
  @Override
  public void putObject(String name, byte[] content) throws IOException {
    Path file = resolveFile(name);
    Path directory = Files.createDirectories(Objects.requireNonNull(file.getParent()));
    // Two nodes can write one name while the archiver changes.
    Path temporary = Files.createTempFile(directory, ".", ".tmp");
    try {
      Files.write(temporary, content, StandardOpenOption.SYNC, StandardOpenOption.WRITE);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    for (Path parent = directory;
        parent != null && parent.startsWith(root);
        parent = parent.getParent()) {
      DurableFiles.syncPath(parent);
    }
  }

  @Override
  public Optional<byte[]> findObject(String name) throws IOException {
    return hasObject(name) ? Optional.of(Files.readAllBytes(resolveFile(name))) : Optional.empty();
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    return DurableFiles.exists(resolveFile(name));
  }

  @Override
  public List<String> listAfter(String directory, String afterName) throws IOException {
    var names = new ArrayList<String>();
    if (hasObject(directory)) {
      addNames(directory, afterName, names);
    }
    names.sort(null);
    return names;
  }

  private void addNames(String directory, String afterName, List<String> names) throws IOException {
    try (DirectoryStream<Path> children =
        Files.newDirectoryStream(root.resolve(directory), "[!.]*")) {
      for (Path child : children) {
        String name = directory + '/' + child.getFileName();
        if (name.compareTo(afterName) > 0 && !Files.isDirectory(child)) {
          names.add(name);
        } else if (name.compareTo(afterName) > 0 || afterName.startsWith(name + '/')) {
          addNames(name, afterName, names);
        }
      }
    }
  }

  @Override
  public void deleteBefore(String directory, String namePrefix, String firstKept)
      throws IOException {
    try (DirectoryStream<Path> children =
        Files.newDirectoryStream(resolveFile(directory), namePrefix + '*')) {
      for (Path child : children) {
        if (String.valueOf(child.getFileName()).compareTo(firstKept) < 0) {
          MoreFiles.deleteRecursively(child, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
    }
  }

  private Path resolveFile(String name) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("the archive's directory " + root + " does not exist");
    }
    return root.resolve(name);
  }
}
