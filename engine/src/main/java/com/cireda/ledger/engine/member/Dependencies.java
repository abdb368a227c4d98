package com.cireda.ledger.engine.member;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.chart.RecordFilters;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.BlockRevisions;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.HolderFacts;
import com.google.common.hash.Hashing;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import java.util.Arrays;
import java.util.List;

/**
 * Tells from each member's last evaluation whether a block can change it, without reading the chart
 * (journal/incremental-evaluation.md). The answers follow from stored rows; a table of hashes only
 * saves the reads. For one thread at a time.
 */
final class Dependencies {
  private static final Parser<BlockRevisions> REVISIONS_PARSER =
      DiscardUnknownFieldsParser.wrap(BlockRevisions.parser());

  /** A larger block would match the filters by chance. */
  private static final int MAX_INSPECTED_BLOCK_BYTES = 16 << 10;

  // The longs of an entry, after the hash of its member id.
  private static final int READ_SETS = 1;
  private static final int CITED_RECORDS = 2;
  private static final int RELEVANT_RECORDS = 3;
  private static final int ENTRY_LENGTH = 4;

  /** Derives the hash of a member's second entry, which holds its wide filter. */
  private static final long WIDE_HASH_MASK = 0x9e3779b97f4a7c14L;

  private static final int MAX_PROBE_COUNT = 16;
  private static final int READ_AHEAD_ROW_COUNT = 256;

  private final KeyValueReader reader;
  private final long maxBytes;

  /**
   * Just below a power of two, so that with its header it wastes none of the collector's regions.
   */
  private long[] entries = new long[ENTRY_LENGTH * 15];

  private int entryCount;
  private byte[] unreadKey = Keys.FIRST;

  /** Stored so that the compiler keeps the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  Dependencies(KeyValueReader reader, long maxBytes) {
    this.reader = reader;
    this.maxBytes = maxBytes;
  }

  /**
   * Revisions up to {@code lowestRevision} replace no other revision. Unless {@code group} has all
   * set bits, every recorded evaluation must be committed.
   */
  boolean mayBeChangedBy(HolderFacts group, long lowestRevision, int engineVersion) {
    // Any fact can be a variant of a supporting one, or repeat another with further codings.
    boolean readsVariants = EngineFeature.UNREAD_EVIDENCE.isEnabledIn(engineVersion);
    boolean isReadOrRevising = group.getRelevant() || group.getHighestRevision() > lowestRevision;
    if (!isReadOrRevising && !readsVariants) {
      return false;
    }
    if (group.getSetBits() == SetBits.ALL) {
      return true;
    }
    int entry = loadEntry(group.getHolder());
    long readSetBits = entries[entry + READ_SETS];
    if (readSetBits == 0
        || (group.getSetBits() & readSetBits) != 0
        || (isReadOrRevising && group.getBlock().size() > MAX_INSPECTED_BLOCK_BYTES)) {
      return true;
    }
    long citedBits = entries[entry + CITED_RECORDS];
    long relevantBits = entries[entry + RELEVANT_RECORDS];
    if (group.hasSoleRecordHash()) {
      int idHash = group.getSoleRecordHash();
      return RecordFilters.mayContain(citedBits, idHash)
          || (group.getHighestRevision() > lowestRevision
              && mayBeRelevant(group.getHolder(), relevantBits, idHash));
    }
    for (BlockRevisions.Revision fact :
        Messages.parse(REVISIONS_PARSER, group.getBlock()).getFactsList()) {
      int idHash = fact.getRecordId().hashCode();
      boolean mayReplace =
          (fact.getRevision() > lowestRevision
                  || (readsVariants && fact.getOtherCodingsCount() > 0))
              && (fact.getPrefix()
                  ? relevantBits != 0
                  : mayBeRelevant(group.getHolder(), relevantBits, idHash));
      // A variant of a supporting record contradicts it, whatever its code.
      if (mayReplace
          || ((readsVariants || group.getRelevant())
              && RecordFilters.mayContain(citedBits, idHash))) {
        return true;
      }
    }
    return false;
  }

  /** Loads the entries of {@code groups} into the CPU's cache, with overlapping misses. */
  void prefetchEntries(List<HolderFacts> groups) {
    int[] firstProbes = new int[groups.size()];
    Arrays.setAll(
        firstProbes, index -> findFirstProbe(hashMemberId(groups.get(index).getHolder())));
    for (int first : firstProbes) {
      prefetchedSum += entries[first] + entries[(first + 2 * ENTRY_LENGTH) % entries.length];
    }
  }

  private boolean mayBeRelevant(String memberId, long relevantBits, int idHash) {
    return RecordFilters.mayContain(relevantBits, idHash)
        && (!RecordFilters.needsWideFilter(relevantBits) || passesWideFilter(memberId, idHash));
  }

  void recordEvaluation(String memberId, Evaluation evaluation) {
    long hash = hashMemberId(memberId);
    var _ = putEntry(hash, evaluation);
    if (RecordFilters.needsWideFilter(evaluation.getRelevantRecordBits())) {
      var _ = putWideEntry(hash ^ WIDE_HASH_MASK, evaluation);
    }
  }

  private boolean passesWideFilter(String memberId, int idHash) {
    long hash = hashMemberId(memberId) ^ WIDE_HASH_MASK;
    int entry = findEntry(hash);
    if (entries[entry] != hash) {
      entry = putWideEntry(hash, readEvaluation(memberId));
    }
    return RecordFilters.mayContainWide(entries, entry + 1, idHash);
  }

  private int loadEntry(String memberId) {
    long hash = hashMemberId(memberId);
    int entry = findEntry(hash);
    if (entries[entry] == hash) {
      return entry;
    }
    readAhead();
    return putEntry(hash, readEvaluation(memberId));
  }

  private Evaluation readEvaluation(String memberId) {
    byte[] stored = reader.get(Table.EVALUATIONS, Keys.encode(memberId));
    return stored == null
        ? Evaluation.getDefaultInstance()
        : Messages.parse(Evaluation.parser(), stored);
  }

  /**
   * After a start, each miss also loads the next stored rows, at a tenth of a lookup's cost each.
   */
  private void readAhead() {
    List<Row> rows =
        reader.scan(Table.EVALUATIONS, unreadKey, Keys.LAST, READ_AHEAD_ROW_COUNT, false);
    rows.forEach(row ->
        recordEvaluation(
            Keys.decodeId(row.key()), Messages.parse(Evaluation.parser(), row.value())));
    unreadKey =
        rows.size() < READ_AHEAD_ROW_COUNT ? Keys.LAST : Keys.getSuccessor(rows.getLast().key());
  }

  private int putEntry(long hash, Evaluation evaluation) {
    int entry = allocateEntry(hash);
    entries[entry + READ_SETS] =
        evaluation.getHasUnreadEvidence() ? 0 : evaluation.getReadSetBits();
    entries[entry + CITED_RECORDS] = evaluation.getCitedRecordBits();
    entries[entry + RELEVANT_RECORDS] = evaluation.getRelevantRecordBits();
    return entry;
  }

  private int putWideEntry(long hash, Evaluation evaluation) {
    int entry = allocateEntry(hash);
    for (int index = 0; index < RecordFilters.WIDE_WORD_COUNT; index++) {
      entries[entry + 1 + index] =
          evaluation.getWideRecordBitsCount() == 0 ? -1 : evaluation.getWideRecordBits(index);
    }
    return entry;
  }

  private int allocateEntry(long hash) {
    if (entryCount * ENTRY_LENGTH > entries.length * 3 / 4
        && 2L * Long.BYTES * entries.length <= maxBytes) {
      doubleTable();
    }
    int entry = findEntry(hash);
    entryCount += entries[entry] == 0 ? 1 : 0;
    entries[entry] = hash;
    return entry;
  }

  private void doubleTable() {
    long[] previous = entries;
    entries = new long[2 * previous.length];
    for (int entry = 0; entry < previous.length; entry += ENTRY_LENGTH) {
      if (previous[entry] != 0) {
        System.arraycopy(previous, entry, entries, findEntry(previous[entry]), ENTRY_LENGTH);
      }
    }
  }

  /** Returns the index of the entry with {@code hash}, of an empty one, or of one to evict. */
  private int findEntry(long hash) {
    int first = findFirstProbe(hash);
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      int entry = (first + probe * ENTRY_LENGTH) % entries.length;
      if (entries[entry] == hash || entries[entry] == 0) {
        return entry;
      }
    }
    return first;
  }

  private int findFirstProbe(long hash) {
    return Keys.getSlot(Long.hashCode(hash), entries.length / ENTRY_LENGTH) * ENTRY_LENGTH;
  }

  /** Never zero. Two of a partition's 40,000 members collide with a probability of 1e-10. */
  private static long hashMemberId(String memberId) {
    return Hashing.farmHashFingerprint64().hashBytes(Keys.encode(memberId)).asLong() | 1;
  }
}
