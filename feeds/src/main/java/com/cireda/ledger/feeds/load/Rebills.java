package com.cireda.ledger.feeds.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.ObservationBatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.io.File;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives an item to a quarantined row that equals one of an earlier file, if another row of its tie
 * came between them. The cluster would take it for a resend, although it undoes that other row.
 */
final class Rebills {
  private static final int BUFFER_SIZE_BYTES = 32 << 20;
  private static final int ROW_OVERHEAD_BYTES = 512;
  private static final int HISTORY_LENGTH_MAX = 100;

  /**
   * What the cluster keeps of a tie that had a quarantined row.
   *
   * @param rowIds its quarantined rows and cancellations by arrival; each starts with the row's
   *     digest
   * @param fileIds the files that have ended it, whose repeat changes nothing
   */
  record History(List<String> rowIds, List<String> fileIds) {}

  /** The rows of one tie since the last flush. */
  private static final class Rows {
    final SequencedSet<String> ids = new LinkedHashSet<>();
    boolean hasErrors;
    String lastDigest = "";
    String lastFile = "";
    @Nullable LoadItem lastIfQuarantined;
  }

  private final FeedClient feed;
  private final DependencyClient dependencies;
  private final Map<String, Rows> rowsByTie = new LinkedHashMap<>();
  private final Multiset<String> occurrences = HashMultiset.create();
  private long sizeBytes;

  Rebills(FeedClient feed, DependencyClient dependencies) {
    this.feed = feed;
    this.dependencies = dependencies;
  }

  /** Call in input order. */
  void addSavedItem(LoadItem item) {
    String tieKey = item.translation().getTieKey();
    if (tieKey == null
        || !(item.hasErrors() || isCancellation(item) || rowsByTie.containsKey(tieKey))) {
      return;
    }
    Rows rows = rowsByTie.computeIfAbsent(tieKey, _ -> new Rows());
    rows.lastDigest = LoadItem.computeDigest(item.record().content().get());
    rows.lastFile = item.file();
    rows.lastIfQuarantined = item.hasErrors() ? item : null;
    rows.hasErrors |= item.hasErrors();
    rows.ids.add(rows.lastDigest + "-" + occurrences.add(item.file() + rows.lastDigest, 1));
    sizeBytes += ROW_OVERHEAD_BYTES + (item.hasErrors() ? item.record().sizeBytes() : 0);
    if (sizeBytes >= BUFFER_SIZE_BYTES) {
      flushRows();
    }
  }

  /** Saves the items before the histories, so an interrupted call can be repeated. */
  void flushRows() {
    Map<String, History> histories = new HashMap<>();
    dependencies.visitOutdated(
        Iterables.transform(
            rowsByTie.keySet(), key -> new DependencyClient.Target(computeTargetId(key), "unread")),
        (id, content) -> histories.put(id, Json.decode(content.getBytes(UTF_8), History.class)));
    List<DependencyClient.Dependency> changes = new ArrayList<>();
    rowsByTie.forEach((tieKey, rows) -> {
      String id = computeTargetId(tieKey);
      if (rows.hasErrors || histories.containsKey(id)) {
        History history =
            extendHistory(histories.getOrDefault(id, new History(List.of(), List.of())), rows);
        changes.add(
            new DependencyClient.Dependency(
                id, id, "read", new String(Json.encode(history), UTF_8)));
      }
    });
    dependencies.saveDependencies(changes);
    rowsByTie.clear();
    occurrences.clear();
    sizeBytes = 0;
  }

  /** Quarantines the last of {@code rows} again unless its item is the tie's latest. */
  private History extendHistory(History history, Rows rows) {
    var rowIds = new LinkedHashSet<>(history.rowIds());
    rowIds.addAll(rows.ids);
    var fileIds = new LinkedHashSet<>(history.fileIds());
    String fileId = computeFileId(new File(rows.lastFile));
    if (fileIds.add(fileId) && !rowIds.getLast().startsWith(rows.lastDigest)) {
      String id = rows.lastDigest + "-file-" + fileId;
      rowIds.add(id);
      if (rows.lastIfQuarantined != null) {
        feed.sendBatch(
            new ObservationBatch(
                List.of(),
                null,
                List.of(rows.lastIfQuarantined.withAssignedId(id).toQuarantineItem()),
                null));
      }
    }
    return new History(selectLatest(rowIds), selectLatest(fileIds));
  }

  private static boolean isCancellation(LoadItem item) {
    return item.translation().getObservations().stream().allMatch(fact -> fact.status() != null);
  }

  private static String computeTargetId(String tieKey) {
    return "tie-" + LoadItem.computeDigest(tieKey);
  }

  /** A file that was written again is another input. */
  private static String computeFileId(File file) {
    return LoadItem.computeDigest(file.getName() + " " + file.length() + " " + file.lastModified());
  }

  private static List<String> selectLatest(SequencedSet<String> ids) {
    return ids.stream().skip(Math.max(0, ids.size() - HISTORY_LENGTH_MAX)).toList();
  }
}
