package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.PatientPair;
import com.cireda.ledger.service.identity.legacy.FirstReleaseEvents;
import com.cireda.ledger.service.identity.legacy.UnrecordedPairs;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.cireda.ledger.service.transaction.Transactions;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Orders a source's identity events about each pair of its patient ids. */
record PatientPairs(Snapshot snapshot, String sourceId) {
  private static final int MAX_TIED_EVENT_COUNT = 64;

  /** Starts the ids of the merges and splits that sources report. */
  static final String CHANGE_PREFIX = "feed-";

  /** Covers a sender with the wrong time zone. */
  static final long MAX_FUTURE_MICROS = TimeUnit.DAYS.toMicros(1);

  /**
   * The pair after an event.
   *
   * @param isNew false if the event is repeated or outdated
   */
  record Update(PatientPair pair, boolean isNew) {}

  PatientPair getPair(String patientId, String otherPatientId) {
    String ids = Stream.of(patientId, otherPatientId).sorted().collect(Collectors.joining("\n"));
    String pairId = Keys.computeDigest(sourceId + "\n" + ids);
    PatientPair stored = getDirectory().getPatientPair(pairId, snapshot.asOf());
    return stored == null
        ? UnrecordedPairs.inferPair(snapshot, pairId, formatChangePrefix(pairId))
        : stored;
  }

  /** Returns the change by which a link joined the pair, unless the source has merged it since. */
  @Nullable IdentityChange findLink(PatientPair pair) {
    return pair.getLinkChangeId().isEmpty()
        ? null
        : getDirectory().getChange(pair.getLinkChangeId(), snapshot.asOf());
  }

  /** Returns whether the source's last word is that the two are one person. */
  static boolean isJoined(PatientPair pair) {
    return pair.getEventsCount() > 0
        && pair.getEventsList().getLast().getKind() != PatientPair.Kind.UNLINK;
  }

  boolean isMerged(PatientPair pair, long eventSecond) {
    return isJoined(pair)
        && pair.hasMergedAt()
        && pair.getLinkChangeId().isEmpty()
        && (eventSecond == Long.MAX_VALUE
            || truncateToSecond(pair.getFirstMergedAt())
                <= convertTime(pair, TimeUnit.SECONDS.toMicros(eventSecond)));
  }

  /** Names the pair, the event's second and its kind. */
  String createChangeId(PatientPair pair, IdentityEvent event) {
    String baseId = formatChangeId(pair, event);
    String changeId = baseId;
    for (int number = 2; getDirectory().getChange(changeId, snapshot.asOf()) != null; number++) {
      changeId = baseId + "-" + number;
    }
    return changeId;
  }

  private String formatChangeId(PatientPair pair, IdentityEvent event) {
    return String.format(
        Locale.ROOT,
        "%s%012d-%s",
        formatChangePrefix(pair.getPairId()),
        Math.max(0, TimeUnit.MICROSECONDS.toSeconds(convertTime(pair, event.occurredAt()))),
        event.kind());
  }

  /**
   * A pair keeps the zone of its first event, so that a change of the source's zone reorders
   * nothing.
   */
  private PatientPair assignTimeZone(PatientPair pair, IdentityEvent event) {
    if (pair.hasTimeZone()) {
      return pair;
    }
    var zones = new SourceZones(snapshot, sourceId);
    ZoneId zone = pair.getEventsCount() == 0 ? zones.getPresentZone() : zones.findZoneAtUpgrade();
    return pair.toBuilder().setTimeZone(event.isLocalTime() ? zone.getId() : "").build();
  }

  private long convertTime(PatientPair pair, long time) {
    return pair.getTimeZone().isEmpty()
        ? time
        : new SourceZones(snapshot, sourceId).convertTime(time, ZoneId.of(pair.getTimeZone()));
  }

  /**
   * Refuses a new event whose local {@code time} is outdated, unless the sender's clock was set
   * back.
   */
  private void requireOutdatedAsInstant(PatientPair pair, IdentityEvent event, long time) {
    if (time == convertTime(pair, event.occurredAt())
        && event.occurredAt() >= pair.getOccurredAt()
        && isJoined(pair) == (event.kind() == IdentityEvent.Kind.UNLINK)
        && getDirectory().getChange(formatChangeId(pair, event), snapshot.asOf()) == null) {
      throw createRefusal(
          "the source's time zone has changed, so an earlier event may be the later one");
    }
  }

  /** Refuses a new event that reverses one whose time release 0.1.0 may have read too late. */
  private void requireOutdatedInAnyZone(PatientPair pair, IdentityEvent event, long time) {
    FirstReleaseEvents stored = readFirstReleaseEvents(pair);
    if (isJoined(pair) == (event.kind() == IdentityEvent.Kind.UNLINK)
        && stored.mayFollowEvent(event.kind(), time, pair.getOccurredAt())) {
      throw createRefusal(
          "release 0.1.0 may have read the opposite event in another time zone, so this one may be the later");
    }
  }

  private FirstReleaseEvents readFirstReleaseEvents(PatientPair pair) {
    return new FirstReleaseEvents(snapshot, formatChangePrefix(pair.getPairId()));
  }

  Update addEvent(IdentityEvent event) {
    PatientPair pair = assignTimeZone(getPair(event.patientId(), event.otherPatientId()), event);
    long time =
        pair.getEventsCount() == 0
            ? event.occurredAt()
            : readFirstReleaseEvents(pair)
                .alignTime(event.kind(), convertTime(pair, event.occurredAt()));
    if (pair.getIsTruncated() && truncateToSecond(time) == pair.getOccurredAt()) {
      time = pair.getOccurredAt();
    }
    var added =
        PatientPair.Event.newBuilder()
            .setKind(event.kind().toPairKind())
            .setEventId(event.eventId())
            .build();
    boolean isMerge = added.getKind() == PatientPair.Kind.MERGE;
    PatientPair.Builder updated = pair.toBuilder();
    if (isMerge) {
      updated.clearMergedIds();
      Stream.of(event.patientId(), event.otherPatientId())
          .sorted()
          .forEach(id -> updated.addMergedIdsBuilder().setSourceId(sourceId).setPatientId(id));
      updated.setFirstMergedAt(pair.hasMergedAt() ? Math.min(time, pair.getFirstMergedAt()) : time);
      if (pair.hasMergedAt() && truncateToSecond(time) <= pair.getMergedAt()) {
        return new Update(updated.build(), false);
      }
      updated.setMergedAt(time).clearLinkChangeId();
      if (snapshot.getEnvironment().isEnabled(EngineFeature.RETIRED_PATIENT_IDS)) {
        updated.setRetiredPatientId(event.otherPatientId());
      }
    }
    if (pair.getEventsCount() == 0 || time > pair.getOccurredAt()) {
      requirePossibleTime(event.occurredAt());
      updated.setOccurredAt(time).clearIsTruncated().clearEvents();
    } else if (time < pair.getOccurredAt()) {
      requireOutdated(pair, time, isMerge);
      requireOutdatedAsInstant(pair, event, time);
      requireOutdatedInAnyZone(pair, event, time);
      return new Update(updated.build(), false);
    } else if (!isMerge && isRepeat(pair, added)) {
      // A resend with a new id must still be known after the opposite event.
      boolean isRecorded =
          pair.getEventsList().contains(added)
              || pair.getEventsList().getLast().getKind() != added.getKind()
              || pair.getEventsCount() >= MAX_TIED_EVENT_COUNT;
      return new Update(isRecorded ? pair : updated.addEvents(added).build(), false);
    }
    return new Update(updated.addEvents(added).build(), true);
  }

  /** Events of one time apply in their order of arrival, each kind once. */
  private static boolean isRepeat(PatientPair pair, PatientPair.Event added) {
    List<String> knownIds =
        pair.getEventsList().stream()
            .filter(known -> known.getKind() == added.getKind())
            .map(PatientPair.Event::getEventId)
            .toList();
    if (!knownIds.isEmpty()
        && pair.getEventsList().getLast().getKind() != added.getKind()
        && !added.getEventId().isEmpty()
        && knownIds.stream().noneMatch(id -> id.isEmpty() || id.equals(added.getEventId()))) {
      throw createRefusal(
          "the patients were linked and unlinked with this same occurredAt, so the event may be new or a resend");
    }
    return !knownIds.isEmpty();
  }

  private void requirePossibleTime(long time) {
    if (time > snapshot.asOf() + MAX_FUTURE_MICROS) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          "occurredAt " + Transactions.formatTime(time) + " is more than a day in the future");
    }
  }

  /** Refuses an event that precedes the pair's latest, but must not be dropped for that. */
  private void requireOutdated(PatientPair pair, long time, boolean isMerge) {
    if (isMerge && !isJoined(pair)) {
      throw createRefusal("the source has unlinked the patients since this merge");
    }
    if (!isMerge && pair.getOccurredAt() > snapshot.asOf() && time <= snapshot.asOf()) {
      throw createRefusal(
          "an earlier event about the patients has the future occurredAt "
              + Transactions.formatTime(pair.getOccurredAt()));
    }
  }

  private static LedgerException createRefusal(String cause) {
    return new LedgerException(
        Code.IDENTIFIER_NOT_LINKED, cause + "; a steward must decide whether they are one person");
  }

  private static long truncateToSecond(long micros) {
    return TimeUnit.SECONDS.toMicros(TimeUnit.MICROSECONDS.toSeconds(micros));
  }

  private static String formatChangePrefix(String pairId) {
    return CHANGE_PREFIX + pairId + "-";
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }
}
