package com.cireda.ledger.core.simulation;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The reference model's quarantine items for records that are effective for two patients. */
final class DisputeModel {
  private record Item(String sourceId, String recordId, long revision, Set<Identifier> patients) {}

  private final Map<Item, Boolean> isOpenByItem = new LinkedHashMap<>();
  private final Map<List<String>, List<Fact>> rowsByRecord = new HashMap<>();

  /** The highest revision is disputed if it is active for two members, also if they are merged. */
  void addRow(Fact row, Predicate<List<Identifier>> isOneMember) {

    isOpenByItem.replaceAll((item, isOpen) ->
        isOpen
            && !(item.sourceId.equals(row.getSourceId())
                && item.recordId.equals(row.getRecordId())
                && row.getStatus() == Fact.Status.ACTIVE
                && item.revision < row.getRevision()));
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
   * The only two patients of a claim's id have an item for each content that they share under
   * different revisions.
   */
  void addClaim(Fact row) {
    List<Fact> earlier = getRows(row);
    if (row.getStatus() != Fact.Status.ACTIVE
        && earlier.stream().noneMatch(other -> other.getPatientId().equals(row.getPatientId()))) {
      return;
    }
    earlier.add(row);
    if (earlier.stream().map(Fact::getPatientId).distinct().count() != 2) {
      return;
    }
    boolean isRetracted =
        earlier.stream()
            .anyMatch(retraction ->
                earlier.stream()
                    .noneMatch(other ->
                        other.getStatus() == Fact.Status.ACTIVE
                            && other.getPatientId().equals(retraction.getPatientId())
                            && other.getRevision() >= retraction.getRevision()));
    if (isRetracted) {
      isOpenByItem.replaceAll((item, isOpen) ->
          isOpen
              && !(item.sourceId.equals(row.getSourceId())
                  && item.recordId.equals(row.getRecordId())));
    } else if (row.getStatus() == Fact.Status.ACTIVE) {
      earlier.stream()
          .filter(other ->
              !other.getPatientId().equals(row.getPatientId())
                  && other.getRevision() != row.getRevision()
                  && other.getCode().equals(row.getCode())
                  && other.getValidFrom() == row.getValidFrom())
          .forEach(other ->
              openItem(
                  row.toBuilder().setRevision(row.getValidFrom() + row.getTypeValue()).build(),
                  other));
    }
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

  boolean hasOpenItem(String sourceId) {
    return isOpenByItem.entrySet().stream()
        .anyMatch(item -> item.getValue() && item.getKey().sourceId.equals(sourceId));
  }

  /** The marker of a closed item is retracted. */
  Stream<Fact> streamMarkers(Collection<Identifier> identifiers) {
    return isOpenByItem.keySet().stream()
        .flatMap(item ->
            identifiers.stream()
                .filter(item.patients::contains)
                .map(patient ->
                    Fact.newBuilder()
                        .setSourceId(item.sourceId)
                        .setPatientId(patient.getPatientId())
                        .setQuarantineId("item" + item.hashCode())
                        .addDisputedRecordIds(item.recordId)
                        .setStatus(
                            isOpenByItem.get(item) ? Fact.Status.ACTIVE : Fact.Status.RETRACTED)
                        .build()));
  }

  private void openItem(Fact row, Fact other) {
    isOpenByItem.put(createItem(row, other), true);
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
