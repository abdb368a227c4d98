package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Times;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * The modification time of a file, by which each of its versions was current. A version that is
 * dated later has a wrong time, also if that time has passed by the import.
 */
record ModificationTime(Instant writtenAt, Instant present, @Nullable ZoneId zone) {
  private static final Duration CLOCK_SKEW_MAX = Duration.ofMinutes(5);

  /** A greater lead shows a wrong modification time, such as that of an unpacked archive. */
  private static final Duration LEAD_MAX = Duration.ofDays(2);

  FeedRecord limitVersionTimes(FeedRecord record) {
    return record.withTranslator(
        record
            .translator()
            .andThen(translation -> translation.getObservations().replaceAll(this::limitTime)));
  }

  /** The ledger itself notices a time that is still in the future. */
  private Observation limitTime(Observation row) {
    Observation.Order order = row.order();
    if (order == null || order.dated() == null || order.currentAt() == null) {
      return row;
    }
    Instant time = Times.toInstant(order.currentAt(), zone);
    boolean isAhead =
        time.isAfter(writtenAt.plus(CLOCK_SKEW_MAX)) && time.isBefore(writtenAt.plus(LEAD_MAX));
    return isAhead && time.isBefore(present)
        ? row.withOrder(
            new Observation.Order(
                order.from(),
                order.to(),
                order.counter(),
                true,
                order.sentAt(),
                writtenAt.toString()))
        : row;
  }
}
