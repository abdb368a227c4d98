package com.cireda.ledger.log;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry to submit. It is admitted if every condition holds at its index and no claim conflicts;
 * otherwise it is void and has no effect. The buffers are copied during {@link
 * ReplicatedLog#submit}.
 *
 * @param broadcast delivered to every tail
 * @param control delivered to every tail; meant for cluster management, such as placement
 * @param clockAdvance added to the clock offset, from this entry's own system time on
 */
public record LogEntry(
    List<Condition> conditions,
    List<Update> updates,
    List<Slice> slices,
    @Nullable ByteBuffer broadcast,
    @Nullable ByteBuffer control,
    Duration clockAdvance,
    Claims claims) {
  /** The limit on an encoded entry. */
  public static final int MAX_BYTES = 32 << 20;

  /** The limit on one entry's {@code clockAdvance}. */
  public static final Duration MAX_CLOCK_ADVANCE = Duration.ofDays(36_500);

  public static final LogEntry EMPTY = new LogEntry(List.of(), List.of(), List.of(), null);

  public LogEntry {
    conditions = List.copyOf(conditions);
    updates = List.copyOf(updates);
    slices = List.copyOf(slices);
    if (clockAdvance.isNegative() || clockAdvance.compareTo(MAX_CLOCK_ADVANCE) > 0) {
      throw new IllegalArgumentException(
          "clockAdvance must be between 0 and " + MAX_CLOCK_ADVANCE + ": " + clockAdvance);
    }
  }

  public LogEntry(
      List<Condition> conditions,
      List<Update> updates,
      List<Slice> slices,
      @Nullable ByteBuffer broadcast,
      @Nullable ByteBuffer control,
      Duration clockAdvance) {
    this(conditions, updates, slices, broadcast, control, clockAdvance, Claims.NONE);
  }

  public LogEntry(
      List<Condition> conditions,
      List<Update> updates,
      List<Slice> slices,
      @Nullable ByteBuffer broadcast) {
    this(conditions, updates, slices, broadcast, null, Duration.ZERO);
  }
}
