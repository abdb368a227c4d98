package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.storage.MemberCache;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the last entry of each kind and member. */
public final class InMemoryMemberCache implements MemberCache {
  private record Key(Kind kind, String memberId) {}

  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

  @Override
  public @Nullable Entry findEntry(Kind kind, String memberId, long asOf) {
    Entry entry = entries.get(new Key(kind, memberId));
    return entry == null || entry.systemTime() > asOf ? null : entry;
  }

  @Override
  public void putEntry(Kind kind, String memberId, Entry entry) {
    entries.put(new Key(kind, memberId), entry);
  }

  @Override
  public boolean isEnabled() {
    return true;
  }

  /** Drops what a replica loses if its store reopens at {@code systemTime}. */
  public void removeEntriesAfter(long systemTime) {
    entries.values().removeIf(entry -> entry.systemTime() > systemTime);
  }

  /** Returns an action that makes the present entries reappear. */
  public Runnable saveEntries() {
    Map<Key, Entry> saved = Map.copyOf(entries);
    return () -> entries.putAll(saved);
  }

  public void clear() {
    entries.clear();
  }
}
