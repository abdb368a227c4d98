package com.cireda.ledger.engine.member;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.WriteContext;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.HolderFacts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Members that may have a relevant fact that their last evaluation did not see. Facts are appended
 * without reading the chart, so the set may contain false positives. Public methods are
 * thread-safe.
 */
public final class PendingMembers {
  private static final byte[] REVISION_ZERO_KEY = Keys.encode("hasRevisionZero");
  private static final byte[] NO_VALUE = new byte[0];

  private static final int MAX_ADDED_COUNT = 8192;

  private final Dependencies dependencies;
  private final MemberIdSet memberIds = new MemberIdSet();
  private final BlockingQueue<String> addedIds = new LinkedBlockingQueue<>(MAX_ADDED_COUNT);

  /** Until the partition sees a revision 0, a revision 1 cannot replace anything. */
  private boolean hasRevisionZero;

  public PendingMembers(KeyValueReader reader, long cacheBytes) {
    dependencies = new Dependencies(reader, cacheBytes);
    hasRevisionZero = reader.get(Table.SETTINGS, REVISION_ZERO_KEY) != null;
    for (Row row : reader.scan(Table.PENDING, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)) {
      addMember(Keys.decodeId(row.key()));
    }
  }

  public boolean contains(String memberId) {
    return memberIds.contains(memberId);
  }

  public int size() {
    return memberIds.size();
  }

  public List<String> listMemberIds() {
    return memberIds.toList();
  }

  /** Returns the first few thousand members that became pending since the last call. */
  public List<String> drainAddedIds() {
    var drained = new ArrayList<String>();
    addedIds.drainTo(drained);
    return drained;
  }

  /**
   * Must see every fact that enters a chart of this partition. Returns whether its holder became
   * pending.
   */
  public boolean recordFacts(HolderFacts group, WriteContext context) {
    if (group.getHasRevisionZero() && !hasRevisionZero) {
      hasRevisionZero = true;
      context.writer().put(Table.SETTINGS, REVISION_ZERO_KEY, NO_VALUE);
    }
    String holder = group.getHolder();
    int lowestRevision = hasRevisionZero ? 0 : 1;
    if (Keys.isMember(holder)
        && dependencies.mayBeChangedBy(group, lowestRevision, context.environment().engineVersion())
        && addMember(holder)) {
      context.writer().put(Table.PENDING, Keys.encode(holder), NO_VALUE);
      return true;
    }
    return false;
  }

  /** Speeds up {@link #recordFacts} for {@code groups}. */
  public void prefetchDependencies(List<HolderFacts> groups) {
    dependencies.prefetchEntries(groups);
  }

  public void recordEvaluation(String memberId, Evaluation evaluation) {
    dependencies.recordEvaluation(memberId, evaluation);
  }

  private boolean addMember(String memberId) {
    boolean added = memberIds.add(memberId);
    if (added) {
      var _ = addedIds.offer(memberId);
    }
    return added;
  }

  /** Returns whether the member was pending. */
  public boolean remove(String memberId, KeyValueWriter writer) {
    boolean removed = memberIds.remove(memberId);
    if (removed) {
      writer.delete(Table.PENDING, Keys.encode(memberId));
    }
    return removed;
  }
}
