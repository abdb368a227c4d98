package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;

/** The Bloom filters of record ids that an evaluation stores. Part of the storage format. */
public final class RecordFilters {
  public static final int WIDE_WORD_COUNT = 3;

  private RecordFilters() {}

  public static long computeRecordBits(List<Fact> facts) {
    long bits = 0;
    for (int index = 0; index < facts.size() && bits != -1; index++) {
      bits |= hashNarrow(facts.get(index).getRecordId().hashCode());
    }
    return bits;
  }

  static boolean mayContain(long recordBits, String recordId) {
    return mayContain(recordBits, recordId.hashCode());
  }

  /** {@code idHash} is the hash code of a record id. */
  public static boolean mayContain(long recordBits, int idHash) {
    return (hashNarrow(idHash) & ~recordBits) == 0;
  }

  public static boolean needsWideFilter(long recordBits) {
    return Long.bitCount(recordBits) >= Long.SIZE / 4;
  }

  public static void setRelevantRecords(Evaluation.Builder evaluation, List<Fact> facts) {
    setRelevantRecords(evaluation, facts, 0, List.of());
  }

  /** Adds {@code facts} to the filters of other records. */
  static void setRelevantRecords(
      Evaluation.Builder evaluation, List<Fact> facts, long otherBits, List<Long> otherWideBits) {
    evaluation.setRelevantRecordBits(otherBits | computeRecordBits(facts));
    if (needsWideFilter(evaluation.getRelevantRecordBits())) {
      evaluation.addAllWideRecordBits(computeWideBits(otherWideBits, facts));
    }
  }

  /** {@code initialWords} is an earlier result, or empty. */
  static List<Long> computeWideBits(List<Long> initialWords, List<Fact> facts) {
    long[] words = Arrays.copyOf(Longs.toArray(initialWords), WIDE_WORD_COUNT);
    for (int index = 0; index < facts.size() && (words[0] & words[1] & words[2]) != -1; index++) {
      int hash = hashWide(facts.get(index).getRecordId().hashCode());
      words[hash % WIDE_WORD_COUNT] |= selectBits(hash / WIDE_WORD_COUNT);
    }
    return Longs.asList(words);
  }

  /** Tests the wide filter that starts at {@code offset} in {@code words}. */
  public static boolean mayContainWide(long[] words, int offset, int idHash) {
    int hash = hashWide(idHash);
    return (selectBits(hash / WIDE_WORD_COUNT) & ~words[offset + hash % WIDE_WORD_COUNT]) == 0;
  }

  private static long hashNarrow(int idHash) {
    return selectBits(Keys.getSlot(idHash, Long.SIZE * Long.SIZE));
  }

  private static int hashWide(int idHash) {
    return Keys.getSlot(Integer.reverse(idHash), WIDE_WORD_COUNT * Long.SIZE * Long.SIZE);
  }

  private static long selectBits(int hash) {
    return (1L << (hash % Long.SIZE)) | (1L << (hash / Long.SIZE));
  }
}
