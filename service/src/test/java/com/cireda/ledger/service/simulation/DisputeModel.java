package com.cireda.ledger.service.simulation;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The reference model's quarantine items for records that are effective for two patients. */
final class DisputeModel {
  private record Item(String sourceId, String recordId, long revision, Set<Identifier> patients) {}

  private static final String DEATH_RECORD_ID = "date of death";

  private final Map<Item, Boolean> isOpenByItem = new LinkedHashMap<>();
  private final List<Item> batchItems = new ArrayList<>();
  private final Map<Item, Long> restorationTimesByItem = new HashMap<>();
  private final List<Item> stewardItems = new ArrayList<>();
  private final Map<List<String>, List<Fact>> rowsByRecord = new HashMap<>();

  /** The highest revision is disputed if it is active for two members, also if they are merged. */
  void addRow(Fact row, Predicate<List<Identifier>> isOneMember) {
    List<Fact> earlier = getRows(row);
    if (row.getStatus() == Fact.Status.ACTIVE
        && earlier.stream().allMatch(other -> other.getRevision() <= row.getRevision())) {
      earlier.stream()
          .filter(other ->
              other.getStatus() == Fact.Status.ACTIVE
                  && other.getRevision() == row.getRevision()
                  && !other.getPatientId().equals(row.getPatientId())
                  && !isOneMember.test(listPatients(row, other)))
          .forEach(other -> openItem(row, other));
    }
    earlier.add(row);
  }

  /**
   * The only two patients of a claim's id have an item if they share a content under different
   * revisions.
   */
  void addClaim(Fact row) {
    if (row.getStatus() != Fact.Status.ACTIVE) {
      return;
    }
    List<Fact> earlier = getRows(row);
    earlier.add(row);
    if (earlier.stream().map(Fact::getPatientId).distinct().count() == 2) {
      earlier.stream()
          .filter(other ->
              !other.getPatientId().equals(row.getPatientId())
                  && other.getRevision() != row.getRevision()
                  && other.getCode().equals(row.getCode())
                  && other.getValidFrom() == row.getValidFrom())
          .forEach(other -> openItem(row.toBuilder().setRevision(Long.MAX_VALUE).build(), other));
    }
  }

  /**
   * Ends a batch. An item is open only while both of its patients have an effective revision up to
   * its own.
   */
  void closeDecidedItems(Function<Collection<Identifier>, List<Fact>> listEffective) {
    Predicate<Item> isUndecided =
        item ->
            listEffective.apply(item.patients).stream()
                    .filter(fact ->
                        fact.getRecordId().equals(item.recordId)
                            && fact.getRevision() <= item.revision)
                    .map(Fact::getPatientId)
                    .distinct()
                    .count()
                == 2;
    Predicate<Item> hasUnchangedFact =
        item ->
            listEffective.apply(item.patients).stream()
                .anyMatch(fact ->
                    fact.getRecordId().equals(item.recordId)
                        && fact.getSystemTime() <= restorationTimesByItem.get(item));
    isOpenByItem.replaceAll((item, isOpen) ->
        isOpen
            && (restorationTimesByItem.containsKey(item) ? hasUnchangedFact : isUndecided)
                .test(item));
    batchItems.stream().filter(isUndecided).forEach(item -> isOpenByItem.put(item, true));
    batchItems.clear();
  }

  /** Disputes the revisions that are effective on both sides of a split. */
  void separateRecords(List<Fact> moved, List<Fact> kept) {
    for (Fact row : moved) {
      for (Fact other : kept) {
        if (other.getSourceId().equals(row.getSourceId())
            && other.getRecordId().equals(row.getRecordId())
            && other.getRevision() == row.getRevision()) {
          isOpenByItem.putIfAbsent(createItem(row, other), true);
        }
      }
    }
  }

  /** Flags the patients that have the record, until each has a later row of it. */
  void disputeRestoration(Fact restored, List<Fact> otherFacts, long time) {
    Set<Identifier> patients =
        Stream.concat(Stream.of(restored), otherFacts.stream())
            .filter(fact -> fact.getRecordId().equals(restored.getRecordId()))
            .map(FactModel::getIdentifier)
            .collect(Collectors.toSet());
    // The negative time keeps the item distinct from those of revisions.
    var item = new Item(restored.getSourceId(), restored.getRecordId(), -time, patients);
    restorationTimesByItem.put(item, time);
    isOpenByItem.put(item, true);
  }

  /** Opens an item, which no row closes, for visits that a split could not assign. */
  void disputeVisits(String memberId, Identifier flagged) {
    stewardItems.add(
        new Item(
            flagged.getSourceId(), "visits of " + memberId, stewardItems.size(), Set.of(flagged)));
  }

  /** Opens an item, once per patient, for a death that {@code denying} cannot reverse. */
  void disputeDeath(Identifier denying) {
    var item = new Item(denying.getSourceId(), DEATH_RECORD_ID, 0, Set.of(denying));
    if (!stewardItems.contains(item)) {
      stewardItems.add(item);
    }
  }

  boolean hasOpenItem(String sourceId) {
    return stewardItems.stream().anyMatch(item -> item.sourceId.equals(sourceId))
        || isOpenByItem.entrySet().stream()
            .anyMatch(item -> item.getValue() && item.getKey().sourceId.equals(sourceId));
  }

  /** The marker of a closed item is retracted. */
  Stream<Fact> streamMarkers(Collection<Identifier> identifiers) {
    return Stream.concat(isOpenByItem.keySet().stream(), stewardItems.stream())
        .flatMap(item ->
            identifiers.stream()
                .filter(item.patients::contains)
                .map(patient ->
                    Fact.newBuilder()
                        .setSourceId(item.sourceId)
                        .setPatientId(patient.getPatientId())
                        .setQuarantineId("item" + item.hashCode())
                        .addDisputedRecordIds(item.recordId)
                        .setDisputesDeath(item.recordId.equals(DEATH_RECORD_ID))
                        .setStatus(
                            isOpenByItem.getOrDefault(item, true)
                                ? Fact.Status.ACTIVE
                                : Fact.Status.RETRACTED)
                        .build()));
  }

  private void openItem(Fact row, Fact other) {
    batchItems.add(createItem(row, other));
  }

  private static Item createItem(Fact row, Fact other) {
    return new Item(
        row.getSourceId(),
        row.getRecordId(),
        row.getRevision(),
        Set.copyOf(listPatients(row, other)));
  }

  private static List<Identifier> listPatients(Fact row, Fact other) {
    return List.of(FactModel.getIdentifier(row), FactModel.getIdentifier(other));
  }

  private List<Fact> getRows(Fact row) {
    return rowsByRecord.computeIfAbsent(
        List.of(row.getSourceId(), row.getRecordId()), _ -> new ArrayList<>());
  }
}
