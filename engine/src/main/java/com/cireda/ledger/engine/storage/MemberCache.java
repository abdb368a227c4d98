package com.cireda.ledger.engine.storage;

import org.jspecify.annotations.Nullable;

/**
 * One partition replica's recomputable state per member. An entry is true as of its system time and
 * is never invalidated: its reader adds what followed. A write may be dropped, and an earlier entry
 * may reappear. Thread-safe; no method throws.
 */
public interface MemberCache {
  /** Keeps nothing. */
  MemberCache NONE =
      new MemberCache() {
        @Override
        public @Nullable Entry findEntry(Kind kind, String memberId, long asOf) {
          return null;
        }

        @Override
        public void putEntry(Kind kind, String memberId, Entry entry) {}

        @Override
        public boolean isEnabled() {
          return false;
        }
      };

  /** Entries outlive an upgrade, so a change of an encoding or its derivation needs a new id. */
  enum Kind {
    RULE_INPUT(7),
    CHART(8),
    CHART_FILTER(3),
    CHART_CHECKPOINT(4);

    private final int id;

    Kind(int id) {
      this.id = id;
    }

    public int getId() {
      return id;
    }
  }

  /**
   * A member's state.
   *
   * @param value follows from the partition's committed rows as of {@code systemTime}, and from
   *     inputs of the catalog that it names itself
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(long systemTime, byte[] value) {}

  /** Returns null unless an intact entry of this replica's history is at or before {@code asOf}. */
  @Nullable Entry findEntry(Kind kind, String memberId, long asOf);

  void putEntry(Kind kind, String memberId, Entry entry);

  /** Returns false while every write is dropped, so that computing an entry is of no use. */
  boolean isEnabled();
}
