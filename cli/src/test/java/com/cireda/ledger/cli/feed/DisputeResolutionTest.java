package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.QuarantineClient;
import com.cireda.ledger.client.QuarantineClient.Choice;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A steward or the source selects among the readings of a dispute. */
class DisputeResolutionTest {
  private static final String HEADER =
      "patientId,recordId,revision,status,type,system,code,validFrom\n";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @ParameterizedTest
  @CsvSource({"keep, [K], []", "withdraw, [], [K]"})
  void aChoiceAppliesToTheSelectedReadingAndSurvivesARedelivery(
      String choice, String expectedSelected, String expectedOther) throws IOException {
    importSharedRevision();
    String readingId =
        createClient().listReadings(getItemId()).stream()
            .filter(reading -> reading.patientId().equals(feed.sourceId + "a"))
            .findFirst()
            .orElseThrow()
            .readingId();

    resolveItem("--choice", choice, "--reading", readingId);
    importSharedRevision();

    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readFactField("@a", "code")).hasToString(expectedSelected);
    assertThat(feed.readFactField("@b", "code")).hasToString(expectedOther);
  }

  @Test
  void aRecordStaysWithTwoPatientsOnlyByAnExplicitChoice() throws IOException {
    importSharedRevision();
    assertThat(
            feed.runCommand("quarantine resolve", "--reason", "checked", getItemId()).errorOutput())
        .contains("choice is required");

    resolveItem("--choice", "keep");

    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readFacts("@a")).hasSize(1);
    assertThat(feed.readFacts("@b")).hasSize(1);
  }

  @Test
  void aWithdrawalIsTheStewardsAndUsesNoRevisionOfTheSource() throws IOException {
    importSharedRevision();
    String itemId = getItemId();
    createClient()
        .resolveItem(
            itemId,
            "neither",
            Choice.WITHDRAW,
            createClient().listReadings(itemId).stream()
                .map(QuarantineClient.Reading::readingId)
                .toList());

    assertThat(feed.readJson("/v1/members/@a/facts?history=true").findValues("derivation"))
        .singleElement()
        .satisfies(derivation -> {
          assertThat(derivation.path("kind").asText()).isEqualTo("resolution");
          assertThat(derivation.path("quarantineId").asText()).isEqualTo(itemId);
          assertThat(derivation.path("actor").asText()).isNotEmpty();
        });
    feed.importText("next.csv", HEADER + "@a,1,2,,lab,L,K,2026\n");
    assertThat(feed.readFactField("@a", "revision")).containsExactly("2");
  }

  @Test
  void anAmbiguousOrOutdatedSelectionIsRefused() throws IOException {
    importSharedRevision();

    for (List<String> readingIds : List.of(List.<String>of(), List.of("outdated"))) {
      assertThatThrownBy(
              () -> createClient().resolveItem(getItemId(), "checked", Choice.WITHDRAW, readingIds))
          .hasMessageContaining("readingIds must select from the current readings");
    }
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  private void importSharedRevision() throws IOException {
    feed.importText("rows.csv", HEADER + "@a,1,1,,lab,L,K,2026\n@b,1,1,,lab,L,K,2026\n");
  }

  private QuarantineClient createClient() {
    return new QuarantineClient(feed.admin, feed.sourceId);
  }

  private String getItemId() {
    return Iterables.getOnlyElement(feed.readQuarantine()).get("quarantineId").asText();
  }

  private void resolveItem(String... options) {
    feed.runCommand(
        "quarantine resolve",
        Stream.concat(Stream.of("--reason", "checked", getItemId()), Stream.of(options)).toArray());
  }
}
