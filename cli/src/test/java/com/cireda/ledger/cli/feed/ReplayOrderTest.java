package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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
  private static final String ALIVE = PATIENT.formatted("\"deceasedBoolean\": false");

  @RegisterExtension final FeedFixture feed = new FeedFixture();
  private int fileCount;

  @Test
  void aDeletedResultIsNotRevived() throws IOException {
    importValid(ALIVE);
    importInvalid(RESULT.formatted(6));
    importValid(
        """
        {"resourceType": "Bundle", "type": "transaction", "entry": [{"request": {"method": "DELETE", "url": "Observation/1"}}]}
        """);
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
    String deceased = PATIENT.formatted("\"deceasedDateTime\": \"2026-03-05\"");
    importValid(ALIVE);
    importInvalid(deceased);
    importValid(ALIVE);
    assertThat(replayItem(deceased).output()).contains("still open");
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
  @KnownIssue("LC7")
  void anItemOfAnEarlierReleaseDoesNotEndTheOrderThatFollowedIt() throws IOException {
    var item =
        new QuarantineItem(
            "earlier", "a.ndjson", 1, "unreadable", "fhir", ORDER.formatted("stopped"));
    new FeedClient(feed.transport, feed.sourceId, feed.createSource("clinic"))
        .sendBatch(new ObservationBatch(List.of(), null, List.of(item), null));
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
  @KnownIssue("LD2")
  void aLineWithASyntaxErrorDoesNotEndTheOrderThatFollowedIt() throws IOException {
    feed.importText(
        "a.ndjson", ALIVE + ORDER.formatted("stopped").replace("\"order\",", "\"order\""));
    importValid(ORDER.formatted("active"));
    var expected = feed.readFacts("@");
    replayItem(ORDER.formatted("stopped"));
    assertThat(feed.readFacts("@")).isEqualTo(expected);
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
