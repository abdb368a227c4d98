package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of Bulk Data exports orders the versions that have no time, and checks the others. */
class ExportOrderTest {
  private static final String DELETION =
      "{'resourceType':'Bundle','entry':[{'request':{'method':'DELETE','url':'Observation/%%'},'response':{'lastModified':'2026-03-%s:00:00Z'}}]}";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  /** A version is its export's day, its status and its value. */
  @ParameterizedTest
  @CsvSource({
    "lab, 02/final/7 03/final/4 04/final/7",
    "claims, 02/final/7 03/final/4 04/final/7",
    "lab, 02/corrected/4 03/final/7",
    "lab, 03/final/7 02/corrected/4",
    "lab, 02/final/7 03/entered-in-error/7 04/final/7",
    "lab, 02/final/7 04/final/7 03/corrected/4",
    "lab, 02/final/4 03/final/7 02/final/4"
  })
  void theLatestExportHasTheUndatedVersion(String sourceKind, String versions) throws IOException {
    feed.createSource(sourceKind);
    for (String version : versions.split(" ", -1)) {
      String[] parts = version.split("/", -1);
      importExport(parts[0], formatResult(parts[1], parts[2], ""));
    }

    assertThat(feed.readFactField("@a", "value")).containsExactly("7");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aLaterExportWithAnEarlierIssueTimeIsDisputed() throws IOException {
    importExport("03", formatResult("final", "4", ",'issued':'2026-03-02T12:00:00Z'"));
    importExport("04", formatResult("corrected", "7", ",'issued':'2026-03-02T09:00:00Z'"));

    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4", "7");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'meta':{'lastUpdated':'2026-03-02T12:00:00Z'}"})
  void aDeletionDuringTheEarlierExportApplies(String updateTime) throws IOException {
    importExport("03", formatResult("final", "7", updateTime));
    importExport("04", DELETION.formatted("02T23"));

    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aResourceThatWasCreatedAgainOutlivesTheDeletionInItsExport() throws IOException {
    importExport(
        "03", formatResult("final", "4", ",'meta':{'lastUpdated':'2026-03-02T12:00:00Z'}"));
    importExport(
        "04",
        formatResult("final", "7", ",'meta':{'lastUpdated':'2026-03-03T12:00:00Z'}"),
        DELETION.formatted("03T06"));

    assertThat(feed.readFactField("@a", "value")).containsExactly("7");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  private static String formatResult(String status, String value, String elements) {
    return "Observation a 'status':'%s','valueInteger':%s%s".formatted(status, value, elements);
  }

  private void importExport(String day, String... notations) throws IOException {
    var text = new StringBuilder();
    for (String notation : notations) {
      text.append(RecordHistoryCase.formatRecord(notation, "@"));
    }
    feed.writeFile("results", text.toString());
    String manifest =
        "{'transactionTime': '2026-03-%sT00:00:00Z', 'output': [{'url': 'results'}]}"
            .formatted(day)
            .replace('\'', '"');
    assertThat(feed.importText("manifest.json", manifest).output()).contains("Imported");
  }
}
