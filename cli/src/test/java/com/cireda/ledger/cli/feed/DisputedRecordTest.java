package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that are saved, but flag their patients because they may be wrong. */
class DisputedRecordTest {
  private static final String HEADER = "patientId,recordId,revision,type,system,code,validFrom\n";
  private static final String CLAIMS_MAPPING =
      """
      layouts:
        - name: claims
          patientId: $Member
          recordId: $Claim
          revisedAt: $Processed
          actions: {$Action: {O: original, A: adjustment}}
          facts:
            - {type: claim, system: CPT, code: T2042, validFrom: "2026-03-01"}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private void assertBothFlagged() {
    assertThat(feed.readQuarantine())
        .singleElement()
        .satisfies(item ->
            assertThat(item.get("patientIds"))
                .map(id -> id.asText())
                .containsExactlyInAnyOrder(feed.sourceId + "a", feed.sourceId + "b"));
  }

  private void importClaims(String rows) throws IOException {
    feed.runCommand(
        "import",
        "--enroll",
        "--mapping",
        feed.writeFile("mapping.yaml", CLAIMS_MAPPING),
        feed.writeFile("claims.csv", "Member,Claim,Processed,Action\n" + rows));
  }

  @Test
  void oneRevisionForTwoPatientsIsFlaggedUntilAHigherOneArrives() throws IOException {
    feed.importText("rows.csv", HEADER + "@a,1,1,lab,L,K,2026\n@b,1,1,lab,L,K,2026\n");
    assertBothFlagged();

    feed.importText("correction.csv", HEADER + "@b,1,2,lab,L,K,2026\n");
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readFacts("@a")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"12", "21", "012", "021", "201"})
  void equalServicesOfTwoPatientsStayAndAreFlagged(String order) throws IOException {
    feed.createSource("claims");
    List<String> rows =
        List.of(
            "@a,1,1,claim,CPT,T2042,2026-03-01\n",
            "@a,1,2,claim,CPT,T2042,2026-03-02\n",
            "@b,1,3,claim,CPT,T2042,2026-03-02\n");
    for (int index = 0; index < order.length(); index++) {
      feed.importText("claims.csv", HEADER + rows.get(order.charAt(index) - '0'));
    }

    assertThat(feed.readFacts("@a")).hasSize(1);
    assertThat(feed.readFacts("@b")).hasSize(1);
    assertBothFlagged();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'outcome':'complete'", "'meta':{'lastUpdated':'2026-03-03T00:00:00Z'}"})
  void equalResourcesOfUnknownServersStayAndAreFlagged(String elements) throws IOException {
    feed.createSource("claims");
    importRecords(
        feed, "ExplanationOfBenefit a 'outcome':'complete'", "ExplanationOfBenefit b " + elements);

    assertThat(feed.readFacts("@a")).hasSize(1);
    assertBothFlagged();
  }

  @Test
  void aHigherRevisionClosesTheDisputeAfterARetraction() throws IOException {
    for (String row :
        List.of("active,@a,1,1", "active,@b,1,1", "retracted,@a,1,2", "active,@b,1,3")) {
      feed.importText("rows.csv", "status," + HEADER + row + ",lab,L,K,2026\n");
    }

    assertThat(feed.readFacts("@b")).hasSize(1);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void oneRevisionForTwoLinkedPatientsIsFlaggedAfterTheirUnlink() throws IOException {
    importRecords(feed, "04 ADT^A24 a PID 3=%b");
    feed.importText("rows.csv", HEADER + "@a,1,1,lab,L,K,2026\n@b,1,1,lab,L,K,2026\n");
    importRecords(feed, "05 ADT^A37 a PID 3=%b");

    assertBothFlagged();
  }

  @Test
  void aClaimWithADeniedLineIsDisputed() throws IOException {
    feed.createSource("claims");
    String claim =
        "ExplanationOfBenefit %s 'meta':{'lastUpdated':'2026-03-0%dT00:00:00Z'},'item':[{'productOrService':{'text':'paid'}},{'productOrService':{'text':'denied'},'adjudication':[{'category':{'coding':[{'code':'rejectreason'}]}}]}]";
    importRecords(feed, claim.formatted("a", 2), claim.formatted("b", 3));

    assertBothFlagged();
  }

  @Test
  void aRedeliveredSupersededClaimDoesNotReopenItsDispute() throws IOException {
    feed.createSource("claims");
    String header = "status," + HEADER;
    String equalClaim = "active,@b,1,2,claim,CPT,T2042,2026-03-01\n";
    feed.importText("a.csv", header + "active,@a,1,1,claim,CPT,T2042,2026-03-01\n" + equalClaim);
    assertThat(feed.readQuarantine()).hasSize(1);
    feed.importText("b.csv", header + "retracted,@b,1,3,claim,CPT,T2042,2026-03-01\n");
    feed.importText("c.csv", header + "active,@b,1,4,claim,CPT,99213,2026-03-05\n");
    assertThat(feed.readQuarantine()).isEmpty();

    feed.importText("d.csv", header + equalClaim);

    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aClaimThatReturnsAfterItsRetractionIsDisputedAgain() throws IOException {
    feed.createSource("claims");
    for (String row :
        List.of("active,@a,1,1", "active,@b,1,2", "retracted,@a,1,3", "active,@a,1,4")) {
      feed.importText("claims.csv", "status," + HEADER + row + ",claim,CPT,T2042,2026-03-01\n");
    }

    assertBothFlagged();
  }

  @Test
  void postedClaimsWithOneIdAreUnrelated() throws IOException {
    feed.createSource("claims");
    importRecords(
        feed,
        "POST-ExplanationOfBenefit a 'meta':{'versionId':'1'}",
        "POST-ExplanationOfBenefit b 'meta':{'versionId':'2'}");

    assertThat(feed.readFacts("@a")).hasSize(1);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void anOriginalDoesNotWithdrawAnotherPatientsAdjustedClaim() throws IOException {
    feed.createSource("claims");
    importClaims("@a,1,2026-03-02,A\n@b,1,2026-03-03,O\n");

    assertThat(feed.readFacts("@a")).hasSize(1);
    assertBothFlagged();
  }

  @Test
  void anAdjustmentMovesAClaimUntilItsOwnOriginalArrives() throws IOException {
    feed.createSource("claims");
    importClaims("@a,1,2026-03-02,O\n@b,1,2026-03-05,A\n");
    importClaims("@b,1,2026-03-05,A\n@a,1,2026-03-02,O\n");
    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readQuarantine()).isEmpty();

    importClaims("@b,1,2026-03-03,O\n");
    assertBothFlagged();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2099-03-01", "1900-01-01", "1970-01-01T00:00:00Z"})
  void aResultWithAnImpossibleDateIsFlaggedOverHttp(String validFrom) {
    new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"))
        .sendBatch(
            ObservationBatch.of(
                List.of(
                    Observation.builder(feed.sourceId, "1", 1)
                        .type("lab")
                        .code("L", "K")
                        .validFrom(validFrom)
                        .build()),
                null));

    assertThat(feed.readQuarantine()).singleElement().asString().contains("the right date");
  }

  private static Stream<Arguments> listEqualRecords() {
    String visit = "PV1 2=I 19=1 44=20260301";
    String result = "OBR 3=1 7=20260301 / OBX 2=NM 3=K 5=6.8 11=F";
    String order = "2=1 / RXE 2=met / TQ1 7=20260301";
    return Stream.of(
        Arguments.of("02 ADT^A01 a " + visit, "03 ADT^A08 b " + visit),
        Arguments.of("02 ADT^A01 a " + visit, "03 ADT^A06 b " + visit),
        Arguments.of("03 ADT^A08 b " + visit, "02 ADT^A01 a " + visit),
        Arguments.of("02 RDE a ORC 1=NW " + order, "03 RDE b ORC 1=XO " + order),
        Arguments.of("02 ORU a " + result, "03 ORU b " + result),
        Arguments.of("03 ORU b " + result, "02 ORU a " + result));
  }

  @ParameterizedTest
  @MethodSource("listEqualRecords")
  @CsvSource(
      "02 ORU a OBR 3=1 7=20260301 / OBX 2=NM 3=K 5=7 11=C, 03 ORU b OBR 3=1 7=20260301 / OBX 2=NM 3=K 5=7 11=F")
  void anEqualRecordOfAnotherPatientIsDisputed(String first, String second) throws IOException {
    importRecords(feed, first, second);

    assertThat(feed.readFacts("@a")).hasSize(1);
    assertThat(feed.readFacts("@b")).hasSize(1);
    assertBothFlagged();
  }

  @ParameterizedTest
  @MethodSource("listEqualRecords")
  void anEqualRecordOfAMergedPatientOpensNoItem(String first, String second) throws IOException {
    importRecords(feed, "01 ADT^A28 a EVN 1=A28", "01 ADT^A28 b EVN 1=A28");
    importRecords(feed, first, "021200 ADT^A40 b MRG 1=%a", second);

    assertThat(feed.readFacts("@b")).hasSize(1);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"012", "021"})
  void aResultThatIsWithdrawnAndSentForAnotherPatientLeavesNoItem(String order) throws IOException {
    String result = " OBR 3=1 7=20260301 / OBX 2=NM 3=K 5=6.8 11=";
    List<String> messages =
        List.of("02 ORU a" + result + "F", "03 ORU a" + result + "W", "04 ORU b" + result + "F");
    importRecords(
        feed, order.chars().mapToObj(digit -> messages.get(digit - '0')).toArray(String[]::new));

    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readFacts("@b")).hasSize(1);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aRedeliveryDuringAMergeKeepsEachPatientsResult() throws IOException {
    String[] results = {
      "02 ORU a OBR 3=1 7=20260301 / OBX 2=NM 3=K 5=20 11=F",
      "03 ORU b OBR 3=1 7=20260301 / OBX 2=NM 3=K 5=80 11=F"
    };
    importRecords(feed, results);
    importRecords(feed, "04 ADT^A24 a PID 3=%b");
    importRecords(feed, results);
    importRecords(feed, "05 ADT^A37 a PID 3=%b");

    assertThat(feed.readFactField("@a", "value")).containsExactly("20");
    assertThat(feed.readFactField("@b", "value")).containsExactly("80");
  }

  @Test
  void aSecondAuthorityThatConfirmsAnUnverifiedNumberNeedsASteward() throws IOException {
    String result =
        "03 ORU a^^^EAST||Marsh^Odile||19480304|F OBR 3=2 7=20260301 / OBX 2=NM 3=K 5=6.8 11=F";
    importRecords(
        feed,
        "01 ADT^A31 a||Marsh^Odile||19480304|F EVN 1=A31",
        "02 ORU a^^^WEST OBR 3=1 7=20260302 / OBX 2=NM 3=K 5=4.1 11=F",
        result);
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("authority 'WEST'", "lab");

    feed.runCommand(
            "quarantine replay",
            "--confirm-patient",
            feed.readQuarantine().getFirst().get("quarantineId").asText())
        .requireSuccess();
    importRecords(feed, result.replace("3=2", "3=3"));
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readFacts("@a")).hasSize(3);
  }

  @Test
  void aSecondIdentifierFindsItsMemberOrFlagsIt() throws IOException {
    String result = "02 ORU %s||19480304|F OBR 3=%d 7=20260301 / OBX 2=NM 3=K 5=%2$d 11=F";
    importRecords(
        feed,
        "01 ADT^A31 a||Marsh^Odile||19480304|F EVN 1=A31",
        result.formatted("x~%a^^^PLAN^MB||Marsh^Odile", 1),
        result.formatted("y~%a||Marsh^Odie", 2));
    assertThat(feed.readFactField("@a", "value")).containsExactly("1");
    assertThat(feed.readQuarantine())
        .map(item -> item.at("/patientIds/0").asText())
        .containsExactly(feed.sourceId + "a");

    feed.runCommand(
            "quarantine replay",
            "--confirm-patient",
            feed.readQuarantine().getFirst().get("quarantineId").asText())
        .requireSuccess();
    assertThat(feed.readFactField("@a", "value")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ARB", "ABR"})
  void aClaimThatWasRetractedForItsFirstPatientIsNotDisputed(String order) throws IOException {
    feed.createSource("claims");
    Map<Character, String> rows =
        Map.of('A', "active,@a,1,1", 'R', "retracted,@a,1,2", 'B', "active,@b,1,3");
    for (int index = 0; index < order.length(); index++) {
      feed.importText(
          "claims.csv",
          "status," + HEADER + rows.get(order.charAt(index)) + ",claim,CPT,T2042,2026-03-01\n");
    }

    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readFacts("@b")).hasSize(1);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aRetractionDecidesOneRevisionForTwoPatients() throws IOException {
    feed.importText("rows.csv", HEADER + "@a,1,1,lab,L,K,2026\n@b,1,1,lab,L,K,2026\n");
    feed.importText("retraction.csv", "status," + HEADER + "retracted,@a,1,2,lab,L,K,2026\n");

    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readFacts("@b")).isEmpty();
    assertThat(feed.readQuarantine()).isEmpty();
  }
}
