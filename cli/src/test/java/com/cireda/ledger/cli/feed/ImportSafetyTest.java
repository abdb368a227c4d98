package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.load.ReadOptions;
import com.cireda.ledger.feeds.load.SourceSession;
import com.cireda.ledger.feeds.load.TextLoader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an import refuses to guess, and what it may do with a source's own token. */
class ImportSafetyTest {
  private static final String WATERMARK = "2026-03-06T00:00:00Z";
  private static final String ALLERGY =
      createMessage("ADT^A31", 1, "PID|1||@||Doe^Zoë\rAL1|1||7984^^RXNORM");

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void theKindAndTheTimeZoneMustBeStated() throws IOException {
    Path file = feed.writeFile("a.hl7", ALLERGY);
    assertThat(CommandResult.runCommand(feed.createArguments("import", file)).errorOutput())
        .contains("pass --kind");
    assertThat(
            CommandResult.runCommand(feed.createArguments("import", "--kind=adt", file))
                .errorOutput())
        .contains("quarantined", "--time-zone");
    feed.runCommand("quarantine replay", "--enroll", "--time-zone=America/Chicago")
        .requireSuccess();
    assertThat(feed.readFactField("@", "validFrom"))
        .singleElement()
        .asString()
        .startsWith("2026-03-05T16:01");
    assertThat(feed.readJson("/v1/members/@").get("name").asText()).isEqualTo("Zoë Doe");
  }

  @Test
  void anEmptyOrTruncatedFileMovesNoWatermark() throws IOException {
    String fills =
        "patientId,recordId,type,system,code,validFrom,daysSupply\n@,1,medicationDispense,RxNorm,860975,2026-03-05,9";
    for (Path file :
        List.of(
            feed.writeFile("a.ndjson", ""),
            feed.writeFile("a.csv", fills),
            feed.writeFile("a.hl7", ALLERGY + "NK1|1|Do"))) {
      assertThat(
              feed.runCommand("import", "--enroll", "--watermark", WATERMARK, file).errorOutput())
          .contains("the watermark is unchanged");
    }
    assertThat(feed.readWatermark()).isEqualTo("none");
    assertThat(feed.readFactField("@", "type")).containsExactly("allergy");
  }

  @Test
  void aMessageIsDecodedAsItDeclaresAndMayStateTheWatermark() throws IOException {
    var session =
        SourceSession.open(
            feed.transport,
            feed.sourceId,
            feed.createSource("adt"),
            feed.cluster.readClusterFile().adminToken());
    var loader =
        new TextLoader(
            session, new ReadOptions(null, Mapping.readBuiltIn(), null, null, true, false));
    for (String message :
        List.of(
            ALLERGY.replace("2.5.1", "2.5.1||||||8859/1"),
            createMessage("NMD^N02", 2, "ZWM|202603051800-0600"))) {
      assertThat(
              loader.commitFrame(
                  message.replace("@", feed.sourceId).getBytes(StandardCharsets.ISO_8859_1),
                  _ -> {}))
          .isEmpty();
    }
    assertThat(feed.readJson("/v1/members/@").get("name").asText()).isEqualTo("Zoë Doe");
    assertThat(Instant.parse(feed.readWatermark())).isEqualTo(WATERMARK);
  }

  @Test
  void readOfAnArchivedMessageIsInItsMembersTrail() throws IOException {
    String patientId = feed.sourceId + "-archived";
    feed.createSource("lab");
    feed.importText(
            "schedule.hl7",
            createMessage(
                    "ORU^R01",
                    1,
                    "PID|1||"
                        + patientId
                        + "||Doe^Ann||19500101|F\rOBR|1||o|1|||202603050900\rOBX|1|NM|2823-3^^LN||4|mmol/L|||||F")
                + createMessage("SIU^S12", 2, "SCH|1\rPID|1||" + patientId))
        .requireSuccess();

    assertThat(feed.readJson("/v1/sources/@/archived-messages").findValuesAsText("content"))
        .hasSize(1);
    assertThat(
            feed.readJson("/v1/audit?limit=10000&memberId=" + patientId)
                .findValuesAsText("operation"))
        .contains("listArchivedMessages");
  }

  @Test
  void anAcknowledgedMessageWithoutFactsIsArchivedOnce() throws IOException {
    var loader =
        new TextLoader(
            SourceSession.open(feed.transport, feed.sourceId, feed.createSource("lab"), null),
            new ReadOptions(null, Mapping.readBuiltIn(), null, null, false, false));
    String schedule = createMessage("SIU^S12", 1, "SCH|1\rPID|1||p");
    String document =
        createMessage("ORU^R01", 2, "PID|1||p\rOBR|1||o|1\rOBX|1|ED|pdf||" + "😀".repeat(200_000));
    for (String message : List.of(schedule, document, schedule)) {
      assertThat(loader.commitFrame(message.getBytes(StandardCharsets.UTF_8), _ -> {})).isEmpty();
    }

    assertThat(feed.readJson("/v1/sources/@/archived-messages").findValuesAsText("content"))
        .hasSize(3)
        .satisfies(parts -> {
          assertThat(parts.getFirst().strip()).isEqualTo(schedule.strip());
          assertThat(parts.get(1).concat(parts.get(2)).strip()).isEqualTo(document.strip());
        });
  }

  @Test
  void aRowWithContradictingDemographicsStaysOffTheChartUntilItIsConfirmed() throws IOException {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    feed.importText("a.hl7", createMessage("ADT^A31", 1, "PID|1||@||Doe^Zoë||19500102|F"))
        .requireSuccess();
    List<Observation> rows =
        Stream.of(
                new Observation.Patient("Zoë Doe", "1950-01-02", "female"),
                new Observation.Patient("Al Roe", "1981-03-04", "male"))
            .map(patient ->
                Observation.builder(feed.sourceId, patient.sex(), 1)
                    .type("lab")
                    .code("http://loinc.org", "2823-3")
                    .value(4.1, "mmol/L")
                    .validFrom("2026-03-05")
                    .patient(patient)
                    .build())
            .toList();
    client.sendBatch(ObservationBatch.of(rows, null));
    client.sendBatch(ObservationBatch.of(rows, null));

    assertThat(feed.readFactField("@", "recordId")).containsExactly("female");
    assertThat(feed.readQuarantine()).singleElement().asString().contains("contradict");
    String itemId = feed.readQuarantine().getFirst().get("quarantineId").asText();
    assertThat(feed.runCommand("quarantine replay", itemId).output()).contains("still open");

    feed.runCommand("quarantine replay", "--confirm-patient", itemId).requireSuccess();
    assertThat(feed.readFactField("@", "recordId")).containsExactlyInAnyOrder("female", "male");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aSourcesTokenIsEnoughUntilItIsRevoked() throws IOException {
    ClusterFile cluster = feed.cluster.readClusterFile();
    Path tokenFile = feed.writeFile("token", feed.createSource("adt") + "\n");
    feed.importText("a.hl7", ALLERGY).requireSuccess();
    Path file =
        feed.writeFile(
            "b.hl7",
            ALLERGY.replace("@", "@2")
                + ALLERGY.replace("@", "@3")
                + createMessage("ADT^A40", 2, "PID|1||@\rMRG|@2"));
    Object[] arguments = {
      "import",
      "--url",
      cluster.nodes().getFirst().url(),
      "--ca-file",
      cluster.caFile(),
      "--token-file",
      tokenFile,
      "--state-dir",
      tokenFile.getParent(),
      "--source",
      feed.sourceId,
      file
    };
    assertThat(CommandResult.runCommand(arguments).requireSuccess().output())
        .contains("1 identity changes", "1 patients have facts but no member");
    assertThat(feed.readFacts("@")).hasSize(2);

    feed.admin.post("/v1/credentials/revocations", Map.of("kind", "source", "id", feed.sourceId));
    assertThat(CommandResult.runCommand(arguments).errorOutput()).contains("revoked");
    assertThat(feed.runCommand("import", file).errorOutput()).contains("revoked");
  }
}
