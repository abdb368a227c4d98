package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  private String mapping = MAPPING;

  @ParameterizedTest
  @ValueSource(strings = {"claims", "pharmacy"})
  void aRebillAfterAFutureDatedReversalIsEffectiveAndDisputed(String kind) throws IOException {
    feed.createSource(kind);

    assertRebillIsDisputed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"claims", "pharmacy"})
  void aRebillOfSeveralLinesIsDisputedToo(String kind) throws IOException {
    feed.createSource(kind);
    mapping = MAPPING.replace("recordId: $Id", "recordId: $Id\n    lineId: $Days");

    assertRebillIsDisputed();
  }

  @Test
  void aRebillWhoseIdOtherPatientsUseIsDisputedToo() throws IOException {
    feed.createSource("claims");
    for (int index = 1; index <= 3; index++) {
      importClaim("@" + index, -3, "B1", index);
    }

    assertRebillIsDisputed();
  }

  @Test
  void anEqualRebillWithALaterTimeIsNotDisputed() throws IOException {
    feed.createSource("claims");
    importClaim("@a", -3, "B1", 30);
    importClaim("@a", -2, "B2", 30);
    importClaim("@a", -1, "B1", 30);

    assertThat(feed.readFactField("@a", "daysSupply")).containsExactly("30");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  /** The third file has the bytes of the first, so it is a rebill or a resend. */
  @Test
  void anEqualRebillWithTheTimeOfItsBillAndReversalIsDisputed() throws IOException {
    feed.createSource("claims");
    importClaim("@a", -3, "B1", 30);
    importClaim("@a", -3, "B2", 30);
    importClaim("@a", -3, "B1", 30);

    assertThat(feed.readFactField("@a", "daysSupply")).containsExactly("30");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  private void assertRebillIsDisputed() throws IOException {
    importClaim("@a", -2, "B1", 30);
    importClaim("@a", 6, "B2", 30);
    importClaim("@a", 0, "B1", 90);

    assertThat(feed.readFactField("@a", "daysSupply")).containsExactly("90");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  private void importClaim(String patientId, int leadHours, String action, int daysSupply)
      throws IOException {
    String rows =
        "Patient,Id,Revised,Action,Days\n%s,1,%s,%s,%d\n"
            .formatted(patientId, now.plus(leadHours, ChronoUnit.HOURS), action, daysSupply);
    feed.runCommand(
        "import",
        "--enroll",
        "--mapping",
        feed.writeFile("mapping.yaml", mapping),
        feed.writeFile("claims.csv", rows));
  }
}
