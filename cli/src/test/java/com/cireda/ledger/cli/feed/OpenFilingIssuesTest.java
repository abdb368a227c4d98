package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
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
}
