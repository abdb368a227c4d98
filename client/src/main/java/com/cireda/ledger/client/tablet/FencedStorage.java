package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One user's view of a storage object, which refuses to overwrite what another user has written.
 */
final class FencedStorage implements TabletStorage {
  private static final Map<TabletStorage, AtomicLong> WRITE_COUNTS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final TabletStorage storage;

  /** Shared by all views of {@link #storage}. Its monitor serializes them. */
  private final AtomicLong writeCount;

  private long seenWriteCount;

  FencedStorage(TabletStorage storage) {
    this.storage = storage;
    writeCount = WRITE_COUNTS.computeIfAbsent(storage, _ -> new AtomicLong());
  }

  static UncheckedIOException createConflict(Object storage) {
    return new UncheckedIOException(
        new IOException(
            "another Tablet has written " + storage + " since this one loaded it; use only one"));
  }

  @Override
  public TabletState loadState() {
    synchronized (writeCount) {
      seenWriteCount = writeCount.get();
      return storage.loadState();
    }
  }

  @Override
  public void appendAction(Action action) {
    runWrite(() -> storage.appendAction(action));
  }

  @Override
  public void saveState(TabletState state) {
    runWrite(() -> storage.saveState(state));
  }

  private void runWrite(Runnable write) {
    synchronized (writeCount) {
      if (!writeCount.compareAndSet(seenWriteCount, seenWriteCount + 1)) {
        throw createConflict("the storage");
      }
      seenWriteCount++;
      write.run();
    }
  }
}
