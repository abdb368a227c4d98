package com.cireda.ledger.cli.rules;

import com.cireda.ledger.cli.cluster.ClusterOption;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cireda terminology}. */
@Command(name = "terminology", description = "Import RxNorm, and map the codes of a source.")
public final class TerminologyCommand {
  @Spec private CommandSpec spec;

  @Command(name = "show", description = "Print the release and size of the active drug table.")
  void showTable(@Mixin ClusterOption cluster) throws IOException {
    JsonNode table = cluster.readResource("/v1/terminology");
    getOutput()
        .printf(
            "Drug table '%s': %d RxNorm concepts, %d NDC products and packages%n",
            table.required("release").asText(),
            table.required("conceptCount").asLong(),
            table.required("ndcCount").asLong());
  }

  @Command(name = "import", description = "Load an RxNorm release in NLM's Rich Release Format.")
  void importRelease(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--release",
              paramLabel = "NAME",
              description = "The release's name (default: that of PATH).")
          @Nullable String release,
      @Option(names = "--replace", description = "Drop the codes that this release lacks.")
          boolean replaces,
      @Option(
              names = "--output",
              paramLabel = "F",
              description = "Write the table to a file instead of a cluster.")
          @Nullable Path outputFile,
      @Parameters(
              paramLabel = "PATH",
              description = "The release's ZIP file, or a directory of its RRF files.")
          Path path)
      throws IOException {
    String name =
        Objects.requireNonNullElse(release, String.valueOf(path.toRealPath().getFileName()));
    byte[] table = RxNormRelease.deriveTable(name, path);
    if (outputFile == null) {
      cluster.sendRequest(replaces ? "PUT" : "POST", "/v1/terminology", table);
      showTable(cluster);
    } else {
      Files.write(outputFile, table);
    }
  }

  @Command(
      name = "unclassified",
      description = "List a source's unclassified codes, the most frequent first.")
  void listUnclassified(
      @Mixin ClusterOption cluster,
      @Option(names = "--source", required = true, paramLabel = "ID") String sourceId)
      throws IOException {
    JsonNode report =
        cluster.readResource(Request.formatPath("/v1/sources/%s/unclassified-codes", sourceId));
    for (JsonNode code : report.required("codes")) {
      getOutput()
          .printf(
              "%8d  %s  %s  %s  %s%n",
              code.required("count").asLong(),
              code.required("type").asText(),
              code.required("system").asText(),
              code.required("code").asText(),
              // As JSON, which escapes control characters.
              code.path("display"));
    }
    getOutput()
        .printf(
            "%d unclassified codes%s%n",
            report.required("codes").size(),
            report.required("complete").asBoolean() ? "" : " in the latest batches");
  }

  @Command(name = "map", description = "Replace a source's code map.")
  void putCodeMap(
      @Mixin ClusterOption cluster,
      @Option(names = "--source", required = true, paramLabel = "ID") String sourceId,
      @Parameters(
              paramLabel = "FILE",
              description =
                  "CSV with the columns system, code, targetSystem and targetCode. The targetSystem 'ignore' marks a code that no rule needs.")
          Path file)
      throws IOException {
    var mappings = CodeMapFile.readMappings(file);
    cluster.sendRequest(
        "PUT",
        Request.formatPath("/v1/sources/%s/code-map", sourceId),
        Map.of("mappings", mappings));
    getOutput().printf("Source %s has %d mapped codes%n", sourceId, mappings.size());
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
