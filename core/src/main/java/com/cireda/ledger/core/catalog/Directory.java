package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.HolderFacts;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.storage.ByteCache;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Members, the identifiers linked to them, and the changes to those links. */
public final class Directory {
  /** Holds three days of visited members. */
  private static final int MEMBER_CACHE_BYTES = 128 << 20;

  private static final int MEMBER_CACHE_STRIPE_COUNT = 16;

  private final VersionedTable<Member> members;

  /** Stored histories of members that are enrolled; an empty value marks one as outdated. */
  private final ByteCache memberCache =
      new ByteCache(MEMBER_CACHE_BYTES, MEMBER_CACHE_STRIPE_COUNT);

  private volatile long invalidationCount;
  private final Links links;
  private final VersionedTable<IdentityChange> changes;
  private final Set<String> changedMemberIds = ConcurrentHashMap.newKeySet();
  private volatile long linksChangedAt;

  Directory(KeyValueReader reader) {
    members = VersionedTable.of(reader, Table.MEMBERS, Member.parser());
    links = new Links(reader);
    changes = VersionedTable.of(reader, Table.IDENTITY_CHANGES, IdentityChange.parser());
    changes
        .listValues(Keys.FIRST, Keys.LAST, Long.MAX_VALUE, Integer.MAX_VALUE)
        .forEach(this::markChanged);
  }

  public @Nullable Member getMember(String memberId, long asOf) {
    byte[] key = Keys.encode(memberId);
    byte[] history = memberCache.get(key, true);
    if (history == null || history.length == 0) {
      long countBeforeRead = invalidationCount;
      history = members.reader().get(members.table(), key);
      if (history == null) {
        return null;
      }
      synchronized (this) {
        if (invalidationCount == countBeforeRead) {
          memberCache.put(key, history);
        }
      }
    }
    return members.decodeVersions(history).getAsOf(asOf);
  }

  /** Returns false for the many members that no merge or split has touched, without a read. */
  public boolean mayHaveChangedIdentity(String memberId) {
    return changedMemberIds.contains(memberId);
  }

  /** Lists members whose id starts with {@code prefix}, in id order after {@code afterId}. */
  public List<Member> listMembers(String prefix, String afterId, long asOf, int limit) {
    return listByPrefix(members, prefix, afterId, asOf, limit);
  }

  private static <T> List<T> listByPrefix(
      VersionedTable<T> table, String prefix, String afterId, long asOf, int limit) {
    byte[] terminated = Keys.encode(prefix);
    byte[] start = Arrays.copyOf(terminated, terminated.length - 1);
    byte[] after = Keys.getSuccessor(Keys.encode(afterId));
    byte[] from = Arrays.compareUnsigned(start, after) > 0 ? start : after;
    return table.listValues(from, Keys.getPrefixEnd(start), asOf, limit);
  }

  /** Follows merges from {@code memberId} to the member that stands for it. */
  public String resolveMerges(String memberId, long asOf) {
    String current = memberId;
    Member member = mayHaveChangedIdentity(current) ? getMember(current, asOf) : null;
    while (member != null && !member.getMergedInto().isEmpty()) {
      current = member.getMergedInto();
      member = getMember(current, asOf);
    }
    return current;
  }

  public @Nullable String getLinkedMemberId(Identifier identifier, long asOf) {
    return links.getMemberId(identifier.getSourceId(), identifier.getPatientId(), asOf);
  }

  /** Speeds up routing on a node that has just started. Any thread may call it. */
  public void loadLinkIndex() {
    links.loadIndex();
  }

  /** Returns the holder of the identifier's facts: its member, or itself while unlinked. */
  public String getHolder(Identifier identifier, long asOf) {
    String memberId = getLinkedMemberId(identifier, asOf);
    return memberId == null ? Keys.formatHolder(identifier) : memberId;
  }

  /** Groups {@code facts} by holder, keeping their order. */
  public List<HolderFacts> routeFacts(List<Fact> facts, long asOf, Environment environment) {
    LinkedHashMap<String, ChartBlock.Builder> groups = LinkedHashMap.newLinkedHashMap(facts.size());
    Fact previous = null;
    ChartBlock.Builder group = ChartBlock.newBuilder();
    for (Fact fact : facts) {
      if (previous == null
          || !fact.getPatientId().equals(previous.getPatientId())
          || !fact.getSourceId().equals(previous.getSourceId())) {
        String memberId = links.getMemberId(fact.getSourceId(), fact.getPatientId(), asOf);
        String holder =
            memberId == null ? Keys.formatHolder(Timeline.getIdentifier(fact)) : memberId;
        group = groups.computeIfAbsent(holder, _ -> ChartBlock.newBuilder());
      }
      group.addFacts(fact);
      previous = fact;
    }
    var routed = new ArrayList<HolderFacts>(groups.size());
    groups.forEach((holder, block) ->
        routed.add(RoutedFacts.encodeHolderFacts(holder, block.build(), environment)));
    return routed;
  }

  /** Returns the time of the last link change that this process applied, or zero. */
  public long getLinksChangedAt() {
    return linksChangedAt;
  }

  public @Nullable IdentityChange getChange(String changeId, long asOf) {
    return changes.get(Keys.encode(changeId), asOf);
  }

  public List<IdentityChange> listChanges(String prefix, String afterId, long asOf, int limit) {
    return listByPrefix(changes, prefix, afterId, asOf, limit);
  }

  void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    for (Member member : change.getMembersList()) {
      members.put(writer, Keys.encode(member.getMemberId()), systemTime, member.toByteString());
    }
    for (Link link : change.getLinksList()) {
      links.put(link, systemTime, writer);
      linksChangedAt = systemTime;
    }
    if (change.hasIdentityChange()) {
      var stamped = change.getIdentityChange().toBuilder().setSystemTime(systemTime).build();
      changes.put(writer, Keys.encode(stamped.getChangeId()), systemTime, stamped.toByteString());
      markChanged(stamped);
    }
  }

  /** Called after the commit of {@code change}, and before its position is published. */
  void invalidateCache(CatalogChange change) {
    if (change.getMembersCount() > 0) {
      synchronized (this) {
        invalidationCount = invalidationCount + 1;
      }
      for (Member member : change.getMembersList()) {
        byte[] key = Keys.encode(member.getMemberId());
        if (memberCache.get(key, false) != null) {
          memberCache.put(key, new byte[0]);
        }
      }
    }
  }

  private void markChanged(IdentityChange change) {
    changedMemberIds.add(change.getFromMemberId());
    changedMemberIds.add(change.getIntoMemberId());
  }
}
