package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which record a row belongs to, and which of its rows is the latest. */
class RecordFilingTest {
  private static final String FILLS_HEADER = "Member,Rx,Processed,Transaction,Days,Quantity\n";
  private static final String MAPPING =
      """
      layouts:
        - name: fills
          patientId: $Member
          recordId: $Rx
          revisedAt: $Processed
          actions: {$Transaction: {B1: original, B3: adjustment, B2: cancellation}}
          facts:
            - {type: medicationDispense, system: RxNorm, code: "860975", validFrom: $Processed, daysSupply: $Days}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private int minute;

  private String createResult(
      String patientId, String order, int day, String value, String status) {
    return createMessage(
        "ORU^R01",
        minute++,
        "PID|1||%s\rOBR|1||%s||||202603%02d0800\rOBX|1|NM|K||%s||||||%s"
            .formatted(patientId, order, day, value, status));
  }

  private void importMessages(String... messages) throws IOException {
    feed.importText("messages.hl7", String.join("", messages)).requireSuccess();
  }

  /** Each row is a patient, a transaction and a days' supply. */
  private CommandResult importFills(String mapping, String... rows) throws IOException {
    String text =
        Stream.of(rows)
            .map(row -> row.replaceFirst(",", ",11,2026-03-05,") + ",60\n")
            .collect(Collectors.joining());
    return feed.runCommand(
        "import",
        "--enroll",
        "--mapping",
        feed.writeFile("mapping.yaml", mapping),
        feed.writeFile("fills.csv", FILLS_HEADER + text));
  }

  private int countRevisions() {
    return feed.readJson("/v1/members/@/facts?history=true").get("facts").size();
  }

  @Test
  void anOrderNumberOfAnotherNamespaceOrSenderIsAnotherRecord() throws IOException {
    importMessages(
        createResult("@", "7^EAST", 1, "22", "F"), createResult("@2", "7^WEST", 1, "88", "F"));
    importMessages(
        createResult("@", "7^NORTH", 2, "23", "F"),
        createResult("@3", "7", 1, "90", "F").replace("|APP|", "|APP|SOUTH"));
    assertThat(feed.readFactField("@2", "value")).containsExactly("88");
    importMessages(
        createMessage("ORU^R01", minute++, "PID|1||@2\rOBR|1||7^WEST" + "|".repeat(22) + "X"),
        createResult("@", "7", 1, "21", "C").replace("|APP|", "|APP|SOUTH2"));
    assertThat(feed.readFactField("@", "value")).containsExactly("21", "23");
    assertThat(feed.readFacts("@2")).isEmpty();
    assertThat(feed.readFactField("@3", "value")).containsExactly("90");
  }

  @Test
  void visitPrescriptionAndResourceIdsOfAnotherIssuerAreOtherRecords() throws IOException {
    for (String issuer : List.of("a", "b")) {
      importMessages(
          createMessage(
              "ADT^A01",
              minute++,
              "PID|1||@%s\rPV1|1|I%s1^^^%1$s".formatted(issuer, "|".repeat(17))),
          createMessage("RDS^O13", minute++, "PID|1||@" + issuer + "\rRXD|1|drug|20260301||||1")
              .replace("|APP|", "|APP|" + issuer));
      feed.importText(
              "bundle.json",
              """
              {"resourceType": "Bundle", "entry": [{"fullUrl": "https://%s.example/Condition/1", "resource": {"resourceType": "Condition", "meta": {"versionId": "%d"}, "subject": {"reference": "Patient/@%1$s"}, "code": {"text": "c"}}}]}
              """
                  .formatted(issuer, minute))
          .requireSuccess();
    }
    assertThat(feed.readFacts("@a")).hasSize(3);
    assertThat(feed.readFacts("@b")).hasSize(3);
  }

  @Test
  void aCorrectionFindsARecordThatWasStoredWithoutItsNamespace() throws IOException {
    importMessages(
        createResult("@", "1", 1, "1", "F"),
        createResult("@", "2", 1, "2", "F"),
        createResult("@", "3", 1, "3", "F"));
    importMessages(
        createResult("@^^^A", "1^EAST", 1, "11", "C"),
        createResult("@2^^^A", "2^EAST", 1, "2", "C"),
        createResult("@2^^^A", "3^WEST", 2, "33", "F"));
    assertThat(feed.readFactField("@", "value")).containsExactly("11", "3");
    assertThat(feed.readFactField("@2", "value")).containsExactly("2", "33");
  }

  @Test
  void aResendWithFurtherCodingsIsNoContradiction() throws IOException {
    String result = createResult("@", "1", 1, "1", "F");
    importMessages(result);
    importMessages(result.replace("|K|", "|K^^^K2|"));
    assertThat(feed.readFacts("@"))
        .singleElement()
        .asString()
        .contains("K2")
        .doesNotContain("contradicted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pharmacy", "claims"})
  void aFillThatIsBilledAgainOnTheDayOfItsReversalStands(String kind) throws IOException {
    feed.createSource(kind);
    String[] rows = {"@,B1,30", "@,B2,30", "@,B1,30", "@2,B1,30"};
    importFills(MAPPING, rows).requireSuccess();
    int revisionCount = countRevisions();
    importFills(MAPPING, rows).requireSuccess();
    assertThat(countRevisions()).isEqualTo(revisionCount);

    importFills(MAPPING, "@2,B2,30").requireSuccess();
    assertThat(feed.readFacts("@2")).isEmpty();
    importFills(MAPPING, "@2,B1,90").requireSuccess();
    assertThat(importFills(MAPPING, "@2,B2,30").exitCode())
        .as("a second reversal, or a resend")
        .isEqualTo(1);
    assertThat(feed.readFactField("@2", "daysSupply")).containsExactly("90");
    assertThat(feed.readFactField("@", "daysSupply")).containsExactly("30");

    importFills(MAPPING, "@3,B2,30").requireSuccess();
    assertThat(importFills(MAPPING, "@3,B1,30").exitCode())
        .as("the original, or a new bill")
        .isEqualTo(1);
    assertThat(feed.readFacts("@3")).as("a reversal that precedes its original").isEmpty();
  }

  @Test
  void aCorrectedMappingReplacesItsFactsOnceItsVersionIsRaised() throws IOException {
    importFills(MAPPING.replace("$Days", "$Quantity"), "@,B1,30").requireSuccess();
    assertThat(importFills(MAPPING, "@,B1,30").errorOutput()).contains("version: 2");
    importFills("version: 2\n" + MAPPING, "@,B1,30").requireSuccess();
    assertThat(feed.readFactField("@", "daysSupply")).containsExactly("30");
  }

  @Test
  void anUndatedOrderResumesAfterAHoldButNotAfterAStop() throws IOException {
    String order =
        """
        {"resourceType": "MedicationRequest", "id": "o", "status": "STATUS", "subject": {"reference": "Patient/@"}, "authoredOn": "2026", "medicationCodeableConcept": {"text": "drug"}}
        """;
    List<String> negated = new ArrayList<>();
    for (String status :
        List.of("active", "on-hold", "active", "on-hold", "active", "stopped", "active")) {
      feed.importText("order.ndjson", order.replace("STATUS", status)).requireSuccess();
      negated.addAll(feed.readFactField("@", "negated"));
    }
    assertThat(negated).containsExactly("", "true", "", "true", "", "true", "true");
  }

  @Test
  void aResourceThatIsRecreatedAfterAnUndatedDeletionStands() throws IOException {
    String result =
        """
        {"resourceType": "Observation", "id": "r", "meta": {"lastUpdated": "2026-03-0%dT00:00:00Z"}, "status": "final", "subject": {"reference": "Patient/@"}, "effectiveDateTime": "2026", "code": {"text": "a"}, "component": [{"code": {"text": "b"}}]}
        """;
    String deletion =
        """
        {"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": "Observation/r"}}]}
        """;
    feed.importText("1.ndjson", result.formatted(1)).requireSuccess();
    feed.importText("2.ndjson", deletion).requireSuccess();
    assertThat(feed.readFacts("@")).isEmpty();
    feed.importText("3.ndjson", result.formatted(2)).requireSuccess();
    feed.importText("all.ndjson", result.formatted(1) + deletion + result.formatted(2))
        .requireSuccess();
    assertThat(feed.readFactField("@", "code")).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void noKnownAllergyReplacesOnlyTheEarlierList() throws IOException {
    String list = "PID|1||@\rAL1|1||%s";
    importMessages(
        createMessage("ADT^A31", 1, list.formatted("a\rAL1|2||b")),
        createMessage("ADT^A31", 3, list.formatted("b")));
    importMessages(createMessage("ADT^A31", 2, list.formatted("716186003^No known allergy^SCT")));
    assertThat(feed.readFactField("@", "code")).containsExactly("b");
    importMessages(createMessage("ADT^A31", 4, list.formatted("a")));
    assertThat(feed.readFactField("@", "code")).containsExactly("a", "b");
  }
}
