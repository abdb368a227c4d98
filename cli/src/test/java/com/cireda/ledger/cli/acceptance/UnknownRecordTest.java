package com.cireda.ledger.cli.acceptance;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A record that the ledger does not understand is shown to the clinician until it is explained. */
class UnknownRecordTest {
  @RegisterExtension final TestLedger ledger = new TestLedger();
  @TempDir Path directory;
  private String memberId;
  private Facts facts;
  private TestDevice tablet;

  @BeforeEach
  void enrollMember() {
    memberId = ledger.enrollMember("a");
    facts = ledger.createFacts("a");
    tablet = ledger.createDevice("tablet", memberId);
  }

  @Test
  void localCodeIsShownAndReportedUntilItIsMapped() throws IOException {
    Observation[] fills = {
      createLocalFill("1", "STRIPS"), createLocalFill("2", "40712"), createLocalFill("3", "40712")
    };
    ledger.sendFacts("pharmacy", fills);
    ledger.sendFacts("pharmacy", fills);
    ledger.sendFacts("lab", facts.createEgfr(1, 22));
    assertThat(listUnknown("metformin-renal", "code")).containsExactly("40712", "40712", "STRIPS");
    assertThat(listUnclassified())
        .containsSubsequence(
            "2  medicationDispense  99RX  40712", "1  medicationDispense  99RX  STRIPS");
    Instant unmappedAt = ledger.readTime();
    JsonNode unmapped = readAdvice(unmappedAt);

    ledger.skipChecker();
    assertThat(putCodeMap("99RX,40712,RxNorm,").errorOutput()).contains(":2: targetCode is empty");
    assertThat(putCodeMap("99RX,1,RxNorm,1\r\n99RX,1,RxNorm,2").errorOutput())
        .contains("two targets");
    putCodeMap("99RX,40712,RxNorm,861007\r\n99RX,STRIPS,ignore,\r\n,,,").requireSuccess();

    assertThat(tablet.downloadPackages().findRecommendation(memberId, "metformin-renal"))
        .isPresent();
    assertThat(tablet.getPackage(memberId).cannotAssess()).isEmpty();
    assertThat(listUnclassified()).startsWith("0 unclassified codes");
    assertThat(readAdvice(unmappedAt)).isEqualTo(unmapped);
  }

  @Test
  void importedReleaseReclassifiesStoredFactsAndKeepsEarlierCodes() throws IOException {
    ledger.skipChecker();
    ledger.sendFacts(
        "pharmacy", facts.createFill("90000001", 1, 30), facts.createFill("197885", 1, 30));
    ledger.sendFacts("lab", facts.createEgfr(1, 22), facts.createPotassium("potassium", 1, 6.4));
    assertThat(listUnknown("metformin-renal", "reason")).containsExactly("unclassifiedCode");
    Instant beforeImport = ledger.readTime();
    JsonNode earlier = readAdvice(beforeImport);
    Files.writeString(
        directory.resolve("RXNCONSO.RRF"), "6809|ENG||||||||||RXNORM|IN|6809|metformin||N||\n");
    Files.writeString(
        directory.resolve("RXNREL.RRF"),
        "6809||CUI|RO|90000001||CUI|has_ingredient|||RXNORM||||||\n");
    Files.writeString(
        directory.resolve("RXNSAT.RRF"), "90000001||||CUI||||NDC|RXNORM|99999000101|||\n");

    CommandResult result =
        runCommand(
            "terminology",
            "import",
            "--dir",
            getClusterDirectory(),
            "--release",
            "next",
            directory);

    assertThat(result.requireSuccess().output()).contains("Drug table 'next'");
    assertThat(tablet.downloadPackages().findRecommendation(memberId, "metformin-renal"))
        .isPresent();
    assertThat(tablet.findRecommendation(memberId, "hyperkalemia-raas")).isPresent();
    assertThat(tablet.getPackage(memberId).cannotAssess()).isEmpty();
    assertThat(readAdvice(beforeImport)).isEqualTo(earlier);
  }

  @Test
  void quarantinedRecordFlagsItsPatientAtOnceAndNobodyElse() {
    ledger.skipChecker();
    String otherId = ledger.enrollMemberWithAlert("other");
    ledger.sendFacts("clinic", facts.createOrder(Facts.LISINOPRIL));
    var item =
        new QuarantineItem(
            "q1", "results.hl7", 4, "OBX-11 is empty", "hl7v2", "", List.of("a"), null);
    var batch = new ObservationBatch(List.of(), null, List.of(item), null);

    ledger.getFeed("lab").sendBatch(batch);

    assertThat(listUnknown("hyperkalemia-raas", "quarantineId")).containsExactly("q1");
    assertThat(tablet.getPackage(memberId).cannotAssess()).hasSize(1);
    assertThat(ledger.readList(memberId, "facts", null)).hasSize(1);

    ledger.advanceClock(Duration.ofHours(25));
    assertThat(
            ledger
                .createDevice("second", otherId)
                .downloadPackages()
                .getPackage(otherId)
                .cannotAssess())
        .isEmpty();
    assertThat(listUnknown("hyperkalemia-raas", "reason")).containsExactly("quarantined");

    runCommand(
            "quarantine",
            "resolve",
            "--dir",
            getClusterDirectory(),
            "--source",
            ledger.toId("lab"),
            "--reason",
            "duplicate",
            "q1")
        .requireSuccess();
    ledger.getFeed("lab").sendBatch(batch);
    assertThat(tablet.downloadPackages().getPackage(memberId).cannotAssess()).isEmpty();
  }

  @Test
  void lateSourceHidesNoCorrectionFromAnother() {
    // The fill alone fires the rule, so it comes last and there is one version.
    ledger.sendFacts("lab", createOldInr(1, 2.2));
    ledger.sendFacts("pharmacy", facts.createFill("855332", 80, 90));
    Action dismissal = tablet.downloadPackages().createAction(memberId, "dismiss");
    ledger.advanceClock(Duration.ofHours(36), "pharmacy");

    ledger.sendFacts("lab", createOldInr(2, 6.8));

    assertThat(tablet.uploadActions(dismissal).results().getFirst().reason())
        .isEqualTo("superseded");
    JsonNode revised = ledger.readList(memberId, "recommendations", null).getFirst();
    assertThat(revised.path("version").asInt()).isEqualTo(2);
    assertThat(revised.path("supporting").findValuesAsText("value")).containsExactly("6.8");
  }

  private Observation createOldInr(int revision, double value) {
    return facts
        .createBuilder("inr", revision, "lab", Facts.LOINC, "6301-6")
        .validFrom(facts.formatHoursAgo(60 * 24))
        .value(value, null)
        .build();
  }

  private Observation createLocalFill(String record, String code) {
    return facts.createBuilder(record, 1, "medicationDispense", "99RX", code).build();
  }

  /** Syncs, which evaluates the member, and returns one field of the rule's unknown records. */
  private List<String> listUnknown(String ruleId, String fieldName) {
    tablet.downloadPackages();
    return readAdvice(ledger.readTime())
        .path("cannotAssess")
        .valueStream()
        .filter(item -> item.path("ruleId").asText().equals(ruleId))
        .flatMap(item -> item.path("records").findValuesAsText(fieldName).stream())
        .toList();
  }

  private JsonNode readAdvice(Instant asOf) {
    return ledger.getAdmin().get("/v1/members/" + memberId + "/recommendations?asOf=" + asOf);
  }

  private String listUnclassified() {
    return runCommand(
            "terminology",
            "unclassified",
            "--dir",
            getClusterDirectory(),
            "--source",
            ledger.toId("pharmacy"))
        .requireSuccess()
        .output();
  }

  /** Writes the file as a spreadsheet does, with a byte order mark and CRLF. */
  private CommandResult putCodeMap(String rows) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("map.csv"), "\uFEFFsystem,code,targetSystem,targetCode\r\n" + rows);
    return runCommand(
        "terminology",
        "map",
        "--dir",
        getClusterDirectory(),
        "--source",
        ledger.toId("pharmacy"),
        file);
  }

  private Path getClusterDirectory() {
    return ledger.getCluster().getDirectory();
  }
}
