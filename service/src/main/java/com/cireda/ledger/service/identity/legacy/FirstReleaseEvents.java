package com.cireda.ledger.service.identity.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The identity events about one pair of patient ids that release 0.1.0 applied. It read their times
 * in the source's zone instead of their message's.
 */
public final class FirstReleaseEvents {
  private static final long MAX_OFFSET_MICROS = TimeUnit.HOURS.toMicros(14);
  private static final long OFFSET_STEP_MICROS = TimeUnit.MINUTES.toMicros(30);

  private final List<UnrecordedPairs.Event> events;

  public FirstReleaseEvents(Snapshot snapshot, String changePrefix) {
    long lastTime =
        Math.min(
            snapshot.asOf(),
            snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_2_WRITES)
                - 1);
    events =
        UnrecordedPairs.parseEvents(
            snapshot
                .catalog()
                .getDirectory()
                .listChanges(changePrefix, "", lastTime, UnrecordedPairs.PAGE_SIZE),
            changePrefix);
  }

  /** Returns the time under which the event was applied, or else {@code occurredAt}. */
  public long alignTime(IdentityEvent.Kind kind, long occurredAt) {
    long time = TimeUnit.SECONDS.toMicros(TimeUnit.MICROSECONDS.toSeconds(occurredAt));
    return events.stream()
        .filter(event -> event.kind() == kind)
        .map(UnrecordedPairs.Event::time)
        .filter(stored ->
            Math.abs(stored - time) <= MAX_OFFSET_MICROS
                && (stored - time) % OFFSET_STEP_MICROS == 0)
        .min(Comparator.comparingLong(stored -> Math.abs(stored - time)))
        .orElse(occurredAt);
  }

  /**
   * Returns whether an event at {@code alignedTime} is new, and may follow one stored under the
   * later {@code storedTime}.
   */
  public boolean mayFollowEvent(IdentityEvent.Kind kind, long alignedTime, long storedTime) {
    return storedTime - alignedTime <= MAX_OFFSET_MICROS
        && events.stream().anyMatch(event -> event.time() == storedTime)
        && events.stream().noneMatch(event -> event.kind() == kind && event.time() == alignedTime);
  }
}
