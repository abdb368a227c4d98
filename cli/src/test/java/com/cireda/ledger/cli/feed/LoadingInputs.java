package com.cireda.ledger.cli.feed;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.load.ReadOptions;
import com.cireda.ledger.feeds.load.SourceSession;
import com.cireda.ledger.feeds.load.TextLoader;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Builds and delivers small inputs for a {@link FeedFixture}. */
final class LoadingInputs {
  private LoadingInputs() {}

  static String createPatient(String id, String name, String birthDate) {
    return formatJson(
        "{'resourceType': 'Patient', 'id': '%s', 'name': [{'text': '%s'}], 'birthDate': '%s'}",
        id, name, birthDate);
  }

  static String createResult(String id, String subject, int value) {
    return formatJson(
        "{'resourceType': 'Observation', 'id': '%s', 'status': 'final', 'subject': {'reference': '%s'}, 'code': {'coding': [{'system': 'http://loinc.org', 'code': '33914-3'}]}, 'effectiveDateTime': '2026-03-05', 'valueQuantity': {'value': %s}}",
        id, subject, value);
  }

  static String createMedication(String code) {
    return formatJson(
        "{'resourceType': 'Medication', 'id': '7', 'code': {'coding': [{'system': 'http://www.nlm.nih.gov/research/umls/rxnorm', 'code': '%s'}]}}",
        code);
  }

  static String createOrder(String id, String patientId, String status) {
    return formatJson(
        "{'resourceType': 'MedicationRequest', 'id': '%s', 'subject': {'reference': 'Patient/%s'}, 'status': '%s', 'intent': 'order', 'medicationReference': {'reference': 'Medication/7'}, 'authoredOn': '2026-03-05'}",
        id, patientId, status);
  }

  static String createEntry(String fullUrl, String resource) {
    return formatJson("{'fullUrl': '%s', 'resource': %s}", fullUrl, resource);
  }

  static String createBundle(String... entries) {
    return formatJson("{'resourceType': 'Bundle', 'entry': [%s]}", String.join(",", entries));
  }

  static CommandResult importExport(FeedFixture feed, String request, String resources)
      throws IOException {
    feed.writeFile("resources", resources);
    return feed.importText(
        "manifest.json",
        formatJson(
            "{'transactionTime': '2026-03-06T00:00:00Z', 'request': '%s', 'output': [{'url': 'resources'}]}",
            request));
  }

  static void resolveItems(FeedFixture feed) {
    for (JsonNode item : feed.readQuarantine()) {
      feed.runCommand(
              "quarantine resolve", "--reason=sent again", item.required("quarantineId").asText())
          .requireSuccess();
    }
  }

  /** Returns the loader of {@code cireda mllp --dir D --enroll}. */
  static TextLoader createLoader(FeedFixture feed, String token) throws IOException {
    return new TextLoader(
        SourceSession.open(
            feed.transport, feed.sourceId, token, feed.cluster.readClusterFile().adminToken()),
        new ReadOptions(null, Mapping.readBuiltIn(), null, null, true, false));
  }

  static List<String> commitFrame(FeedFixture feed, TextLoader loader, String message) {
    return loader.commitFrame(
        message.replace("@", feed.sourceId).getBytes(StandardCharsets.ISO_8859_1), _ -> {});
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String formatJson(String template, Object... values) {
    return template.replace('\'', '"').formatted(values) + "\n";
  }
}
