package com.cireda.ledger.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsyncedWritesTest {
  @Test
  void fileReturnsToItsLastSyncedContent(@TempDir Path directory) throws Exception {
    Assumptions.assumeTrue(
        new ProcessBuilder("sh", "-c", "command -v cc").start().waitFor() == 0,
        "no C compiler is installed");
    var writes = new UnsyncedWrites(directory.resolve("undo"));
    Path log = Files.createDirectories(directory.resolve("data/log"));
    ChildProcesses.runProcess(
        writes.enableRecording(
            new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FileWriterProcess.class.getName(),
                log.toString())));
    assertThat(log.resolve("synced")).hasContent("SYnCed and appended");

    assertThat(writes.dropWrites(directory.resolve("data"))).isEqualTo(4);

    assertThat(log.resolve("synced")).hasContent("synced");
    assertThat(log.resolve("unsynced")).isEmptyFile();
    assertThat(log.resolve("dsync")).hasContent("durable");
  }

  static final class FileWriterProcess {
    private FileWriterProcess() {}

    public static void main(String[] arguments) throws IOException {
      Path log = Path.of(arguments[0]);
      try (var channel =
          FileChannel.open(
              log.resolve("synced"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.write(UTF_8.encode("synced"));
        channel.force(false);
        channel.write(UTF_8.encode(" and appended"));
        channel.write(UTF_8.encode("xxnC"), 0);
        channel.position(0).write(new ByteBuffer[] {UTF_8.encode("S"), UTF_8.encode("Y")});
      }
      Files.writeString(log.resolve("unsynced"), "lost");
      Files.writeString(
          log.resolve("dsync"), "durable", StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
    }
  }
}
