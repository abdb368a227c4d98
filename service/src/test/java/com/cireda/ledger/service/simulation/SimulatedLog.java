package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The log's contract without replication: order, system time and conditional admission. */
final class SimulatedLog {
  /** A void entry has no slices and no catalog change. */
  record Entry(Position position, Map<Integer, Slice> slices, CatalogChange catalogChange) {}

  record Backup(List<Entry> entries, Map<String, Long> registers) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Long> registers = new HashMap<>();
  private final Map<Long, Long> exclusiveIndexes = new HashMap<>();
  private final Map<Long, Long> sharedIndexes = new HashMap<>();
  private Predicate<Proposal> gatewayCondition = _ -> true;

  SimulatedLog(long startTime) {
    entries.add(new Entry(new Position(0, startTime), Map.of(), null));
  }

  /** As a node does for the first entry that this release has written. */
  void raiseEngineVersion(int engineVersion) {
    var proposal = new Proposal();
    proposal.editCatalog().setEngineVersion(engineVersion);
    appendProposal(proposal, 1);
  }

  /** Models the condition on the cluster's secret that a gateway adds to every entry. */
  void setGatewayCondition(Predicate<Proposal> condition) {
    gatewayCondition = condition;
  }

  Cluster.Commit appendProposal(Proposal proposal, long elapsedMicros) {
    long systemTime = getLastPosition().systemTime() + elapsedMicros;
    boolean admitted =
        grantClaims(proposal)
            && proposal.getConditions().stream().allMatch(condition -> isMet(condition, systemTime))
            && gatewayCondition.test(proposal);
    var position =
        new Position(
            entries.size(), systemTime + (admitted ? proposal.getClockAdvanceMicros() : 0));
    if (admitted) {
      proposal
          .getUpdates()
          .forEach(
              update -> registers.put(update.register(), update.value().orElse(position.index())));
      var slices = new TreeMap<Integer, Slice>();
      proposal
          .encodeSlices()
          .forEach((partition, slice) -> slices.put(partition, slice.parseMessage(Slice.parser())));
      entries.add(new Entry(position, slices, proposal.buildCatalogChange()));
    } else {
      entries.add(new Entry(position, Map.of(), null));
    }
    return new Cluster.Commit(position, admitted);
  }

  Backup createBackup() {
    return new Backup(List.copyOf(entries), Map.copyOf(registers));
  }

  /** Replaces a log that no node has applied. The history up to {@code restoreTime} is lost. */
  void restoreBackup(Backup backup, long restoreTime) {
    entries.clear();
    entries.addAll(backup.entries());
    registers.putAll(backup.registers());
    long backupTime = getLastPosition().systemTime();
    var proposal = new Proposal();
    proposal.editCatalog().setRestoredBackupTime(backupTime);
    appendProposal(proposal, restoreTime - backupTime);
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

  /** As on the leader, claims count even if a condition then voids their entry. */
  private boolean grantClaims(Proposal proposal) {
    long[] exclusiveKeys = proposal.getExclusiveKeys();
    long[] sharedKeys = proposal.getSharedKeys();
    if (isClaimedAfter(exclusiveIndexes, exclusiveKeys, proposal.getReadIndex())
        || isClaimedAfter(exclusiveIndexes, sharedKeys, proposal.getReadIndex())
        || isClaimedAfter(sharedIndexes, exclusiveKeys, proposal.getReadIndex())) {
      return false;
    }
    Arrays.stream(exclusiveKeys).forEach(key -> exclusiveIndexes.put(key, (long) entries.size()));
    Arrays.stream(sharedKeys).forEach(key -> sharedIndexes.put(key, (long) entries.size()));
    return true;
  }

  private static boolean isClaimedAfter(Map<Long, Long> indexes, long[] keys, long readIndex) {
    return Arrays.stream(keys).anyMatch(key -> indexes.getOrDefault(key, 0L) > readIndex);
  }

  private boolean isMet(Proposal.Condition condition, long systemTime) {
    long value =
        condition.register().equals(Registers.SYSTEM_TIME)
            ? systemTime
            : registers.getOrDefault(condition.register(), 0L);
    return condition.minimum() <= value && value <= condition.maximum();
  }
}
