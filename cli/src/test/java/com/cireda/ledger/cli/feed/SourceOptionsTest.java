package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.operations.RestorableCluster;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.feeds.load.SourceSession;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class SourceOptionsTest {
  @TempDir Path directory;

  @Test
  void theDefaultSpoolFollowsTheClusterAndNotItsUrl() throws IOException {
    String home = System.setProperty("user.home", directory.toString());
    try (var first = new RestorableCluster(directory.resolve("first"));
        var other = new RestorableCluster(directory.resolve("other"))) {
      Path spool = resolveSpool("n1", first);
      assertThat(resolveSpool("n2", first)).isEqualTo(spool);
      assertThat(resolveSpool("n1", other)).isNotEqualTo(spool);
      assertThat(resolveSpool("n1", other)).isEqualTo(resolveSpool("n3", other));
    } finally {
      System.setProperty("user.home", home);
    }
  }

  /** The URL only names the state directory, and is never called. */
  private static Path resolveSpool(String host, RestorableCluster cluster) {
    String token = cluster.getAdmin().putSource("lab", Source.of("lab"));
    return CommandLine.populateCommand(
            new SourceOptions(), "--source=lab", "--url=https://" + host + ":1")
        .resolveSpoolDirectory(SourceSession.open(cluster.getTransport(), "lab", token, null));
  }
}
