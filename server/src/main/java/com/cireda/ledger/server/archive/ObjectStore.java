package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.config.ArchiveUrls;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** Named objects, each of which appears whole or not at all. Thread-safe. */
interface ObjectStore extends AutoCloseable {
  /** {@code url} is a directory's absolute path, or as {@link S3ObjectStore} describes. */
  static ObjectStore open(String url) {
    return ArchiveUrls.findDirectory(url)
        .<ObjectStore>map(DirectoryObjectStore::new)
        .orElseGet(() -> new S3ObjectStore(URI.create(url)));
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
