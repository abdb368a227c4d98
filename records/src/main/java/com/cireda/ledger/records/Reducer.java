package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sorts the events of one kind of record and folds them. Events without a known order are folded in
 * each possible one, and a record keeps every version that results.
 */
abstract class Reducer {
  private static final int MAX_ORDER_COUNT = 16;
  private static final int MAX_VERSION_COUNT = 16;

  final ReductionContext context;

  /** In the order of their first events. */
  List<RecordState> records = new ArrayList<>();

  /** How many events have referred to a record that no earlier event had introduced. */
  int orphanCount;

  Reducer(ReductionContext context) {
    this.context = context;
  }

  /** Applies a source's event to {@link #records}. */
  abstract void applyEvent(RowEvent event);

  /** Adds the disputes that only the final state shows. */
  void finishFold() {}

  /** Whether {@code seed}, which has the id of {@code record}, may be a revision of it. */
  boolean mayBeReplacedBy(RecordState record, RowEvent seed) {
    return true;
  }

  /** Lists the versions of {@code record} that stay beside {@code seed}, which may be wrong. */
  List<Fact> listContradictingVersions(RecordState record, RowEvent seed) {
    return List.of();
  }

  final Reduction reduceEvents(List<RowEvent> events) {
    EventOrder.groupEvents(events).forEach(this::foldGroup);
    finishFold();
    return collectReadings(events);
  }

  final RecordState addRecord(RowEvent event) {
    records.add(new RecordState(event));
    return records.getLast();
  }

  final Patient relatePatients(RecordState record, RowEvent event) {
    String patientId = record.getPatientId();
    if (patientId.equals(event.getPatientId())) {
      return Patient.SAME_ID;
    }
    if (!context.isSameMember(patientId, event.getPatientId())) {
      return Patient.OTHER_MEMBER;
    }
    return event.sending().getMergedPatientIdsList().contains(patientId)
        ? Patient.MERGED_ID
        : Patient.LINKED_ID;
  }

  private void foldGroup(List<RowEvent> group) {
    List<List<RowEvent>> orders = EventOrder.listOrders(group, MAX_ORDER_COUNT + 1);
    if (orders.size() == 1) {
      orders.getFirst().forEach(this::foldEvent);
      return;
    }
    List<RecordState> before = records;
    // The events that preceded a seed are unknown, so none is known to lack its record.
    boolean countsOrphans =
        group.stream().anyMatch(RowEvent::isOriginal)
            && group.stream().noneMatch(event -> event.getAction() == RecordEvent.Action.SEED);
    var outcomesByOrphanCount = new TreeMap<Integer, List<Map<String, RecordState>>>();
    for (List<RowEvent> order : orders) {
      records =
          before.stream()
              .map(RecordState::copyState)
              .collect(Collectors.toCollection(ArrayList::new));
      orphanCount = 0;
      order.forEach(this::foldEvent);
      outcomesByOrphanCount
          .computeIfAbsent(countsOrphans ? orphanCount : 0, _ -> new ArrayList<>())
          .add(RecordState.indexRecords(records));
    }
    // A change cannot precede the event that introduces its record.
    mergeOutcomes(outcomesByOrphanCount.firstEntry().getValue(), group.getLast());
    if (orders.stream().map(List::getLast).distinct().count() > MAX_ORDER_COUNT) {
      selectRecords(
              records, record -> record.latest.key().second() >= group.getFirst().key().second())
          .forEach(record -> record.addDoubt(Dispute.Cause.UNKNOWN_ORDER, group.getLast()));
    }
  }

  private void mergeOutcomes(List<Map<String, RecordState>> outcomes, RowEvent cause) {
    var merged = new LinkedHashMap<String, RecordState>();
    outcomes.forEach(outcome -> outcome.forEach(merged::putIfAbsent));
    merged.forEach((key, record) -> {
      for (Map<String, RecordState> outcome : outcomes) {
        RecordState other = outcome.getOrDefault(key, new RecordState(cause));
        int versionCount = Math.min(record.versions.size(), other.versions.size());
        record.setVersions(
            Stream.concat(record.versions.stream(), other.versions.stream())
                .limit(MAX_VERSION_COUNT));
        record.senders.addAll(List.copyOf(other.senders));
        if (record.versions.size() > versionCount) {
          record.addDoubt(Dispute.Cause.UNKNOWN_ORDER, cause);
        } else if (record.doubt == null) {
          record.doubt = other.doubt;
        }
      }
    });
    records = new ArrayList<>(merged.values());
  }

  private void foldEvent(RowEvent event) {
    switch (event.getAction()) {
      case SEED -> applySeed(event);
      case REJECT -> findRevised(event).ifPresent(record -> rejectVersion(record, event));
      default -> applyEvent(event);
    }
  }

  /** A stored revision is the record's state at its time, whatever the earlier events say. */
  private void applySeed(RowEvent seed) {
    String seedId = seed.fact().getRecordId();
    List<RecordState> candidates =
        selectRecords(
            records,
            record ->
                record.getPatientId().equals(seed.getPatientId())
                    && record.origin.getRecordId().equals(seed.getRecordId())
                    && mayBeEqual(record.seedId, seedId)
                    && mayBeEqual(record.itemId, seed.getItemId())
                    && mayBeEqual(record.label, seed.getLabel())
                    && mayBeReplacedBy(record, seed));
    RecordState record =
        findRevised(seed)
            .orElseGet(() -> candidates.isEmpty() ? addRecord(seed) : candidates.getLast());
    record.seedId = seedId;
    List<Fact> contradicting = listContradictingVersions(record, seed);
    record.applyChange(
        seed, version -> seed.hasContent() ? completeStart(seed, version) : RecordState.WITHDRAWN);
    if (!contradicting.isEmpty()) {
      record.setVersions(Stream.concat(record.versions.stream(), contradicting.stream()));
      record.addDoubt(Dispute.Cause.EARLIER_END, seed);
    }
    if (seed.hasContent() && seed.getDetails().getKind() != RecordEvent.Kind.LIST) {
      record.statements.add(seed);
      // An earlier release replaced such a record with this one, which may have been its
      // correction.
      selectRecords(
              records,
              other ->
                  !other.origin.getDetails().getSynthetic()
                      && other.seedId.isEmpty()
                      && relatePatients(other, seed) == Patient.OTHER_MEMBER)
          .forEach(other -> other.addDoubt(Dispute.Cause.OTHER_PATIENT, seed));
    }
  }

  /**
   * Returns the content of {@code event}, with the start of {@code previous} if it inherits that.
   */
  static Fact completeStart(RowEvent event, Fact previous) {
    return event.inheritsStart() && FactContents.isActive(previous)
        ? PartialFacts.inheritStart(event.fact(), previous)
        : event.fact();
  }

  private Optional<RecordState> findRevised(RowEvent event) {
    String readingKey = event.getDetails().getReadingKey();
    if (readingKey.isEmpty()) {
      return Optional.empty();
    }
    return Optional.ofNullable(
            RecordState.indexRecords(records)
                .get(readingKey.substring(0, readingKey.lastIndexOf('\0'))))
        // An earlier event that arrived later may have given the record an identifier.
        .or(() ->
            records.stream()
                .filter(record ->
                    record
                        .streamEffective()
                        .anyMatch(version -> isRejected(record, version, event)))
                .findFirst());
  }

  private static void rejectVersion(RecordState record, RowEvent rejection) {
    RowEvent lastArrival =
        Stream.concat(Stream.of(record.latest), record.statements.stream())
            .max(Comparator.comparingLong(event -> event.key().arrivedAt()))
            .orElseThrow();
    if (lastArrival.key().arrivedAt() > rejection.key().arrivedAt()) {
      // The rejection was made without this event.
      record.doubt = new RecordState.Doubt(Dispute.Cause.UNKNOWN_ORDER, lastArrival);
    } else if (record.streamEffective().count() == 1) {
      record.applyChange(rejection, _ -> RecordState.WITHDRAWN);
      record.senders.clear();
    } else {
      record.setVersions(
          record.versions.stream().filter(version -> !isRejected(record, version, rejection)));
      record.applyChange(rejection, UnaryOperator.identity());
    }
  }

  private static boolean isRejected(RecordState record, Fact version, RowEvent rejection) {
    return record
        .getContent(version)
        .equals(new RecordState(rejection).getContent(rejection.fact()));
  }

  /** A message without a security label does not remove that of another one about its record. */
  private Reduction collectReadings(List<RowEvent> events) {
    ListMultimap<String, RowEvent> labelledByRecordId =
        Multimaps.index(
            Iterables.filter(events, event -> event.fact().getSecurityLabelsCount() > 0),
            RowEvent::getRecordId);
    var readings = new ArrayList<Reading>();
    var disputed = new LinkedHashMap<RecordState.Doubt, List<Reading>>();
    RecordState.indexRecords(records)
        .forEach((key, record) -> {
          List<Fact> effective = record.streamEffective().toList();
          List<String> labels =
              labelledByRecordId.get(record.origin.getRecordId()).stream()
                  .filter(event -> relatePatients(record, event) != Patient.OTHER_MEMBER)
                  .flatMap(event -> event.fact().getSecurityLabelsList().stream())
                  .toList();
          for (int index = 0; index < effective.size(); index++) {
            readings.add(
                new Reading(
                    key + '\0' + index,
                    FactContents.addSecurityLabels(record.getContent(effective.get(index)), labels),
                    record.seedId));
            // The course that ended before a possible resend is certain.
            if (record.doubt != null
                && (record.doubt.cause() != Dispute.Cause.RESEND
                    || index == effective.size() - 1)) {
              disputed
                  .computeIfAbsent(record.doubt, _ -> new ArrayList<>())
                  .add(readings.getLast());
            }
          }
        });
    var disputes = new ArrayList<Dispute>();
    disputed.forEach((doubt, affected) -> {
      String key =
          doubt.cause().name()
              + (doubt.cause() == Dispute.Cause.OTHER_SENDER
                  ? doubt.event().getDetails().getSender()
                  : Long.toString(doubt.event().sending().getRecordedSecond()));
      disputes.add(new Dispute(key, doubt.cause(), doubt.event().fact(), List.copyOf(affected)));
    });
    return new Reduction(readings, disputes);
  }

  /** Empty text is an unknown value. */
  static boolean mayBeEqual(String first, String second) {
    return first.isEmpty() || second.isEmpty() || first.equals(second);
  }

  static List<RecordState> selectRecords(
      List<RecordState> candidates, Predicate<RecordState> filter) {
    return candidates.stream().filter(filter).toList();
  }

  /** Returns the {@code candidates} that pass {@code filter}, or all if none does. */
  static List<RecordState> preferRecords(
      List<RecordState> candidates, Predicate<RecordState> filter) {
    List<RecordState> selected =
        candidates.size() > 1 ? selectRecords(candidates, filter) : candidates;
    return selected.isEmpty() ? candidates : selected;
  }
}
