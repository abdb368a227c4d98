package com.cireda.ledger.records;

import com.cireda.ledger.model.Sending;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * When an event happened, as far as its source has said. The order is partial: by recorded time,
 * then by first sending, then by offset within a delivery.
 *
 * @param second the recorded time, with a local time read in the source's present zone
 * @param readSecond the recorded time in the zone that the source had at {@code arrivedAt}
 * @param sentAt in microseconds; 0 if unknown
 * @param resendDelay from {@code sentAt} to the last sending, which may have been a new event
 * @param precisionSeconds how many seconds the recorded time covers; 0 means 1
 * @param isDate whether the recorded time is local midnight, which is how a date is read
 */
record OrderingKey(
    long second,
    long readSecond,
    long arrivedAt,
    long sentAt,
    long resendDelay,
    int precisionSeconds,
    boolean isDate,
    List<Sending.Position> positions) {
  static final Comparator<OrderingKey> TIME_ORDER =
      Comparator.comparingLong(OrderingKey::second).thenComparingLong(OrderingKey::sentAt);

  private static final long MAX_CLOCK_SKEW_SECONDS = TimeUnit.MINUTES.toSeconds(5);

  static OrderingKey of(Sending sending, ZoneId presentZone) {
    long second = sending.getRecordedSecond();
    if (sending.getTimeZone().isEmpty()) {
      return new OrderingKey(
          second,
          second,
          sending.getSystemTime(),
          sending.getSentAt(),
          sending.getResendDelay(),
          sending.getPrecisionSeconds(),
          /* isDate= */ false,
          sending.getPositionsList());
    }
    ZoneId zone = ZoneId.of(sending.getTimeZone());
    long converted = convertSecond(second, zone, presentZone);
    long sentAt = sending.getSentAt();
    if (sending.getLocalSentAt() && sentAt != 0) {
      long sentSecond = TimeUnit.MICROSECONDS.toSeconds(sentAt);
      sentAt +=
          TimeUnit.SECONDS.toMicros(convertSecond(sentSecond, zone, presentZone) - sentSecond);
    }
    return new OrderingKey(
        converted,
        convertSecond(second, zone, zone),
        sending.getSystemTime(),
        sentAt,
        sending.getResendDelay(),
        sending.getPrecisionSeconds(),
        LocalTime.ofInstant(Instant.ofEpochSecond(second), zone).equals(LocalTime.MIDNIGHT),
        sending.getPositionsList());
  }

  /** The local times of an hour that occurs twice have no order, so all become its start. */
  private static long convertSecond(long second, ZoneId fromZone, ZoneId toZone) {
    LocalDateTime local = LocalDateTime.ofInstant(Instant.ofEpochSecond(second), fromZone);
    ZoneOffsetTransition transition = toZone.getRules().getTransition(local);
    return (transition != null && transition.isOverlap() ? transition.getDateTimeAfter() : local)
        .atZone(toZone)
        .toEpochSecond();
  }

  boolean precedes(OrderingKey other) {
    int comparison = TIME_ORDER.compare(this, other);
    return comparison == 0
        ? isDeliveredBefore(other)
        : comparison < 0
            && !mayFollowClockChange(other)
            && !mayFollowByArrival(other)
            && (!coversLaterTime(other) || isDeliveredBefore(other))
            && (second < other.second || sentAt + resendDelay <= other.sentAt + other.resendDelay);
  }

  private boolean coversLaterTime(OrderingKey other) {
    return second < other.second && other.second < getEndSecond();
  }

  /** Returns the exclusive end of the recorded time. */
  long getEndSecond() {
    return second + Math.max(1, precisionSeconds);
  }

  /** Whether the recorded time is after the arrival, and so cannot be right. */
  boolean isFutureDated() {
    return arrivedAt != 0
        && readSecond > TimeUnit.MICROSECONDS.toSeconds(arrivedAt) + MAX_CLOCK_SKEW_SECONDS;
  }

  /** A time does not overrule the order of arrival if it is in the future, or only a date. */
  private boolean mayFollowByArrival(OrderingKey other) {
    boolean isSameDay =
        isDate && !other.isDate && other.second < second + TimeUnit.DAYS.toSeconds(1);
    return (isSameDay || (other.isFutureDated() && !isFutureDated()))
        && (arrivedAt > other.arrivedAt || other.isDeliveredBefore(this));
  }

  /** Whether this is the later event if the sender's clock was set back after {@code other}. */
  private boolean mayFollowClockChange(OrderingKey other) {
    return second < other.second && readSecond > other.readSecond && arrivedAt > other.arrivedAt;
  }

  /** Every delivery that has both must agree, in its first copies and in its last. */
  private boolean isDeliveredBefore(OrderingKey other) {
    if (positions.size() == 1 && other.positions.size() == 1) {
      return isBefore(positions.getFirst(), other.positions.getFirst());
    }
    boolean sharesDelivery = false;
    for (Sending.Position own : positions) {
      for (Sending.Position theirs : other.positions) {
        if (own.getDeliveryHash() == theirs.getDeliveryHash()) {
          sharesDelivery = true;
          if (!isBefore(own, theirs)
              && (other.positions.stream().noneMatch(later -> isBefore(own, later))
                  || positions.stream().noneMatch(earlier -> isBefore(earlier, theirs)))) {
            return false;
          }
        }
      }
    }
    return sharesDelivery;
  }

  private static boolean isBefore(Sending.Position first, Sending.Position second) {
    return first.getDeliveryHash() == second.getDeliveryHash()
        && (first.getOffset() == second.getOffset()
            ? first.getRowIndex() < second.getRowIndex()
            : first.getOffset() < second.getOffset());
  }

  /** Whether the two are different rows of one message. */
  boolean sharesMessage(OrderingKey other) {
    return positions.stream()
        .anyMatch(own ->
            other.positions.stream()
                .anyMatch(theirs ->
                    own.getDeliveryHash() == theirs.getDeliveryHash()
                        && own.getOffset() == theirs.getOffset()
                        && own.getRowIndex() != theirs.getRowIndex()));
  }
}
