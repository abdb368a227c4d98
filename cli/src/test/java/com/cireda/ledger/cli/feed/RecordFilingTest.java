package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.load.ReadOptions;
import com.cireda.ledger.feeds.load.SourceSession;
import com.cireda.ledger.feeds.load.TextLoader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
  private static final String MOVED_FILL = "@,11,2026-03-03,B1,10,60\n@2,11,2026-03-04,B3,20,60\n";
  private static final String MOVED_FILL_CANCELLATION = "@2,11,2026-03-05,B2,20,60\n";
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
    assertThat(feed.readFactField("@3", "daysSupply")).containsExactly("30");
  }

  @Test
  void aFillIsCancelledInTheBatchThatMovesIt() throws IOException {
    feed.createSource("pharmacy");
    importDatedFills(MOVED_FILL + MOVED_FILL_CANCELLATION);

    assertThat(feed.readFacts("@")).isEmpty();
    assertThat(feed.readFacts("@2")).isEmpty();
  }

  @Test
  void aRepeatAppliesACancellationThatAnEarlierReleaseMisfiled() throws IOException {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("pharmacy"));
    importDatedFills(MOVED_FILL);
    String patientId = feed.sourceId + "2";
    // Release 0.2.0 stored the cancellation under this qualified id.
    client.sendBatch(
        ObservationBatch.of(
            List.of(Observation.ofRetraction(patientId, patientId + "^11", 1)), null));
    importDatedFills(MOVED_FILL + MOVED_FILL_CANCELLATION);

    assertThat(feed.readFacts("@2")).isEmpty();
  }

  private void importDatedFills(String rows) throws IOException {
    feed.runCommand(
            "import",
            "--enroll",
            "--mapping",
            feed.writeFile("mapping.yaml", MAPPING),
            feed.writeFile("fills.csv", FILLS_HEADER + rows))
        .requireSuccess();
  }

  @Test
  void aCorrectedMappingReplacesItsFactsOnceItsVersionIsRaised() throws IOException {
    importFills(MAPPING.replace("$Days", "$Quantity"), "@,B1,30").requireSuccess();
    assertThat(importFills(MAPPING, "@,B1,30").errorOutput()).contains("version: 2");
    importFills("version: 2\n" + MAPPING, "@,B1,30").requireSuccess();
    assertThat(feed.readFactField("@", "daysSupply")).containsExactly("30");
  }

  @Test
  void anUndatedOrderResumesAfterAHoldAndIsDisputedAfterAStop() throws IOException {
    String order =
        """
        {"resourceType": "MedicationRequest", "id": "o", "status": "STATUS", "subject": {"reference": "Patient/@"}, "authoredOn": "2026", "medicationCodeableConcept": {"text": "drug"}}
        """;
    List<String> negated = new ArrayList<>();
    for (String status : List.of("active", "on-hold", "active", "on-hold", "active", "stopped")) {
      feed.importText("order.ndjson", order.replace("STATUS", status)).requireSuccess();
      negated.addAll(feed.readFactField("@", "negated"));
    }
    assertThat(negated).containsExactly("", "true", "", "true", "", "true");

    assertThat(feed.importText("order.ndjson", order.replace("STATUS", "active")).exitCode())
        .isOne();
    assertThat(feed.readFactField("@", "negated")).containsExactlyInAnyOrder("", "true");
    assertThat(feed.readQuarantine()).hasSize(1);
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
    importMessages(createMessage("ADT^A31", 1, list.formatted("a\rAL1|2||b")));
    feed.importText("later.hl7", createMessage("ADT^A31", 3, list.formatted("b")));
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("missing from a later list");
    importMessages(createMessage("ADT^A31", 2, list.formatted("716186003^No known allergy^SCT")));
    assertThat(feed.readFactField("@", "code")).containsExactly("b");
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(
            feed.importText("last.hl7", createMessage("ADT^A31", 4, list.formatted("a")))
                .exitCode())
        .isEqualTo(1);
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("//b' is missing from a later list");
    assertThat(feed.readFactField("@", "code")).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pharmacy", "claims"})
  void aSecondRebillStandsAlsoWithoutARevisionTime(String kind) throws IOException {
    feed.createSource(kind);
    for (String patientId : List.of("@", "@2")) {
      String mapping =
          patientId.equals("@") ? MAPPING : MAPPING.replace("revisedAt: $Processed", "");
      importFills(mapping, patientId + ",B1,30").requireSuccess();
      importFills(mapping, patientId + ",B2,30", patientId + ",B1,3").requireSuccess();
      importFills(mapping, patientId + ",B2,3", patientId + ",B1,30").requireSuccess();

      assertThat(feed.readFactField(patientId, "daysSupply")).containsExactly("30");
    }
  }

  @Test
  void aRecordOfSeveralLinesThatFollowsItsCancellationInAnotherFileIsQuarantined()
      throws IOException {
    String mapping = MAPPING.replace("recordId: $Rx", "recordId: $Rx\n    lineId: $Days");
    importFills(mapping, "@,B1,30", "@,B2,30").requireSuccess();
    importFills(mapping, "@,B1,90");

    assertThat(feed.readQuarantine()).singleElement().asString().contains("follows a cancellation");
  }

  @Test
  void aCorrectedClaimLeavesItsFirstPatientUnlessTheIdIsANumberWithinEachPatient()
      throws IOException {
    feed.createSource("claims");
    feed.importText(
            "claims.csv",
            """
            patientId,recordId,revision,type,system,code,validFrom
            @a,1,1,claim,CPT,99213,2026-03-01
            @c,1,1,claim,CPT,99214,2026-03-02
            @b,1,2,claim,CPT,99213,2026-03-01
            """)
        .requireSuccess();
    for (String version : List.of("b 'meta':{'versionId':'2'}", "a 'meta':{'versionId':'1'}")) {
      feed.importText(
              "claim.ndjson",
              RecordHistoryCase.formatRecord("ExplanationOfBenefit " + version, "@"))
          .requireSuccess();
    }

    assertThat(feed.readFactField("@a", "code")).containsExactly("99213");
    assertThat(feed.readFactField("@b", "code")).containsExactly("99213", "drug");
  }

  @Test
  void aLineThatAClaimDropsIsWithdrawnAlthoughAnotherServerUsesItsId() throws IOException {
    for (String version :
        List.of(
            "a 'meta':{'versionId':'1'}",
            "b 'meta':{'versionId':'1'}",
            "b 'meta':{'versionId':'2'},'item':null")) {
      feed.importText(
              "claim.json",
              """
              {"resourceType": "Bundle", "entry": [{"fullUrl": "https://%s.example/ExplanationOfBenefit/@", "resource": %s}]}
              """
                  .formatted(
                      version.charAt(0),
                      RecordHistoryCase.formatRecord("ExplanationOfBenefit " + version, "@")))
          .requireSuccess();
    }

    assertThat(feed.readFacts("@a")).hasSize(1);
    assertThat(feed.readFacts("@b")).isEmpty();
  }

  @Test
  void onlyACorrectionTakesARecordWithoutANamespaceFromItsPatient() throws IOException {
    importMessages(createResult("@", "1", 1, "6.8", "F"), createResult("@", "2", 1, "24", "F"));
    importMessages(
        createResult("@2", "1^WEST", 1, "4.1", "F"), createResult("@2", "2^EAST", 2, "24", "C"));

    assertThat(feed.readFactField("@", "value")).containsExactly("6.8");
    assertThat(feed.readFactField("@2", "value")).containsExactly("4.1", "24");
  }

  @Test
  void aMergeAloneWithdrawsNoRecordSilently() throws IOException {
    importMessages(
        createResult("@", "1", 1, "24", "F").replace("|APP|", "|APP|EAST"),
        createResult("@", "2", 1, "25", "F"),
        createResult("@2", "3", 1, "26", "F"),
        createMessage("ADT^A24", minute++, "PID|1||@\rPID|2||@2"));
    importMessages(createResult("@2", "1", 1, "90", "F").replace("|APP|", "|APP|WEST"));
    feed.importText("wrong.hl7", createResult("@2", "2", 1, "25", "W"));

    assertThat(feed.readFactField("@", "value")).containsExactlyInAnyOrder("24", "25", "26", "90");
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("another id of this member");
  }

  @Test
  void aCorrectionInARepeatedHourThatSeemsToPrecedeItsOriginalIsQuarantined() throws IOException {
    feed.admin.putSource(feed.sourceId, new Source("lab", null, "linked", "America/Chicago"));
    String message =
        "MSH|^~\\&|||||20251102%s||ORU|1|P\rPID|1||@\rOBR|1||1||||20251101|||||||||||||||20251102%1$s\rOBX|1|NM|K||%s||||||%s\r";
    feed.importText(
        "results.hl7",
        message.formatted("0150", "4.2", "F") + message.formatted("0110", "6.8", "C"));

    assertThat(feed.readQuarantine()).singleElement().asString().contains("which is the later");
  }

  @Test
  void aTiedPrefixRetractionDoesNotTakeTheRevisionOfAnUnrelatedRow() throws IOException {
    new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"))
        .sendBatch(
            ObservationBatch.of(
                List.of(
                    Observation.ofRetraction(feed.sourceId, "other", 500),
                    Observation.builder(feed.sourceId, "panel/", 1)
                        .status("retracted")
                        .prefix()
                        .tie(new Observation.Tie(0, 100, "newContent"))
                        .build()),
                null));
    feed.importText(
            "result.csv",
            "patientId,recordId,revision,type,system,code,validFrom\n@,panel/1,1,lab,L,K,2026\n")
        .requireSuccess();

    assertThat(feed.readFacts("@")).hasSize(1);
  }

  @Test
  void aResultWithAWhollyDifferentNameIsQuarantined() throws IOException {
    importMessages(
        createResult("@||Marsh^Odile||19480304|F", "1", 1, "6.8", "F"),
        createResult("@||Quill^Odile||19480304|F", "2", 2, "6.9", "F"));
    feed.importText(
        "other.hl7", createResult("@||Tarrow^Henrietta||19480304|F", "3", 3, "4.1", "F"));

    assertThat(feed.readFactField("@", "value")).containsExactly("6.8", "6.9");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @Test
  void aFrameThatTheClusterQuarantinesHasACause() throws IOException {
    var loader =
        new TextLoader(
            SourceSession.open(feed.transport, feed.sourceId, feed.createSource("lab"), null),
            new ReadOptions(null, Mapping.readBuiltIn(), null, null, false, false));

    assertThat(
            Stream.of("F", "D", "F")
                .map(status -> createResult(feed.sourceId, "1", 1, "6.8", status))
                .flatMap(message -> Stream.of(message, message))
                .map(message ->
                    loader.commitFrame(message.getBytes(StandardCharsets.UTF_8), _ -> {}).size()))
        .containsExactly(0, 0, 0, 0, 1, 1);
  }

  @Test
  void anEqualFillOfAnotherPatientWithdrawsNothing() throws IOException {
    feed.createSource("claims");
    feed.importText(
        "fills.csv",
        "patientId,recordId,revision,type,system,code,validFrom\n@a,1,1,medicationDispense,L,D,2026\n@b,1,2,medicationDispense,L,D,2026\n");

    assertThat(feed.readFacts("@a")).hasSize(1);
    assertThat(feed.readQuarantine()).singleElement().asString().contains("two patients");
  }

  @Test
  void anAllergyIdOfAnotherFacilityIsAnotherAllergy() throws IOException {
    importMessages(
        createMessage("ADT^A60", 1, "PID|1||@\rIAM|1||pen|||A|1").replace("|APP|", "|APP|EAST"),
        createMessage("ADT^A60", 2, "PID|1||@\rIAM|1||asp|||U|1").replace("|APP|", "|APP|WEST"));

    assertThat(feed.readFactField("@", "code")).containsExactly("pen", "asp");
  }
}
