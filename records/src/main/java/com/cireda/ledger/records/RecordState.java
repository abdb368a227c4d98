package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One record during a fold. It has several versions while the events leave its content
 * undetermined.
 */
final class RecordState {
  /** The version of a record that has no effect. */
  static final Fact WITHDRAWN = Fact.newBuilder().setStatus(Fact.Status.RETRACTED).build();

  /** Why a record is disputed, and since which event. */
  record Doubt(Dispute.Cause cause, RowEvent event) {}

  /** A renewal that was sent in advance, and the order as it was before it. */
  record Renewal(RowEvent event, Fact previous) {}

  /** The event that gives the record its patient and id. */
  RowEvent origin;

  /** The last event that was applied to the record. */
  RowEvent latest;

  String itemId = "";
  String label = "";
  String seedId = "";
  List<Fact> versions = List.of(WITHDRAWN);
  @Nullable Doubt doubt;

  /** Of a visit or an order, the events that have stated its content. */
  final List<RowEvent> statements = new ArrayList<>();

  /** Of an inpatient stay, the visit of another class that its admission replaced. */
  @Nullable RecordState beforeAdmission;

  /** Of an order, oldest first. */
  final List<Renewal> renewals = new ArrayList<>();

  /** Of a list item, the facilities that report it. */
  final Set<String> senders = new TreeSet<>();

  /** Whether a facility has left the item to the others, whose reports its id does not name. */
  boolean hasFormerSender;

  RecordState(RowEvent origin) {
    this.origin = origin;
    latest = origin;
  }

  RecordState copyState() {
    var copy = new RecordState(origin);
    copy.latest = latest;
    copy.itemId = itemId;
    copy.label = label;
    copy.seedId = seedId;
    copy.versions = versions;
    copy.doubt = doubt;
    copy.beforeAdmission = beforeAdmission;
    copy.statements.addAll(statements);
    copy.renewals.addAll(renewals);
    copy.senders.addAll(senders);
    copy.hasFormerSender = hasFormerSender;
    return copy;
  }

  void removeSender(String sender) {
    hasFormerSender |= senders.remove(sender);
  }

  String getPatientId() {
    return origin.getPatientId();
  }

  Stream<Fact> streamEffective() {
    return versions.stream().filter(FactContents::isActive);
  }

  boolean isEffective() {
    return Iterables.any(versions, FactContents::isActive);
  }

  /** Replaces each version by its successor. A single remaining version ends the dispute. */
  void applyChange(RowEvent event, UnaryOperator<Fact> change) {
    latest = event;
    itemId = event.getItemId().isEmpty() ? itemId : event.getItemId();
    label = event.getLabel().isEmpty() ? label : event.getLabel();
    setVersions(versions.stream().map(change));
    if (versions.size() == 1) {
      doubt = null;
    }
  }

  /** Keeps the first of the {@code candidates} that differ at most in their details. */
  void setVersions(Stream<Fact> candidates) {
    versions = DetailVariants.mergeVariants(candidates.toList(), this::getContent);
  }

  /**
   * Keeps an existing dispute of that {@code cause}, so that a repeated event opens no second one.
   */
  void addDoubt(Dispute.Cause cause, RowEvent event) {
    if (doubt == null || doubt.cause() != cause) {
      doubt = new Doubt(cause, event);
    }
  }

  /** Returns {@code version} under the record's patient and id. */
  Fact getContent(Fact version) {
    return FactContents.getContent(
        version.toBuilder().setPatientId(getPatientId()).setRecordId(origin.getRecordId()).build());
  }

  /** Returns {@code records} by a key that does not depend on the records of other ids. */
  static SequencedMap<String, RecordState> indexRecords(List<RecordState> records) {
    var byKey = new LinkedHashMap<String, RecordState>();
    var counts = new HashMap<String, Integer>();
    for (RecordState record : records) {
      String identity =
          String.join(
              "\0",
              record.getPatientId(),
              record.origin.getRecordId(),
              record.itemId,
              record.label);
      byKey.put(identity + '\0' + counts.merge(identity, 1, Integer::sum), record);
    }
    return byKey;
  }
}
