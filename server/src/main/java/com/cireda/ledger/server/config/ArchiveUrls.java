package com.cireda.ledger.server.config;

import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;

/** Reads the setting {@code archiveUrl}. */
public final class ArchiveUrls {
  private ArchiveUrls() {}

  /** Returns nothing for the URL of a bucket. */
  public static Optional<Path> findDirectory(String url) {
    return url.startsWith("s3://")
        ? Optional.empty()
        : Optional.of(url.startsWith("file:") ? Path.of(URI.create(url)) : Path.of(url));
  }
}
