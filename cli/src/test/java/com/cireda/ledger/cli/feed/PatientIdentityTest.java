package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.Source;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PatientIdentityTest {
  private static final String JO = "||Doe^Jo||19500102|F";
  private static final String AL = "||Roe^Al||19850304|M";
  private static final String FHIR_PATIENT =
      """
      {"resourceType": "Patient", "id": "@", "name": [{"text": "%s"}], "birthDate": "%s"%s}
      """;
  private static final String FHIR_RESULT =
      """
      {"resourceType": "Observation", "id": "%s", "status": "final", "subject": {"reference": "%sPatient/@"}, "effectiveDateTime": "2026", "code": {"text": "%1$s"}}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private static String createResult(String patient, int value) {
    return createMessage(
        "ORU^R01",
        value,
        "PID|1||%s\rOBR|1||o%d||||20260305\rOBX|1|NM|K||%2$d||||||F".formatted(patient, value));
  }

  private static String createUpdate(int minute, String demographics) {
    return createMessage("ADT^A31", minute, "PID|1||@" + demographics);
  }

  private CommandResult importMessages(String... messages) throws IOException {
    return feed.importText("messages.hl7", String.join("", messages));
  }

  private String readMemberField(String field) {
    return feed.readJson("/v1/members/@").path(field).asText();
  }

  @Test
  void aNumberOfAnotherAuthorityIsAnotherPatientAndIsNeverMergedAsTheFirst() throws IOException {
    importMessages(
            createResult("@^^^A" + JO, 1),
            createResult("@^^^B" + AL, 2),
            createResult("@^^^&1.2&ISO" + JO, 3),
            createResult("@2^^^A" + JO, 4))
        .requireSuccess();
    assertThat(feed.readFactField("@^B", "value")).containsExactly("2");

    assertThat(
            importMessages(
                    createMessage("ADT^A40", 5, "PID|1||@^^^A\rMRG|@2^^^B"),
                    createMessage("ADT^A40", 6, "PID|1||@^^^A\rMRG|@^^^B"))
                .errorOutput())
        .contains("belongs to a patient of another authority", "contradict each other");
    assertThat(feed.readFactField("@", "value")).containsExactly("1", "3");
  }

  @Test
  void aContradictionIsQuarantinedUntilAStewardConfirmsThePerson() throws IOException {
    String other = "@^^^A" + JO.replace("0102", "0201");
    assertThat(importMessages(createResult("@" + JO, 1), createResult(other, 2)).errorOutput())
        .contains("(birth date) contradict");
    assertThat(feed.readFactField("@", "value")).containsExactly("1");
    JsonNode item = feed.readQuarantine().getFirst();
    assertThat(item.at("/patientIds/0").asText()).isEqualTo(feed.sourceId);

    feed.runCommand("quarantine replay", "--confirm-patient", item.get("quarantineId").asText())
        .requireSuccess();
    importMessages(createResult(other, 3)).requireSuccess();
    assertThat(feed.readFactField("@", "value")).containsExactly("1", "2", "3");
    assertThat(readMemberField("birthDate")).isEqualTo("1950-01-02");
  }

  @Test
  void anEqualIdAndBirthDateDoNotLinkAnotherPerson() throws IOException {
    feed.admin.enrollMembers(
        List.of(new Member(feed.sourceId, "Al Roe", "1950-01-02", "male", null, List.of())));
    assertThat(importMessages(createResult("@" + JO, 1)).errorOutput()).contains("do not confirm");
    assertThat(feed.readFacts("@")).isEmpty();
  }

  @Test
  void correctionsApplyWithoutEnrollAndOlderMessagesDoNotUndoThem() throws IOException {
    String older = createResult("@" + JO, 1) + createUpdate(2, JO + "|".repeat(21) + "20260304|Y");
    importMessages(older).requireSuccess();
    assertThat(readMemberField("deceasedAt")).startsWith("2026-03-04");

    String corrections =
        createUpdate(3, JO + "|".repeat(21) + "\"\"|N")
            + createUpdate(4, "||Doe^Jo||19590102|F")
            + createUpdate(5, "||Poe^Jo||19590102|F");
    feed.runCommand("import", feed.writeFile("corrections.hl7", corrections)).requireSuccess();
    importMessages(older).requireSuccess();
    assertThat(Stream.of("name", "birthDate", "deceasedAt").map(this::readMemberField))
        .containsExactly("Jo Poe", "1959-01-02", "");
  }

  @Test
  void aDeathThatAnotherSourceReportsIsDisputedAndNotReversed() throws IOException {
    String otherId = feed.sourceId + "adt";
    var other =
        new PatientClient(
            feed.transport,
            otherId,
            feed.admin.putSource(otherId, new Source("adt", null, "linked", null)));
    feed.admin.enrollMembers(
        List.of(
            new Member(
                feed.sourceId,
                "Jo Doe",
                "1950-01-02",
                "female",
                null,
                List.of(
                    new Identifier(feed.sourceId, feed.sourceId), new Identifier(otherId, "x")))));
    other.registerPatients(
        List.of(
            Json.MAPPER.convertValue(
                Map.of("patientId", "x", "deceasedAt", "2026-03-01"), PatientStatement.class)),
        false,
        false);
    assertThat(importMessages(createUpdate(1, JO + "|".repeat(22) + "N")).errorOutput())
        .contains("stated to be alive");
    assertThat(readMemberField("deceasedAt")).startsWith("2026-03-01");
  }

  @Test
  void aFhirPatientWhoIsAnotherPersonWithholdsItsResourcesInAnyOrder() throws IOException {
    feed.importText(
            "1.ndjson",
            FHIR_PATIENT.formatted("Jo Doe", "1950-01-02", ", \"deceasedBoolean\": true"))
        .requireSuccess();
    assertThat(readMemberField("deceasedAt")).isNotEmpty();
    feed.importText("2.ndjson", FHIR_PATIENT.formatted("Jo Doe", "1959-01-02", ""))
        .requireSuccess();
    assertThat(readMemberField("birthDate") + readMemberField("deceasedAt"))
        .isEqualTo("1959-01-02");

    feed.importText(
        "3.ndjson",
        FHIR_RESULT.formatted("before", "") + FHIR_PATIENT.formatted("Al Roe", "1985", ""));
    feed.importText("4.ndjson", FHIR_RESULT.formatted("later", ""));
    assertThat(feed.readFacts("@")).isEmpty();
    assertThat(feed.readQuarantine()).hasSize(3);
  }

  @Test
  void aReferenceToAnotherServerIsQuarantined() throws IOException {
    String base = "https://other.example/fhir/";
    assertThat(
            feed.importText(
                    "1.ndjson",
                    FHIR_RESULT.formatted("local", "") + FHIR_RESULT.formatted("foreign", base))
                .errorOutput())
        .contains("--fhir-base");
    assertThat(feed.readFactField("@", "code")).containsExactly("local");
    feed.runCommand("quarantine replay", "--fhir-base", base).requireSuccess();
    assertThat(feed.readFacts("@")).hasSize(2);
  }

  @Test
  void membersWithOneMedicareNumberAreListedWhateverTheFormat() throws IOException {
    String header =
        "BENE_ID,BENE_GVN_NAME,BENE_SRNM_NAME,BENE_BIRTH_DT,BENE_SEX_IDENT_CD,MBI_NUM\n";
    feed.importText(
            "1.ndjson",
            FHIR_PATIENT.formatted(
                "Jo Doe",
                "1950-01-02",
                ", \"identifier\": [{\"system\": \"http://hl7.org/fhir/sid/us-mbi\", \"value\": \"1EG4-TE5-MK73\"}]"))
        .requireSuccess();
    importMessages(createResult("@hl7~1EG4TE5MK73^^^CMS^MC" + JO, 1)).requireSuccess();
    assertThat(
            feed.importText(
                    "1.csv",
                    header + "@csv,Jo,Doe,1950-01-02,2,1EG4TE5MK73\n@,Al,Roe,1985-03-04,1,\n")
                .errorOutput())
        .contains("1.csv:3: quarantined: the demographics");
    assertThat(feed.admin.getAllPages("/v1/identity/duplicates", "duplicates"))
        .map(group -> group.findValuesAsText("memberId"))
        .contains(List.of(feed.sourceId, feed.sourceId + "hl7", feed.sourceId + "csv"));
  }
}
