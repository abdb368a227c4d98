package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PatientPair;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;

/** Follows a source's merges among the patient ids of one member. */
public final class MergedIds {
  private MergedIds() {}

  /**
   * Returns the ids that the source of {@code row} had merged with its patient by {@code
   * eventSecond}.
   */
  public static List<String> listIds(Snapshot snapshot, Fact row, long eventSecond) {
    if (!snapshot.catalog().getMergedIdFilter().mayContain(row.getSourceId(), row.getPatientId())) {
      return List.of();
    }
    String holder = snapshot.getHolder(row.getSourceId(), row.getPatientId());
    Member member = Keys.isMember(holder) ? snapshot.findMember(holder) : null;
    return member == null
            || member.getIdentifiersList().stream()
                    .filter(id -> id.getSourceId().equals(row.getSourceId()))
                    .count()
                < 2
        ? List.of()
        : listIds(
            snapshot,
            member,
            Identifier.newBuilder()
                .setSourceId(row.getSourceId())
                .setPatientId(row.getPatientId())
                .build(),
            eventSecond);
  }

  /**
   * Whether the source's latest merge or rename of {@code patientId} has replaced it by another id.
   */
  public static boolean isRetired(Snapshot snapshot, String sourceId, String patientId) {
    var pairs = new PatientPairs(snapshot, sourceId);
    Predicate<PatientPair> retiresId = pair -> pair.getRetiredPatientId().equals(patientId);
    return Streams.stream(snapshot.catalog().getDirectory().scanMergedIds(sourceId, patientId))
        .map(otherId -> pairs.getPair(patientId, otherId))
        .filter(pair -> pairs.isMerged(pair, Long.MAX_VALUE))
        .max(Comparator.comparingLong(PatientPair::getMergedAt).thenComparing(retiresId::test))
        .filter(retiresId)
        .isPresent();
  }

  /** Returns the other ids, nearest first and then in the order of the member's identifiers. */
  static List<String> listIds(
      Snapshot snapshot, Member member, Identifier start, long eventSecond) {
    Directory directory = snapshot.catalog().getDirectory();
    long upgradeTime =
        Math.min(
            snapshot.asOf(),
            snapshot.catalog().getEnvironments().findStartTime(EngineFeature.INDEXED_MERGES));
    var indexesByRemainingId = new HashMap<String, Integer>();
    // Earlier engine versions did not index merges, so any two ids of their time may be a pair.
    var unindexedIds = new LinkedHashSet<String>();
    for (Identifier identifier : member.getIdentifiersList()) {
      if (identifier.getSourceId().equals(start.getSourceId())) {
        indexesByRemainingId.put(identifier.getPatientId(), indexesByRemainingId.size());
        if (directory.getLinkedMemberId(identifier, upgradeTime) != null) {
          unindexedIds.add(identifier.getPatientId());
        }
      }
    }
    indexesByRemainingId.remove(start.getPatientId());
    var pairs = new PatientPairs(snapshot, start.getSourceId());
    var mergedIds = new ArrayList<>(List.of(start.getPatientId()));
    for (int index = 0; index < mergedIds.size() && !indexesByRemainingId.isEmpty(); index++) {
      String id = mergedIds.get(index);
      for (String otherId :
          FluentIterable.from(directory.scanMergedIds(start.getSourceId(), id))
              .append(unindexedIds.contains(id) ? unindexedIds : List.of())
              .filter(indexesByRemainingId::containsKey)
              .toSortedList(Comparator.comparing(indexesByRemainingId::get))) {
        if (pairs.isMerged(pairs.getPair(id, otherId), eventSecond)
            && indexesByRemainingId.remove(otherId) != null) {
          mergedIds.add(otherId);
        }
      }
    }
    return mergedIds.subList(1, mergedIds.size());
  }
}
