package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.storage.ByteCache;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The history of each member, with the recently read ones cached. */
final class Members {
  /** Holds three days of visited members. */
  private static final int CACHE_BYTES = 128 << 20;

  private static final int CACHE_STRIPE_COUNT = 16;
  private static final byte[] OUTDATED = new byte[0];

  private final VersionedTable<Member> stored;
  private final ByteCache histories = new ByteCache(CACHE_BYTES, CACHE_STRIPE_COUNT);
  private volatile long invalidationCount;

  Members(KeyValueReader reader) {
    stored = VersionedTable.of(reader, Table.MEMBERS, Member.parser());
  }

  @Nullable Member get(String memberId, long asOf) {
    byte[] key = Keys.encode(memberId);
    byte[] history = histories.get(key, true);
    if (history == null || history.length == 0) {
      long countBeforeRead = invalidationCount;
      history = stored.reader().get(stored.table(), key);
      if (history == null) {
        return null;
      }
      synchronized (this) {
        if (invalidationCount == countBeforeRead) {
          histories.put(key, history);
        }
      }
    }
    return stored.decodeValue(key, history, asOf);
  }

  List<Member> listByPrefix(String prefix, String afterId, long asOf, int limit) {
    return stored.listByPrefix(prefix, afterId, asOf, limit);
  }

  void put(Member member, long systemTime, KeyValueWriter writer) {
    stored.put(writer, Keys.encode(member.getMemberId()), systemTime, member.toByteString());
  }

  /** Called after the commit of {@code changed}, and before its position is published. */
  void invalidateCache(List<Member> changed) {
    if (changed.isEmpty()) {
      return;
    }
    synchronized (this) {
      invalidationCount = invalidationCount + 1;
    }
    for (Member member : changed) {
      byte[] key = Keys.encode(member.getMemberId());
      if (histories.get(key, false) != null) {
        histories.put(key, OUTDATED);
      }
    }
  }
}
