package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SourceOptionsTest {
  @TempDir Path directory;

  @Test
  void theDefaultSpoolFollowsTheClusterToAnotherUrlOrAuthority() throws IOException {
    String home = System.setProperty("user.home", directory.toString());
    try {
      Path spool = resolveSpool("n1", "first authority");
      assertThat(resolveSpool("n2", "first authority")).isEqualTo(spool);
      assertThat(resolveSpool("n1", "restored authority")).isEqualTo(spool);
      assertThat(resolveSpool("n3", "other authority")).isNotEqualTo(spool);
    } finally {
      System.setProperty("user.home", home);
    }
  }

  private Path resolveSpool(String host, String authority) throws IOException {
    Path caFile = Files.writeString(directory.resolve("ca.pem"), authority);
    return CommandLine.populateCommand(
            new SourceOptions(),
            "--source=lab",
            "--url=https://" + host + ":1",
            "--ca-file=" + caFile)
        .resolveSpoolDirectory();
  }
}
