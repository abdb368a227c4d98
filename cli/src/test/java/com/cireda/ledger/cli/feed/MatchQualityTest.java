package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.operations.RestorableCluster;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.simulator.matching.MatchPopulation;
import com.cireda.ledger.simulator.matching.MatchReport;
import com.cireda.ledger.simulator.matching.MatchRun;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code benchmarks/time-matching} has the same at full size. */
@Order(SharedCluster.BEFORE_START)
class MatchQualityTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void linksNoWrongPatientAndMissesFew(boolean isRosterFirst, @TempDir Path directory)
      throws Exception {
    try (var cluster = new RestorableCluster(directory)) {
      var run =
          new MatchRun(
              new MatchPopulation(1, 10_000, 10_000),
              1000,
              cluster.getTransport(),
              ClusterFile.read(cluster.getDirectory()).adminToken());
      if (isRosterFirst) {
        run.enrollRoster();
        run.sendFeed();
      } else {
        run.sendFeed();
        run.enrollRoster();
      }
      run.awaitMatcher();

      MatchReport report = run.readReport();
      assertThat(report).matches(MatchReport::meetsGoals);
      assertThat(report.falseFlagCount()).isLessThan(report.patientCount() / 200);
    }
  }
}
