package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A replayed FHIR resource does not override a version that only its later arrival orders. */
class ReplayOrderTest {
  private static final String PATIENT =
      """
      {"resourceType": "Patient", "id": "@", "name": [{"family": "Lee"}], "birthDate": "1958-03-04", %s}
      """;
  private static final String ORDER =
      """
      {"resourceType": "MedicationRequest", "id": "1", "intent": "order", "status": "%s", \
      "authoredOn": "2026-03-05", "subject": {"reference": "Patient/@"}, "medicationCodeableConcept": \
      {"coding": [{"system": "http://www.nlm.nih.gov/research/umls/rxnorm", "code": "860975"}]}}
      """;
  private static final String RESULT =
      """
      {"resourceType": "Observation", "id": "1", "meta": {"lastUpdated": "2026-03-0%dT00:00:00Z"}, \
      "status": "final", "code": {"coding": [{"system": "http://loinc.org", "code": "33914-3"}]}, \
      "subject": {"reference": "Patient/@"}, "effectiveDateTime": "2026-03-05", "valueQuantity": {"value": %1$d}}
      """;
  private static final String DELETION =
      """
      {"resourceType": "Bundle", "type": "transaction", "entry": [{"request": {"method": "DELETE", "url": "Observation/1"}}]}
      """;
  private static final String CLAIM =
      """
      {"resourceType": "Claim", "id": "1", "status": "%s", "use": "claim", "patient": {"reference": "Patient/@"}, \
      "billablePeriod": {"start": "2026-03-05"}, "diagnosis": [{"sequence": 1, "diagnosisCodeableConcept": \
      {"coding": [{"system": "http://hl7.org/fhir/sid/icd-10-cm", "code": "E11.9"}]}}]}
      """;
  private static final String DECEASED = PATIENT.formatted("\"deceasedDateTime\": \"2026-03-05\"");
  private static final String ALIVE = PATIENT.formatted("\"deceasedBoolean\": false");

  @RegisterExtension final FeedFixture feed = new FeedFixture();
  private int fileCount;

  @Test
  void aDeletedResultIsNotRevived() throws IOException {
    importValid(ALIVE);
    importInvalid(RESULT.formatted(6));
    importValid(DELETION);
    assertThat(replayItem(RESULT.formatted(6)).output()).contains("still open");
    assertThat(feed.readFacts("@")).isEmpty();
  }

  @Test
  void anUndatedStopDoesNotEndTheOrderThatFollowedIt() throws IOException {
    importInvalid(ORDER.formatted("stopped"));
    importValid(ORDER.formatted("active"));
    var expected = feed.readFacts("@");
    assertThat(replayItem(ORDER.formatted("stopped")).output()).contains("still open");
    assertThat(feed.readFacts("@")).hasSize(1).isEqualTo(expected);
  }

  @Test
  void aReversedDeathIsNotSetAgain() throws IOException {
    importValid(ALIVE);
    importInvalid(DECEASED);
    importValid(ALIVE);
    assertThat(replayItem(DECEASED).output()).contains("still open");
    assertThat(feed.readJson("/v1/members/@").hasNonNull("deceasedAt")).isFalse();
  }

  @Test
  void theLatestUndatedVersionIsReplayed() throws IOException {
    importValid(ORDER.formatted("active"));
    importInvalid(ORDER.formatted("entered-in-error"));
    replayItem(ORDER.formatted("entered-in-error")).requireSuccess();
    assertThat(feed.readFacts("@")).isEmpty();
  }

  @Test
  void datedVersionsAreReplayedInAnyOrder() throws IOException {
    importInvalid(RESULT.formatted(7));
    importValid(RESULT.formatted(6));
    importInvalid(RESULT.formatted(7));
    replayItem(RESULT.formatted(7)).requireSuccess();
    assertThat(feed.readFactField("@", "value")).containsExactly("7");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aSecondEqualHoldGetsItsOwnItem() throws IOException {
    importInvalid(ORDER.formatted("on-hold"));
    importInvalid(ORDER.formatted("active"));
    importInvalid(ORDER.formatted("on-hold"));
    assertThat(feed.readQuarantine()).hasSize(3);
  }

  @Test
  void anItemOfAnEarlierReleaseDoesNotEndTheOrderThatFollowedIt() throws IOException {
    sendUnrecordedItem("clinic");
    importValid(ORDER.formatted("active"));
    var expected = feed.readFacts("@");
    replayItem(ORDER.formatted("stopped"));
    assertThat(feed.readFacts("@")).isEqualTo(expected);
  }

  @Test
  void anItemDoesNotOverrideALaterOneThatWasReplayedFirst() throws IOException {
    importInvalid(ORDER.formatted("stopped"));
    feed.importText(
        "later.ndjson",
        ORDER.formatted("active").replace("Patient/", "https://ehr.example/Patient/"));
    assertThat(
            feed.runCommand("quarantine replay", "--enroll", "--fhir-base=https://ehr.example")
                .output())
        .contains("  loaded");
    var expected = feed.readFacts("@");
    assertThat(replayItem(ORDER.formatted("stopped")).output()).contains("another version");
    assertThat(feed.readFacts("@")).isEqualTo(expected);
  }

  @Test
  void aLineWithASyntaxErrorDoesNotEndTheOrderThatFollowedIt() throws IOException {
    feed.importText(
        "a.ndjson", ALIVE + ORDER.formatted("stopped").replace("\"order\",", "\"order\""));
    importValid(ORDER.formatted("active"));
    var expected = feed.readFacts("@");
    replayItem(ORDER.formatted("stopped"));
    assertThat(feed.readFacts("@")).isEqualTo(expected);
  }

  static Stream<Arguments> listUnorderedVersions() {
    return Stream.of(
        Arguments.of("clinic", DELETION, RESULT.formatted(7)),
        Arguments.of("clinic", RESULT.formatted(6) + DELETION, RESULT.formatted(7)),
        Arguments.of("clinic", RESULT.formatted(6), DELETION),
        Arguments.of("clinic", ALIVE, DECEASED),
        Arguments.of(
            "clinic", ORDER.formatted("active").replace("@", "@b"), ORDER.formatted("stopped")),
        Arguments.of(
            "clinic",
            formatBundle("east", RESULT.formatted(6).replace("@", "@b"))
                + formatBundle("west", RESULT.formatted(6).replaceFirst("\"meta\": \\{.*?},", "")),
            formatBundle("west", RESULT.formatted(7))),
        Arguments.of("claims", CLAIM.formatted("active"), CLAIM.formatted("cancelled")));
  }

  @ParameterizedTest
  @MethodSource("listUnorderedVersions")
  void anUnrecordedItemDoesNotOverrideAnUnorderedVersion(
      String kind, String stored, String replayed) throws IOException {
    sendUnrecordedItem(kind);
    importValid(stored);
    assertThat(replayItem(replayed).output()).contains("another version");
  }

  static Stream<Arguments> listOrderedVersions() {
    UnaryOperator<String> addCounter =
        resource -> resource.replace("\"id\":", "\"meta\": {\"versionId\": \"%d\"}, \"id\":");
    return Stream.of(
        Arguments.of(ALIVE, ORDER.formatted("stopped")),
        Arguments.of(ORDER.formatted("active"), DECEASED),
        Arguments.of(
            ORDER.formatted("active").replace("\"1\"", "\"12\""), ORDER.formatted("stopped")),
        Arguments.of(RESULT.formatted(6), RESULT.formatted(7)),
        Arguments.of(addCounter.apply(ALIVE).formatted(1), addCounter.apply(DECEASED).formatted(2)),
        Arguments.of(
            addCounter.apply(ORDER.formatted("active")).formatted(1),
            addCounter.apply(ORDER.formatted("stopped")).formatted(2)));
  }

  @ParameterizedTest
  @MethodSource("listOrderedVersions")
  void anUnrecordedItemIsReplayedIfNoUnorderedVersionIsStored(String stored, String replayed)
      throws IOException {
    sendUnrecordedItem("clinic");
    importValid(stored);
    replayItem(replayed).requireSuccess();
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void anItemDoesNotOverrideAnUnrecordedOneThatWasReplayedFirst() throws IOException {
    importInvalid(ORDER.formatted("stopped"));
    feed.importText("later.ndjson", "{\n");
    feed.runCommand(
            "quarantine replay",
            "--enroll",
            "--file",
            feed.writeFile("later.json", ORDER.formatted("active")),
            feed.readQuarantine().stream()
                .filter(item -> item.required("file").asText().endsWith("later.ndjson"))
                .findAny()
                .orElseThrow()
                .required("quarantineId")
                .asText())
        .requireSuccess();
    assertThat(replayItem(ORDER.formatted("stopped")).output()).contains("another version");
  }

  private static String formatBundle(String server, String result) {
    return "{\"resourceType\": \"Bundle\", \"entry\": [{\"fullUrl\": \"https://%s.example/Observation/1\", \"resource\": %s}]}\n"
        .formatted(server, result.strip());
  }

  /** Opens an item without a recorded arrival, as an earlier release did. */
  private void sendUnrecordedItem(String kind) {
    var item = new QuarantineItem("earlier", "a.ndjson", 1, "unreadable", "fhir", "{");
    new FeedClient(feed.transport, feed.sourceId, feed.createSource(kind))
        .sendBatch(new ObservationBatch(List.of(), null, List.of(item), null));
  }

  private void importValid(String resource) throws IOException {
    feed.importText(++fileCount + ".ndjson", resource).requireSuccess();
  }

  private void importInvalid(String resource) throws IOException {
    feed.importText(
        ++fileCount + ".ndjson", resource.replace("\"id\":", "\"unknown\": 1, \"id\":"));
  }

  private CommandResult replayItem(String correction) throws IOException {
    return feed.runCommand(
        "quarantine replay",
        "--enroll",
        "--file",
        feed.writeFile("item.json", correction),
        feed.readQuarantine().getFirst().required("quarantineId").asText());
  }
}
