package com.cireda.ledger.cli.feed;

import com.cireda.ledger.client.QuarantineClient;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.hl7.Hl7Reader;
import com.cireda.ledger.feeds.load.ReadOptions;
import com.cireda.ledger.feeds.load.SourceSession;
import com.cireda.ledger.feeds.load.TextLoader;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cireda quarantine}. */
@Command(
    name = "quarantine",
    description = "Inspect, replay or resolve the records that could not be loaded.")
public final class QuarantineCommand {
  @Spec private CommandSpec spec;

  @Command(name = "list", description = "List the open items with their file, line and cause.")
  int listItems(@Mixin SourceOptions source) throws IOException {
    return source.runWithExistingSource(session -> {
      session
          .listQuarantine()
          .forEach(item ->
              getOutput()
                  .println(
                      item.quarantineId()
                          + "  "
                          + item.file()
                          + ":"
                          + item.line()
                          + "  "
                          + item.cause()));
      printSourceStatus(session, getOutput());
      return 0;
    });
  }

  @Command(
      name = "show",
      description = "Print an item's content, which can be edited and replayed with --file.")
  int showItem(@Mixin SourceOptions source, @Parameters(paramLabel = "ITEM") String quarantineId)
      throws IOException {
    return source.runWithExistingSource(session -> {
      QuarantineItem item = selectItems(session, List.of(quarantineId)).getFirst();
      ("hl7v2".equals(item.format()) ? Hl7Reader.declareUtf8(getContent(item)) : getContent(item))
          .lines()
          .forEach(getOutput()::println);
      return 0;
    });
  }

  @Command(name = "replay", description = "Load items again, and resolve those that now succeed.")
  int replayItems(
      @Mixin SourceOptions source,
      @Mixin NewSourceOptions newSource,
      @Mixin InputOptions input,
      @Option(
              names = "--confirm-patient",
              description =
                  "Accept that the named ITEMs are about the member whose demographics they contradict.")
          boolean confirmPatient,
      @Option(
              names = "--file",
              paramLabel = "F",
              description = "The corrected content of the one ITEM.")
          @Nullable Path file,
      @Parameters(
              paramLabel = "ITEM",
              arity = "0..*",
              description = "Item ids (default: all open items).")
          @Nullable List<String> quarantineIds)
      throws IOException {
    if (file != null && (quarantineIds == null || quarantineIds.size() != 1)) {
      throw new IllegalArgumentException("--file needs exactly one ITEM");
    }
    if (confirmPatient && quarantineIds == null) {
      throw new IllegalArgumentException("--confirm-patient needs at least one ITEM");
    }
    ReadOptions options = input.createReadOptions(source, confirmPatient);
    byte[] correction = file == null ? null : Files.readAllBytes(file);
    return source.runWithSource(
        admin -> newSource.configureSource(admin, source.sourceId, spec.commandLine().getErr()),
        session -> {
          newSource.requireMatch(session);
          var loader = new TextLoader(session, options);
          int exitStatus = 0;
          for (QuarantineItem item :
              quarantineIds == null
                  ? session.listQuarantine()
                  : selectItems(session, quarantineIds)) {
            List<String> causes = loader.replayItem(item, correction);
            getOutput()
                .println(
                    item.quarantineId()
                        + (causes.isEmpty()
                            ? "  loaded"
                            : "  still open: " + String.join("; ", causes)));
            exitStatus = causes.isEmpty() ? exitStatus : 1;
          }
          printSourceStatus(session, getOutput());
          return exitStatus;
        });
  }

  @Command(
      name = "readings",
      description =
          "Print what a dispute keeps effective, one fact per line after its reading's id.")
  int listReadings(
      @Mixin SourceOptions source, @Parameters(paramLabel = "ITEM") String quarantineId)
      throws IOException {
    return source.runWithExistingSource(session -> {
      for (QuarantineClient.Reading reading :
          new QuarantineClient(session.api(), session.sourceId()).listReadings(quarantineId)) {
        reading.facts().forEach(fact -> getOutput().println(reading.readingId() + "  " + fact));
      }
      return 0;
    });
  }

  @Command(
      name = "resolve",
      description =
          "Close items without loading them. A dispute's readings stay effective unless --choice withdraws them.")
  int resolveItems(
      @Mixin SourceOptions source,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = "Why the source is complete without them, or why the choice is right.")
          String reason,
      @Option(
              names = "--choice",
              paramLabel = "keep|withdraw",
              description =
                  "What happens to the selected readings of a dispute. The others get the opposite.")
          QuarantineClient.@Nullable Choice choice,
      @Option(
              names = "--reading",
              paramLabel = "ID",
              description =
                  "A reading to select (default: keep all, or withdraw the only one). Repeatable.")
          @Nullable List<String> readingIds,
      @Option(
              names = "--vital-status",
              paramLabel = "alive|deceased",
              description =
                  "Required for an item that disputes a recorded death. alive removes it.")
          QuarantineClient.@Nullable VitalStatus vitalStatus,
      @Parameters(paramLabel = "ITEM", arity = "1..*") List<String> quarantineIds)
      throws IOException {
    if (readingIds != null && (choice == null || quarantineIds.size() != 1)) {
      throw new IllegalArgumentException("--reading needs --choice and exactly one ITEM");
    }
    if (vitalStatus != null && (choice != null || quarantineIds.size() != 1)) {
      throw new IllegalArgumentException("--vital-status needs exactly one ITEM, and no --choice");
    }
    return source.runWithExistingSource(session -> {
      var client = new QuarantineClient(session.api(), session.sourceId());
      for (QuarantineItem item : selectItems(session, quarantineIds)) {
        if (vitalStatus != null) {
          client.resolveDeath(item.quarantineId(), reason, vitalStatus);
        } else if (choice == null) {
          client.resolveItem(item.quarantineId(), reason);
        } else {
          client.resolveItem(
              item.quarantineId(),
              reason,
              choice,
              Objects.requireNonNullElse(readingIds, List.of()));
        }
      }
      printSourceStatus(session, getOutput());
      return 0;
    });
  }

  static void printSourceStatus(SourceSession session, PrintWriter output) {
    JsonNode status = session.getStatus();
    long quarantinedCount = status.path("quarantinedCount").asLong();
    output.println(
        "Source "
            + session.sourceId()
            + (status.hasNonNull("watermark")
                ? " is complete through " + status.get("watermark").asText()
                : " has no watermark, so rules that need it are flagged stale")
            + (quarantinedCount == 0
                ? ""
                : "; " + quarantinedCount + " records are quarantined (see cireda quarantine)"));
    if (status.has("statedWatermark")) {
      output.println(
          (quarantinedCount == 0 ? "An MLLP listener" : "A quarantine item")
              + " holds the watermark below the stated "
              + status.get("statedWatermark").asText());
    }
  }

  /** An item that another client quarantined may have no content. */
  private static String getContent(QuarantineItem item) {
    return Objects.requireNonNullElse(item.content(), "");
  }

  /** Returns the items in the order of a replay, whatever the order of {@code quarantineIds}. */
  private static List<QuarantineItem> selectItems(
      SourceSession session, List<String> quarantineIds) {
    var missingIds = new LinkedHashSet<>(quarantineIds);
    List<QuarantineItem> items =
        session.listQuarantine().stream()
            .filter(item -> missingIds.remove(item.quarantineId()))
            .toList();
    if (!missingIds.isEmpty()) {
      throw new IllegalArgumentException(
          "source '" + session.sourceId() + "' has no open item '" + missingIds.getFirst() + "'");
    }
    return items;
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
