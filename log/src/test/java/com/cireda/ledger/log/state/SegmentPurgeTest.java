package com.cireda.ledger.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SegmentPurgeTest {
  @Test
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  void theCoveredSegmentsAreOpenUntilThePurgeEnds(@TempDir Path directory) throws Exception {
    for (String name : List.of("log_1-5", "log_6-9", "log_inprogress_10")) {
      Files.createFile(directory.resolve(name));
    }
    var purged = new CompletableFuture<Void>();

    SegmentPurge.purgeSegments(directory, 8, () -> purged);
    assertThat(listOpenFiles(directory)).containsExactly(directory.resolve("log_1-5"));

    purged.complete(null);
    while (!listOpenFiles(directory).isEmpty()) {
      Thread.sleep(10);
    }
  }

  private static List<Path> listOpenFiles(Path directory) throws IOException {
    var files = new ArrayList<Path>();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          files.add(Files.readSymbolicLink(descriptor));
        } catch (IOException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    return files.stream().filter(file -> file.startsWith(directory)).toList();
  }
}
