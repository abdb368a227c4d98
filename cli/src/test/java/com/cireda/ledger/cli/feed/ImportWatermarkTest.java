package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static com.cireda.ledger.cli.feed.LoadingInputs.createResult;
import static com.cireda.ledger.cli.feed.LoadingInputs.importExport;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.api.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import states completeness only if nothing is truncated or filtered. */
class ImportWatermarkTest {
  private static final String WATERMARK = "2026-03-06T00:00:00Z";
  private static final String RESULT = createResult("1", "Patient/@", 24);

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void aTruncatedFileWithholdsAnotherFilesWatermarkSegmentAndItsLastValue() throws IOException {
    String result =
        createMessage("ORU^R01", 1, "PID|1||@\rOBR|1||o|1|||20260305\rOBX|1|NM|33914-3^^LN||10");
    CommandResult imported =
        feed.runCommand(
            "import",
            "--enroll",
            feed.writeFile("a.hl7", result.strip()),
            feed.writeFile("b.hl7", createMessage("NMD^N02", 2, "ZWM|202603051800")));

    assertThat(feed.readWatermark()).isEqualTo("none");
    assertThat(imported.errorOutput()).contains("the watermark is unchanged");
    assertThat(feed.readQuarantine()).singleElement().asString().contains("may be truncated");
  }

  @ParameterizedTest
  @CsvSource({"2", "20"})
  void truncatedNdjsonWithholdsTheWatermark(int missingLength) throws IOException {
    String text = RESULT.substring(0, RESULT.length() - missingLength);

    assertThat(
            feed.runCommand("import", "--watermark", WATERMARK, feed.writeFile("a.ndjson", text))
                .errorOutput())
        .contains("the watermark is unchanged");
    assertThat(
            importExport(feed, "https://east.example/$export?_outputFormat=ndjson", text)
                .errorOutput())
        .contains("the watermark is unchanged");
  }

  @ParameterizedTest
  @CsvSource({
    "$export?_type=Condition,01",
    "$export?_typeFilter=Observation%3Fcode%3D1,01",
    "Group/diabetes/$export,01",
    "$export?_since=2026-03-02T00:00:00Z,01",
    "'$export?_type=Patient,Observation&_since=2026-03-01T01:00:00+01:00',06",
    "Group/all/%24export,06"
  })
  void anExportSetsTheWatermarkOnlyIfItLeavesNoGap(String request, String expectedDay)
      throws IOException {
    feed.createSource("lab");
    feed.runCommand("import", "--complete-exports", "--watermark", "2026-03-01T00:00:00Z")
        .requireSuccess();
    importExport(feed, "https://east.example/" + request, RESULT).requireSuccess();

    assertThat(feed.readWatermark()).startsWith("2026-03-" + expectedDay);
  }

  @Test
  void aMissingFileTrailerWithholdsTheWatermark() throws IOException {
    feed.importText(
        "a.hl7", "FHS\rBHS\r" + createMessage("NMD^N02", 2, "ZWM|202603051800") + "BTS|1\r");

    assertThat(feed.readWatermark()).isEqualTo("none");
  }

  @Test
  void aFailedDownloadWithholdsTheWatermark() throws IOException {
    for (String text :
        List.of(
            "{'resourceType': 'OperationOutcome', 'issue': [{'severity': 'fatal'}]}",
            "{'resourceType': 'Bundle', 'entry': [{'resource': {'resourceType': 'OperationOutcome', 'issue': [{'severity': 'error'}]}}]}",
            "{'resourceType': 'Bundle', 'link': [{'relation': 'next'}], 'entry': [{'resource': "
                + RESULT
                + "}]}")) {
      feed.runCommand(
          "import", "--watermark", WATERMARK, feed.writeFile("a.json", text.replace('\'', '"')));
    }

    assertThat(feed.readWatermark()).isEqualTo("none");
  }

  @Test
  void anExportContinuesFromAWatermarkThatAnItemHolds() throws IOException {
    feed.createSource("lab");
    feed.runCommand(
        "import", "--watermark", "2026-03-02T00:00:00Z", feed.writeFile("a.ndjson", "not JSON\n"));
    importExport(feed, "https://east.example/$export?_since=2026-03-02T00:00:00Z", RESULT)
        .requireSuccess();
    feed.runCommand(
        "quarantine resolve",
        "--reason=empty",
        feed.readQuarantine().getFirst().required("quarantineId").asText());
    assertThat(feed.readWatermark()).isEqualTo(WATERMARK);
  }

  @ParameterizedTest
  @CsvSource({
    "self=O?p=1 next=O?p=2, self=Patient, false",
    "self=O?p=1 next=O?p=2, self=O?p=3, false",
    "self=O next=O?p=2&n=%31, self=O?n=1&p=2, true",
    "self=O next=O?p=2, self=page-2 previous=O, true",
    "next=O?p=2, first=O, true"
  })
  void aSearchSetsTheWatermarkOnlyWithItsNextPage(
      String firstLinks, String secondLinks, boolean isComplete) throws IOException {
    String bundles =
        Stream.of(firstLinks, secondLinks)
            .map(links ->
                links.replaceAll("(\\w+)=(\\S+)", "{'relation':'$1','url':'$2'}").replace(' ', ','))
            .map(links ->
                "{'resourceType':'Bundle','type':'searchset','link':["
                    + links
                    + "],'entry':[{'resource':"
                    + RESULT
                    + "}]}")
            .collect(Collectors.joining());
    feed.runCommand(
        "import", "--watermark", WATERMARK, feed.writeFile("a.json", bundles.replace('\'', '"')));
    assertThat(feed.readWatermark()).isEqualTo(isComplete ? WATERMARK : "none");
  }

  /**
   * The export may have been started by a POST with _type in its body, which the manifest omits.
   */
  @Test
  void anExportWithoutParametersSetsTheWatermarkOnlyIfItIsDeclaredComplete() throws IOException {
    assertThat(importExport(feed, "https://ehr.example/$export", RESULT).output())
        .contains("completeExports");
    assertThat(feed.readWatermark()).isEqualTo("none");

    feed.admin.putSource(feed.sourceId, new Source("clinic", null, null, null, true, null, null));
    importExport(feed, "https://ehr.example/$export", RESULT).requireSuccess();
    assertThat(feed.readWatermark()).isEqualTo(WATERMARK);
  }

  @Test
  void completeNdjsonNeedsNoFinalLineBreak() throws IOException {
    feed.runCommand("import", "--watermark", WATERMARK, feed.writeFile("a.ndjson", RESULT.strip()))
        .requireSuccess();
    assertThat(feed.readWatermark()).isEqualTo(WATERMARK);
  }

  @Test
  void eachFailedDownloadOpensItsOwnItem() throws IOException {
    String errorText = "{\"message\":\"Internal server error\"}\n";
    Path first = feed.writeFile("first.ndjson", errorText);
    feed.runCommand("import", first);
    LoadingInputs.resolveItems(feed);
    feed.runCommand("import", first);
    assertThat(feed.readQuarantine()).isEmpty();

    feed.runCommand("import", "--watermark", WATERMARK, feed.writeFile("second.ndjson", errorText));
    assertThat(feed.readWatermark()).isEqualTo("none");
  }

  @ParameterizedTest
  @CsvSource({"3", "40"})
  void aTruncatedBundleHoldsTheWatermarkUntilItIsImportedWhole(int missingLength)
      throws IOException {
    String bundle = LoadingInputs.createBundle(LoadingInputs.createEntry("urn:uuid:1", RESULT));
    feed.importText("part.json", bundle.substring(0, bundle.length() - missingLength));
    feed.runCommand("import", "--watermark", WATERMARK);
    assertThat(feed.readWatermark()).isEqualTo("none");

    feed.importText("complete.json", bundle).requireSuccess();
    assertThat(feed.readWatermark()).isEqualTo(WATERMARK);
  }

  @Test
  void aRepeatedImportSaysThatItsRecordsAreUnchanged() throws IOException {
    Path file = feed.writeFile("a.ndjson", RESULT);
    assertThat(feed.runCommand("import", file).output()).doesNotContain("Unchanged");
    assertThat(feed.runCommand("import", "--watermark", WATERMARK, file).output())
        .contains("Unchanged", "complete through " + WATERMARK);
  }
}
