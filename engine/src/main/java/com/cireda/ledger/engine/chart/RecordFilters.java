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
    setRelevantRecords(evaluation, List.of(), facts);
  }

  /** {@code otherFilters} is a result of {@link #addRecords}, or empty. */
  static void setRelevantRecords(
      Evaluation.Builder evaluation, List<Long> otherFilters, List<Fact> facts) {
    int[] idHashes = new int[facts.size()];
    Arrays.setAll(idHashes, index -> facts.get(index).getRecordId().hashCode());
    List<Long> words = addRecords(otherFilters, idHashes);
    evaluation.setRelevantRecordBits(words.getLast());
    if (needsWideFilter(words.getLast())) {
      evaluation.addAllWideRecordBits(words.subList(0, WIDE_WORD_COUNT));
    }
  }

  /** Returns the words of the wide filter and then the narrow one, from {@code filters} if any. */
  static List<Long> addRecords(List<Long> filters, int[] idHashes) {
    long[] words = Arrays.copyOf(Longs.toArray(filters), WIDE_WORD_COUNT + 1);
    for (int index = 0;
        index < idHashes.length && (words[0] & words[1] & words[2] & words[3]) != -1;
        index++) {
      int hash = hashWide(idHashes[index]);
      words[hash % WIDE_WORD_COUNT] |= selectBits(hash / WIDE_WORD_COUNT);
      words[WIDE_WORD_COUNT] |= hashNarrow(idHashes[index]);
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
