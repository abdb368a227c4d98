package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions of a record that arrive on both sides of a change of their source's time zone. */
class TimeZoneChangeTest {
  private static final String FIRST_ZONE = "America/Chicago";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private void setTimeZone(String kind, String zone) {
    feed.admin.putSource(feed.sourceId, new Source(kind, null, "linked", zone));
  }

  private RecordHistories createHistories(List<RecordHistoryCase> cases) {
    return new RecordHistories(feed.cluster.getDirectory(), feed.admin, feed.sourceId, cases);
  }

  private void importMessages(List<String> messages) throws IOException {
    assertThat(feed.importText("step.hl7", String.join("", messages)).output())
        .contains("Imported");
  }

  /** Each of {@code rows} is a member, a line, the time of processing, an action and a code. */
  private void importClaims(boolean hasLines, String... rows) throws IOException {
    Path mapping =
        feed.writeFile(
            "mapping.yaml",
            """
            layouts:
              - name: claims
                patientId: $Member
                recordId: $Claim
                revisedAt: $Processed
                actions: {$Action: {O: original, A: adjustment, C: cancellation}}
                facts: [{type: claim, system: L, code: $Code, validFrom: $Date, perLine: %b}]
                %s
            """
                .formatted(hasLines, hasLines ? "lineId: $Line" : ""));
    var text = new StringBuilder("Claim,Date,Member,Line,Processed,Action,Code\n");
    for (String row : rows) {
      text.append("1,2026-02-01 12:00,").append(row).append('\n');
    }
    assertThat(
            feed.runCommand(
                    "import",
                    "--enroll",
                    "--mapping",
                    mapping,
                    feed.writeFile("claims.csv", text.toString()))
                .output())
        .contains("Imported");
  }

  @ParameterizedTest
  @CsvSource({"America/New_York, west:", "America/Denver, east:"})
  void messagesKeepTheOrderOfTheirLocalTimes(String zone, String excludedPrefix)
      throws IOException {
    List<RecordHistoryCase> cases =
        RecordHistoryCase.readCases("time-zone-histories.txt").stream()
            .filter(history -> !history.title().startsWith(excludedPrefix))
            .toList();
    for (int phase : List.of(1, 2)) {
      setTimeZone("clinic", phase == 1 ? FIRST_ZONE : zone);
      for (List<String> step :
          createHistories(cases.stream().map(history -> history.selectPhase(phase)).toList())
              .listSteps()) {
        importMessages(step);
      }
    }
    assertThat(createHistories(cases).findDifferences()).isEmpty();

    for (String repeatZone : List.of(zone, "UTC", FIRST_ZONE)) {
      setTimeZone("clinic", repeatZone);
      for (int phase : List.of(2, 1)) {
        importMessages(
            createHistories(cases.stream().map(history -> history.selectPhase(phase)).toList())
                .listSteps()
                .stream()
                .flatMap(List::stream)
                .toList());
      }
      assertThat(createHistories(cases).findDifferences())
          .as("after a repeat in %s", repeatZone)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aChangeBeforeEachMessageAltersNoHistory(int firstIndex) throws IOException {
    // Midnight in each of these zones has the same date in UTC.
    List<String> zones = List.of("UTC", "Etc/GMT+2");
    RecordHistories histories =
        createHistories(
            RecordHistoryCase.readAll().stream()
                .filter(history ->
                    history.records().stream().allMatch(record -> record.matches("\\d.*")))
                .toList());
    int zoneIndex = firstIndex;
    for (int repeat = 0; repeat < 2; repeat++) {
      for (List<String> step : histories.listSteps()) {
        setTimeZone("clinic", zones.get(zoneIndex++ % 2));
        importMessages(step);
      }
      assertThat(histories.findDifferences()).as("import %d", repeat).isEmpty();
      zoneIndex = firstIndex + 1;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "America/New_York, false, ' 09:00', ' 09:30'",
    "America/New_York, true, ' 09:00', ' 09:30'",
    "America/New_York, false, '', ''",
    "America/Denver, true, ' 09:00', ' 09:30'",
    "America/Denver, true, '', ''"
  })
  void anAdjustmentReplacesItsClaim(
      String zone, boolean hasLines, String firstTime, String secondTime) throws IOException {
    String original = "@,1,2026-03-01" + firstTime + ",O,first";
    setTimeZone("claims", FIRST_ZONE);
    importClaims(hasLines, original);
    setTimeZone("claims", zone);
    importClaims(hasLines, "@,2,2026-03-01" + secondTime + ",A,second");
    assertThat(feed.readFactField("@", "code")).containsExactly("second");

    importClaims(hasLines, original);
    assertThat(feed.readFactField("@", "code")).containsExactly("second");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"America/New_York, T17:00", "America/Denver, T19:00"})
  void aRepeatCorrectsTheTimeOfAClaim(String zone, String expectedTime) throws IOException {
    for (String importZone : List.of(FIRST_ZONE, zone, zone, FIRST_ZONE, zone)) {
      setTimeZone("claims", importZone);
      importClaims(true, "@,1,2026-03-01,A,first");
    }

    assertThat(feed.readFactField("@", "validFrom"))
        .singleElement()
        .asString()
        .contains(expectedTime);
  }

  @ParameterizedTest
  @CsvSource({
    "America/New_York, 010915, false, 0",
    "America/Denver, 010915, false, 0",
    "America/Denver, 010830, true, 1"
  })
  void theReversalOfADeathFollowsItsReport(
      String zone, String reversalTime, boolean isDeceased, int itemCount) throws IOException {
    String report = formatVitalStatus("010900", "202602010900|Y");
    setTimeZone("clinic", FIRST_ZONE);
    importMessages(List.of(report));
    setTimeZone("clinic", zone);
    importMessages(List.of(formatVitalStatus(reversalTime, "|N"), report));

    assertThat(feed.readJson("/v1/members/@").hasNonNull("deceasedAt")).isEqualTo(isDeceased);
    assertThat(feed.readQuarantine()).hasSize(itemCount);
  }

  private static String formatVitalStatus(String time, String fields) {
    return RecordHistoryCase.formatSegments(
        "MSH 1=^~\\& 6=202603" + time + " 8=ADT^A31 9=1 10=P / PID 3=@ 29=" + fields);
  }

  @ParameterizedTest
  @CsvSource({
    "America/New_York, 010915, false, 0",
    "America/Denver, 010915, false, 0",
    "America/Denver, 010830, true, 1"
  })
  void anUnlinkFollowsItsLink(String zone, String unlinkTime, boolean isMerged, int itemCount)
      throws IOException {
    String link = "010900 ADT^A24 a PID 3=%b";
    setTimeZone("clinic", FIRST_ZONE);
    RecordHistories.importRecords(feed, link);
    setTimeZone("clinic", zone);
    RecordHistories.importRecords(feed, unlinkTime + " ADT^A37 a PID 3=%b", link);

    assertThat(feed.readJson("/v1/members/@b").hasNonNull("mergedInto")).isEqualTo(isMerged);
    assertThat(feed.readQuarantine()).hasSize(itemCount);
  }

  @Test
  void anAdjustmentMovesItsClaimToAnotherPatient() throws IOException {
    setTimeZone("claims", FIRST_ZONE);
    importClaims(false, "@a,1,2026-03-01 09:00,O,first");
    setTimeZone("claims", "America/New_York");
    importClaims(false, "@b,1,2026-03-01 09:30,A,first");

    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readFacts("@b")).hasSize(1);
  }

  @Test
  void anAdjustmentFromAClockThatWasSetBackIsFlagged() throws IOException {
    setTimeZone("claims", FIRST_ZONE);
    importClaims(true, "@,1,2026-03-01 09:00,O,first");
    setTimeZone("claims", "America/Denver");
    importClaims(true, "@,2,2026-03-01 08:30,A,second");

    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("before or after its latest version");
  }
}
