package com.cireda.ledger.feeds.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.RecordVersion;
import com.cireda.ledger.feeds.fhir.StoredVersions;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.io.File;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in the cluster the order in which imports delivered the rows of a record that has a
 * quarantined one. It tells a rebill from a resend of its bill, and shows what a replay would
 * override.
 */
final class ArrivalOrder {
  private static final int BUFFER_SIZE_BYTES = 32 << 20;
  private static final int ROW_OVERHEAD_BYTES = 1024;
  private static final int HISTORY_LENGTH_MAX = 100;

  /** {@code id} is the digest of the row's content, with a suffix that distinguishes equal rows. */
  record Arrival(String id, RecordVersion version, boolean loaded) {}

  /** {@code fileIds} has the files that had the record's last row, whose repeat changes nothing. */
  record History(List<Arrival> arrivals, List<String> fileIds) {
    static final History EMPTY = new History(List.of(), List.of());
  }

  /** {@code failedItem} is null for a row that was loaded. */
  private record Row(Arrival arrival, String digest, String file, @Nullable LoadItem failedItem) {}

  private final SourceSession session;
  private final DependencyClient dependencies;
  private final Map<String, List<Row>> rowsByTarget = new LinkedHashMap<>();
  private final Multiset<String> occurrences = HashMultiset.create();
  private boolean hasOpenItems;
  private long sizeBytes;

  ArrivalOrder(SourceSession session, boolean hasOpenItems) {
    this.session = session;
    this.hasOpenItems = hasOpenItems;
    dependencies = new DependencyClient(session);
  }

  /** Call in input order. */
  void addSavedItem(LoadItem item) {
    hasOpenItems |= item.hasErrors();
    RecordVersion version = item.translation().getVersion();
    if (version == null || !isTracked(item, version)) {
      return;
    }
    String digest = LoadItem.computeDigest(item.record().content().get());
    var arrival =
        new Arrival(
            digest + "-" + occurrences.add(item.file() + digest, 1), version, !item.hasErrors());
    rowsByTarget
        .computeIfAbsent(computeTargetId(version), _ -> new ArrayList<>(1))
        .add(new Row(arrival, digest, item.file(), item.hasErrors() ? item : null));
    sizeBytes += ROW_OVERHEAD_BYTES + (item.hasErrors() ? item.record().sizeBytes() : 0);
    if (sizeBytes >= BUFFER_SIZE_BYTES) {
      flushRows();
    }
  }

  /** The ledger itself compares a replayed delimited row with the loaded rows of its tie. */
  private boolean isTracked(LoadItem item, RecordVersion version) {
    if (item.format() == Format.FHIR) {
      return hasOpenItems || version.dependsOnArrival(version);
    }
    return item.hasErrors()
        || item.translation().getObservations().stream().allMatch(fact -> fact.status() != null)
        || (hasOpenItems && rowsByTarget.containsKey(computeTargetId(version)));
  }

  /** Saves the items before the histories, so an interrupted call can be repeated. */
  void flushRows() {
    Map<String, History> histories = readHistories(rowsByTarget.keySet());
    List<DependencyClient.Dependency> changes = new ArrayList<>();
    rowsByTarget.forEach((id, rows) -> {
      if (histories.containsKey(id) || rows.stream().anyMatch(row -> row.failedItem() != null)) {
        History history = extendHistory(histories.getOrDefault(id, History.EMPTY), rows);
        changes.add(encodeHistory(id, history));
      }
    });
    dependencies.saveDependencies(changes);
    rowsByTarget.clear();
    occurrences.clear();
    sizeBytes = 0;
  }

  /**
   * Whether {@code replayed} may override a version that was loaded after {@code item} arrived. If
   * that arrival was not recorded under the resource, any stored version may have followed it.
   */
  boolean isOutdated(QuarantineItem item, LoadItem replayed) {
    RecordVersion version = replayed.translation().getVersion();
    if (version == null || replayed.format() != Format.FHIR) {
      return false;
    }
    List<Arrival> arrivals = readHistory(version).arrivals();
    int laterIndex = arrivals.size();
    while (laterIndex > 0 && !isArrivalOf(item, arrivals.get(laterIndex - 1))) {
      laterIndex--;
    }
    return Stream.concat(
            arrivals.stream().skip(laterIndex).filter(Arrival::loaded).map(Arrival::version),
            laterIndex == 0 ? streamStoredVersions(replayed, version) : Stream.empty())
        .anyMatch(version::dependsOnArrival);
  }

  private Stream<RecordVersion> streamStoredVersions(LoadItem item, RecordVersion version) {
    var stored = new StoredVersions(session.sourceApi(), session.sourceId());
    return Stream.concat(
            item.translation().listPatientIds().stream(),
            item.translation().getObservations().stream().map(Observation::patientId))
        .distinct()
        .flatMap(patientId -> stored.streamVersions(patientId, version));
  }

  /**
   * Marks the arrival of {@code item} as loaded, so that no earlier item overrides it. One that was
   * not recorded may be the latest.
   */
  void recordReplay(QuarantineItem item, LoadItem replayed) {
    RecordVersion version = replayed.translation().getVersion();
    if (version == null || replayed.format() != Format.FHIR) {
      return;
    }
    History history = readHistory(version);
    if (history.arrivals().isEmpty()) {
      return;
    }
    var arrivals = new ArrayList<>(history.arrivals());
    int index =
        Iterables.indexOf(arrivals, arrival -> !arrival.loaded() && isArrivalOf(item, arrival));
    if (index >= 0) {
      arrivals.set(index, new Arrival(arrivals.get(index).id(), version, true));
    } else {
      arrivals.add(new Arrival("replay-" + item.quarantineId(), version, true));
    }
    dependencies.saveDependencies(
        List.of(
            encodeHistory(
                computeTargetId(version), new History(selectLatest(arrivals), history.fileIds()))));
  }

  private static boolean isArrivalOf(QuarantineItem item, Arrival arrival) {
    return arrival.id().startsWith(LoadItem.computeDigest(String.valueOf(item.content())));
  }

  private History readHistory(RecordVersion version) {
    String id = computeTargetId(version);
    return readHistories(List.of(id)).getOrDefault(id, History.EMPTY);
  }

  private static DependencyClient.Dependency encodeHistory(String id, History history) {
    return new DependencyClient.Dependency(id, id, "read", new String(Json.encode(history), UTF_8));
  }

  private Map<String, History> readHistories(Collection<String> targetIds) {
    Map<String, History> histories = new HashMap<>();
    dependencies.visitOutdated(
        Iterables.transform(targetIds, id -> new DependencyClient.Target(id, "unread")),
        (id, content) -> histories.put(id, Json.decode(content.getBytes(UTF_8), History.class)));
    return histories;
  }

  /** Quarantines the last of {@code rows} again if it equals an item that is not the latest. */
  private History extendHistory(History history, List<Row> rows) {
    SequencedMap<String, Arrival> arrivals = new LinkedHashMap<>();
    history.arrivals().forEach(arrival -> arrivals.put(arrival.id(), arrival));
    rows.forEach(row -> arrivals.put(row.arrival().id(), row.arrival()));
    Row last = rows.getLast();
    var fileIds = new LinkedHashSet<>(history.fileIds());
    String fileId = ImportPlan.computeFileId(new File(last.file()));
    if (fileIds.add(fileId) && !arrivals.lastEntry().getKey().startsWith(last.digest())) {
      String id = last.digest() + "-file-" + fileId;
      RecordVersion version = last.arrival().version();
      arrivals.put(id, new Arrival(id, version, last.arrival().loaded()));
      LoadItem failed = last.failedItem();
      // The item of a patient's own record already has an id for each input.
      if (failed != null
          && version.dependsOnArrival(version)
          && !failed.record().describesPatient()) {
        session
            .feed()
            .sendBatch(
                new ObservationBatch(
                    List.of(), null, List.of(failed.withAssignedId(id).toQuarantineItem()), null));
      }
    }
    return new History(selectLatest(arrivals.values()), selectLatest(fileIds));
  }

  private static String computeTargetId(RecordVersion version) {
    return "arrivals-" + LoadItem.computeDigest(version.key());
  }

  private static <T> List<T> selectLatest(Collection<T> values) {
    return values.stream().skip(Math.max(0, values.size() - HISTORY_LENGTH_MAX)).toList();
  }
}
