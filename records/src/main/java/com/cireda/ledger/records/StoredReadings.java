package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RowLog;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;

/** The highest revisions of a log's records. Turns new readings into the revisions that differ. */
public final class StoredReadings {
  private static final int SUFFIX_LENGTH = 12;

  private final Map<String, RowLog.StoredReading> byRecordId = new LinkedHashMap<>();

  public StoredReadings(List<RowLog.StoredReading> readings) {
    readings.forEach(reading -> byRecordId.put(reading.getFact().getRecordId(), reading));
  }

  public Map<String, RowLog.StoredReading> asMap() {
    return Collections.unmodifiableMap(byRecordId);
  }

  /** Returns the effective readings of the record that the reading {@code key} is a version of. */
  public List<Fact> listAlternatives(String key) {
    String recordKey = key.substring(0, key.lastIndexOf('\0') + 1);
    return byRecordId.values().stream()
        .filter(reading -> !key.isEmpty() && reading.getKey().startsWith(recordKey))
        .map(RowLog.StoredReading::getFact)
        .filter(FactContents::isActive)
        .toList();
  }

  public void putRevision(String key, Fact fact) {
    byRecordId.put(
        fact.getRecordId(), RowLog.StoredReading.newBuilder().setKey(key).setFact(fact).build());
  }

  /** Returns the retraction of the record of {@code fact} that follows {@code revision}. */
  public static Fact createRetraction(Fact fact, long revision) {
    return Fact.newBuilder()
        .setSourceId(fact.getSourceId())
        .setPatientId(fact.getPatientId())
        .setRecordId(fact.getRecordId())
        .setRevision(LongMath.saturatedAdd(revision, 1))
        .setStatus(Fact.Status.RETRACTED)
        .build();
  }

  /**
   * Makes {@code readings} the effective ones, and returns the revisions that this adds.
   *
   * @param floors maps a record id to a revision that a new record must exceed
   */
  public List<Fact> replaceReadings(List<Reading> readings, ToLongFunction<String> floors) {
    Map<String, Reading> assigned = assignRecordIds(readings);
    var revisions = new ArrayList<Fact>();
    for (RowLog.StoredReading stored : List.copyOf(byRecordId.values())) {
      Fact fact = stored.getFact();
      if (FactContents.isActive(fact) && !assigned.containsKey(fact.getRecordId())) {
        revisions.add(createRetraction(fact, fact.getRevision()));
        putRevision(stored.getKey(), revisions.getLast());
      }
    }
    assigned.forEach((recordId, reading) -> {
      Fact fact =
          byRecordId.getOrDefault(recordId, RowLog.StoredReading.getDefaultInstance()).getFact();
      if (!hasContent(fact, reading)
          || !reading.fact().getSecurityLabelsList().equals(fact.getSecurityLabelsList())) {
        long revision = Math.max(fact.getRevision(), floors.applyAsLong(recordId));
        fact =
            reading.fact().toBuilder()
                .setRecordId(recordId)
                .setRevision(LongMath.saturatedAdd(revision, 1))
                .build();
        revisions.add(fact);
      }
      putRevision(reading.key(), fact);
    });
    return revisions;
  }

  /**
   * A reading continues the stored record that is most like it. The first new one takes the sent
   * id.
   */
  private Map<String, Reading> assignRecordIds(List<Reading> readings) {
    List<BiPredicate<RowLog.StoredReading, Reading>> criteria =
        List.of(
            (stored, reading) ->
                stored.getKey().equals(reading.key()) && hasContent(stored.getFact(), reading),
            (stored, reading) -> hasContent(stored.getFact(), reading),
            (stored, reading) -> stored.getKey().equals(reading.key()),
            (stored, reading) -> stored.getFact().getRecordId().equals(reading.seedId()),
            (stored, reading) ->
                FactContents.isActive(stored.getFact())
                    && stored.getFact().getPatientId().equals(reading.fact().getPatientId()),
            (stored, _) -> FactContents.isActive(stored.getFact()),
            (stored, reading) ->
                stored.getFact().getPatientId().equals(reading.fact().getPatientId()));
    var unassigned = new TreeMap<>(byRecordId);
    var assigned = new LinkedHashMap<String, Reading>();
    List<Reading> remaining = readings;
    for (BiPredicate<RowLog.StoredReading, Reading> criterion : criteria) {
      var unmatched = new ArrayList<Reading>();
      for (Reading reading : remaining) {
        String sentId = reading.fact().getRecordId();
        Iterable<RowLog.StoredReading> candidates =
            Iterables.concat(
                unassigned.subMap(sentId, true, sentId, true).values(),
                unassigned.subMap(sentId + '~', sentId + '~' + Character.MAX_VALUE).values());
        RowLog.StoredReading match =
            Iterables.find(candidates, stored -> criterion.test(stored, reading), null);
        if (match == null) {
          unmatched.add(reading);
        } else {
          unassigned.remove(match.getFact().getRecordId());
          assigned.put(match.getFact().getRecordId(), reading);
        }
      }
      remaining = unmatched;
    }
    for (Reading reading : remaining) {
      String recordId = reading.fact().getRecordId();
      while (byRecordId.containsKey(recordId) || assigned.containsKey(recordId)) {
        String digest = Hashing.sha256().hashUnencodedChars(recordId + reading.key()).toString();
        recordId = reading.fact().getRecordId() + '~' + digest.substring(0, SUFFIX_LENGTH);
      }
      assigned.put(recordId, reading);
    }
    return assigned;
  }

  private static boolean hasContent(Fact stored, Reading reading) {
    return stored.getPatientId().equals(reading.fact().getPatientId())
        && stored.getValidFrom() == reading.fact().getValidFrom()
        && FactContents.getContent(stored)
            .equals(
                reading.fact().toBuilder()
                    .setRecordId(stored.getRecordId())
                    .clearSecurityLabels()
                    .build());
  }
}
