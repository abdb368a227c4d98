package com.cireda.ledger.feeds.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.load.ImportPlan.InputFile;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/**
 * Gives a file's rows their positions, since their times may not order them. The cluster keeps each
 * file that was read to its end, so that another import sends its rows as a resend.
 */
final class FileDeliveries {
  private static final int FAILED_LINE_COUNT_MAX = 10_000;

  /** The first import of a file. It quarantined the records that start in {@code failedLines}. */
  record FirstImport(String requestKey, String contentDigest, Set<Long> failedLines) {}

  private record CompletedFile(String id, Path path, String contentDigest) {}

  private final DependencyClient dependencies;
  private final String requestKey;
  private final String optionsText;
  private final Map<String, FirstImport> firstImports = new HashMap<>();
  private final Set<Path> orderedPaths = ConcurrentHashMap.newKeySet();
  private final List<CompletedFile> completedFiles = new ArrayList<>();
  private final SetMultimap<String, Long> failedLinesByFile = HashMultimap.create();

  FileDeliveries(SourceSession session, ReadOptions options, ImportPlan plan, String requestKey) {
    dependencies = new DependencyClient(session);
    this.requestKey = requestKey;
    optionsText =
        Arrays.asList(
                session.getZone(),
                options.encoding(),
                options.mapping(),
                options.dateFormat(),
                options.fhirBase())
            .toString()
            // Release 0.5.0 stored digests of this text, which had no such setting.
            .replaceAll(", securityLabels=(null|\\$securityLabels\\?)", "");
    dependencies.visitOutdated(
        plan.files().stream()
            .filter(FileDeliveries::isRecorded)
            .map(file -> computeId(ImportPlan.computeFileId(file.path().toFile())))
            .distinct()
            .map(id -> new DependencyClient.Target(id, "any"))
            .toList(),
        (id, content) ->
            firstImports.put(id, Json.decode(content.getBytes(UTF_8), FirstImport.class)));
  }

  /** Returns the function that numbers the records of {@code file}, in the order of its calls. */
  UnaryOperator<FeedRecord> startFile(InputFile file, String fileId, long sizeBytes) {
    var offset = new AtomicLong();
    if (file.format() == Format.HL7V2) {
      // A copy of an HL7 file is the same delivery, but a rebill may have the bytes of its bill.
      String id = LoadItem.computeDigest(computeContentDigest(file, sizeBytes));
      return record -> record.withDelivery(new Observation.Delivery(id, offset.getAndIncrement()));
    }
    if (!isRecorded(file)) {
      return UnaryOperator.identity();
    }
    FirstImport first = firstImports.get(computeId(fileId));
    // A repeat of the first import sends equal requests, which their idempotency keys answer.
    boolean isResend =
        first != null
            && !first.requestKey().equals(requestKey)
            && first.contentDigest().equals(computeContentDigest(file, sizeBytes));
    Set<Long> failedLines = first == null ? Set.of() : first.failedLines();
    Instant writtenAt = Instant.ofEpochMilli(file.path().toFile().lastModified());
    return record ->
        addDelivery(
            file,
            record,
            new Observation.Delivery(
                fileId,
                offset.getAndIncrement(),
                (isResend && !failedLines.contains(record.line())) ? Boolean.TRUE : null,
                writtenAt));
  }

  /** Call once {@code file} is read to its end. */
  void finishFile(InputFile file, String fileId, long sizeBytes) {
    if (orderedPaths.contains(file.path()) && !firstImports.containsKey(computeId(fileId))) {
      completedFiles.add(
          new CompletedFile(computeId(fileId), file.path(), computeContentDigest(file, sizeBytes)));
    }
  }

  void addSavedItem(LoadItem item) {
    if (item.hasErrors() && failedLinesByFile.get(item.file()).size() < FAILED_LINE_COUNT_MAX) {
      failedLinesByFile.put(item.file(), item.record().line());
    }
  }

  /** Call once every record is saved, if {@link #addSavedItem} has had each that failed. */
  void saveFiles() {
    var changes = new ArrayList<DependencyClient.Dependency>();
    for (CompletedFile file : completedFiles) {
      Set<Long> failedLines = failedLinesByFile.get(file.path().toString());
      if (failedLines.size() < FAILED_LINE_COUNT_MAX) {
        byte[] content =
            Json.encode(new FirstImport(requestKey, file.contentDigest(), failedLines));
        changes.add(
            new DependencyClient.Dependency(
                file.id(), file.id(), "stored", new String(content, UTF_8)));
      }
    }
    dependencies.saveDependencies(changes);
  }

  private FeedRecord addDelivery(InputFile file, FeedRecord record, Observation.Delivery delivery) {
    return record.withTranslator(
        record
            .translator()
            .andThen(translation ->
                translation
                    .getObservations()
                    .replaceAll(fact -> {
                      if (!mayDependOnArrival(file.format(), fact)
                          && !followsItsFile(fact, delivery)) {
                        return fact;
                      }
                      orderedPaths.add(file.path());
                      return fact.withDelivery(delivery);
                    })));
  }

  /** A claim has no order, in which {@link ModificationTime} could state that its time is wrong. */
  private static boolean followsItsFile(Observation fact, Observation.Delivery delivery) {
    return fact.order() == null
        && fact.clock() != null
        && delivery.writtenAt() != null
        && fact.clock().second() > delivery.writtenAt().getEpochSecond();
  }

  private static boolean mayDependOnArrival(Format format, Observation fact) {
    Observation.Order order = fact.order();
    return fact.tie() != null
        || (format == Format.CSV
            ? fact.relation() != null
            : order != null && (order.to() != 0 || fact.status() != null));
  }

  /** An export and an HL7 message state by themselves when their versions were current. */
  private static boolean isRecorded(InputFile file) {
    return file.format() != Format.HL7V2 && file.manifest() == null;
  }

  private String computeId(String fileId) {
    return "file-" + LoadItem.computeDigest(fileId + optionsText);
  }

  private static String computeContentDigest(InputFile file, long sizeBytes) {
    return UnterminatedFiles.computeRangeDigest(file.path(), 0, sizeBytes);
  }
}
