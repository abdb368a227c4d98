package com.cireda.ledger.core.simulation;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.Proposal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The log's contract without replication: order, system time and conditional admission. */
final class SimulatedLog {
  /** A void entry has no slices and no catalog change. */
  record Entry(Position position, Map<Integer, Slice> slices, CatalogChange catalogChange) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Long> registers = new HashMap<>();

  SimulatedLog(long startTime) {
    entries.add(new Entry(new Position(0, startTime), Map.of(), null));
  }

  Cluster.Commit appendProposal(Proposal proposal, long elapsedMicros) {
    boolean admitted = proposal.getConditions().stream().allMatch(this::isMet);
    long systemTime = getLastPosition().systemTime() + elapsedMicros;
    var position =
        new Position(
            entries.size(), systemTime + (admitted ? proposal.getClockAdvanceMicros() : 0));
    if (admitted) {
      proposal
          .getUpdates()
          .forEach(
              update -> registers.put(update.register(), update.value().orElse(position.index())));
      entries.add(new Entry(position, proposal.buildSlices(), proposal.buildCatalogChange()));
    } else {
      entries.add(new Entry(position, Map.of(), null));
    }
    return new Cluster.Commit(position, admitted);
  }

  Entry getEntry(long index) {
    return entries.get(Math.toIntExact(index));
  }

  List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  Position getLastPosition() {
    return entries.getLast().position();
  }

  private boolean isMet(Proposal.Condition condition) {
    long value = registers.getOrDefault(condition.register(), 0L);
    return condition.minimum() <= value && value <= condition.maximum();
  }
}
