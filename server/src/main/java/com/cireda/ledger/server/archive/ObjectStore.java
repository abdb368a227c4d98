package com.cireda.ledger.server.archive;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Named objects, each of which appears whole or not at all. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
  /** {@code url} is a directory's absolute path, or as {@link S3ObjectStore} describes. */
  static ObjectStore open(String url) {
    return findDirectory(url)
        .<ObjectStore>map(DirectoryObjectStore::new)
        .orElseGet(() -> new S3ObjectStore(URI.create(url)));
  }

  /** Returns nothing for the URL of a bucket. */
  static Optional<Path> findDirectory(String url) {
    return url.startsWith("s3://")
        ? Optional.empty()
        : Optional.of(url.startsWith("file:") ? Path.of(URI.create(url)) : Path.of(url));
  }

  /** Returns once the object is durable. */
  void putObject(String name, byte[] content) throws IOException;

  Optional<byte[]> findObject(String name) throws IOException;

  boolean hasObject(String name) throws IOException;

  /** Returns in order the names under {@code directory} that sort after {@code afterName}. */
  List<String> listAfter(String directory, String afterName) throws IOException;

  /**
   * Deletes the subdirectories of {@code directory} whose names start with {@code namePrefix} and
   * sort before {@code firstKept}.
   */
  void deleteBefore(String directory, String namePrefix, String firstKept) throws IOException;

  @Override
  default void close() {}
}
