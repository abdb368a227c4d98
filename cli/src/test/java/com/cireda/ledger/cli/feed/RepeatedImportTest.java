package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static com.cireda.ledger.cli.feed.LoadingInputs.createMedication;
import static com.cireda.ledger.cli.feed.LoadingInputs.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.Main;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Batching, repeating and resuming an import do not change its result. */
class RepeatedImportTest {
  private static final String MAPPING =
      """
      layouts:
        - name: fills
          patientId: $Member
          recordId: $Rx
          revisedAt: $Date
          actions: {$Type: {B1: original, B2: cancellation}}
          facts: [{type: medicationDispense, system: RxNorm, code: $Drug, validFrom: $Date, daysSupply: $Days}]
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  /** The refused row delays the first batch, which is bisected. */
  @Test
  void aClaimsRebillFollowsItsReversalInAnEarlierBatch() throws IOException {
    feed.createSource("claims");
    String filler =
        IntStream.range(0, 4997)
            .mapToObj(index -> "@other,f" + index + ",2026-03-05,B1,860975,30\n")
            .collect(Collectors.joining());
    feed.runCommand(
        "import",
        "--enroll",
        "--mapping",
        feed.writeFile("mapping.yaml", MAPPING),
        feed.writeFile(
            "a.csv",
            "Member,Rx,Date,Type,Drug,Days\n@other,"
                + "x".repeat(2000)
                + ",2026-03-05,B1,860975,30\n"
                + filler
                + "@,1,2026-03-05,B1,860975,30\n@,1,2026-03-05,B2,860975,30\n@,1,2026-03-05,B1,860975,90\n"));

    assertThat(feed.readFactField("@", "daysSupply")).containsExactly("90");
  }

  @ParameterizedTest
  @CsvSource({"3", "4"})
  void aRepeatedDeletionSparesAnIdThatWasMergedLater(int mergeMinute) throws IOException {
    String allergy = "\rIAM|1|DA|7980^^RXNORM|||";
    String text =
        createMessage("ADT^A60", 1, "PID|1||@a" + allergy + "A")
            + createMessage("ADT^A60", 2, "PID|1||@b" + allergy + "A")
            + createMessage("ADT^A60", 3, "PID|1||@a" + allergy + "D")
            + createMessage("ADT^A40", mergeMinute, "PID|1||@a\rMRG|@b");
    feed.importText("a.hl7", text).requireSuccess();
    feed.importText("b.hl7", text).requireSuccess();

    assertThat(feed.readFactField("@a", "type")).containsExactly("allergy");
  }

  @Test
  void aRepeatedImportAddsNoRevisionOfAnUndatedOrder() throws IOException {
    Path file =
        feed.writeFile(
            "a.ndjson",
            createMedication("860975")
                + createOrder("1", "@", "on-hold")
                + "{\"resourceType\": \"Goal\"}\n".repeat(5000)
                + createOrder("1", "@", "active"));
    feed.runCommand("import", "--enroll", file).requireSuccess();
    feed.runCommand("import", "--enroll", file).requireSuccess();

    assertThat(feed.readJson("/v1/members/@/facts?history=true").get("facts")).hasSize(2);
  }

  @Test
  void aLateAttemptOfABatchDoesNotUndoTheNextOne() {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("clinic"));
    feed.admin.enrollMembers(
        List.of(
            new Member(
                feed.sourceId,
                "Ann Lee",
                "1950",
                "female",
                null,
                List.of(new Identifier(feed.sourceId, feed.sourceId)))));
    for (String status : List.of("on-hold", "active", "on-hold")) {
      Observation order =
          Observation.builder(feed.sourceId, "1", status.equals("active") ? 1 : 2)
              .type("medicationOrder")
              .code("L", status)
              .validFrom("2026-03-05")
              .tie(new Observation.Tie(1, 100, "arrival"))
              .build();
      client.sendBatch(ObservationBatch.of(List.of(order), null), feed.sourceId + status);
    }
    assertThat(feed.readFactField("@", "code")).containsExactly("active");
  }

  @Test
  void aResentBatchWithATieRepeatsItsQuarantineCauses() {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    Observation result =
        Observation.builder(feed.sourceId, "1", 1)
            .type("lab")
            .code("L", "1")
            .validFrom("1900-01-01")
            .tie(new Observation.Tie(1, 100, "arrival"))
            .build();
    ObservationBatch batch = ObservationBatch.of(List.of(result), null);
    FeedClient.Receipt first = client.commitBatch(batch, feed.sourceId);
    assertThat(first.quarantineCauses()).hasSize(1);
    assertThat(client.commitBatch(batch, feed.sourceId)).isEqualTo(first);
  }

  @Test
  void aReplayFlagsARebillThatEqualsItsBill() throws IOException {
    Path mapping = feed.writeFile("mapping.yaml", MAPPING);
    String bill = "@,1,03/05/2026,B1,860975,90\n";
    feed.runCommand(
        "import",
        "--enroll",
        "--mapping",
        mapping,
        feed.writeFile(
            "a.csv", "Member,Rx,Date,Type,Drug,Days\n" + bill + bill.replace("B1", "B2") + bill));
    feed.runCommand(
            "quarantine replay", "--enroll", "--mapping", mapping, "--date-format=MM/dd/yyyy")
        .requireSuccess();
    assertThat(feed.readQuarantine()).singleElement().asString().contains("which is the later");
  }

  /** In {@code imports}, a space separates imports, a slash files, and a plus rows. */
  @ParameterizedTest
  @CsvSource({
    "B1 B2 B1,3",
    "B1/B2/B1,3",
    "B1 B2+B1,3",
    "B1+B2 B1,3",
    "B1 B1,1",
    "B1 B1+B2 B1+B2,2",
    "B1+B2+B1 B1+B2+B1,3"
  })
  void aRebillInAnotherFileGetsAnItemAndAResendGetsNone(String imports, int expectedCount)
      throws IOException {
    Path mapping = feed.writeFile("mapping.yaml", MAPPING);
    List<List<Object>> commands = new ArrayList<>();
    for (String files : imports.split(" ", -1)) {
      List<Object> arguments = new ArrayList<>(List.of("--enroll", "--mapping", mapping));
      for (String types : files.split("/", -1)) {
        arguments.add(
            feed.writeFile(
                commands.size() + "-" + arguments.size() + ".csv",
                "Member,Rx,Date,Type,Drug,Days\n"
                    + types.replaceAll("(B.)\\+?", "@,1,03/05/2026,$1,860975,90\n")));
      }
      commands.add(arguments);
    }
    for (int round = 0; round < 2; round++) {
      commands.forEach(arguments -> feed.runCommand("import", arguments.toArray()));
      assertThat(feed.readQuarantine()).hasSize(expectedCount);
    }
  }

  @Test
  void aRebillGetsAnItemAfterItsBillWasReplayedAndReversed() throws IOException {
    Path mapping = feed.writeFile("mapping.yaml", MAPPING);
    String bill = "Member,Rx,Date,Type,Drug,Days\n@,1,2026-03-05,PAID,860975,90\n";
    feed.runCommand("import", "--mapping", mapping, feed.writeFile("a.csv", bill));
    feed.runCommand(
            "quarantine replay",
            "--enroll",
            "--mapping",
            feed.writeFile("paid.yaml", MAPPING.replace("B1", "PAID")))
        .requireSuccess();
    feed.runCommand(
            "import", "--mapping", mapping, feed.writeFile("b.csv", bill.replace("PAID", "B2")))
        .requireSuccess();
    feed.runCommand("import", "--mapping", mapping, feed.writeFile("c.csv", bill));
    assertThat(feed.readQuarantine()).singleElement().asString().contains("c.csv");
  }

  @Test
  void equalRowsThatTheClusterRefusesGetAnItemEach() throws IOException {
    String row = "@," + "r".repeat(300) + ",lab,L,1,2026-03-05\n";
    feed.importText("a.csv", "patientId,recordId,type,system,code,validFrom\n" + row + row);
    assertThat(feed.readQuarantine()).hasSize(2).asString().contains("refused by the cluster");
  }

  @Test
  void aResumedImportQuarantinesARepeatOfARowBeforeItsCheckpoint() throws IOException {
    feed.createSource("claims");
    Path rows = writeLongFile();
    String invalidRow = Files.readAllLines(rows).get(1);
    Files.writeString(rows, invalidRow + "\n", StandardOpenOption.APPEND);
    interruptImport("--date-format=MM/dd/yyyy", rows);
    assertThat(feed.runCommand("import", "--date-format=MM/dd/yyyy", rows).errorOutput())
        .contains("Resuming after");

    assertThat(feed.readQuarantine()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"pharmacy,90", "claims,90", "claims,30"})
  void aReplayedReversalDoesNotSilentlyCancelItsRebill(String kind, int rebilledDays)
      throws IOException {
    feed.createSource(kind);
    Path mapping = feed.writeFile("mapping.yaml", MAPPING);
    Path file =
        feed.writeFile(
            "a.csv",
            "Member,Rx,Date,Type,Drug,Days\n@,1,2026-03-05,B1,860975,30\n@,1,2026-03-05,REV,860975,30\n@,1,2026-03-05,B1,860975,"
                + rebilledDays
                + "\n");
    feed.runCommand("import", "--enroll", "--mapping", mapping, file);
    feed.writeFile("mapping.yaml", MAPPING.replace("B2", "REV"));
    feed.runCommand("quarantine replay", "--mapping", mapping);
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("may have overridden", "medicationDispense");

    feed.runCommand("import", "--enroll", "--mapping", mapping, file);
    assertThat(feed.readFactField("@", "daysSupply"))
        .containsExactly(Integer.toString(rebilledDays));
  }

  @Test
  void aResumedImportKeepsItsWatermarkExitStatusAndMapping() throws IOException {
    feed.createSource("claims");
    Path heartbeat = feed.writeFile("a.hl7", createMessage("NMD^N02", 2, "ZWM|202603051800"));
    Path rows = writeLongFile();
    interruptImport("--date-format=MM/dd/yyyy", heartbeat, rows);

    assertThat(feed.runCommand("import", "--date-format=dd/MM/yyyy", rows).errorOutput())
        .contains("another mapping");
    CommandResult resumed = feed.runCommand("import", "--date-format=MM/dd/yyyy", heartbeat, rows);
    assertThat(resumed.errorOutput()).contains("Resuming after");
    assertThat(resumed.exitCode()).isEqualTo(1);
    assertThat(feed.readWatermark()).startsWith("2026-03-05T18");
  }

  @Test
  void aMappingAfterTheBuiltInOneNeedsAVersion() throws IOException {
    Path file =
        feed.writeFile(
            "a.csv", "patientId,recordId,type,system,code,validFrom\n@,1,lab,L,K,2026\n");
    Path mapping =
        feed.writeFile(
            "mapping.yaml",
            "layouts: [{name: own, patientId: $patientId, recordId: $recordId, facts: [{type: vital, system: L, code: $code, validFrom: $validFrom}]}]");
    feed.runCommand("import", "--enroll", file).requireSuccess();
    assertThat(feed.runCommand("import", "--mapping", mapping, file).errorOutput())
        .contains("version: 2");
  }

  /** A new token stands for another cluster's. */
  @Test
  void aCheckpointIsValidOnlyWithItsToken() throws IOException {
    feed.createSource("claims");
    Path rows = writeLongFile();
    interruptImport("--date-format=MM/dd/yyyy", rows);
    feed.admin.post("/v1/credentials/revocations", Map.of("kind", "source", "id", feed.sourceId));
    feed.createSource("claims");

    assertThat(feed.runCommand("import", "--date-format=MM/dd/yyyy", rows).output())
        .contains("Imported 70001 records");
  }

  /** The rows exceed what can be in flight, so the bad row is reported before the last is read. */
  @Test
  void aRowThatIsAppendedDuringTheImportIsNotLoadedInPart() throws IOException {
    feed.createSource("claims");
    Path rows = writeLongFile();
    try (var writer = new PrintWriter(Files.newBufferedWriter(rows, StandardOpenOption.APPEND))) {
      var messages =
          new PrintWriter(new StringWriter()) {
            @Override
            public void println(String line) {
              if (line.contains("rows.csv:2")) {
                writer.append(feed.sourceId + "cut,1,claim,CPT,1,2026-03").flush();
              }
            }
          };
      runFailingImport(
          messages,
          "--enroll",
          "--date-format=MM/dd/yyyy",
          "--watermark=2026-03-06T00:00:00Z",
          rows);
    }
    assertThat(feed.admin.find("/v1/members/" + feed.sourceId + "cut")).isEmpty();
    assertThat(feed.readWatermark()).isEqualTo("none");
  }

  private Path writeLongFile() throws IOException {
    return feed.writeFile(
        "rows.csv",
        IntStream.range(0, 70_000)
            .mapToObj(index -> "@" + index % 70 + "," + index + ",claim,CPT,1,03/05/2026\n")
            .collect(
                Collectors.joining(
                    "",
                    "patientId,recordId,type,system,code,validFrom\n@,bad,claim,CPT,1,unknown\n",
                    "")));
  }

  private void interruptImport(Object... arguments) {
    runFailingImport(new InterruptingWriter(), arguments);
  }

  private void runFailingImport(PrintWriter messages, Object... arguments) {
    assertThat(
            Main.createCommandLine()
                .setErr(messages)
                .execute(
                    Arrays.stream(feed.createArguments("import", arguments))
                        .map(String::valueOf)
                        .toArray(String[]::new)))
        .isEqualTo(1);
  }

  @Test
  void aResentBatchRepeatsItsSystemTime() {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    Observation result =
        Observation.builder(feed.sourceId, "1", 1)
            .type("lab")
            .code("L", "K")
            .validFrom("2026")
            .build();
    ObservationBatch batch = ObservationBatch.of(List.of(result), null);

    Instant savedAt = client.commitBatch(batch, feed.sourceId).systemTime();

    assertThat(client.commitBatch(batch, feed.sourceId).systemTime())
        .as("system time of the resend")
        .isEqualTo(savedAt);
  }
}
