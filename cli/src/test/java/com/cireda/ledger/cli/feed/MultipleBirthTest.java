package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The member is Mary Ann Fox, and a source sends a Mary Fox with her number. */
class MultipleBirthTest {
  private static final AtomicInteger NEXT_NUMBER = new AtomicInteger(521_488_301);
  private static final String MAPPING =
      """
      layouts:
        - name: roster
          patientId: $Id
          patient: {name: [$Name], birthDate: $Born, socialSecurityNumber: $SSN, multipleBirth: $Twin}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();
  private final String number = String.valueOf(NEXT_NUMBER.getAndIncrement());
  private final String birthDate = "19%s-11-23".formatted(number.substring(7));

  @BeforeEach
  void enrollMember() {
    feed.admin.enrollMembers(
        List.of(
            new Member(
                feed.sourceId,
                "Mary Ann Fox",
                birthDate,
                "female",
                null,
                List.of(),
                null,
                number)));
  }

  private void assertCounts(boolean isMultipleBirth) {
    JsonNode counts =
        new Polling(Duration.ofMillis(20), Duration.ofMinutes(2))
            .waitForValue(
                "the patient is linked or graded",
                () ->
                    feed.readJson("/v1/identity/counts")
                        .path("sources")
                        .valueStream()
                        .filter(source -> source.path("sourceId").asText().equals(feed.sourceId))
                        .findFirst()
                        .orElse(Json.MAPPER.missingNode()),
                source ->
                    source.path("probableCount").asInt() + source.path("automaticLinkCount").asInt()
                        > 0);
    assertThat(counts.path("automaticLinkCount").asInt()).isEqualTo(isMultipleBirth ? 0 : 1);
  }

  private CommandResult importRow(String twin) throws IOException {
    String text = "Id,Name,Born,SSN,Twin\np,Mary Fox,%s,%s,%s\n".formatted(birthDate, number, twin);
    return feed.runCommand(
        "import", "--mapping", feed.writeFile("m.yaml", MAPPING), feed.writeFile("a.csv", text));
  }

  @ParameterizedTest
  @CsvSource({"Y|, true", "|2, true", "N|1, false", "|1, false", "|, false"})
  void readsPid24AndPid25(String fields, boolean isMultipleBirth) throws IOException {
    String segment =
        "PID|1||p||Fox^Mary||%s|F|||||||||||%s|||||%s"
            .formatted(birthDate.replace("-", ""), number, fields);
    feed.runCommand("import", feed.writeFile("a.hl7", createMessage("ADT^A31", 1, segment)))
        .requireSuccess();
    assertCounts(isMultipleBirth);
  }

  @ParameterizedTest
  @CsvSource({"Boolean, true, true", "Integer, 1, true", "Boolean, false, false"})
  void readsFhirMultipleBirth(String type, String value, boolean isMultipleBirth)
      throws IOException {
    String resource =
        """
        {"resourceType": "Patient", "id": "p", "name": [{"text": "Mary Fox"}], "birthDate": "%s", "identifier": [{"system": "http://hl7.org/fhir/sid/us-ssn", "value": "%s"}], "multipleBirth%s": %s}
        """
            .formatted(birthDate, number, type, value);
    feed.runCommand("import", feed.writeFile("a.ndjson", resource)).requireSuccess();
    assertCounts(isMultipleBirth);
  }

  @ParameterizedTest
  @CsvSource({"Yes, true", "1, true", "N, false", "'', false"})
  void readsTheMappedColumn(String value, boolean isMultipleBirth) throws IOException {
    importRow(value).requireSuccess();
    assertCounts(isMultipleBirth);
  }

  @Test
  void quarantinesAnUnknownValueOfTheColumn() throws IOException {
    assertThat(importRow("triplet").errorOutput())
        .contains("Twin is 'triplet'; expected yes or no");
  }
}
