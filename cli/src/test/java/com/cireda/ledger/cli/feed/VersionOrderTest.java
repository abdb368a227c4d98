package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions whose revisions have different scales or time zones. */
class VersionOrderTest {
  private static final String ORIGINAL =
      "010900 ORU a OBR 3=1 7=202603010800 22=202603010900 / OBX 2=NM 3=K 5=4.1 11=F";
  private static final String CORRECTION =
      "010930 ORU a OBR 3=1 7=202603010800 22=202603010930 / OBX 2=NM 3=K 5=6.8 11=C";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private void setTimeZone(String zone) {
    feed.admin.putSource(feed.sourceId, new Source("lab", null, "linked", zone));
  }

  @Test
  void onlyALocalTimeOfARepeatedHourIsMarked() throws IOException {
    setTimeZone("America/Chicago");
    importRecords(
        feed,
        "01 ORU a OBR 3=1 7=202511020150 / OBX 2=NM 3=A 5=1 11=F / OBX 2=NM 3=B 5=1 11=F 14=202511020150-0500 / OBX 2=NM 3=C 5=1 11=F 14=202511020200");
    feed.importText(
        "rows.csv",
        "patientId,recordId,revision,type,system,code,validFrom,value\n@a,1,1,lab,L,D,2025-11-02 01:10,1\n@a,2,1,lab,L,E,2025-11-02T06:10:00Z,1\n");

    assertThat(feed.readFacts("@a"))
        .hasSize(5)
        .filteredOn(fact -> fact.toString().contains("repeatedHour"))
        .map(fact -> fact.get("code").asText())
        .containsExactly("A", "D");
  }

  @Test
  void aCorrectionThatAChangedTimeZonePutsBeforeItsOriginalIsFlagged() throws IOException {
    setTimeZone("America/Chicago");
    importRecords(feed, ORIGINAL);
    setTimeZone("America/New_York");
    importRecords(feed, CORRECTION);
    assertThat(feed.readQuarantine()).singleElement().asString().contains("which is the later");

    importRecords(feed, ORIGINAL, CORRECTION);
    assertThat(feed.readFactField("@a", "value")).containsExactly("6.8");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatAfterATimeZoneChangeCorrectsTheTimeAndUndoesNothing(boolean hasReportTime)
      throws IOException {
    String original = hasReportTime ? ORIGINAL : ORIGINAL.replace(" 22=202603010900", "");
    setTimeZone("UTC");
    importRecords(feed, original, CORRECTION);
    setTimeZone("America/Chicago");
    importRecords(feed, original);
    assertThat(feed.readFactField("@a", "value")).containsExactly("6.8");

    importRecords(feed, CORRECTION, original);
    assertThat(feed.readFacts("@a")).singleElement().asString().contains("6.8", "2026-03-01T14:00");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"clinic, 0", "clinic, 1", "claims, 0", "claims, 1"})
  void aHigherVersionIdWithoutATimeReplacesEveryLineOfAClaim(String kind, int firstIndex)
      throws IOException {
    feed.createSource(kind);
    String[] versions = {
      "ExplanationOfBenefit a 'meta':{'versionId':'2','lastUpdated':'2026-03-02T00:00:00Z'},'item':[{'productOrService':{'text':'1'}},{'productOrService':{'text':'2'}}]",
      "ExplanationOfBenefit a 'meta':{'versionId':'3'},'diagnosis':[{'diagnosisCodeableConcept':{'text':'new'}}]"
    };
    for (int repeat = 0; repeat < 2; repeat++) {
      importRecords(feed, versions[firstIndex], versions[1 - firstIndex]);
      assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("new", "drug");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHigherVersionIdWithoutATimeAppliesInAClaimsSource(boolean isReversed) throws IOException {
    feed.createSource("claims");
    List<String> versions =
        List.of(
            "Observation a 'status':'final','valueInteger':4,'issued':'2026-03-02T00:00:00Z','meta':{'versionId':'1'}",
            "Observation a 'status':'corrected','valueInteger':7,'meta':{'versionId':'2'}");
    importRecords(feed, (isReversed ? versions.reversed() : versions).toArray(String[]::new));

    assertThat(feed.readFactField("@a", "value")).containsExactly("7");
  }

  @Test
  void aCancellationThatAChangedTimeZonePutsBeforeItsResultIsFlagged() throws IOException {
    setTimeZone("America/Chicago");
    importRecords(feed, ORIGINAL);
    setTimeZone("America/New_York");
    importRecords(feed, "010930 ORU a OBR 3=1 7=202603010800 22=202603010930 25=X");

    assertThat(feed.readQuarantine()).singleElement().asString().contains("which is the later");
  }

  @Test
  @KnownIssue("K33")
  void aClaimsCorrectionAfterATimeZoneChangeIsAppliedOrFlagged() throws IOException {
    Path mapping =
        feed.writeFile(
            "mapping.yaml",
            "layouts: [{name: claims, patientId: $Member, recordId: $Claim, revisedAt: $Processed, facts: [{type: claim, system: L, code: $Code, validFrom: $Date}]}]");
    for (String zone : List.of("America/Chicago", "America/New_York")) {
      feed.admin.putSource(feed.sourceId, new Source("claims", null, "linked", zone));
      feed.runCommand(
          "import",
          "--enroll",
          "--mapping",
          mapping,
          feed.writeFile(
              "claims.csv",
              "Member,Claim,Date,Processed,Code\n@,1,2026-02-01,2026-03-01 "
                  + (zone.endsWith("Chicago") ? "09:00,first\n" : "09:30,second\n")));
    }

    assertSecondAppliedOrFlagged("@");
  }

  @Test
  @KnownIssue("K33")
  void aListAfterNoKnownAllergyAndATimeZoneChangeIsAppliedOrFlagged() throws IOException {
    setTimeZone("America/Chicago");
    importRecords(feed, "010900 ADT^A08 a AL1 3=NKA");
    setTimeZone("America/New_York");
    importRecords(feed, "010915 ADT^A08 a AL1 3=second");

    assertSecondAppliedOrFlagged("@a");
  }

  @Test
  @KnownIssue("K33")
  void aChangeAfterATimeZoneChangeAndARepeatedOrderIsAppliedOrFlagged() throws IOException {
    String order = "010900 RDE a ORC 1=NW 2=1 / RXE 2=first";
    setTimeZone("America/Chicago");
    importRecords(feed, order);
    setTimeZone("America/New_York");
    importRecords(feed, order, "010915 RDE a ORC 1=XO 2=1 / RXE 2=second");

    assertSecondAppliedOrFlagged("@a");
  }

  private void assertSecondAppliedOrFlagged(String memberId) {
    assertThat(
            feed.readFactField(memberId, "code").contains("second")
                || !feed.readQuarantine().isEmpty())
        .isTrue();
  }
}
