package com.cireda.ledger.records;

import com.cireda.ledger.model.RecordEvent;
import java.util.Comparator;

/** When a row was last stated. Some senders give all messages of a visit one recorded time. */
record StatementTime(long recordedSecond, long lastSentAt) implements Comparable<StatementTime> {
  static final StatementTime NONE = new StatementTime(0, 0);

  private static final Comparator<StatementTime> ORDER =
      Comparator.comparingLong(StatementTime::recordedSecond)
          .thenComparingLong(StatementTime::lastSentAt);

  /** A seed has no sending time, so no row of its second is known to be later. */
  static StatementTime of(RowEvent event) {
    OrderingKey key = event.key();
    return new StatementTime(
        key.second(),
        event.getAction() == RecordEvent.Action.SEED
            ? Long.MAX_VALUE
            : key.sentAt() + key.resendDelay());
  }

  @Override
  public int compareTo(StatementTime other) {
    return ORDER.compare(this, other);
  }
}
