package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FutureReversalTest {
  private static final String MAPPING =
      """
      layouts:
        - name: fills
          patientId: $Patient
          recordId: $Id
          revisedAt: $Revised
          actions: {$Action: {B1: original, B2: cancellation}}
          facts:
            - {type: medicationDispense, system: RxNorm, code: "861007", validFrom: "2026-03-01", daysSupply: $Days}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();
  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @Test
  @KnownIssue("TX7")
  void aRebillAfterAFutureDatedReversalIsEffectiveAndDisputed() throws IOException {
    feed.createSource("claims");
    importClaim(-2, "B1", 30);
    importClaim(6, "B2", 30);
    importClaim(0, "B1", 90);

    assertThat(feed.readFactField("@a", "daysSupply")).containsExactly("90");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  private void importClaim(int leadHours, String action, int daysSupply) throws IOException {
    String rows =
        "Patient,Id,Revised,Action,Days\n@a,1,%s,%s,%d\n"
            .formatted(now.plus(leadHours, ChronoUnit.HOURS), action, daysSupply);
    feed.runCommand(
        "import",
        "--enroll",
        "--mapping",
        feed.writeFile("mapping.yaml", MAPPING),
        feed.writeFile("claims.csv", rows));
  }
}
