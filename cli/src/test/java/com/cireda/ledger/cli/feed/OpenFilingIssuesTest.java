package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Input that is still filed wrongly without a flag. */
class OpenFilingIssuesTest {
  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private void importRecords(String... notations) throws IOException {
    for (String notation : notations) {
      String record = RecordHistoryCase.formatRecord(notation, "@");
      feed.importText(record.startsWith("MSH") ? "record.hl7" : "record.ndjson", record);
    }
  }

  @Test
  @KnownIssue("K21")
  void oneRevisionForTwoPatientsIsFlagged() throws IOException {
    feed.importText(
        "rows.csv",
        "patientId,recordId,revision,type,system,code,validFrom\n@a,1,1,lab,L,K,2026\n@b,1,1,lab,L,K,2026\n");

    assertThat(feed.readFacts("@a").isEmpty() || !feed.readQuarantine().isEmpty()).isTrue();
  }

  @Test
  @KnownIssue("K24")
  void anOrderThatStoppedWithoutADateWasTakenAtItsStart() throws IOException {
    importRecords("MedicationRequest a 'status':'stopped'");

    assertThat(feed.readFactField("@a", "negated")).contains("");
  }

  @Test
  @KnownIssue("K27")
  void anAllergyThatALaterListOmitsIsWithdrawn() throws IOException {
    importRecords("01 ADT^A08 a AL1 3=mor / AL1 3=pen", "02 ADT^A08 a AL1 3=mor");

    assertThat(feed.readFactField("@a", "code")).doesNotContain("pen");
  }

  @Test
  @KnownIssue("K31")
  void aNumberBelongsToTheAuthorityWhoseDemographicsConfirmIt() throws IOException {
    importRecords(
        "01 ADT^A31 a||Marsh^Odile||19480304|F EVN 1=A31",
        "02 ORU a^^^WEST OBR 3=1 7=20260302 / OBX 2=NM 3=K 5=4.1 11=F",
        "03 ORU a^^^EAST||Marsh^Odile||19480304|F OBR 3=2 7=20260301 / OBX 2=NM 3=K 5=6.8 11=F");

    assertThat(
            !feed.readFactField("@a", "value").contains("4.1") || !feed.readQuarantine().isEmpty())
        .isTrue();
  }

  @Test
  @KnownIssue("K33")
  void twoResultsOfARepeatedHourAreFlagged() throws IOException {
    feed.admin.putSource(feed.sourceId, new Source("lab", null, "linked", "America/Chicago"));
    importRecords(
        "01 ORU a OBR 3=1 7=202511020150 / OBX 2=NM 3=K 5=4.1 11=F",
        "02 ORU a OBR 3=2 7=202511020110 / OBX 2=NM 3=K 5=6.8 11=F");

    assertThat(feed.readQuarantine()).isNotEmpty();
  }

  @Test
  @KnownIssue("K33")
  void aCorrectionAfterATimeZoneChangeIsAppliedOrFlagged() throws IOException {
    feed.admin.putSource(feed.sourceId, new Source("lab", null, "linked", "America/Chicago"));
    importRecords("010900 ORU a OBR 3=1 7=20260228 22=202603010900 / OBX 2=NM 3=K 5=4.1 11=F");
    feed.admin.putSource(feed.sourceId, new Source("lab", null, "linked", "America/New_York"));
    importRecords("010930 ORU a OBR 3=1 7=20260228 22=202603010930 / OBX 2=NM 3=K 5=6.8 11=C");

    assertAppliedOrFlagged("value", "6.8");
  }

  @Test
  @KnownIssue("X5")
  void aHigherVersionIdWithoutATimeIsAppliedOrFlaggedInAClaimsSource() throws IOException {
    feed.createSource("claims");
    importRecords(
        "Observation a 'status':'final','valueInteger':4,'issued':'2026-03-02T00:00:00Z','meta':{'versionId':'1'}",
        "Observation a 'status':'corrected','valueInteger':7,'meta':{'versionId':'2'}");

    assertAppliedOrFlagged("value", "7");
  }

  @Test
  @KnownIssue("R8")
  void aFutureResultSentOverHttpIsRefusedOrFlagged() throws IOException {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    Observation futureResult =
        Observation.builder(feed.sourceId, "future", 1)
            .type("lab")
            .code("L", "K")
            .value(4.1, null)
            .validFrom("2099-03-01")
            .build();
    ApiException refusal =
        catchThrowableOfType(
            ApiException.class,
            () -> client.sendBatch(ObservationBatch.of(List.of(futureResult), null)));

    assertThat(refusal != null || !feed.readQuarantine().isEmpty())
        .as("the row with validFrom 2099-03-01 is refused or quarantined")
        .isTrue();
  }

  private void assertAppliedOrFlagged(String field, String expectedValue) {
    if (feed.readQuarantine().isEmpty()) {
      assertThat(feed.readFactField("@a", field)).containsExactly(expectedValue);
    }
  }
}
