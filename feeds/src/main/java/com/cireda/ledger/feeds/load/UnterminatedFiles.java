package com.cireda.ledger.feeds.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.load.ImportPlan.InputFile;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A complete file without a final line break can equal a truncated one, so both are loaded. This
 * remembers the end of such a file, and of one that was read in part. A later copy closes that
 * file's item, and flags the patients of its last record if that differs.
 */
final class UnterminatedFiles {
  private static final int HEAD_SIZE_BYTES_MIN = 8;
  private static final int HEAD_SIZE_BYTES_MAX = 1 << 16;
  private static final int TAIL_SIZE_BYTES = 4096;
  private static final int EFFECT_COUNT_MAX = 1000;
  private static final int PATIENT_COUNT_MAX = 100;
  private static final int QUOTED_LENGTH_MAX = 80;
  private static final int DISPUTED_FACT_COUNT_MAX = 128;

  /** It differs between a file and its longer copy. */
  private static final Pattern DELIVERY_FIELD = Pattern.compile(",\"delivery\":\\{[^}]*}");

  /** Longer details replace their shorter copy, so they make no mismatch. */
  private static final Pattern DETAILS_FIELD =
      Pattern.compile(",\"details\":\"(?:[^\"\\\\]++|\\\\.)*+\"");

  /**
   * The last record of a file of {@code sizeBytes}, with the digests of what it changed.
   *
   * @param quarantineId the item that the file opened, if any
   */
  record LastRecord(
      long sizeBytes,
      String tailDigest,
      long recordCount,
      String contentDigest,
      String quotedEnd,
      List<String> patientIds,
      List<String> effects,
      @Nullable String quarantineId) {}

  private final DependencyClient client;
  private final FeedClient feed;
  private final ListMultimap<Path, LastRecord> shorterCopies = ArrayListMultimap.create();
  private final List<DependencyClient.Dependency> unsaved = new ArrayList<>();
  private final List<LoadItem> mismatches = new ArrayList<>();
  private final List<QuarantineItem> disputes = new ArrayList<>();
  private final Set<String> closedIds = new TreeSet<>();

  UnterminatedFiles(DependencyClient client, FeedClient feed) {
    this.feed = feed;
    this.client = client;
  }

  /** A copy is found by its head, whose size is the highest power of two that fits. */
  void findShorterCopies(List<InputFile> files) {
    ListMultimap<String, Path> pathsByHead = ArrayListMultimap.create();
    for (InputFile file : files) {
      long sizeLimit = Math.min(file.path().toFile().length(), HEAD_SIZE_BYTES_MAX);
      for (int size = HEAD_SIZE_BYTES_MIN; size <= sizeLimit; size *= 2) {
        pathsByHead.put(computeRangeDigest(file.path(), 0, size), file.path());
      }
    }
    client.visitOutdated(
        Iterables.transform(
            pathsByHead.keySet(), head -> new DependencyClient.Target(head, "complete")),
        (head, content) -> {
          LastRecord last = Json.decode(content.getBytes(UTF_8), LastRecord.class);
          for (Path path : pathsByHead.get(head)) {
            if (computeTailDigest(path, last.sizeBytes()).equals(last.tailDigest())) {
              shorterCopies.put(path, last);
            }
          }
        });
  }

  /** Compares the record that has {@code recordNumber}, from 1, with the file's shorter copies. */
  void compareRecord(Path path, long recordNumber, LoadItem item) {
    if (shorterCopies.isEmpty()) {
      return;
    }
    for (LastRecord last : shorterCopies.get(path)) {
      if (last.recordCount() == recordNumber
          && !last.contentDigest().equals(LoadItem.computeDigest(item.record().content().get()))
          && !listEffects(item).containsAll(last.effects())) {
        if (addsReadings(item, last)) {
          disputes.add(createDispute(item, last));
        } else {
          mismatches.add(createMismatch(item, last));
        }
      }
    }
  }

  void addLastRecord(Path path, long sizeBytes, long recordCount, LoadItem item) {
    List<String> effects = listEffects(item).reversed().stream().limit(EFFECT_COUNT_MAX).toList();
    if (effects.isEmpty()) {
      return;
    }
    String content = item.record().content().get();
    var last =
        new LastRecord(
            sizeBytes,
            computeTailDigest(path, sizeBytes),
            recordCount,
            LoadItem.computeDigest(content),
            LoadItem.toWellFormed(
                    content.substring(Math.max(0, content.length() - QUOTED_LENGTH_MAX)))
                .replaceAll("\\s+", " ")
                .strip(),
            listPatientIds(item).reversed().stream().limit(PATIENT_COUNT_MAX).toList(),
            effects,
            item.assignedId());
    addDependency(path, last);
  }

  /** Opens {@code item} for a file that could not be read to its end. */
  void addUnreadFile(Path path, long sizeBytes, QuarantineItem item) {
    feed.sendBatch(new ObservationBatch(List.of(), null, List.of(item), null));
    addDependency(
        path,
        new LastRecord(
            sizeBytes,
            computeTailDigest(path, sizeBytes),
            0,
            "",
            "",
            List.of(),
            List.of(),
            item.quarantineId()));
  }

  /** Call for a file that was read to its end. */
  void finishFile(Path path, long sizeBytes, boolean mayBeTruncated) {
    for (LastRecord last : shorterCopies.get(path)) {
      if (last.quarantineId() != null && (sizeBytes > last.sizeBytes() || !mayBeTruncated)) {
        closedIds.add(last.quarantineId());
      }
    }
  }

  /** Call if the files, although each was read to its end, are not the whole input. */
  void keepItemsOpen() {
    closedIds.clear();
  }

  /** Call once the files' records are saved. */
  void updateItems() {
    if (!closedIds.isEmpty() || !disputes.isEmpty()) {
      feed.sendBatch(new ObservationBatch(List.of(), null, disputes, List.copyOf(closedIds)));
    }
  }

  boolean hasDisputes() {
    return !disputes.isEmpty();
  }

  private void addDependency(Path path, LastRecord last) {
    String json = new String(Json.encode(last), UTF_8);
    String head =
        computeRangeDigest(
            path, 0, Math.min(Long.highestOneBit(last.sizeBytes()), HEAD_SIZE_BYTES_MAX));
    unsaved.add(
        new DependencyClient.Dependency(LoadItem.computeDigest(json), head, "unterminated", json));
  }

  /** Saves the added records, and returns an item for each that turned out to be truncated. */
  List<LoadItem> finishImport() {
    client.saveDependencies(unsaved);
    return mismatches.stream()
        .map(item -> LoadItem.translateRecord(item.file(), item.format(), item.record()))
        .toList();
  }

  /**
   * Whether both versions of the row are now effective under the ids that it states. A row with an
   * item was loaded only because a longer one would have the same ids.
   */
  private static boolean addsReadings(LoadItem item, LastRecord last) {
    List<Observation> facts = item.translation().getObservations();
    return last.quarantineId() != null
        && item.format() == Format.CSV
        && !facts.isEmpty()
        && facts.size() <= DISPUTED_FACT_COUNT_MAX
        && facts.stream().allMatch(fact -> fact.status() == null && fact.tie() == null);
  }

  private static QuarantineItem createDispute(LoadItem item, LastRecord last) {
    String content = item.record().content().get();
    return new QuarantineItem(
            LoadItem.computeDigest(last.contentDigest() + content),
            item.file(),
            item.record().line(),
            "an earlier import loaded this record from a shorter copy of the file, which ended in '%s'; withdraw that reading"
                .formatted(last.quotedEnd()),
            "file",
            "",
            last.patientIds(),
            null)
        .withDisputedRecordIds(
            item.translation().getObservations().stream()
                .flatMap(fact ->
                    fact.namespace() == null
                        ? Stream.of(fact.recordId())
                        : Stream.of(
                            fact.recordId(), fact.namespace().name() + '^' + fact.recordId()))
                .toList());
  }

  /** The result is translated later, because a translator remembers the rows that it has read. */
  private static LoadItem createMismatch(LoadItem item, LastRecord last) {
    FeedRecord whole = item.record();
    FeedRecord named =
        whole.withTranslator(translation -> {
          last.patientIds().forEach(translation::addPossiblePatient);
          whole.translator().accept(translation);
          translation.setPartTypes(Translation.ALL_TYPES);
        });
    String cause =
        "an earlier import loaded this record from a shorter copy of the file, which ended in '%s', so the saved record %s; have the source correct what it changed, then resolve this item"
            .formatted(last.quotedEnd(), Translation.TRUNCATION_MARK);
    return new LoadItem(
        item.file(), item.format(), named.withRefusal(cause), item.translation(), null);
  }

  private static List<String> listEffects(LoadItem item) {
    return Stream.concat(
            item.translation().getObservations().stream(),
            item.listInstructions(Instruction.IdentityEvent.class).stream())
        .map(effect -> new String(Json.encode(effect), UTF_8))
        .map(json -> DETAILS_FIELD.matcher(json).replaceFirst(""))
        .map(json -> LoadItem.computeDigest(DELIVERY_FIELD.matcher(json).replaceFirst("")))
        .toList();
  }

  private static List<String> listPatientIds(LoadItem item) {
    return Stream.concat(
            item.translation().listPatientIds().stream(),
            item.listInstructions(Instruction.IdentityEvent.class).stream()
                .map(Instruction.IdentityEvent::otherPatientId))
        .toList();
  }

  private static String computeTailDigest(Path path, long end) {
    return computeRangeDigest(path, Math.max(0, end - TAIL_SIZE_BYTES), end);
  }

  static String computeRangeDigest(Path path, long start, long end) {
    try {
      return MoreFiles.asByteSource(path)
          .slice(start, end - start)
          .hash(Hashing.sha256())
          .toString();
    } catch (IOException _) {
      return "unreadable"; // The file also fails when it is loaded, which reports the cause.
    }
  }
}
