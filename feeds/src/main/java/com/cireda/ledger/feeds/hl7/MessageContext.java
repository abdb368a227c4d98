package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The segments in force at one position of a message, which give a later segment its meaning. */
final class MessageContext {
  /** Exceeds four times any epoch second, so a tier dominates the time within it. */
  static final long TIER = 2_000_000_000_000L;

  final Translation translation;

  /** The records that an IAM segment has listed as active. */
  final Set<String> activeAllergyIds = new HashSet<>();

  private final @Nullable ZoneId zone;
  private final Map<String, Hl7Segment> latestByName = new HashMap<>();
  private final List<Hl7Segment> orderSegments = new ArrayList<>();
  private List<String> securityLabels = List.of();

  MessageContext(@Nullable ZoneId zone, Translation translation) {
    this.zone = zone;
    this.translation = translation;
  }

  /** Makes {@code segment} current and ends the groups that it closes. */
  void enterSegment(Hl7Segment segment) {
    // In OUL^R22 to R24 an ORC follows its OBR, and in R22 and R23 a specimen precedes its orders.
    List<String> closed =
        switch (segment.name()) {
          case "PID" -> List.of("PV1", "ORC", "OBR", "TQ1", "RXR", "SPM");
          case "ORC" -> isSpecimenOriented() ? List.of() : List.of("OBR", "TQ1", "RXR");
          case "OBR" -> isSpecimenOriented() ? List.of("ORC") : List.of();
          case "SPM" ->
              isSpecimenOriented() && !getEvent().equals("R24") ? List.of("OBR", "ORC") : List.of();
          default -> List.of();
        };
    closed.forEach(latestByName::remove);
    latestByName.put(segment.name(), segment);
    if (segment.name().equals("PID") || segment.name().equals("ORC")) {
      orderSegments.clear();
    }
    orderSegments.add(segment);
  }

  /** Sets the labels of the facts that follow. */
  void setSecurityLabels(List<String> securityLabels) {
    this.securityLabels = securityLabels;
  }

  boolean hasSegment(String name) {
    return latestByName.containsKey(name);
  }

  /** Returns the latest segment of that name, or an empty one. */
  Hl7Segment getSegment(String name) {
    return latestByName.getOrDefault(name, new Hl7Segment(name, null, zone));
  }

  String getEvent() {
    String event = getSegment("MSH").getText(9, 2);
    return event.isEmpty() ? getSegment("EVN").getCode(1) : event.toUpperCase(Locale.ROOT);
  }

  /** Whether a specimen precedes its results. */
  boolean isSpecimenOriented() {
    return Set.of("R22", "R23", "R24").contains(getEvent());
  }

  String getPatientId() {
    return translation.resolvePatientId(IdentitySegments.readNumber(getSegment("PID")));
  }

  /**
   * Returns {@code stated} as the namespace of a number or, if it is empty, the sending facility.
   */
  Observation.@Nullable Namespace getNamespace(String stated) {
    String name = getFirstNonEmpty(stated, getSender());
    return name.isEmpty()
        ? null
        : new Observation.Namespace(name, stated.isEmpty() ? "implied" : "exact");
  }

  /** Returns the sending facility, or empty text. */
  String getSender() {
    return getFirstNonEmpty(getSegment("MSH").getCode(4), getSegment("MSH").getText(4, 2));
  }

  /** Returns when the sender recorded the event, which survives a resend, or else MSH-7. */
  String getRecordedTime() {
    return findRecordedTime()
        .orElseThrow(() -> new InvalidRecordException("MSH-7 (message time) is blank"));
  }

  Optional<String> findRecordedTime() {
    return findEventTime().or(this::findSentTime);
  }

  private Optional<String> findEventTime() {
    // An event is recorded before it is sent, so MSH-7 replaces an EVN-2 that is far later.
    Optional<String> sentAt = findSentTime();
    return getSegment("EVN")
        .findTime(2)
        .filter(time -> !isPlaceholder(time))
        .filter(time ->
            sentAt.isEmpty() || !Times.isFarAfter(time, Times.toEndInstant(sentAt.get(), zone)))
        .map(time -> translation.requirePast(time, "EVN-2"));
  }

  /** An unset clock or field gives the epoch, or an earlier date such as 1900-01-01. */
  private static boolean isPlaceholder(String time) {
    return time.compareTo("1971") < 0;
  }

  /** Describes {@link #getRecordedTime}. */
  Observation.Clock createRecordedClock() {
    return findEventTime().isPresent()
        ? createClock(getSegment("EVN"), 2, getRecordedTime())
        : createClock(getSegment("MSH"), 7, getRecordedTime());
  }

  /** Describes the time in {@code field} or, if it is blank, the recorded time. */
  Observation.Clock createClock(Hl7Segment segment, int field) {
    return segment
        .findTime(field)
        .map(time -> createClock(segment, field, time))
        .orElseGet(this::createRecordedClock);
  }

  private Observation.Clock createClock(Hl7Segment segment, int field, String time) {
    return new Observation.Clock(
        toSecond(time),
        isLocal(segment, field) ? "source" : segment.hasOffset(field) ? "own" : "message",
        null,
        null,
        isLocal(getSegment("MSH"), 7));
  }

  /** Whether {@code field} has a time whose instant depends on the source's time zone. */
  boolean isLocal(Hl7Segment segment, int field) {
    return segment
        .findTime(field)
        .filter(time -> Times.isPartialDate(time) || !(segment.hasOffset(field) || hasOwnZone()))
        .isPresent();
  }

  private boolean hasOwnZone() {
    Hl7Segment header = getSegment("MSH");
    return header.hasNonZeroOffset(7) || (header.hasOffset(7) && ZoneOffset.UTC.equals(zone));
  }

  Optional<String> findSentTime() {
    return getSegment("MSH").findTime(7).map(time -> translation.requirePast(time, "MSH-7"));
  }

  /** Returns the time of something that has happened when the message is sent. */
  Optional<String> findPastTime(Hl7Segment segment, int field) {
    String name = segment.name() + "-" + field;
    return segment
        .findTime(field)
        .map(time -> {
          findSentTime()
              .ifPresent(sentAt ->
                  Times.requireNotAfter(time, name, Times.toEndInstant(sentAt, zone), "MSH-7"));
          return translation.requirePast(time, name);
        });
  }

  /**
   * Adds a row with the order of its {@code revision}. If {@code isTimeRepeated}, later messages
   * may have the revision's time, so MSH-7 orders them.
   */
  void addFact(Observation.Builder fact, long revision, boolean isTimeRepeated) {
    addFact(fact, revision, isTimeRepeated ? 1 : 0);
  }

  /** As above, where MSH-7 orders the row against the {@code spanSeconds} from its time on. */
  void addFact(Observation.Builder fact, long revision, long spanSeconds) {
    long from = revision - revision % 4;
    long to = from + 4 * spanSeconds;
    long second = revision % TIER / 4;
    String sentAt = findSentTime().orElse(null);
    ZoneOffsetTransition overlap =
        zone == null
                || second > translation.getPresent().getEpochSecond() + TimeUnit.DAYS.toSeconds(1)
            ? null
            : zone.getRules()
                .getTransition(LocalDateTime.ofInstant(Instant.ofEpochSecond(second), zone));
    if (overlap != null) {
      // The local times of an hour that occurs twice have no order.
      from += (overlap.toEpochSecond() + overlap.getDuration().toSeconds() - second) * 4;
      to = from - overlap.getDuration().toSeconds() * 4;
      sentAt = getSegment("MSH").hasOffset(7) ? sentAt : null;
    }
    addOrderedFact(
        fact,
        new Observation.Order(
            from == to ? 0 : from, from == to ? 0 : to, null, null, sentAt, null));
  }

  /** Adds a row of a visit, an order or a list, which the ledger orders by its times. */
  void addEvent(Observation.Builder fact, Observation.Event event) {
    String recordedAt = getRecordedTime();
    if (isPlaceholder(recordedAt)) {
      throw new InvalidRecordException("MSH-7 " + recordedAt + " is a placeholder");
    }
    Optional<String> sentAt = findSentTime();
    // A recorded date would put the event before the others of its day.
    Optional<String> sentOnRecordedDate =
        sentAt.filter(time ->
            Times.isPartialDate(recordedAt)
                && toSecond(recordedAt) < toSecond(time)
                && toSecond(time) < Times.toEndInstant(recordedAt, zone).getEpochSecond());
    Observation.Clock clock =
        sentOnRecordedDate
            .map(time -> createClock(getSegment("MSH"), 7, time))
            .orElseGet(this::createRecordedClock);
    int precisionSeconds =
        sentOnRecordedDate.isPresent() || findEventTime().isEmpty()
            ? getSegment("MSH").getPrecisionSeconds(7)
            : getEventPrecisionSeconds(clock.second());
    addOrderedFact(
        fact.event(event)
            .clock(precisionSeconds > 1 ? clock.withPrecision(precisionSeconds) : clock),
        new Observation.Order(0, 0, null, null, sentAt.orElse(null), null));
  }

  /** Returns how many seconds EVN-2 covers, without those after MSH-7. */
  private int getEventPrecisionSeconds(long recordedSecond) {
    int precisionSeconds = getSegment("EVN").getPrecisionSeconds(2);
    return findSentTime()
        .map(time -> toSecond(time) + getSegment("MSH").getPrecisionSeconds(7) - recordedSecond)
        .filter(seconds -> seconds > 0 && seconds < precisionSeconds)
        .map(Long::intValue)
        .orElse(precisionSeconds);
  }

  /**
   * The ledger numbers the revisions of events itself, and compares this only with release 0.1.0's.
   */
  long getEventRevision() {
    return toRevision(0, getRecordedTime(), 0);
  }

  private void addOrderedFact(Observation.Builder fact, Observation.Order order) {
    translation.addObservation(
        fact.order(order)
            .securityLabels(securityLabels)
            .build()
            .withEarlierReading(new Observation.EarlierReading(null, null)));
  }

  /** Returns the segments from the current order's ORC up to the current segment. */
  List<Hl7Segment> listOrderSegments() {
    return orderSegments;
  }

  long toSecond(String time) {
    return Times.toRevisionSecond(time, zone);
  }

  /** Orders by {@code tier}, then {@code time}, then {@code rank} (0 to 3). */
  long toRevision(int tier, String time, int rank) {
    return tier * TIER + toSecond(time) * 4 + rank;
  }

  static String getFirstNonEmpty(String... values) {
    return Arrays.stream(values).filter(value -> !value.isEmpty()).findFirst().orElse("");
  }
}
