package com.cireda.ledger.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogDiskTest {
  @TempDir Path dataDir;
  @TempDir Path logDir;

  @Test
  void anExistingLogIsRefusedUntilItIsMoved() throws IOException {
    Path logPath = Files.createDirectory(dataDir.resolve("log"));
    Files.writeString(logPath.resolve("segment"), "entries");
    assertThatIOException()
        .isThrownBy(() -> LogDisk.linkLog(logPath, logDir, "n1"))
        .withMessageContaining("move that directory to " + logDir.resolve("n1"));

    Files.move(logPath, logDir.resolve("n1"));
    LogDisk.linkLog(logPath, logDir, "n1");
    LogDisk.linkLog(logPath, logDir, "n1");
    LogDisk.linkLog(logPath, null, "n1");

    assertThat(logPath.resolve("segment")).hasContent("entries");
  }

  @Test
  void anUnmountedDiskIsRefused() throws IOException {
    Path logPath = dataDir.resolve("log");
    assertThatIOException()
        .isThrownBy(() -> LogDisk.linkLog(logPath, logDir.resolve("missing"), "n1"))
        .withMessageContaining("is not a directory");

    LogDisk.linkLog(logPath, logDir, "n1");
    Files.delete(logDir.resolve("n1"));

    assertThatIOException()
        .isThrownBy(() -> LogDisk.linkLog(logPath, logDir, "n1"))
        .withMessageContaining("mount its disk");
  }
}
