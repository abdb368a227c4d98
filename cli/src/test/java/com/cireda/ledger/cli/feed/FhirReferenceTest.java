package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.LoadingInputs.createBundle;
import static com.cireda.ledger.cli.feed.LoadingInputs.createEntry;
import static com.cireda.ledger.cli.feed.LoadingInputs.createMedication;
import static com.cireda.ledger.cli.feed.LoadingInputs.createOrder;
import static com.cireda.ledger.cli.feed.LoadingInputs.createPatient;
import static com.cireda.ledger.cli.feed.LoadingInputs.createResult;
import static com.cireda.ledger.cli.feed.LoadingInputs.importExport;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Ids and references have a meaning only in their bundle or on their server. */
class FhirReferenceTest {
  private static final String METFORMIN = "860975";
  private static final String AMLODIPINE = "197361";
  private static final String DELETION =
      "{\"resourceType\": \"Bundle\", \"entry\": [{\"request\": {\"method\": \"DELETE\", \"url\": \"Observation/7\"}}]}\n";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private static String createChart(String patientId, String drug) {
    return createBundle(
        createEntry("urn:uuid:1", createPatient(patientId, "Ann Lee", "1958-03-04")),
        createEntry(
            "urn:uuid:2", createOrder(patientId, "x", "active").replace("Patient/x", "urn:uuid:1")),
        createEntry("urn:uuid:3", createMedication(drug)));
  }

  @Test
  void aReferenceResolvesInItsOwnBundle() throws IOException {
    feed.runCommand(
            "import",
            "--enroll",
            feed.writeFile("a.json", createChart("@a", METFORMIN) + createChart("@b", AMLODIPINE)),
            feed.writeFile("c.json", createChart("@c", "314076")))
        .requireSuccess();

    assertThat(feed.readFactField("@a", "code")).containsExactly(METFORMIN);
    assertThat(feed.readFactField("@b", "code")).containsExactly(AMLODIPINE);
    assertThat(feed.readFactField("@c", "code")).containsExactly("314076");
  }

  @Test
  void aReferenceWithTwoTargetsIsQuarantined() throws IOException {
    feed.importText(
        "a.ndjson",
        createMedication(METFORMIN)
            + createMedication(AMLODIPINE)
            + createOrder("1", "@", "active"));

    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("several different resources", "patientIds");
  }

  @Test
  void aMedicationThatChangesWithoutItsOrderFlagsThePatient() throws IOException {
    feed.importText("a.ndjson", createMedication(AMLODIPINE) + createOrder("1", "@", "active"))
        .requireSuccess();
    feed.importText(
            "b.ndjson", createMedication(AMLODIPINE).replace("}]", "}, {\"code\": \"local\"}]"))
        .requireSuccess();

    assertThat(feed.importText("c.ndjson", createMedication(METFORMIN)).exitCode()).isEqualTo(1);
    assertThat(feed.readQuarantine().getFirst().at("/patientIds/0").asText())
        .isEqualTo(feed.sourceId);
  }

  @Test
  void anExportAffectsOnlyItsOwnServersResources() throws IOException {
    importExport(feed, "https://east.example/$export", createResult("7", "Patient/@a", 24))
        .requireSuccess();
    importExport(feed, "https://west.example/$export", createResult("7", "Patient/@b", 80))
        .requireSuccess();
    importExport(feed, "https://west.example/$export", DELETION).requireSuccess();
    assertThat(feed.readFacts("@b")).isEmpty();

    assertThat(
            importExport(
                    feed,
                    "https://east.example/$export",
                    DELETION.replace("Observation", "https://north.example/Observation"))
                .exitCode())
        .isEqualTo(1);
    assertThat(feed.readFactField("@a", "value")).containsExactly("24");
    assertThat(feed.readQuarantine().getFirst().at("/patientIds/0").asText())
        .isEqualTo(feed.sourceId + "a");
  }

  @Test
  void anExportDeletesAResourceThatWasStoredWithoutItsServer() throws IOException {
    feed.importText("a.ndjson", createResult("7", "Patient/@", 24)).requireSuccess();
    importExport(feed, "https://east.example/$export", DELETION).requireSuccess();

    assertThat(feed.readFacts("@")).isEmpty();
  }

  @Test
  void anEarlierPatientResourceDoesNotEndADispute() throws IOException {
    feed.importText(
        "a.ndjson",
        createPatient("@", "Ann Lee", "1958-03-04")
            + createResult("1", "Patient/@", 95)
            + createPatient("@", "Bob Cruz", "1991-07-15"));

    assertThat(feed.readFacts("@")).isEmpty();
    assertThat(feed.readQuarantine()).hasSize(2);
  }

  @Test
  void anInvalidPatientResourceIsStillComparedWithItsMember() throws IOException {
    String invalid = "\"unknown\": 1, \"name\"";
    feed.importText(
        "a.ndjson",
        createPatient("@", "Ann Lee", "1958-03-04").replace("\"name\"", invalid)
            + createResult("1", "Patient/@", 24));
    feed.importText(
        "b.ndjson",
        createPatient("@", "Bob Cruz", "1991-07-15").replace("\"name\"", invalid)
            + createResult("2", "Patient/@", 95));

    assertThat(feed.readFactField("@", "value")).containsExactly("24");
  }

  @Test
  void aLaterExportReopensAResolvedDispute() throws IOException {
    feed.importText("a.ndjson", createPatient("@", "Ann Lee", "1958-03-04"));
    feed.importText("b.ndjson", createPatient("@", "Bob Cruz", "1991-07-15"));
    feed.runCommand(
        "quarantine resolve",
        "--reason=another person",
        feed.readQuarantine().getFirst().get("quarantineId").asText());
    feed.importText("c.ndjson", createPatient("@", "Bob Cruz", "1991-07-15"));
    feed.importText("d.ndjson", createResult("1", "Patient/@", 95));

    assertThat(feed.readFacts("@")).isEmpty();
  }

  @Test
  void aTestLabelAfterTheEntriesCoversItsBundle() throws IOException {
    feed.importText(
        "a.json",
        createBundle(createEntry("urn:uuid:1", createResult("1", "Patient/@", 95)))
            .replaceFirst("}\n\\z", ", \"meta\": {\"security\": [{\"code\": \"HTEST\"}]}}"));

    feed.runCommand("quarantine replay");
    assertThat(feed.readQuarantine()).singleElement().asString().contains("HTEST");
  }

  @Test
  void aLargeAttachmentDoesNotStopItsBundle() throws IOException {
    feed.importText(
            "a.json",
            createBundle(
                createEntry(
                    "urn:uuid:1",
                    "{\"resourceType\": \"Binary\", \"data\": \"" + "A".repeat(21_000_000) + "\"}"),
                createEntry("urn:uuid:2", createResult("1", "Patient/@", 24))))
        .requireSuccess();

    assertThat(feed.readFacts("@")).hasSize(1);
  }

  @Test
  void aMedicationChangeFlagsEveryOrderFromAnyStateDirectory() throws IOException {
    int orderCount = 1100;
    String orders =
        IntStream.range(0, orderCount)
            .mapToObj(index -> createOrder("o" + index, "@" + index % 50, "active"))
            .collect(Collectors.joining());
    feed.importText("a.ndjson", createMedication(AMLODIPINE) + orders).requireSuccess();
    feed.importText(
            "b.ndjson",
            createMedication(AMLODIPINE).replace("\"7\"", "\"8\"")
                + createOrder("o0", "@0", "active").replace("Medication/7", "Medication/8"))
        .requireSuccess();

    Path correction = feed.writeFile("c.ndjson", createMedication(METFORMIN));
    feed.runCommand("import", "--state-dir", correction.resolveSibling("other"), correction);
    assertThat(feed.readQuarantine())
        .hasSize(orderCount - 1)
        .noneMatch(item -> item.required("cause").asText().contains("/o0 "));
  }

  /** With a copy for each scope of a reference, these Medications exceed the heap. */
  @Test
  @Tag("slow")
  void medicationsDoNotAccumulateOnTheHeap() throws IOException, InterruptedException {
    feed.createSource("clinic");
    String medication =
        createMedication(METFORMIN)
            .replace("}]", "}" + (", {\"code\": \"" + "x".repeat(200) + "\"}").repeat(20) + "]")
            .strip();
    Path file = feed.writeFile("a.ndjson", createOrder("1", "@", "active"));
    Files.write(
        file,
        Lists.transform(
            IntStream.range(0, 30_000).boxed().toList(),
            index -> medication.replace("\"7\"", "\"" + index + "\"")),
        StandardOpenOption.APPEND);

    Process importer =
        feed.createProcess("-Xmx256m", "import", "--enroll", file)
            .redirectErrorStream(true)
            .start();
    String output = importer.inputReader().readAllAsString();
    assertThat(importer.waitFor()).as(output).isZero();
    assertThat(feed.readFactField("@", "code")).containsExactly(METFORMIN);
  }
}
