package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.PackageTimes;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.Iterables;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Sorted hashes of the ids of some records, which tell whether a later fact may revise, withdraw or
 * dispute one of them, or be withdrawn or disputed by one. It errs only toward "may".
 */
final class RecordFilter {
  static final RecordFilter EMPTY = new RecordFilter(ByteSpan.EMPTY);

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Masks the hash of the start of an id, up to a separator. */
  private static final int GROUP_MASK = 0x5bd1e995;

  /** Masks the hash of a retracted prefix. By itself, it says that there is one. */
  private static final int RETRACTED_MASK = 0x27d4eb2f;

  /** Masks the hash of a disputed record's id. */
  private static final int DISPUTED_MASK = 0x165667b1;

  /** Says that a marker names a finding, which may not have arrived yet. */
  private static final int DISPUTED_FINDING_HASH = 0x2545f491;

  private final ByteSpan encoded;
  private final IntBuffer hashes;
  private final boolean hasPrefixRetraction;

  RecordFilter(ByteSpan encoded) {
    this.encoded = encoded;
    hashes = ByteBuffer.wrap(encoded.data(), encoded.start(), encoded.getLength()).asIntBuffer();
    hasPrefixRetraction = containsHash(RETRACTED_MASK);
  }

  ByteSpan getBytes() {
    return encoded;
  }

  int countHashes() {
    return hashes.limit();
  }

  static int hashRecord(Fact fact) {
    return hashId(fact, fact.getRecordId());
  }

  boolean mayConcernAny(List<ChartBlock> blocks) {
    for (ChartBlock block : blocks) {
      if (block.getUnlinkedCount() > 0 || Iterables.any(block.getFactsList(), this::mayConcern)) {
        return true;
      }
    }
    return false;
  }

  boolean mayConcern(Fact fact) {
    String id = fact.getRecordId();
    int hash = hashRecord(fact);
    for (String disputedId : fact.getDisputedRecordIdsList()) {
      if (containsHash(hashId(fact, disputedId))) {
        return true;
      }
    }
    return containsHash(hash)
        || mayCover(fact)
        || (fact.getPrefix()
            && (id.isEmpty()
                || !isSeparator(id.charAt(id.length() - 1))
                || containsHash(hash ^ GROUP_MASK)));
  }

  /** Whether a prefix retraction or a dispute may apply to the record of {@code fact}. */
  boolean mayCover(Fact fact) {
    String id = fact.getRecordId();
    long state = getSeed(fact);
    for (int index = 0; index < id.length(); index++) {
      state = addCharacter(state, id.charAt(index));
      if (hasPrefixRetraction && containsHash(toHash(state) ^ RETRACTED_MASK)) {
        return true;
      }
    }
    return containsHash(toHash(state) ^ DISPUTED_MASK);
  }

  /** Returns what must stay with a {@link ChartState} when this filter is stored apart. */
  RecordFilter createRemainder() {
    Builder remainder = EMPTY.toBuilder();
    if (containsHash(DISPUTED_FINDING_HASH)) {
      remainder.addHash(DISPUTED_FINDING_HASH);
    }
    return remainder.build();
  }

  /**
   * Whether {@code fact} cannot concern the filter that was stored apart at {@code spilledAt}, and
   * of which this one has the remainder. No chart has a finding before its package was issued.
   */
  boolean followsSpill(Fact fact, long spilledAt) {
    return fact.getSourceId().equals(Findings.SOURCE_ID)
        && fact.getDisputedRecordIdsCount() == 0
        && PackageTimes.parseIssueTime(fact.getOrigin().getPackageId()) >= spilledAt
        && !containsHash(DISPUTED_FINDING_HASH);
  }

  Builder toBuilder() {
    return new Builder();
  }

  private boolean containsHash(int hash) {
    int low = 0;
    for (int high = hashes.limit(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (hashes.get(middle) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < hashes.limit() && hashes.get(low) == hash;
  }

  private static int hashId(Fact fact, String id) {
    long state = getSeed(fact);
    for (int index = 0; index < id.length(); index++) {
      state = addCharacter(state, id.charAt(index));
    }
    return toHash(state);
  }

  private static long getSeed(Fact fact) {
    return ((long) fact.getSourceId().hashCode() << 32) + fact.getPatientId().hashCode();
  }

  private static long addCharacter(long state, char character) {
    return (Long.rotateLeft(state, 23) ^ character) * MULTIPLIER;
  }

  private static int toHash(long state) {
    return (int) (state >>> 32);
  }

  private static boolean isSeparator(char character) {
    return character == '/' || character == '#';
  }

  /** Adds records to a copy of the filter. */
  final class Builder {
    private int[] added = new int[16];
    private int addedCount;

    void addRecord(List<Fact> revisions) {
      String id = revisions.getFirst().getRecordId();
      long state = getSeed(revisions.getFirst());
      for (int index = 0; index < id.length(); index++) {
        state = addCharacter(state, id.charAt(index));
        if (isSeparator(id.charAt(index))) {
          addHash(toHash(state) ^ GROUP_MASK);
        }
      }
      addHash(toHash(state));
      for (Fact fact : revisions) {
        if (fact.getPrefix()) {
          addHash(toHash(state) ^ RETRACTED_MASK);
          addHash(RETRACTED_MASK);
        }
        for (String disputedId : fact.getDisputedRecordIdsList()) {
          addHash(hashId(fact, disputedId));
          addHash(hashId(fact, disputedId) ^ DISPUTED_MASK);
          if (fact.getSourceId().equals(Findings.SOURCE_ID)) {
            addHash(DISPUTED_FINDING_HASH);
          }
        }
      }
    }

    Builder addFilter(RecordFilter other) {
      for (int index = 0; index < other.countHashes(); index++) {
        addHash(other.hashes.get(index));
      }
      return this;
    }

    /** Counts the repeated ones too. */
    int countHashes() {
      return hashes.limit() + addedCount;
    }

    RecordFilter build() {
      Arrays.sort(added, 0, addedCount);
      ByteBuffer merged = ByteBuffer.allocate(Integer.BYTES * countHashes());
      long previous = Long.MIN_VALUE;
      for (int index = 0, addedIndex = 0; index < hashes.limit() || addedIndex < addedCount; ) {
        int hash =
            addedIndex == addedCount
                    || (index < hashes.limit() && hashes.get(index) < added[addedIndex])
                ? hashes.get(index++)
                : added[addedIndex++];
        if (hash != previous) {
          merged.putInt(hash);
          previous = hash;
        }
      }
      return new RecordFilter(new ByteSpan(merged.array(), 0, merged.position()));
    }

    private void addHash(int hash) {
      if (addedCount == added.length) {
        added = Arrays.copyOf(added, 2 * addedCount);
      }
      added[addedCount++] = hash;
    }
  }
}
