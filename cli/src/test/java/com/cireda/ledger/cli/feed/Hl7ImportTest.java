package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static com.cireda.ledger.cli.feed.FeedFixture.findByRule;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.hl7v2.DefaultHapiContext;
import ca.uhn.hl7v2.app.Connection;
import ca.uhn.hl7v2.parser.GenericModelClassFactory;
import ca.uhn.hl7v2.util.Terser;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.client.ClusterFile;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class Hl7ImportTest {
  private static final String POTASSIUM = "2823-3";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private String observedAt;
  private int minute;

  @BeforeEach
  void readClusterTime() {
    observedAt =
        DateTimeFormatter.ofPattern("uuuuMMddHHmm", Locale.ROOT)
            .withZone(ZoneOffset.UTC)
            .format(readTime().minusSeconds(3600));
  }

  private Instant readTime() {
    return Instant.parse(feed.readJson("/v1/sources").required("asOf").asText());
  }

  private String createResult(
      String patientId, String orderId, String code, String value, String status) {
    return createMessage(
        "ORU^R01",
        minute++,
        "PID|1||%s||Doe^Jo||19500102|F\rOBR|1||%s||||%s\rOBX|1|SN|%s^^LN||%s||||||%s"
            .formatted(patientId, orderId, observedAt, code, value, status));
  }

  private String createCancellation(String orderId) {
    return createMessage("ORU^R01", minute++, "PID|1||@\rOBR|1||" + orderId + "|".repeat(22) + "X");
  }

  private void importMessages(String... messages) throws IOException {
    feed.importText("messages.hl7", String.join("", messages)).requireSuccess();
  }

  private void importFill(String rxNormCode) throws IOException {
    importMessages(
        createMessage(
            "RDS^O13",
            0,
            "PID|1||@||Doe^Jo||19500102|F\rRXD|1|"
                + rxNormCode
                + "^^RXNORM|"
                + observedAt
                + "|30|||rx"));
  }

  private JsonNode awaitAlert(String ruleId) throws InterruptedException {
    return findByRule(feed.awaitAdvice("@").path("recommendations"), ruleId);
  }

  @Test
  void aCorrectionStandsAgainstAResentFinalAndABlankStatusIsQuarantined() throws Exception {
    importFill("314076");
    importMessages(createResult("@", "o", POTASSIUM, "^6.2", "F"));
    assertThat(awaitAlert("hyperkalemia-raas").path("severity").asText()).isEqualTo("critical");
    Instant beforeCorrection = readTime();

    importMessages(
        createResult("@", "o", POTASSIUM, "^4.2", "C"),
        createResult("@", "o", POTASSIUM, "^6.2", "F"));
    assertThat(awaitAlert("hyperkalemia-raas").isMissingNode()).isTrue();
    assertThat(
            feed.readJson("/v1/members/@/facts?asOf=" + beforeCorrection).findValuesAsText("value"))
        .containsExactly("6.2");

    assertThat(
            feed.importText("blank.hl7", createResult("@", "o", POTASSIUM, "^9.9", ""))
                .errorOutput())
        .contains("blank.hl7:1: quarantined", "OBX-11 (result status) is blank");
    assertThat(feed.readQuarantine())
        .singleElement()
        .satisfies(item -> assertThat(item.path("content").asText()).contains("^9.9"));
    assertThat(feed.readFactField("@", "value")).containsExactlyInAnyOrder("", "4.2");
  }

  @Test
  void cancelledResultsAreWithdrawnInAnyOrder() throws IOException {
    String lateResults =
        createResult("@", "early", POTASSIUM, "^6.2", "F")
            + createResult("@", "earlyOrder", POTASSIUM, "^6.2", "F");
    importMessages(
        createResult("@", "early", POTASSIUM, "", "W"), createCancellation("earlyOrder"));
    importMessages(lateResults);
    for (String orderId : List.of("X", "D", "W", "order", "kept")) {
      importMessages(createResult("@", orderId, POTASSIUM, "^6.2", "F"));
    }
    importMessages(
        createResult("@", "X", POTASSIUM, "", "X"),
        createResult("@", "D", POTASSIUM, "", "D"),
        createResult("@", "W", POTASSIUM, "^6.2", "W"),
        createCancellation("order"));
    assertThat(feed.readFactField("@", "recordId")).singleElement().asString().contains("kept");
  }

  @Test
  void aDeletedAllergyIsWithdrawnUnderMergedIdsButNotUnderLinkedOnes() throws IOException {
    String allergy = "PID|1||%s\rIAM|1||7984^^RXNORM|||%s";
    importMessages(
        createMessage("ADT^A60", 1, allergy.formatted("@first", "A")),
        createMessage("ADT^A60", 2, allergy.formatted("@linked", "A")),
        createMessage("ADT^A40", 3, "PID|1||@second\rMRG|@first"),
        createMessage("ADT^A40", 4, "PID|1||@\rMRG|@second"),
        createMessage("ADT^A24", 5, "PID|1||@\rPID|2||@linked"));
    feed.importText("deletion.hl7", createMessage("ADT^A60", 6, allergy.formatted("@", "D")));
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("under another patient id");
    assertThat(feed.readFactField("@", "patientId")).containsExactly(feed.sourceId + "linked");
  }

  @Test
  void aBatchWithoutMessagesIsValidButAnEmptyFileIsNot() throws IOException {
    importMessages("BHS|^~\\&\rBTS|0\r");
    assertThat(feed.importText("empty.hl7", "").errorOutput()).contains("the file is empty");
  }

  @Test
  void anOrderCancellationWithdrawsResultsSentBeforeAMerge() throws IOException {
    importMessages(
        createResult("@old", "cancelled", POTASSIUM, "^6.2", "F"),
        createResult("@old", "kept", POTASSIUM, "^4.2", "F"),
        createMessage("ADT^A40", minute++, "PID|1||@\rMRG|@old"));
    importMessages(createCancellation("cancelled"));
    assertThat(feed.readFactField("@", "value")).containsExactly("4.2");
  }

  @Test
  void aFinalAfterADeletionWithoutAnOriginalIsDisputedUntilTheOriginalArrives() throws IOException {
    String original = createResult("@", "o", POTASSIUM, "^6.2", "F");
    importMessages(createResult("@", "o", POTASSIUM, "", "D"));
    assertThat(
            feed.importText("final.hl7", createResult("@", "o", POTASSIUM, "^4.2", "F")).exitCode())
        .isEqualTo(1);
    assertThat(feed.runCommand("quarantine list").output())
        .contains("was sent after its retraction");
    assertThat(feed.runCommand("quarantine replay").output()).contains("still open");
    assertThat(feed.readFactField("@", "value")).containsExactly("4.2");

    importMessages(original);
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readFactField("@", "value")).containsExactly("4.2");
  }

  @Test
  void aNewFinalFollowsADeletionButARepeatedOneIsDisputed() throws IOException {
    importMessages(
        createResult("@", "new", POTASSIUM, "^6.2", "F"),
        createResult("@", "resent", POTASSIUM, "^6.3", "F"),
        createResult("@", "moved", POTASSIUM, "^6.4", "F"));
    importMessages(
        createResult("@", "new", POTASSIUM, "", "D"),
        createResult("@", "resent", POTASSIUM, "", "D"),
        createResult("@", "moved", POTASSIUM, "^6.4", "W"));
    feed.importText(
        "again.hl7",
        createResult("@", "new", POTASSIUM, "^4.2", "F")
            + createResult("@", "new", POTASSIUM, "^6.2", "F")
            + createResult("@", "resent", POTASSIUM, "^6.3", "F")
            + createResult("@other", "moved", POTASSIUM, "^6.4", "F"));
    assertThat(feed.readQuarantine()).singleElement().asString().contains("OBX/resent/");
    assertThat(feed.readFactField("@", "value")).containsExactly("4.2", "6.3");
    assertThat(feed.readFactField("@other", "value")).containsExactly("6.4");
  }

  @Test
  void comparatorsDecideTheAlertAndShowInTheEvidence() throws Exception {
    importFill("860975");
    importMessages(createResult("@", "o", "33914-3", "=^23", "F"));
    assertThat(awaitAlert("metformin-renal").path("severity").asText()).isEqualTo("critical");
    importMessages(createResult("@", "o", "33914-3", "<^15", "C"));
    assertThat(awaitAlert("metformin-renal").path("severity").asText()).isEqualTo("critical");
    assertThat(awaitAlert("metformin-renal").findValuesAsText("comparator")).containsExactly("<");
    importMessages(createResult("@", "o", "33914-3", ">^60", "C"));
    assertThat(awaitAlert("metformin-renal").isMissingNode()).isTrue();
    assertThat(
            findByRule(feed.awaitAdvice("@").path("cannotAssess"), "metformin-renal")
                .path("indeterminate")
                .asBoolean())
        .isFalse();
    importMessages(createResult("@", "o", "33914-3", "<^60", "C"));
    assertThat(awaitAlert("metformin-renal").isMissingNode()).isTrue();
    assertThat(
            findByRule(feed.awaitAdvice("@").path("cannotAssess"), "metformin-renal")
                .path("indeterminate")
                .asBoolean())
        .isTrue();
  }

  @Test
  void anUnlinkUndoesALinkButNotAMergeAndRepeatingChangesNothing() throws IOException {
    importMessages(
        createResult("@a", "a", POTASSIUM, "^1", "F"),
        createResult("@b", "b", POTASSIUM, "^2", "F"),
        createResult("@c", "c", POTASSIUM, "^3", "F"));
    String link = createMessage("ADT^A24", 10, "PID|1||@a\rPID|2||@b");
    String merge = createMessage("ADT^A40", 11, "PID|1||@a\rMRG|@c");
    String unlink = createMessage("ADT^A37", 12, "PID|1||@b\rPID|2||@a");
    importMessages(link, merge);
    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("1", "2", "3");
    importMessages(unlink);
    assertThat(feed.importText("again.hl7", link + merge + unlink).output())
        .contains("0 identity changes, 0 quarantined");
    assertThat(feed.importText("unlink.hl7", unlink.replace("@b", "@c")).errorOutput())
        .contains("an unlink does not undo a merge");
    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("1", "3");
    assertThat(feed.readFactField("@b", "value")).containsExactly("2");
  }

  @Test
  void anIdentifierChangeKeepsTheMemberAndNeverMergesTwo() throws IOException {
    importMessages(
        createResult("@old", "1", POTASSIUM, "^1", "F"),
        createMessage("ADT^A47", 10, "PID|1||@new\rMRG|@old"),
        createResult("@new", "2", POTASSIUM, "^2", "F"),
        createResult("@other", "3", POTASSIUM, "^3", "F"));
    assertThat(
            feed.importText("conflict.hl7", createMessage("ADT^A47", 11, "PID|1||@other\rMRG|@new"))
                .errorOutput())
        .contains("a steward must decide");
    assertThat(feed.readFactField("@old", "value")).containsExactlyInAnyOrder("1", "2");
  }

  @EndToEnd
  @Test
  void messagesAcknowledgedOverMllpSurviveKillingEveryProcess() throws Exception {
    List<String> arguments =
        Arrays.stream(
                feed.createArguments(
                    "mllp", "--kind=lab", "--time-zone=UTC", "--enroll", "--port=0"))
            .map(String::valueOf)
            .toList();
    Process adapter =
        JavaProcesses.createBuilder(List.of(), arguments)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (var context = new DefaultHapiContext(new GenericModelClassFactory())) {
      int port = Integer.parseInt(adapter.inputReader(UTF_8).readLine().replaceFirst(".*:", ""));
      Connection connection = context.newClient("127.0.0.1", port, false);
      connection.getInitiator().setTimeout(120, TimeUnit.SECONDS);
      List<String> codes = new ArrayList<>();
      for (String status : List.of("F", "", "F", "F")) {
        String message = createResult(feed.sourceId, "o" + minute, POTASSIUM, "^4", status);
        codes.add(
            new Terser(
                    connection
                        .getInitiator()
                        .sendAndReceive(context.getPipeParser().parse(message)))
                .get("/MSA-1"));
      }
      assertThat(codes).containsExactly("AA", "AE", "AA", "AA");
    } finally {
      adapter.destroyForcibly().waitFor();
    }
    for (ClusterFile.Node node : feed.cluster.readClusterFile().nodes()) {
      feed.getProcesses().killNode(node.id());
    }
    feed.getProcesses().startNodes();
    assertThat(feed.readFacts("@")).hasSize(3);
    assertThat(feed.readQuarantine()).hasSize(1);
  }
}
