package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Divides an archive into weeks of system time. A checkpoint reuses only files of its own
 * generation, so expired ones are deleted whole, with no reference counts and no lock.
 */
final class Generations {
  static final long DURATION_MICROS = TimeUnit.DAYS.toMicros(7);

  private Generations() {}

  static int computeNumber(long systemTime) {
    return Math.toIntExact(systemTime / DURATION_MICROS);
  }

  /** Records a segment of {@code generation} that starts at {@code firstIndex}. */
  static void addSegment(ArchiveHead.Builder head, int generation, long firstIndex) {
    if (head.getLogGenerationsCount() == 0
        || head.getLogGenerationsList().getLast().getNumber() < generation) {
      head.addLogGenerationsBuilder().setNumber(generation).setFirstIndex(firstIndex);
    }
  }

  /** Whether none of the files and entries that {@code checkpoint} needs can have expired. */
  static boolean isRetained(ArchiveHead head, ArchiveCheckpoint checkpoint) {
    return head.getCheckpointsCount() == 0
        || (checkpoint.getGeneration() >= head.getCheckpointsList().getLast().getGeneration()
            && checkpoint.getMinIndex() >= head.getLogGenerations(0).getFirstIndex());
  }

  /**
   * Removes the generations that no restore to the last {@code weekCount} weeks needs. It also
   * keeps that many earlier generations with a checkpoint, so that a jump of the clock expires only
   * one.
   */
  static void removeExpired(ArchiveHead.Builder head, int weekCount) {
    List<ArchiveHead.Checkpoint> checkpoints = List.copyOf(head.getCheckpointsList());
    int laterCount = 0;
    for (int index = checkpoints.size() - 1; index > 0; index--) {
      ArchiveHead.Checkpoint first = checkpoints.get(index);
      if (first.getGeneration() > checkpoints.get(index - 1).getGeneration()
          && laterCount++ >= weekCount
          && first.getSystemTime() <= head.getLastSystemTime() - weekCount * DURATION_MICROS) {
        head.clearCheckpoints().addAllCheckpoints(checkpoints.subList(index, checkpoints.size()));
        long minIndex =
            head.getCheckpointsList().stream()
                .mapToLong(ArchiveHead.Checkpoint::getMinIndex)
                .min()
                .orElseThrow();
        while (head.getLogGenerationsCount() > 1
            && head.getLogGenerations(1).getFirstIndex() <= minIndex) {
          head.removeLogGenerations(0);
        }
        return;
      }
    }
  }
}
