package com.cireda.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Chart;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.tablet.PackageView;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PackageViewTest {
  @Test
  void aStalePackageStillAgesAndItsDeferralEnds() throws IOException {
    MemberPackage payload =
        Json.MAPPER.readValue(
            """
            {"systemTime": "2027-01-05T00:00:00Z", "expiresAt": "2027-01-09T00:00:00Z", "stale": true, "staleAt": "2027-01-01T00:00:00Z",
             "recommendations": [{"disposition": "deferred", "decision": {"deferUntil": "2027-01-06T00:00:00Z"}}]}
            """,
            MemberPackage.class);
    var downloaded = new PackageView(payload, payload.systemTime());
    var later = new PackageView(payload, payload.systemTime().plus(Duration.ofDays(2)));

    assertThat(downloaded.hasAged()).isFalse();
    assertThat(later.hasAged()).isTrue();
    assertThat(downloaded.getDisposition(payload.recommendations().getFirst()))
        .isEqualTo("deferred");
    assertThat(later.getDisposition(payload.recommendations().getFirst())).isEqualTo("open");
  }

  @Test
  void anEmptyChartSectionIsStaleOnceItsSourceIsDueOrItsPackageIsOutdated() throws IOException {
    MemberPackage payload =
        Json.MAPPER.readValue(
            """
            {"systemTime": "2027-01-05T00:00:00Z", "expiresAt": "2027-01-09T00:00:00Z",
             "chart": {"allergies": {"items": [], "staleAt": "2027-01-07T00:00:00Z"}}}
            """,
            MemberPackage.class);
    Chart.Section allergies = payload.chart().allergies();

    assertThat(new PackageView(payload, allergies.staleAt()).isStale(allergies)).isFalse();
    assertThat(new PackageView(payload, allergies.staleAt().plusSeconds(1)).isStale(allergies))
        .isTrue();
    assertThat(new PackageView(payload, payload.systemTime(), false, true).isStale(allergies))
        .isTrue();
  }

  @Test
  void aPackageIsStaleOnceTimeAloneMayHaveChangedItsAdvice() throws IOException {
    MemberPackage payload =
        Json.MAPPER.readValue(
            """
            {"systemTime": "2027-01-05T00:00:00Z", "expiresAt": "2027-01-09T00:00:00Z", "reassessAt": "2027-01-05T01:00:00Z"}
            """,
            MemberPackage.class);
    assertThat(new PackageView(payload, payload.systemTime()).isStale()).isFalse();
    assertThat(new PackageView(payload, payload.reassessAt()).isStale()).isTrue();
  }
}
