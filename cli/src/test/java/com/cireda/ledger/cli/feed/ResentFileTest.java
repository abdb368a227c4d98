package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.api.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file that is imported again in another command changes nothing. */
class ResentFileTest {
  private static final String MAPPING =
      """
      layouts:
        - name: lines
          patientId: $Member
          recordId: $Claim
          lineId: $Line
          revisedAt: $Day
          actions: {$Action: {B1: original, B2: cancellation}}
          facts: [{type: claim, system: L, code: $Line, validFrom: $Day, perLine: true}]
        - name: fills
          patientId: $Member
          recordId: $Rx
          revisedAt: $Day
          actions: {$Action: {B1: original, B2: cancellation, B3: adjustment}}
          facts: [{type: medicationDispense, system: L, code: $Drug, validFrom: $Day}]
          patient: {name: "$Name?", birthDate: "$Born?"}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  /** Each of {@code versions} is the only row of a file. */
  @ParameterizedTest
  @CsvSource({
    "pharmacy, fill, B1:a B2:a",
    "claims, fill, B1:a B2:a",
    "pharmacy, fill, B1:a B3:b B2:b",
    "claims, line, B1:1 B1:2",
    "claims, line, B1:1 B2:1",
    "clinic, order, active entered-in-error",
    "clinic, order, draft active stopped",
    "clinic, order, active on-hold"
  })
  void anyEarlierFileChangesNothing(String sourceKind, String recordKind, String versions)
      throws IOException {
    feed.createSource(sourceKind);
    var files = new ArrayList<Path>();
    for (String version : versions.split(" ", -1)) {
      files.add(writeVersion("file" + files.size(), recordKind, version));
      importFiles(files.getLast());
    }
    List<String> expected = readHistory();
    Path emptyFile = feed.writeFile("empty.csv", "Member,Rx,Day,Action,Drug\n");

    for (Path file : files) {
      importFiles(file, emptyFile);
      assertThat(readHistory()).as("after %s", file).isEqualTo(expected);
    }
    importFiles(files.toArray(Path[]::new));

    assertThat(readHistory()).isEqualTo(expected);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aRebillWithTheBytesOfItsBillIsStillDisputed() throws IOException {
    importFiles(writeVersion("bill", "fill", "B1:a"));
    importFiles(writeVersion("reversal", "fill", "B2:a"));

    importFiles(writeVersion("rebill", "fill", "B1:a"));

    assertThat(feed.readFactField("@a", "code")).containsExactly("a");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @Test
  void otherBytesWithOneNameSizeAndTimeAreNoResend() throws IOException {
    Path file = writeVersion("daily", "fill", "B1:a");
    var writtenAt = Files.getLastModifiedTime(file);
    importFiles(file);
    Files.setLastModifiedTime(writeVersion("daily", "fill", "B2:a"), writtenAt);

    importFiles(file, feed.writeFile("empty.csv", "Member,Rx,Day,Action,Drug\n"));

    assertThat(feed.readFacts("@a")).isEmpty();
  }

  @Test
  void aRowThatWasQuarantinedIsNoResend() throws IOException {
    String text = "Member,Rx,Day,Action,Drug,Name,Born\n@a,1,2026-03-01,%s,a,Jo Lee,%s\n";
    importFiles(feed.writeFile("bill.csv", text.formatted("B1", "1950-02-03")));
    Path reversal = feed.writeFile("reversal.csv", text.formatted("B2", "1960-04-05"));
    importFiles(reversal);
    assertThat(feed.readFacts("@a")).hasSize(1);
    feed.admin.enrollMembers(
        List.of(new Member(feed.sourceId + "a", "Jo Lee", "1960-04-05", null, null, List.of())));

    importFiles(reversal, feed.writeFile("empty.csv", "Member,Rx,Day,Action,Drug\n"));

    assertThat(feed.readFacts("@a")).isEmpty();
  }

  private Path writeVersion(String name, String recordKind, String version) throws IOException {
    return switch (recordKind) {
      case "order" ->
          feed.writeFile(
              name + ".ndjson",
              RecordHistoryCase.formatRecord(
                  "MedicationRequest a 'status':'" + version + "'", "@"));
      default ->
          feed.writeFile(
              name + ".csv",
              (recordKind.equals("fill")
                      ? "Member,Rx,Day,Action,Drug"
                      : "Member,Claim,Day,Action,Line")
                  + "\n@a,1,2026-03-01,"
                  + version.replace(':', ',')
                  + "\n");
    };
  }

  private void importFiles(Path... files) throws IOException {
    Path mapping = feed.writeFile("mapping.yaml", MAPPING);
    Object[] arguments =
        Stream.concat(Stream.of("--enroll", "--mapping", mapping), Stream.of(files)).toArray();
    CommandResult result = feed.runCommand("import", arguments);
    assertThat(result.output()).as("%s", result).contains("Imported");
  }

  private List<String> readHistory() {
    return feed.readJson("/v1/members/@a/facts?history=true")
        .get("facts")
        .valueStream()
        .map(String::valueOf)
        .toList();
  }
}
