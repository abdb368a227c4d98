package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Hides the visible entries, which are those of {@code clinicianId}. */
  void hideEntries(String clinicianId) {
    entries.replaceAll((_, entry) ->
        new OutboxEntry(
            entry.action(),
            entry.result() == null ? null : entry.result().withoutFacts(),
            Objects.requireNonNullElse(entry.earlierClinicianId(), clinicianId)));
  }

  void revealEntries(@Nullable String clinicianId) {
    entries.replaceAll((_, entry) ->
        Objects.equals(entry.earlierClinicianId(), clinicianId)
            ? new OutboxEntry(entry.action(), entry.result())
            : entry);
  }

  Optional<String> findEarlierClinicianId(long sequence) {
    return Optional.ofNullable(entries.get(sequence)).map(OutboxEntry::earlierClinicianId);
  }

  List<Action> getPendingActions() {
    return listPendingEntries().stream().map(OutboxEntry::action).toList();
  }

  private List<OutboxEntry> listPendingEntries() {
    return entries.values().stream().filter(entry -> entry.result() == null).toList();
  }

  Optional<SyncReply.Result> findLastVerdict() {
    return entries.reversed().values().stream()
        .map(OutboxEntry::result)
        .filter(Objects::nonNull)
        .findFirst();
  }

  void addAction(Action action) {
    entries.put(action.sequence(), new OutboxEntry(action, null));
    lastSequence = action.sequence();
  }

  void recordResults(SyncReply reply) {
    for (SyncReply.Result result : reply.results()) {
      entries.computeIfPresent(
          result.sequence(),
          (_, entry) ->
              entry.withResult(
                  "identityChanged".equals(result.reason()) ? result.withoutFacts() : result));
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
   * then no longer needed. A decision moves on by one, with those behind it: an earlier renumbering
   * may have saved it under any number through {@code acknowledgedThrough}.
   */
  void resolveReuse(long acknowledgedThrough) {
    List<OutboxEntry> pending = listPendingEntries();
    Action first = pending.getFirst().action();
    if (isPlaceholder(first)) {
      entries.remove(first.sequence());
      return;
    }
    pending.forEach(entry -> entries.remove(entry.action().sequence()));
    lastSequence = Math.min(first.sequence(), acknowledgedThrough);
    for (OutboxEntry entry : pending) {
      if (!isPlaceholder(entry.action())) {
        lastSequence++;
        entries.put(lastSequence, entry.toPending(lastSequence));
      }
    }
  }

  /** The facts in a recalled member's verdicts may be another person's, or another clinician's. */
  void eraseFacts(List<SyncReply.Recall> recalls) {
    Set<String> memberIds =
        recalls.stream().map(SyncReply.Recall::memberId).collect(Collectors.toSet());
    entries.replaceAll((_, entry) ->
        (entry.result() != null && memberIds.contains(entry.action().memberId()))
            ? entry.withResult(entry.result().withoutFacts())
            : entry);
  }

  /** Streams the packages whose conflicts have facts or replacing advice, newest first. */
  Stream<SyncRequest.Held> streamCited() {
    return entries.reversed().values().stream()
        .filter(entry ->
            entry.result() != null && !entry.result().equals(entry.result().withoutFacts()))
        .map(entry -> new SyncRequest.Held(entry.action().memberId(), entry.action().packageId()));
  }

  static boolean isPlaceholder(Action action) {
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
      entries.put(
          sequence, entry != null ? entry.toPending(sequence) : createPlaceholder(sequence));
    }
  }

  private static OutboxEntry createPlaceholder(long sequence) {
    String note = "lost in a restore and no longer retained by the device";
    return new OutboxEntry(
        new Action(sequence, "", "", "", 0, "lost", Instant.EPOCH, null, note, null), null);
  }
}
