package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.TextEnd;
import com.cireda.ledger.feeds.TextFiles;
import com.cireda.ledger.feeds.UnterminatedRecord;
import com.cireda.ledger.feeds.fhir.References;
import com.cireda.ledger.feeds.hl7.Hl7Reader;
import com.cireda.ledger.feeds.load.ImportPlan.InputFile;
import com.google.common.base.Suppliers;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.input.BoundedInputStream;
import org.h2.mvstore.MVStoreException;
import org.jspecify.annotations.Nullable;

/** Runs one import: streams its files into a source, reports progress and keeps a checkpoint. */
public final class Importer {
  private static final long PROGRESS_INTERVAL_NANOS = 1_000_000_000;
  private static final int PRINTED_QUARANTINE_COUNT_MAX = 20;

  /** With this many errors in a file, most of them among its records, the options are wrong. */
  private static final int ERROR_COUNT_MAX = 1000;

  /** The file was read to its end, and its last record has an item if it needs one. */
  @SuppressWarnings("serial")
  private static final class UnterminatedFileException extends IOException {
    UnterminatedFileException(String message) {
      super(message);
    }
  }

  private final SourceSession session;
  private final ReadOptions options;
  private final ImportPlan plan;
  private final String importId;
  private final Path stateDirectory;
  private final Checkpoint checkpoint;
  private final MappingHistory mappings;
  private final PrintWriter messages;
  private final LoadCounts counts = new LoadCounts();
  private final Loader loader;
  private final DependencyClient dependencies;
  private final UnterminatedFiles unterminatedFiles;
  private final RepeatCounter repeats;
  private final ArrivalOrder arrivalOrder;
  private final FileDeliveries deliveries;

  /** What an interrupted run saved. */
  private final Checkpoint.Progress resumed;

  private final Supplier<Boolean> hasWatermarkSegment =
      Suppliers.memoize(this::findWatermarkSegment);
  private long readCount;
  private int failedFileCount;
  private String fileId = "";
  private long fileSize;
  private long fileRecordCount;
  private long fileErrorCount;
  private @Nullable LoadItem lastItem;
  private long progressNanos = System.nanoTime();

  /** With {@code restart}, ignores the checkpoint and mappings in {@code stateDirectory}. */
  public Importer(
      SourceSession session,
      ReadOptions options,
      ImportPlan plan,
      Path stateDirectory,
      boolean restart,
      PrintWriter messages)
      throws IOException {
    this.session = session;
    this.options = options;
    this.plan = plan;
    this.stateDirectory = Files.createDirectories(stateDirectory);
    this.messages = messages;
    dependencies = new DependencyClient(session);
    unterminatedFiles = new UnterminatedFiles(dependencies, session.feed());
    importId = plan.computeId(session, options);
    // Another release may file the same rows differently, so its requests are no repeats.
    String firstRequestKey =
        LoadItem.computeDigest(importId + Importer.class.getPackage().getImplementationVersion());
    checkpoint = new Checkpoint(stateDirectory, session, importId);
    mappings = new MappingHistory(stateDirectory, session.sourceId(), plan, options);
    if (restart) {
      checkpoint.delete();
    } else {
      mappings.requireSameOrNewerMapping();
    }
    resumed =
        checkpoint
            .readProgress()
            .orElseGet(() ->
                new Checkpoint.Progress(
                    0, 0, null, firstRequestKey, session.countQuarantined(), Map.of()));
    deliveries = new FileDeliveries(session, options, plan, firstRequestKey);
    repeats = new RepeatCounter(resumed.repeatCounts());
    arrivalOrder =
        new ArrivalOrder(session, resumed.openItemCount() + resumed.quarantinedCount() > 0);
    loader =
        new Loader(
            session, options, importId, resumed.requestKey(), counts, repeats, this::finishItem);
  }

  /** Returns the highest watermark that a record stated, also before an interruption. */
  public Optional<Instant> findWatermark() {
    return Stream.concat(
            counts.findWatermark().stream(), Optional.ofNullable(resumed.watermark()).stream())
        .max(Comparator.naturalOrder());
  }

  /** Includes the records before an interruption, and those that the cluster itself quarantined. */
  public boolean hasQuarantined() {
    return resumed.quarantinedCount() + counts.getQuarantinedCount() > 0
        || unterminatedFiles.hasDisputes()
        || session.countQuarantined() > resumed.openItemCount();
  }

  public LoadCounts getCounts() {
    return counts;
  }

  /**
   * Returns how many files could not be read to their end. The other files are still loaded.
   *
   * @param setsWatermark whether a file that may be truncated counts as failed, as it also does if
   *     a record states a watermark
   */
  public int importFiles(boolean setsWatermark) throws IOException {
    if (resumed.recordCount() > 0) {
      messages.println(
          "Resuming after "
              + resumed.recordCount()
              + " records that an interrupted import saved"
              + (resumed.quarantinedCount() > 0
                  ? "; it quarantined " + resumed.quarantinedCount()
                  : ""));
    }
    unterminatedFiles.findShorterCopies(plan.files());
    var identifiers = new StoredIdentifiers(dependencies);
    try (var references = new ReferenceStore(stateDirectory, identifiers)) {
      plan.files().forEach(file -> previewPatients(file, references.selectFile(file)));
      loader.flushPreviews();
      identifiers.saveIdentifiers();
      for (InputFile file : plan.files()) {
        try {
          importFile(file, references.selectFile(file), setsWatermark);
        } catch (IOException | UncheckedIOException e) {
          String cause = TextFiles.describeFailure(e, options.getCharset(file.format()));
          messages.println(file.path() + ": " + cause);
          failedFileCount++;
          if (!(e instanceof UnterminatedFileException)) {
            reportUnreadRecords(file, cause);
          }
        }
        loader.finishFile();
      }
      Optional<String> failure = references.findDownloadFailure();
      if (failure.isPresent()
          && failedFileCount == 0
          && (setsWatermark || hasWatermarkSegment.get())) {
        messages.println("The download is incomplete: " + failure.get());
        failedFileCount++;
        unterminatedFiles.keepItemsOpen();
        selectFile(plan.files().getLast());
        reportUnreadRecords(plan.files().getLast(), "the download is incomplete: " + failure.get());
      }
      references.reportMedicationChanges(
          dependencies,
          record -> loader.addItem(LoadItem.translateRecord("Medication", Format.FHIR, record)));
    } catch (MVStoreException e) {
      throw new IOException(stateDirectory + ": " + e.getMessage(), e);
    }
    unterminatedFiles.finishImport().forEach(loader::addItem);
    loader.flush();
    unterminatedFiles.updateItems();
    arrivalOrder.flushRows();
    checkpoint.delete();
    checkpoint.requireSameCluster();
    if (resumed.quarantinedCount() == 0) {
      deliveries.saveFiles();
    }
    counts.isRepeat =
        failedFileCount == 0
            && readCount > 0
            && !hasQuarantined()
            && !CompletedImports.addImport(dependencies, importId);
    return failedFileCount;
  }

  private boolean findWatermarkSegment() {
    for (InputFile file : plan.files()) {
      try (BufferedReader text =
          TextFiles.openText(file.path(), options.getCharset(file.format()))) {
        if (file.format() == Format.HL7V2 && text.lines().anyMatch(Hl7Reader::hasWatermark)) {
          return true;
        }
      } catch (IOException | UncheckedIOException _) {
        // The file also fails when it is loaded, which withholds the watermark.
      }
    }
    return false;
  }

  private void previewPatients(InputFile file, References references) {
    try (BufferedReader text = TextFiles.openText(file.path(), options.getCharset(file.format()))) {
      options
          .createReader(file, session, references, TextEnd.COMPLETE)
          .readPatients(
              text,
              record ->
                  loader.previewPatient(
                      LoadItem.translateRecord(file.path().toString(), file.format(), record)));
    } catch (IOException | UncheckedIOException _) {
      // The second pass stops at the same position and reports it.
    }
  }

  private void selectFile(InputFile file) {
    // What a writer appends from now on may end inside a record, so it is not read.
    fileSize = file.path().toFile().length();
    fileId = ImportPlan.computeFileId(file.path().toFile());
    fileRecordCount = 0;
    fileErrorCount = 0;
    lastItem = null;
  }

  private void importFile(InputFile file, References references, boolean setsWatermark)
      throws IOException {
    Charset charset = options.getCharset(file.format());
    selectFile(file);
    TextEnd end = TextEnd.COMPLETE;
    if (file.isUnterminated(charset, fileSize)) {
      if (Boolean.TRUE.equals(session.source().unterminatedFiles())) {
        end = TextEnd.DECLARED;
      } else {
        end = setsWatermark || hasWatermarkSegment.get() ? TextEnd.UNTRUSTED : TextEnd.UNTERMINATED;
      }
    }
    String name = file.path().toString();
    try (var input = BoundedInputStream.builder().setPath(file.path()).setMaxCount(fileSize).get();
        BufferedReader text = TextFiles.openText(input, charset);
        var queue =
            new TranslationQueue(
                name,
                file.format(),
                item -> {
                  addItem(file, item.distinguishDelivery(fileId));
                  if (System.nanoTime() - progressNanos > PROGRESS_INTERVAL_NANOS) {
                    recordProgress(name, 100 * input.getCount() / Math.max(1, fileSize));
                  }
                })) {
      Consumer<FeedRecord> consumer = limitVersionTimes(file, queue::addRecord);
      UnaryOperator<FeedRecord> numberRecord = deliveries.startFile(file, fileId, fileSize);
      options
          .createReader(file, session, references, end)
          .readRecords(text, record -> consumer.accept(numberRecord.apply(record)));
    }
    // Only a manifest can say that an export has no resources of a type.
    if (fileRecordCount == 0 && file.format() == Format.FHIR && file.manifest() == null) {
      throw new IOException("the file is empty");
    }
    if (end == TextEnd.UNTERMINATED || end == TextEnd.UNTRUSTED) {
      String problem = "the last line has no line break, so the file may be truncated";
      if (end == TextEnd.UNTRUSTED) {
        throw new UnterminatedFileException(problem + "; " + UnterminatedRecord.REMEDY);
      }
      messages.println(name + ": warning: " + problem);
      if (lastItem != null && file.format() != Format.FHIR) {
        unterminatedFiles.addLastRecord(file.path(), fileSize, fileRecordCount, lastItem);
      }
    }
    if (Files.size(file.path()) != fileSize) {
      throw new IOException(
          "the file's size changed while it was read; import it again once it is complete");
    }
    deliveries.finishFile(file, fileId, fileSize);
    unterminatedFiles.finishFile(
        file.path(), fileSize, lastItem != null && lastItem.mayBeTruncated());
    if (fileRecordCount == 0) {
      messages.println(name + ": the file has no records");
    }
  }

  /** An export and an HL7 message state by themselves when their versions were current. */
  private Consumer<FeedRecord> limitVersionTimes(InputFile file, Consumer<FeedRecord> consumer)
      throws IOException {
    if (file.format() == Format.HL7V2 || file.manifest() != null) {
      return consumer;
    }
    var time =
        new ModificationTime(
            Files.getLastModifiedTime(file.path()).toInstant().truncatedTo(ChronoUnit.SECONDS),
            Instant.now(),
            session.getZone());
    return record -> consumer.accept(time.limitVersionTimes(record));
  }

  /** Keeps later watermarks from passing the records of a file that were not read. */
  private void reportUnreadRecords(InputFile file, String failure) {
    if (lastItem != null && lastItem.mayBeTruncated()) {
      return; // The item of that record holds the watermark.
    }
    var item =
        new QuarantineItem(
            "file-" + fileId,
            file.path().toString(),
            lastItem == null ? 1 : lastItem.record().line(),
            LoadItem.limitCause(
                "the file was not read to its end; import it whole, and resolve this item if it stays open: "
                    + failure),
            "file",
            "");
    unterminatedFiles.addUnreadFile(file.path(), fileSize, item);
  }

  /** Saved records are translated too, because the meaning of a row may depend on earlier ones. */
  private void addItem(InputFile file, LoadItem item) {
    fileRecordCount++;
    lastItem = item;
    unterminatedFiles.compareRecord(file.path(), fileRecordCount, item);
    boolean failed = item.hasErrors();
    if (++readCount > resumed.recordCount()) {
      if (!item.translation().getObservations().isEmpty()) {
        try {
          mappings.recordMapping(file.path());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      loader.addItem(item);
    } else {
      arrivalOrder.addSavedItem(item);
    }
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
        checkpoint.writeProgress(
            new Checkpoint.Progress(
                resumed.recordCount() + loader.getCompletedCount(),
                resumed.quarantinedCount() + counts.getQuarantinedCount(),
                findWatermark().orElse(null),
                loader.getCompletedRequestKey(),
                resumed.openItemCount(),
                repeats.getSavedCounts()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    messages.println(name + ": " + percent + "% read; saved " + counts.formatTotals());
  }

  private void finishItem(LoadItem item) {
    repeats.addSavedItem(item);
    deliveries.addSavedItem(item);
    arrivalOrder.addSavedItem(item);
    if (item.hasErrors() && counts.getQuarantinedCount() <= PRINTED_QUARANTINE_COUNT_MAX) {
      messages.println(
          item.file()
              + ":"
              + item.record().line()
              + ": quarantined: "
              + item.toQuarantineItem().cause());
    }
  }
}
