package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.transport.wire.EntryControl;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the entries of one tail to a catalog, if there is one, and then to a router. */
final class LogFollower implements AutoCloseable {
  private final LogTail tail;
  private final @Nullable CatalogReplica catalog;
  private final SliceRouter router;
  private final String responderId;
  private final ArrayDeque<CommittedEntry> received = new ArrayDeque<>();
  private long index;
  private EntryControl control = EntryControl.getDefaultInstance();
  private @Nullable ByteBuffer encodedControl;

  /** {@code responderId} is as in {@link SliceRouter#addEntry}. */
  LogFollower(
      ReplicatedLog log,
      Set<Integer> partitions,
      @Nullable CatalogReplica catalog,
      SliceRouter router,
      String responderId) {
    this(
        last -> log.openTail(last.index() + 1, last.systemTime(), partitions),
        catalog,
        router,
        responderId);
  }

  /** {@code openTail} gets the last applied position, and may return a tail that starts earlier. */
  LogFollower(
      Function<Position, LogTail> openTail,
      @Nullable CatalogReplica catalog,
      SliceRouter router,
      String responderId) {
    this.responderId = responderId;
    this.catalog = catalog;
    this.router = router;
    Position last =
        catalog != null && catalog.getProgress().index() < router.getPosition().index()
            ? catalog.getProgress()
            : router.getPosition();
    index = last.index();
    tail = openTail.apply(last);
  }

  /** Returns the index of the last entry that was passed on. */
  long getIndex() {
    return index;
  }

  /** Returns whether there is an entry to pass on, waiting for one up to {@code timeout}. */
  boolean awaitEntries(Duration timeout) throws InterruptedException, LogTruncatedException {
    return !received.isEmpty() || received.addAll(tail.poll(timeout));
  }

  /** Passes on the entries that were received, up to {@code lastIndex}. */
  void routeEntries(long lastIndex) throws InterruptedException, InvalidProtocolBufferException {
    while (index < lastIndex && !received.isEmpty()) {
      CommittedEntry entry = received.remove();
      // A gateway's consecutive syncs have equal controls.
      if (!Objects.equals(entry.control(), encodedControl)) {
        control = EntryControls.decode(entry);
        encodedControl = entry.control();
      }
      if (catalog != null) {
        catalog.applyEntry(entry, control);
      }
      if (entry.index() > router.getPosition().index()) {
        router.addEntry(entry, control, responderId);
      }
      index = entry.index();
    }
    router.routeRound();
  }

  /** Returns false if the log delivers nothing for {@code timeout} before {@code lastIndex}. */
  boolean routeThrough(long lastIndex, Duration timeout)
      throws InterruptedException, LogTruncatedException, InvalidProtocolBufferException {
    while (index < lastIndex && awaitEntries(timeout)) {
      routeEntries(lastIndex);
    }
    return index >= lastIndex;
  }

  @Override
  public void close() {
    tail.close();
  }
}
