package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.BlockRevisions;
import com.cireda.ledger.core.model.Evaluation;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.HolderFacts;
import com.cireda.ledger.core.rules.SetBits;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.google.common.hash.Hashing;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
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

  Dependencies(KeyValueReader reader, long maxBytes) {
    this.reader = reader;
    this.maxBytes = maxBytes;
  }

  /** Returns a Bloom filter of the record ids of {@code facts}. Part of the storage format. */
  static long computeRecordBits(List<Fact> facts) {
    long bits = 0;
    for (int index = 0; index < facts.size() && bits != -1; index++) {
      bits |= hashRecordId(facts.get(index).getRecordId());
    }
    return bits;
  }

  static boolean mayContain(long recordBits, String recordId) {
    return (hashRecordId(recordId) & ~recordBits) == 0;
  }

  /**
   * Revisions up to {@code lowestRevision} replace nothing. Unless {@code group} has all set bits,
   * every recorded evaluation must be committed.
   */
  boolean mayBeChangedBy(HolderFacts group, long lowestRevision) {
    if (group.getSetBits() == SetBits.ALL) {
      return true;
    }
    int entry = loadEntry(group.getHolder());
    long readSetBits = entries[entry + READ_SETS];
    if (readSetBits == 0
        || (group.getSetBits() & readSetBits) != 0
        || group.getBlock().size() > MAX_INSPECTED_BLOCK_BYTES) {
      return true;
    }
    long relevantBits = entries[entry + RELEVANT_RECORDS];
    for (BlockRevisions.Revision fact :
        Messages.parse(REVISIONS_PARSER, group.getBlock()).getFactsList()) {
      boolean mayReplace =
          fact.getRevision() > lowestRevision
              && (fact.getPrefix()
                  ? relevantBits != 0
                  : mayContain(relevantBits, fact.getRecordId()));
      // A variant of a supporting record contradicts it, whatever its code.
      if (mayReplace
          || (group.getRelevant()
              && mayContain(entries[entry + CITED_RECORDS], fact.getRecordId()))) {
        return true;
      }
    }
    return false;
  }

  void recordEvaluation(String memberId, Evaluation evaluation) {
    var _ = putEntry(hashMemberId(memberId), evaluation);
  }

  private int loadEntry(String memberId) {
    long hash = hashMemberId(memberId);
    int entry = findEntry(hash);
    if (entries[entry] == hash) {
      return entry;
    }
    readAhead();
    byte[] stored = reader.get(Table.EVALUATIONS, Keys.encode(memberId));
    return putEntry(
        hash,
        stored == null
            ? Evaluation.getDefaultInstance()
            : Messages.parse(Evaluation.parser(), stored));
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
    if (entryCount * ENTRY_LENGTH > entries.length * 2 / 3
        && 2L * Long.BYTES * entries.length <= maxBytes) {
      doubleTable();
    }
    int entry = findEntry(hash);
    entryCount += entries[entry] == 0 ? 1 : 0;
    entries[entry] = hash;
    entries[entry + READ_SETS] = evaluation.getReadSetBits();
    entries[entry + CITED_RECORDS] = evaluation.getCitedRecordBits();
    entries[entry + RELEVANT_RECORDS] = evaluation.getRelevantRecordBits();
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
    int first = Keys.getSlot(Long.hashCode(hash), entries.length / ENTRY_LENGTH) * ENTRY_LENGTH;
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      int entry = (first + probe * ENTRY_LENGTH) % entries.length;
      if (entries[entry] == hash || entries[entry] == 0) {
        return entry;
      }
    }
    return first;
  }

  /** Never zero. Two of a partition's 40,000 members collide with a probability of 1e-10. */
  private static long hashMemberId(String memberId) {
    return Hashing.farmHashFingerprint64().hashBytes(Keys.encode(memberId)).asLong() | 1;
  }

  private static long hashRecordId(String recordId) {
    int hash = Keys.getSlot(recordId.hashCode(), Long.SIZE * Long.SIZE);
    return (1L << (hash % Long.SIZE)) | (1L << (hash / Long.SIZE));
  }
}
