package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.UnavailableException;
import java.time.Duration;
import java.util.List;

/** Adapts the size of one sync's uploads, in bytes of JSON before compression, to the link. */
final class BatchLimit {
  private static final int ACTION_COUNT_MAX = 1000;

  /** Holds 200 actions with short notes, and takes at most 12 s at 50 kbit/s. */
  private static final int INITIAL_BYTES = 96 * 1024;

  private static final int MAX_BYTES = 2 << 20;
  private static final Duration FAST_EXCHANGE = Duration.ofSeconds(2);

  /** A prefix of the pending actions. */
  record Batch(List<Action> actions, int byteCount) {}

  private int limitBytes = INITIAL_BYTES;
  private int ceilingBytes = MAX_BYTES;

  /** Includes the first action whatever its size. */
  Batch selectBatch(List<Action> pending) {
    int count = 0;
    int byteCount = 0;
    for (; count < Math.min(pending.size(), ACTION_COUNT_MAX); count++) {
      int actionBytes = Json.encode(pending.get(count)).length;
      if (count > 0 && byteCount + actionBytes > limitBytes) {
        break;
      }
      byteCount += actionBytes;
    }
    return new Batch(pending.subList(0, count), byteCount);
  }

  void recordSuccess(Batch batch, Duration duration) {
    if (duration.compareTo(FAST_EXCHANGE) < 0) {
      limitBytes = Math.clamp(2L * batch.byteCount(), limitBytes, ceilingBytes);
    }
  }

  /** Returns whether a smaller batch may avoid {@code failure}, and if so lowers the limit. */
  boolean tryShrink(Batch batch, RuntimeException failure) {
    boolean mayHelp =
        (failure instanceof UnavailableException unavailable && unavailable.isSplitAdvised())
            || (failure instanceof ApiException refusal
                && refusal.getStatus() == 413
                && batch.actions().size() > 1);
    if (mayHelp) {
      ceilingBytes = batch.byteCount() / 2;
      limitBytes = batch.byteCount() / 4;
    }
    return mayHelp;
  }
}
