package com.cireda.ledger.service.records;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordUpdate;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The entries of a source's record directory that one proposal reads, claims and changes. */
public final class RecordEntries {
  private static final int LARGE_ENTRY_BYTES = 2048;
  private static final int SMALL_ENTRIES_PER_READ = 10_000;
  private static final int LARGE_ENTRIES_PER_READ = 8;
  private static final int MAX_COMPARED_REVISION_COUNT = 5_000_000;
  private static final int MAX_LOADED_BYTES = 32 << 20;
  private static final int MAX_UNRESERVED_BYTES = 512 << 10;
  private static final Comparator<RecordKey> KEY_ORDER =
      Comparator.comparing(RecordKey::sourceId)
          .thenComparing(RecordKey::patientId)
          .thenComparing(RecordKey::recordId);

  private record Selection(
      SortedMap<RecordKey, List<Fact>> revisions, int comparedCount, long byteCount) {}

  private final Snapshot snapshot;
  private final String sourceId;
  private final Proposal proposal;
  private final Map<String, RecordHolders> stored = new HashMap<>();
  private final Map<String, RecordHolders> changed = new LinkedHashMap<>();
  private long loadedBytes;
  private final Map<String, SortedMap<RecordKey, List<Fact>>> revisionsByHolder = new HashMap<>();
  private long comparedRevisionCount;
  private final Set<String> selectedIds = new HashSet<>();
  private final Set<String> selectedPrefixes = new HashSet<>();
  private final BitSet prefixLengths = new BitSet();

  public RecordEntries(Snapshot snapshot, String sourceId, Proposal proposal) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    this.proposal = proposal;
  }

  /** Claims and reads the entries that are not loaded yet. */
  public void loadEntries(List<String> recordIds) {
    var missingIds = new ArrayList<String>();
    for (String recordId : recordIds) {
      if (stored.putIfAbsent(recordId, RecordHolders.getDefaultInstance()) == null) {
        proposal.claimExclusive(ClaimKeys.hashRecord(sourceId, recordId));
        missingIds.add(recordId);
        revisionsByHolder.clear();
      }
    }
    var largeIds = new ArrayList<String>();
    for (List<String> ids : Lists.partition(missingIds, SMALL_ENTRIES_PER_READ)) {
      var answers =
          snapshot
              .readRows(
                  ids.stream()
                      .map(id -> new Read.Truncated(planRead(id), LARGE_ENTRY_BYTES))
                      .toList())
              .iterator();
      for (String recordId : ids) {
        byte[] entry = Row.getFirstValue(answers.next());
        if (entry != null && entry.length == LARGE_ENTRY_BYTES) {
          largeIds.add(recordId);
        } else if (entry != null) {
          addStoredEntry(recordId, entry);
        }
      }
    }
    for (List<String> ids : Lists.partition(largeIds, LARGE_ENTRIES_PER_READ)) {
      var answers = snapshot.readRows(ids.stream().map(this::planRead).toList()).iterator();
      ids.forEach(recordId -> addStoredEntry(recordId, answers.next().getFirst().value()));
    }
  }

  private Read planRead(String recordId) {
    return new Read.Get(
        snapshot.catalog().getPartition(recordId), Table.RECORDS, Keys.encode(sourceId, recordId));
  }

  private void addStoredEntry(String recordId, byte[] entry) {
    countLoadedBytes(entry.length);
    stored.put(recordId, RecordEntryCodec.decodeEntry(entry));
  }

  private void countLoadedBytes(long byteCount) {
    loadedBytes += byteCount;
    if (loadedBytes > MAX_LOADED_BYTES) {
      throw new LedgerException(
          LedgerException.Code.REQUEST_TOO_LARGE,
          "the batch's records have more than "
              + MAX_LOADED_BYTES
              + " bytes of earlier reports and groups; send fewer rows in one batch");
    }
  }

  public RecordHolders getEntry(String recordId) {
    RecordHolders entry = changed.get(recordId);
    return entry != null ? entry : getStoredEntry(recordId);
  }

  /** Returns the entry without this proposal's changes. */
  public RecordHolders getStoredEntry(String recordId) {
    return Objects.requireNonNull(stored.get(recordId));
  }

  /** Reads the stored revisions of loaded records, under every patient that they have named. */
  public List<Fact> readRevisions(Collection<String> recordIds) {
    return readRecords(
        recordIds.stream()
            .flatMap(id ->
                getStoredEntry(id).getHoldersList().stream()
                    .map(patient -> new RecordKey(sourceId, patient.getPatientId(), id)))
            .toList());
  }

  /** Reads the stored revisions of {@code records}, from each chart once. */
  public List<Fact> readRecords(List<RecordKey> records) {
    Map<String, List<RecordKey>> keysByHolder =
        records.stream()
            .collect(
                Collectors.groupingBy(
                    key -> snapshot.getHolder(sourceId, key.patientId()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    var revisions = new ArrayList<Fact>();
    keysByHolder.forEach((holder, keys) -> {
      boolean isCached = revisionsByHolder.containsKey(holder);
      Map<RecordKey, List<Fact>> chart =
          revisionsByHolder.computeIfAbsent(holder, _ -> new TreeMap<>(KEY_ORDER));
      if (!isCached || !keys.stream().allMatch(key -> chart.containsKey(key) || isLoaded(key))) {
        chart.putAll(readChart(holder, new HashSet<>(keys)));
        keys.forEach(key -> chart.putIfAbsent(key, List.of()));
      }
      keys.forEach(key -> revisions.addAll(chart.getOrDefault(key, List.of())));
    });
    countComparedRevisions(revisions.size());
    return revisions;
  }

  /**
   * Makes each later read of a chart also keep {@code recordIds} and the records under {@code
   * prefixes}.
   */
  public void selectRecords(Collection<String> recordIds, Collection<String> prefixes) {
    boolean addsId = selectedIds.addAll(recordIds);
    if (selectedPrefixes.addAll(prefixes) || addsId) {
      prefixes.forEach(prefix -> prefixLengths.set(prefix.length()));
      revisionsByHolder.clear();
    }
  }

  /**
   * Reads the stored revisions of the patient's records whose ids start with that of {@code
   * prefix}.
   */
  public List<Fact> readPrefix(RecordKey prefix) {
    selectRecords(List.of(), List.of(prefix.recordId()));
    List<Fact> revisions =
        revisionsByHolder
            .computeIfAbsent(
                snapshot.getHolder(sourceId, prefix.patientId()),
                holder -> readChart(holder, Set.of()))
            .subMap(
                prefix,
                new RecordKey(
                    sourceId, prefix.patientId(), prefix.recordId() + Character.MAX_VALUE))
            .values()
            .stream()
            .flatMap(List::stream)
            .toList();
    countComparedRevisions(revisions.size());
    return revisions;
  }

  public static OptionalLong findHighestRevision(RecordHolders entry) {
    return entry.getHoldersList().stream()
        .mapToLong(RecordHolders.Holder::getHighestRevision)
        .max();
  }

  public void putEntry(String recordId, RecordHolders entry) {
    changed.put(recordId, entry);
  }

  public void forEachChange(BiConsumer<String, RecordHolders> action) {
    changed.forEach(action);
  }

  public void proposeChanges() {
    boolean hasShortForm = snapshot.getEnvironment().isEnabled(EngineFeature.ROW_LOGS);
    changed.forEach((recordId, entry) ->
        proposal
            .editSlice(snapshot.catalog().getPartition(recordId))
            .addRecords(
                RecordUpdate.newBuilder()
                    .setKey(ByteString.copyFrom(Keys.encode(sourceId, recordId)))
                    .setHolders(
                        hasShortForm
                            ? RecordEntryCodec.encodeEntry(entry)
                            : entry.toByteString())));
  }

  /** Also keeps the other loaded records, so that later rows need not read the chart again. */
  private SortedMap<RecordKey, List<Fact>> readChart(String holder, Set<RecordKey> keys) {
    Predicate<Fact> isKept =
        fact -> keys.contains(RecordKey.of(fact)) || isLoaded(RecordKey.of(fact));
    Selection selection =
        snapshot.readWholeChart(
            holder, chart -> selectRevisions(chart, isKept, MAX_UNRESERVED_BYTES));
    countComparedRevisions(selection.comparedCount());
    countLoadedBytes(selection.byteCount());
    // The revisions outlive the chart's permit. Large ones are not held during this wait.
    snapshot.cluster().reserveMemory(selection.byteCount());
    return selection.byteCount() <= MAX_UNRESERVED_BYTES
        ? selection.revisions()
        : snapshot
            .readWholeChart(holder, chart -> selectRevisions(chart, isKept, Long.MAX_VALUE))
            .revisions();
  }

  /** The result's revisions are incomplete if its {@code byteCount} exceeds {@code maxBytes}. */
  private Selection selectRevisions(StoredChart chart, Predicate<Fact> isKept, long maxBytes) {
    var kept = new TreeMap<RecordKey, List<Fact>>(KEY_ORDER);
    int comparedCount = 0;
    long byteCount = 0;
    for (RecordHistory history :
        new ChartRecords(chart.narrowToFacts(isKept), snapshot.getEnvironment().engineVersion())
            .iterateRecords(snapshot.asOf())) {
      List<Fact> revisions = history.getRevisions();
      comparedCount += revisions.size();
      if (isKept.test(revisions.getFirst())) {
        byteCount += revisions.stream().mapToLong(Fact::getSerializedSize).sum();
        if (byteCount <= maxBytes) {
          kept.put(RecordKey.of(revisions.getFirst()), revisions);
        }
      }
    }
    return new Selection(kept, comparedCount, byteCount);
  }

  private boolean isLoaded(RecordKey record) {
    return stored.containsKey(record.recordId())
        || stored.containsKey(formatClaimEntryId(record))
        || selectedIds.contains(record.recordId())
        || prefixLengths.stream()
            .anyMatch(length ->
                length <= record.recordId().length()
                    && selectedPrefixes.contains(record.recordId().substring(0, length)));
  }

  /** Returns the id of the entry with the latest version of a claims source's {@code record}. */
  public static String formatClaimEntryId(RecordKey record) {
    return "\u0004" + record.patientId() + '\0' + record.recordId();
  }

  public void countComparedRevisions(int revisionCount) {
    comparedRevisionCount += revisionCount;
    if (comparedRevisionCount > MAX_COMPARED_REVISION_COUNT) {
      throw new LedgerException(
          LedgerException.Code.REQUEST_TOO_LARGE,
          "the batch must be compared with more than "
              + MAX_COMPARED_REVISION_COUNT
              + " stored revisions; send fewer rows in one batch");
    }
  }
}
