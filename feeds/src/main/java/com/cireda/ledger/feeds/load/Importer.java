package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.TextFiles;
import com.cireda.ledger.feeds.fhir.References;
import com.cireda.ledger.feeds.load.ImportPlan.InputFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import org.apache.commons.io.input.BoundedInputStream;

/** Runs one import: streams its files into a source, reports progress and keeps a checkpoint. */
public final class Importer {
  private static final long PROGRESS_INTERVAL_NANOS = 1_000_000_000;
  private static final int PRINTED_QUARANTINE_COUNT_MAX = 20;

  /** With this many errors in a file, most of them among its records, the options are wrong. */
  private static final int ERROR_COUNT_MAX = 1000;

  private final SourceSession session;
  private final ReadOptions options;
  private final Checkpoint checkpoint;
  private final PrintWriter messages;
  private final LoadCounts counts = new LoadCounts();
  private final References references = new References();
  private final Loader loader;
  private long resumedCount;
  private long readCount;
  private int failedFileCount;
  private long fileRecordCount;
  private long fileErrorCount;
  private long progressNanos = System.nanoTime();

  public Importer(
      SourceSession session, ReadOptions options, Checkpoint checkpoint, PrintWriter messages) {
    this.session = session;
    this.options = options;
    this.checkpoint = checkpoint;
    this.messages = messages;
    loader = new Loader(session, options, counts, this::printQuarantined);
  }

  public LoadCounts getCounts() {
    return counts;
  }

  /**
   * Returns how many files could not be read to their end. The other files are still loaded.
   *
   * @param setsWatermark whether a file that may be truncated counts as failed
   */
  public int importFiles(ImportPlan plan, boolean setsWatermark) throws IOException {
    resumedCount = checkpoint.readCompletedCount();
    if (resumedCount > 0) {
      messages.println(
          "Resuming after " + resumedCount + " records that an interrupted import saved");
    }
    plan.files().forEach(this::previewPatients);
    loader.flushPreviews();

    for (InputFile file : plan.files()) {
      try {
        importFile(file, setsWatermark);
      } catch (IOException | UncheckedIOException e) {
        messages.println(
            file.path() + ": " + TextFiles.describeFailure(e, options.getCharset(file.format())));
        failedFileCount++;
      }
    }
    loader.flush();
    checkpoint.delete();
    return failedFileCount;
  }

  private void previewPatients(InputFile file) {
    try (BufferedReader text = TextFiles.openText(file.path(), options.getCharset(file.format()))) {
      options
          .createReader(file, session, references, false)
          .readPatients(
              text,
              record ->
                  loader.previewPatient(
                      LoadItem.translateRecord(file.path().toString(), file.format(), record)));
    } catch (IOException | UncheckedIOException _) {
      // The second pass stops at the same position and reports it.
    }
  }

  private void importFile(InputFile file, boolean setsWatermark) throws IOException {
    Charset charset = options.getCharset(file.format());
    boolean unterminated = file.isUnterminated(charset);
    fileRecordCount = 0;
    fileErrorCount = 0;
    long fileSize = Files.size(file.path());
    String name = file.path().toString();
    try (var input = BoundedInputStream.builder().setPath(file.path()).get();
        BufferedReader text = TextFiles.openText(input, charset);
        var queue =
            new TranslationQueue(
                name,
                file.format(),
                item -> {
                  addItem(item);
                  if (System.nanoTime() - progressNanos > PROGRESS_INTERVAL_NANOS) {
                    recordProgress(name, 100 * input.getCount() / Math.max(1, fileSize));
                  }
                })) {
      options
          .createReader(file, session, references, unterminated && setsWatermark)
          .readRecords(
              text,
              record -> {
                if (++readCount > resumedCount) {
                  queue.addRecord(record);
                } else {
                  fileRecordCount++;
                }
              });
    }
    // Only a manifest can say that an export has no resources of a type.
    if (fileRecordCount == 0 && file.format() == Format.FHIR && file.manifest() == null) {
      throw new IOException("the file is empty");
    }
    if (unterminated) {
      String problem = "the last line has no line break, so the file may be truncated";
      if (setsWatermark) {
        throw new IOException(
            problem + "; if it is complete, add one or send --watermark without files");
      }
      messages.println(name + ": warning: " + problem);
    }
    if (fileRecordCount == 0) {
      messages.println(name + ": the file has no records");
    }
  }

  private void addItem(LoadItem item) {
    fileRecordCount++;
    boolean failed = item.hasErrors();
    loader.addItem(item);
    if (failed && ++fileErrorCount >= ERROR_COUNT_MAX && fileErrorCount > fileRecordCount / 2) {
      throw new UncheckedIOException(
          new IOException(
              "stopped at line %d, because %d of %d records could not be read; correct the cause and import the file again"
                  .formatted(item.record().line(), fileErrorCount, fileRecordCount)));
    }
  }

  private void recordProgress(String name, long percent) {
    progressNanos = System.nanoTime();
    try {
      // A resumed import must meet a failed file again, or it would send the watermark.
      if (failedFileCount == 0) {
        checkpoint.writeCompletedCount(resumedCount + loader.getCompletedCount());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    messages.println(name + ": " + percent + "% read; saved " + counts.formatTotals());
  }

  private void printQuarantined(QuarantineItem item) {
    if (counts.getQuarantinedCount() <= PRINTED_QUARANTINE_COUNT_MAX) {
      messages.println(item.file() + ":" + item.line() + ": quarantined: " + item.cause());
    }
  }
}
