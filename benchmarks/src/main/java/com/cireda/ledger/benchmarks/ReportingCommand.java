package com.cireda.ledger.benchmarks;

import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A command that takes scenario overrides with --set and writes a JSON report with --report. */
record ReportingCommand(List<String> prefix, Map<String, String> overrides) {
  /** Adds the fields of the report to {@code target}, even if the command then fails. */
  void collectReport(ObjectNode target) throws IOException, InterruptedException {
    Path file = Files.createTempFile("cireda-report", ".json");
    try {
      List<String> command = new ArrayList<>(prefix);
      command.add("--report=" + file);
      overrides.forEach((field, value) -> command.add("--set=" + field + "=" + value));
      int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
      if (Json.MAPPER.readTree(file.toFile()) instanceof ObjectNode report) {
        target.setAll(report);
      }
      if (exitCode != 0) {
        throw new IOException("exit status " + exitCode + " from " + String.join(" ", command));
      }
    } finally {
      Files.delete(file);
    }
  }
}
