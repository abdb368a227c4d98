package com.cireda.ledger.service.records.versions;

import static com.cireda.ledger.service.records.versions.RecordInstances.getBaseId;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.LatestVersion;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RevisionClock;
import com.cireda.ledger.model.VersionOrder;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.records.claims.ClaimMoves;
import com.cireda.ledger.service.records.claims.EarlierClaims;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.SourceZones;
import com.google.common.math.LongMath;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the ids and revisions of a record in the time zone in which it was first stored, after its
 * source's zone has changed. Its versions are then ordered by their local times. The records under
 * one retractable prefix share a zone, because their revisions are compared with each other.
 *
 * <p>A later local time is a later version, whether the earlier zone was wrong or the sender's
 * clock has changed. An earlier local time is ambiguous if it is the later instant.
 */
public final class TimeZoneChanges {
  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0010";

  private final SourceZones zones;
  private final RecordEntries entries;
  private final boolean isClaimsSource;

  public TimeZoneChanges(SourceZones zones, RecordEntries entries, boolean isClaimsSource) {
    this.zones = zones;
    this.entries = entries;
    this.isClaimsSource = isClaimsSource;
  }

  /** Returns {@code rows} as they would be read in the zones of their stored records. */
  public List<Fact> alignRows(List<Fact> rows) {
    if (!zones.hasChanged()) {
      return rows;
    }
    entries.loadEntries(
        rows.stream().flatMap(row -> listCandidateIds(row).keySet().stream()).toList());
    List<Fact> identified = rows.stream().map(this::adoptRecordId).toList();
    List<Fact> timed = identified.stream().filter(row -> row.getFiling().hasClock()).toList();
    entries.loadEntries(timed.stream().map(this::formatEntryId).toList());
    entries.loadEntries(timed.stream().flatMap(this::streamHoldersIds).toList());
    entries.selectRecords(
        identified.stream().flatMap(row -> Stream.of(row.getRecordId(), getBaseId(row))).toList(),
        timed.stream()
            .map(TimeZoneChanges::getPrefix)
            .filter(prefix -> !prefix.isEmpty())
            .toList());
    var zonesByEntryId = new HashMap<String, ZoneId>();
    timed.stream()
        .collect(
            Collectors.groupingBy(this::formatEntryId, LinkedHashMap::new, Collectors.toList()))
        .forEach((entryId, related) -> zonesByEntryId.put(entryId, chooseZone(entryId, related)));
    return identified.stream()
        .map(row ->
            row.getFiling().hasClock()
                ? convertRow(row, Objects.requireNonNull(zonesByEntryId.get(formatEntryId(row))))
                : row)
        .toList();
  }

  /** Takes the aligned {@code rows} with their final record ids. */
  public List<Fact> compareWithStored(List<Fact> rows, Proposal proposal) {
    if (!zones.hasChanged()) {
      return rows;
    }
    var result = new ArrayList<Fact>(rows.size());
    for (Fact row : rows) {
      List<Fact> own =
          isClaimsSource
              ? entries.readRecords(List.of(RecordKey.of(row)))
              : entries.readRevisions(List.of(row.getRecordId()));
      List<Fact> competing =
          Stream.concat(
                  own.stream(),
                  readPrefix(row, row.getPatientId())
                      .filter(stored ->
                          row.getPrefix()
                              || (stored.getPrefix()
                                  && row.getRecordId().startsWith(stored.getRecordId()))))
              .toList();
      if (isUnordered(row, competing)) {
        UnorderedRows.disputeOrder(row, competing, proposal).ifPresent(result::add);
      } else {
        result.add(restoreTimes(row, own, competing));
      }
    }
    return result;
  }

  /**
   * Maps each id under which a record whose id has a local time may be stored to that time's
   * instant. The last is for a record whose plain id is that of another local time.
   */
  private SequencedMap<String, Long> listCandidateIds(Fact row) {
    var candidates = new LinkedHashMap<String, Long>();
    RevisionClock clock = row.getFiling().getClock();
    long time = clock.getLocalRecordTime();
    if (clock.hasLocalRecordTime()
        && !row.getFiling().hasInstance()
        && row.getRecordId().contains(formatTime(time))) {
      for (ZoneId zone : zones.getEarlierZones()) {
        long converted = zones.convertTime(time, zone);
        candidates.put(
            row.getRecordId().replace(formatTime(time), formatTime(converted)), converted);
      }
      candidates.put(row.getRecordId(), time);
      candidates.put(
          row.getRecordId()
              .replace(
                  formatTime(time),
                  formatTime(zones.convertTime(time, ZoneOffset.UTC)).replace("Z", "")),
          time);
    }
    return candidates;
  }

  private Fact adoptRecordId(Fact row) {
    SequencedMap<String, Long> candidates = listCandidateIds(row);
    if (candidates.isEmpty()) {
      return row;
    }
    long time = row.getFiling().getClock().getLocalRecordTime();
    String recordId =
        candidates.entrySet().stream()
            .filter(candidate ->
                entries.readRevisions(List.of(candidate.getKey())).stream()
                    .limit(1)
                    .anyMatch(first ->
                        zones.convertTime(time, zones.findZone(first.getSystemTime()))
                            == candidate.getValue()))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(
                entries.getStoredEntry(row.getRecordId()).getHoldersCount() == 0
                        && entries.getStoredEntry(candidates.lastEntry().getKey()).getHoldersCount()
                            == 0
                    ? row.getRecordId()
                    : candidates.lastEntry().getKey());
    return row.toBuilder().setRecordId(recordId).build();
  }

  /** The first of the {@code related} rows to arrive after a change decides for all later ones. */
  private ZoneId chooseZone(String entryId, List<Fact> related) {
    if (entries.getEntry(entryId).getTimeZone().isEmpty()) {
      related.stream()
          .filter(this::mayFollowLocalVersion)
          .flatMap(this::readRelated)
          .max(Comparator.comparingLong(Fact::getRevision))
          .map(highest -> zones.findZone(highest.getSystemTime()))
          .filter(zone -> !zone.equals(zones.getPresentZone()))
          .ifPresent(zone ->
              entries.putEntry(
                  entryId, RecordHolders.newBuilder().setTimeZone(zone.getId()).build()));
    }
    return getZone(entryId);
  }

  private ZoneId getZone(String entryId) {
    String zone = entries.getEntry(entryId).getTimeZone();
    return zone.isEmpty() ? zones.getPresentZone() : ZoneId.of(zone);
  }

  /** A stored version whose clock is unknown is taken to have the same kind as the row's. */
  private boolean mayFollowLocalVersion(Fact row) {
    LatestVersion latest = entries.getEntry(getHoldersId(row)).getLatest();
    return (latest.hasClockZone() ? latest.getClockZone() : row.getFiling().getClock().getZone())
        == RevisionClock.Zone.SOURCE;
  }

  private Stream<Fact> readRelated(Fact row) {
    return Stream.concat(
            Stream.of(row.getPatientId()),
            streamHoldersIds(row)
                .flatMap(id -> entries.getStoredEntry(id).getHoldersList().stream())
                .map(RecordHolders.Holder::getPatientId))
        .distinct()
        .map(patientId ->
            Stream.concat(
                    entries
                        .readRecords(
                            List.of(new RecordKey(row.getSourceId(), patientId, getBaseId(row))))
                        .stream(),
                    readPrefix(row, patientId))
                .toList())
        .filter(revisions -> !revisions.isEmpty())
        // Another patient's claim matters only to one that may be moving from there.
        .limit(isClaimsSource ? 1 : Long.MAX_VALUE)
        .flatMap(List::stream);
  }

  private Stream<Fact> readPrefix(Fact row, String patientId) {
    return row.getFiling().hasClock() && !getPrefix(row).isEmpty()
        ? entries.readPrefix(new RecordKey(row.getSourceId(), patientId, getPrefix(row))).stream()
        : Stream.empty();
  }

  private Fact convertRow(Fact row, ZoneId zone) {
    if (zone.equals(zones.getPresentZone())) {
      return row;
    }
    long shift = zones.computeRevisionShift(row, zone);
    LongUnaryOperator addShift =
        revision -> revision == 0 ? 0 : Math.max(1, LongMath.saturatedAdd(revision, shift));
    Filing sent = row.getFiling();

    Fact.Builder converted =
        row.toBuilder()
            .setRevision(zones.convertRevision(row.getRevision(), row, zone))
            .setReissueRevision(addShift.applyAsLong(row.getReissueRevision()));
    Filing.Builder filing =
        converted
            .getFilingBuilder()
            .setTieFrom(addShift.applyAsLong(sent.getTieFrom()))
            .setTieTo(addShift.applyAsLong(sent.getTieTo()))
            .setRestatementRevision(addShift.applyAsLong(sent.getRestatementRevision()));
    if (sent.hasOrder()) {
      VersionOrder order = sent.getOrder();
      filing
          .getOrderBuilder()
          .setFrom(addShift.applyAsLong(order.getFrom()))
          .setTo(order.getFrom() == 0 ? order.getTo() : addShift.applyAsLong(order.getTo()))
          .setSentAt(
              sent.getClock().getLocalSentAt() && order.getSentAt() != 0
                  ? zones.convertTime(order.getSentAt(), zone)
                  : order.getSentAt())
          .setCurrentAt(
              order.getCurrentAt() == 0 ? 0 : zones.convertTime(order.getCurrentAt(), zone));
    }
    if (sent.getClock().hasLocalRecordTime() && sent.getInstance().hasTime()) {
      filing.getInstanceBuilder().setTime(zones.convertTime(sent.getInstance().getTime(), zone));
    }
    return converted.build();
  }

  /**
   * Whether {@code row} loses by its local time, but is later if the sender's clock changed with
   * the zone.
   */
  private boolean isUnordered(Fact row, List<Fact> competing) {
    Filing filing = row.getFiling();
    if (!filing.hasClock()
        || (filing.getClock().getZone() != RevisionClock.Zone.SOURCE && !mayFollowLocalVersion(row))
        || competing.stream().anyMatch(stored -> isRepeat(stored, row))) {
      return false;
    }
    long rank =
        Math.max(
            row.getRevision(), Math.max(row.getReissueRevision(), filing.getRestatementRevision()));
    for (Fact stored : competing) {
      long lead = Math.max(stored.getRevision(), stored.getReissueRevision()) - rank;
      if (lead >= SourceZones.REVISIONS_PER_SECOND
          && stored.getRevision() >= filing.getTieTo()
          && lead <= -zones.computeRevisionShift(row, zones.findZone(stored.getSystemTime()))
          && !zones.hasSameInput(stored, row)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Makes the repeat of a superseded version equal to it, so that it is not taken for new content.
   * The repeat of the effective version keeps its times of day, which correct the stored ones.
   */
  private Fact restoreTimes(Fact row, List<Fact> own, List<Fact> competing) {
    long highestRevision = competing.stream().mapToLong(Fact::getRevision).max().orElse(0);
    List<Fact> repeated =
        own.stream()
            .filter(stored -> FactContents.isActive(stored) && zones.hasSameInput(stored, row))
            .toList();
    boolean hasTimeOfDay =
        row.getValidFromDate().isEmpty() || (row.hasValidTo() && row.getValidToDate().isEmpty());
    if (hasTimeOfDay
        && repeated.stream().anyMatch(stored -> stored.getRevision() == highestRevision)) {
      return row;
    }
    // These rows follow a retraction only if their content is new.
    boolean mayBeResend = row.getReissueRevision() != 0;
    return repeated.stream()
        .filter(stored -> mayBeResend || isRepeat(stored, row))
        .findFirst()
        .map(stored -> SourceZones.copyTimes(stored, row))
        .orElse(row);
  }

  /** A version may be stored a few revisions above its own, or anywhere within its tie. */
  private boolean isRepeat(Fact stored, Fact row) {
    long lead = stored.getRevision() - row.getRevision();
    return lead >= 0
        && (lead < SourceZones.REVISIONS_PER_SECOND
            || stored.getRevision() < row.getFiling().getTieTo())
        && stored.getRecordId().equals(row.getRecordId())
        && zones.hasSameInput(stored, row);
  }

  private String formatEntryId(Fact row) {
    return KEY_PREFIX
        + (isClaimsSource ? row.getPatientId() : "")
        + '\0'
        + (getPrefix(row).isEmpty() ? getBaseId(row) : getPrefix(row));
  }

  /** Returns the id of the entry that lists the patients of the row's record. */
  private String getHoldersId(Fact row) {
    return isClaimsSource ? ClaimMoves.formatKey(row) : getBaseId(row);
  }

  private Stream<String> streamHoldersIds(Fact row) {
    return isClaimsSource
        ? Stream.of(getHoldersId(row), EarlierClaims.formatEntryId(row.getRecordId()))
        : Stream.of(getHoldersId(row));
  }

  private static String getPrefix(Fact row) {
    String stated = row.getFiling().getClock().getPrefix();
    return !stated.isEmpty() ? stated : row.getPrefix() ? row.getRecordId() : row.getGroupPrefix();
  }

  private static String formatTime(long time) {
    return Instant.EPOCH.plus(time, ChronoUnit.MICROS).toString();
  }
}
