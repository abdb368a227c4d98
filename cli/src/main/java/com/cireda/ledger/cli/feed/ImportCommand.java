package com.cireda.ledger.cli.feed;

import com.cireda.ledger.feeds.hl7.SpoolDirectory;
import com.cireda.ledger.feeds.load.ExportWatermark;
import com.cireda.ledger.feeds.load.Format;
import com.cireda.ledger.feeds.load.ImportPlan;
import com.cireda.ledger.feeds.load.ImportSession;
import com.cireda.ledger.feeds.load.Importer;
import com.cireda.ledger.feeds.load.ReadOptions;
import com.cireda.ledger.feeds.load.SessionClient;
import com.cireda.ledger.feeds.load.SourceSession;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cireda import}. */
@Command(
    name = "import",
    description =
        "Load FHIR, HL7 v2 or delimited files into a source. Safe to repeat; resumes after an interruption.")
public final class ImportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SourceOptions source;
  @Mixin private NewSourceOptions newSource;
  @Mixin private InputOptions input;

  @Option(
      names = "--format",
      paramLabel = "fhir|hl7v2|csv",
      description = "The files' format (default: by extension).")
  private @Nullable Format format;

  @Option(
      names = "--watermark",
      paramLabel = "T",
      description =
          "State that the source is complete through T (RFC 3339), once every file is saved.")
  private @Nullable OffsetDateTime watermark;

  @Option(
      names = "--restart",
      description = "Ignore what this machine remembers of earlier imports of the files.")
  private boolean restart;

  @Parameters(
      paramLabel = "FILE",
      description = "Files to load; a Bulk Data manifest stands for the files that it lists.")
  private List<Path> paths = List.of();

  /** Whether a failure leaves the cluster reachable, but without an {@link ImportSession}. */
  private boolean isBeforeSession = true;

  @Override
  public Integer call() throws IOException {
    if (paths.isEmpty() && watermark == null) {
      throw new ParameterException(spec.commandLine(), "Specify at least one FILE, or --watermark");
    }
    PrintWriter messages = spec.commandLine().getErr();
    try {
      ReadOptions options = input.createReadOptions(source, false);
      ImportPlan plan = ImportPlan.create(paths, format, options.getCharset(Format.FHIR));
      isBeforeSession = false;
      return source.runWithSource(
          admin -> newSource.configureSource(admin, source.sourceId, messages),
          session -> importFiles(session, plan, options, messages));
    } catch (IOException | RuntimeException e) {
      if (isBeforeSession && watermark != null && !paths.isEmpty()) {
        holdWatermark(watermark.toInstant(), e);
      }
      throw e;
    }
  }

  /** A missing file may be a delivery that failed, which a later watermark must not pass. */
  private void holdWatermark(Instant time, Exception failure) {
    try {
      source.runWithSource(
          _ -> {},
          session -> {
            ImportSession.ofWatermark(session, time).start();
            return 1;
          });
    } catch (IOException | RuntimeException e) {
      failure.addSuppressed(e);
    }
  }

  private int importFiles(
      SourceSession session, ImportPlan plan, ReadOptions options, PrintWriter messages)
      throws IOException {
    isBeforeSession = true;
    newSource.requireMatch(session);
    var importer =
        new Importer(
            session,
            options,
            plan,
            source.getStateDirectory().resolve("imports"),
            restart,
            messages);
    var importSession = ImportSession.ofFiles(session, plan);
    isBeforeSession = false;
    if (!paths.isEmpty()) {
      importSession.start();
    }
    var exported = ExportWatermark.of(plan, session.source(), session.readWatermark());
    Instant completeThrough = watermark != null ? watermark.toInstant() : exported.time();
    int failedFileCount = importer.importFiles(completeThrough != null);
    if (!paths.isEmpty()) {
      importSession.end();
      if (watermark != null) {
        ImportSession.ofWatermark(session, watermark.toInstant()).end();
      }
    }
    PrintWriter output = spec.commandLine().getOut();
    output.println("Imported " + importer.getCounts().formatTotals());
    if (importer.getCounts().isRepeat()) {
      output.println(
          "Unchanged: an earlier import of the same files had saved all of these records");
    }
    importer.getCounts().formatNotes().forEach(output::println);
    exported.notes().forEach(output::println);
    if (!options.enroll() && importer.getCounts().getFactCount() > 0) {
      session.describeUnlinkedPatients().ifPresent(output::println);
    }
    if (failedFileCount > 0) {
      throw new IOException(
          failedFileCount
              + " of "
              + plan.files().size()
              + " files could not be read to the end, so the watermark is unchanged");
    }
    Optional<Instant> stated = Optional.ofNullable(completeThrough).or(importer::findWatermark);
    if (stated.isPresent()) {
      sendWatermark(session, stated.get(), output);
    }
    QuarantineCommand.printSourceStatus(session, output);
    return importer.hasQuarantined() ? 1 : 0;
  }

  private void sendWatermark(SourceSession session, Instant time, PrintWriter output)
      throws IOException {
    var listeners = new SessionClient(session);
    var spool = new SpoolDirectory(source.resolveSpoolDirectory(session));
    if (spool.hasFrames() && listeners.listConfirmations(/* isImport= */ false).isEmpty()) {
      throw new IOException(
          spool.path()
              + " has unsaved MLLP messages, so the watermark is unchanged; start `cireda mllp` for this source and repeat the import");
    }
    session.feed().sendWatermark(time);
    if (listeners.listConfirmations(/* isImport= */ true).stream().anyMatch(time::isAfter)) {
      output.println(
          "The watermark takes effect once the source's other imports have finished; repeat one that was interrupted");
    }
    if (!listeners.awaitConfirmation(time)) {
      output.println(
          "The watermark takes effect once the source's MLLP listeners have saved what they received; start `cireda mllp` again if one has stopped");
    }
  }
}
