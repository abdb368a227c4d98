package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.testing.KnownIssue;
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
    String first = createAuthority("first");
    String other = createAuthority("other");
    String home = System.setProperty("user.home", directory.toString());
    try {
      Path spool = resolveSpool("n1", first);
      assertThat(resolveSpool("n2", first)).isEqualTo(spool);
      assertThat(resolveSpool("n1", createAuthority("restored"))).isEqualTo(spool);
      assertThat(resolveSpool("n3", other)).isNotEqualTo(spool);
      assertThat(resolveSpool("n4", first + other)).isNotEqualTo(resolveSpool("n5", first + other));
    } finally {
      System.setProperty("user.home", home);
    }
  }

  private String createAuthority(String name) throws IOException {
    CommandResult.runCommand("cluster", "configure", "--dir", directory.resolve(name), "127.0.0.1")
        .requireSuccess();
    return Files.readString(directory.resolve(name, "ca.pem"));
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

  @Test
  @KnownIssue("TA1")
  void theDefaultSpoolFollowsTheClusterToAnotherUrlWithACaBundle() throws IOException {
    // Both certificates are the same cluster's authority, so the bundle is unambiguous.
    String bundle = createAuthority("first").repeat(2);
    String home = System.setProperty("user.home", directory.toString());
    try {
      Path spool = resolveSpool("n1", bundle);
      assertThat(resolveSpool("n2", bundle)).isEqualTo(spool);
    } finally {
      System.setProperty("user.home", home);
    }
  }
}
