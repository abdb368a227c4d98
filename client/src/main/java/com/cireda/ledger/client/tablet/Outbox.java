package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.SyncReply;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A device's actions: those that await a verdict, and decided ones kept in case of a restore. */
final class Outbox {
  /**
   * Decided actions are retained for longer than the age of any backup that an operator would
   * plausibly restore.
   */
  static final Duration RETENTION = Duration.ofDays(30);

  private final NavigableMap<Long, OutboxEntry> entries = new TreeMap<>();
  private long lastSequence;

  Outbox(TabletState state) {
    this(state.outbox(), state.lastSequence());
  }

  private Outbox(List<OutboxEntry> initialEntries, long lastSequence) {
    initialEntries.forEach(entry -> entries.put(entry.action().sequence(), entry));
    this.lastSequence = lastSequence;
  }

  Outbox copy() {
    return new Outbox(getEntries(), lastSequence);
  }

  long getLastSequence() {
    return lastSequence;
  }

  List<OutboxEntry> getEntries() {
    return List.copyOf(entries.values());
  }

  List<Action> getPendingActions() {
    return entries.values().stream()
        .filter(entry -> entry.result() == null)
        .map(OutboxEntry::action)
        .toList();
  }

  void addAction(Action action) {
    entries.put(action.sequence(), new OutboxEntry(action, null));
    lastSequence = action.sequence();
  }

  void recordResults(SyncReply reply) {
    for (SyncReply.Result result : reply.results()) {
      entries.computeIfPresent(
          result.sequence(), (_, entry) -> new OutboxEntry(entry.action(), result));
    }
    // Retention follows system time, so that a wrong device clock cannot discard actions.
    Instant horizon = reply.systemTime().minus(RETENTION);
    entries
        .values()
        .removeIf(entry -> entry.result() != null && entry.result().systemTime().isBefore(horizon));
    if (getPendingActions().isEmpty()) {
      // A reinstalled device continues after the cluster's cursor.
      lastSequence = Math.max(lastSequence, reply.acknowledgedThrough());
    }
  }

  /**
   * Handles the cluster's holding other content under the first pending sequence. A placeholder is
   * then no longer needed. For a decision it proves that no pending action is saved, because every
   * request starts at the first, so they all move after {@code acknowledgedThrough}.
   */
  void resolveReuse(long acknowledgedThrough) {
    List<Action> pending = getPendingActions();
    if (isPlaceholder(pending.getFirst())) {
      entries.remove(pending.getFirst().sequence());
      return;
    }
    pending.forEach(action -> entries.remove(action.sequence()));
    lastSequence = acknowledgedThrough;
    for (Action action : pending) {
      if (!isPlaceholder(action)) {
        addAction(action.withSequence(lastSequence + 1));
      }
    }
  }

  private static boolean isPlaceholder(Action action) {
    return action.memberId().isEmpty();
  }

  /**
   * Makes every action after {@code acknowledgedThrough} pending, because a cluster restored from a
   * backup no longer has them. One past {@link #RETENTION} is replaced by a placeholder, which the
   * cluster records as rejected; otherwise the gap would block the queue for ever.
   */
  void rewindTo(long acknowledgedThrough) {
    for (long sequence = acknowledgedThrough + 1; sequence <= lastSequence; sequence++) {
      OutboxEntry entry = entries.get(sequence);
      Action action =
          entry != null
              ? entry.action()
              : new Action(
                  sequence,
                  "",
                  "",
                  "",
                  0,
                  "lost",
                  Instant.EPOCH,
                  null,
                  "lost in a restore and no longer retained by the device",
                  null);
      entries.put(sequence, new OutboxEntry(action, null));
    }
  }
}
