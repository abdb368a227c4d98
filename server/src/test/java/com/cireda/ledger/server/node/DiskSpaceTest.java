package com.cireda.ledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
  @Test
  void waitsOnlyWhileSpaceIsMissingAndCreatesNoDirectory(@TempDir Path root) throws IOException {
    Path directory = root.resolve("node/data");
    // Any wait then ends with an exception.
    Thread.currentThread().interrupt();
    try {
      DiskSpace.awaitUsableBytes(directory, 1);
      assertThatExceptionOfType(InterruptedIOException.class)
          .isThrownBy(() -> DiskSpace.awaitUsableBytes(directory, Long.MAX_VALUE));
    } finally {
      Thread.interrupted();
    }
    assertThat(root).isEmptyDirectory();
  }
}
