package com.cireda.ledger.cli.rules;

import com.cireda.ledger.cli.cluster.ClusterOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cireda rules}. */
@Command(name = "rules", description = "Show, activate or upgrade the rule bundle.")
public final class RulesCommand {
  @Spec private CommandSpec spec;

  @Command(name = "show", description = "Print the active bundle.")
  void showBundle(
      @Mixin ClusterOption cluster,
      @Option(names = "--bundled", description = "Print this release's bundle instead.")
          boolean bundled)
      throws IOException {
    String path = bundled ? "/v1/rules/bundled" : "/v1/rules";
    spec.commandLine()
        .getOut()
        .append(cluster.readResource(path).required("bundle").asText())
        .flush();
  }

  @Command(name = "activate", description = "Activate a bundle.")
  void activateBundle(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--replaces",
              paramLabel = "TIME",
              description =
                  "When the bundle that FILE edits was activated. Fails if another is active by now.")
          @Nullable Instant baseTime,
      @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    String query = baseTime == null ? "" : "?replaces=" + baseTime;
    sendActivation(cluster, "/v1/rules/activate" + query, Files.readAllBytes(file));
  }

  @Command(name = "upgrade", description = "Activate this release's rules and their terminology.")
  void upgradeBundle(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--replace",
              description = "Replace the active rules even if they were edited.")
          boolean replacesEdits)
      throws IOException {
    sendActivation(cluster, "/v1/rules/upgrade", Map.of("replace", replacesEdits));
  }

  private void sendActivation(ClusterOption cluster, String path, Object body) throws IOException {
    String systemTime = cluster.sendRequest("POST", path, body).required("systemTime").asText();
    spec.commandLine().getOut().println("The rules are active as of " + systemTime);
  }
}
