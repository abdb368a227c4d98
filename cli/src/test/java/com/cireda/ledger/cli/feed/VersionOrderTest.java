package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Source;
import java.io.IOException;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPatientsHigherVersionIdWithoutATimeApplies(boolean isReversed) throws IOException {
    List<String> versions =
        List.of(
            "{'resourceType':'Patient','id':'%a','meta':{'versionId':'1'},'deceasedBoolean':true}",
            "{'resourceType':'Patient','id':'%a','meta':{'versionId':'2'}}");
    importRecords(feed, (isReversed ? versions.reversed() : versions).toArray(String[]::new));

    assertThat(feed.readJson("/v1/members/@a").hasNonNull("deceasedAt")).isFalse();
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
}
