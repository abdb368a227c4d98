package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Catalog;
import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.model.Row;
import com.cireda.ledger.simulator.checker.model.SourceState;
import com.cireda.ledger.simulator.checker.model.Window;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.Identifier;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Observation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Sends each recorded observation to the group of its member, if the history shows that group. */
record RowRouter(Catalog catalog, Set<String> observedGroupIds, Shuffle<GroupEvents> events) {
  /** One attempt's claim that a source record, at a revision, belongs to a patient. */
  record Assignment(
      String sourceId, String recordId, String patientId, long revision, Window window)
      implements Shuffle.Item {
    @Override
    public byte[] toByteArray() {
      return Json.encode(this);
    }

    @Override
    public String getKey() {
      return sourceId + "\n" + recordId;
    }
  }

  /** Routes the rows of one observations attempt and returns how many it had. */
  int routeRows(Operation operation, Shuffle<Assignment> assignments) {
    Optional<SourceState> source = catalog.sources().findSource(operation.route().id());
    if (source.isEmpty() || operation.getAttempt().status() == 400) {
      return 0;
    }
    String sourceId = source.get().sourceId();
    List<Observation> rows = operation.parseRequest(Observation.Batch.class).observations();
    for (Observation row : rows) {
      emitRow(
          new Identifier(sourceId, row.patientId()),
          () -> new Row(Fact.of(sourceId, row, source.get().zone()), operation.getWindow()));
      if (operation.mayHaveCommitted() && !source.get().kind().equals("claims")) {
        assignments.add(
            new Assignment(
                sourceId, row.recordId(), row.patientId(), row.revision(), operation.getWindow()));
      }
    }
    return rows.size();
  }

  /** Ends a record for each patient when a higher revision of it names another one. */
  void routeReassignments(List<Assignment> record) {
    for (Assignment earlier : record) {
      for (Assignment later : record) {
        if (later.revision > earlier.revision && !later.patientId.equals(earlier.patientId)) {
          emitRow(
              new Identifier(earlier.sourceId, earlier.patientId),
              () ->
                  new Row(
                      Fact.ofTombstone(
                          later.sourceId,
                          earlier.patientId,
                          later.recordId,
                          later.revision,
                          Fact.REASSIGNED),
                      later.window));
        }
      }
    }
  }

  private void emitRow(Identifier identifier, Supplier<Row> row) {
    catalog
        .members()
        .findHolder(identifier)
        .map(catalog.members()::getGroupId)
        .filter(observedGroupIds::contains)
        .ifPresent(groupId ->
            events.add(new GroupEvents(groupId, List.of(row.get()), List.of(), List.of())));
  }
}
