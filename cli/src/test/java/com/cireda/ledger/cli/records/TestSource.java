package com.cireda.ledger.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.records.RecordKind.Format;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.Split;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A new source and its members. Each member's id is also its patient id at the source. */
final class TestSource {
  private static final AtomicInteger ID_COUNT = new AtomicInteger();

  private final String sourceId = "source" + ID_COUNT.incrementAndGet();
  private final AdminClient admin;
  private final Path clusterDirectory;

  TestSource(AdminClient admin, Path clusterDirectory, String kind) {
    this.admin = admin;
    this.clusterDirectory = clusterDirectory;
    admin.putSource(sourceId, new Source(kind, null, "linked", "UTC"));
  }

  List<String> enrollMembers(int count) {
    List<String> ids =
        Stream.generate(() -> "p" + ID_COUNT.incrementAndGet() + "x").limit(count).toList();
    admin.enrollMembers(ids.stream().map(id -> createMember(id, id)).toList());
    return ids;
  }

  void linkPatient(String patientId, String memberId) {
    admin.enrollMembers(List.of(createMember(memberId, patientId)));
  }

  private Member createMember(String memberId, String patientId) {
    return new Member(
        memberId, "Ann Model", "1950-02-03", "female", null, listIdentifiers(patientId));
  }

  void mergeMembers(String retiredId, String survivorId) {
    admin.mergeMembers(new Merge("merge-" + UUID.randomUUID(), retiredId, survivorId, "duplicate"));
  }

  void splitMembers(String retiredId, String survivorId) {
    admin.splitMember(
        new Split(
            "split-" + UUID.randomUUID(),
            survivorId,
            listIdentifiers(retiredId),
            retiredId,
            "two people"));
  }

  /** Imports a new file. Exit status 1 is accepted, because it reports quarantined input. */
  CommandResult importText(Format format, String text) throws IOException {
    List<String> arguments = createArguments("import");
    if (format == Format.FILL_CSV) {
      arguments.add("--mapping=" + writeFile("yaml", CsvInputs.FILL_MAPPING));
    }
    arguments.add(writeFile(format.extension, format.header + text).toString());
    CommandResult result = CommandResult.runCommand(arguments.toArray());
    assertThat(result.exitCode()).as("%s", result).isIn(0, 1);
    return result;
  }

  /** Imports one file for each of {@code texts} that is not empty. */
  void importFiles(Format format, List<StringBuilder> texts) throws IOException {
    for (StringBuilder text : texts) {
      if (!text.isEmpty()) {
        importText(format, text.toString());
      }
    }
  }

  List<String> createArguments(String command) {
    return new ArrayList<>(List.of(command, "--dir=" + clusterDirectory, "--source=" + sourceId));
  }

  /** States a watermark, and returns whether it has taken effect. */
  boolean tryAdvanceWatermark() {
    List<String> arguments = createArguments("import");
    arguments.add("--watermark=" + readSource().required("asOf").asText());
    CommandResult.runCommand(arguments.toArray());
    JsonNode source = readSource();
    return source.hasNonNull("watermark") && !source.hasNonNull("statedWatermark");
  }

  List<JsonNode> readItems() {
    return admin.getAllPages("/v1/sources/" + sourceId + "/quarantine", "items");
  }

  /** Returns the patient ids that an open quarantine item names. */
  Set<String> readFlaggedIds() {
    return readItems().stream()
        .flatMap(item -> item.path("patientIds").valueStream())
        .map(JsonNode::asText)
        .collect(Collectors.toSet());
  }

  List<Reading> readReadings(String memberId) {
    return readFacts(memberId).stream().map(Reading::parseFact).toList();
  }

  /** Returns the clinical content of each effective fact, with its times, in sorted order. */
  List<String> readContents(String memberId) {
    return readFacts(memberId).stream()
        .map(fact ->
            Stream.of(
                    "code", "value", "validFrom", "validTo", "daysSupply", "negated", "qualifiers")
                .map(field -> fact.path(field).toString())
                .collect(Collectors.joining(" ")))
        .sorted()
        .toList();
  }

  /** Returns {@code CODE=VALUE}, {@code CODE/DAYS} or the code of each fact that is not negated. */
  List<String> readSummaries(String memberId) {
    return readFacts(memberId).stream()
        .filter(fact -> !fact.path("negated").asBoolean())
        .map(fact ->
            fact.required("code").asText()
                + (fact.has("value") ? "=" + fact.get("value").asText() : "")
                + (fact.has("daysSupply") ? "/" + fact.get("daysSupply") : ""))
        .sorted()
        .toList();
  }

  private List<JsonNode> readFacts(String memberId) {
    return admin.getAllPages("/v1/members/" + memberId + "/facts", "facts");
  }

  private JsonNode readSource() {
    return admin.get("/v1/sources/" + sourceId);
  }

  private List<Identifier> listIdentifiers(String patientId) {
    return List.of(new Identifier(sourceId, patientId));
  }

  private Path writeFile(String extension, String text) throws IOException {
    return Files.writeString(
        Files.createTempFile(clusterDirectory, "input", "." + extension), text);
  }
}
