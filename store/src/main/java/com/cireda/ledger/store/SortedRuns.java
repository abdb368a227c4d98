package com.cireda.ledger.store;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * The sorted runs of a column family, newest first.
 *
 * @param version changes with each flush and merge
 * @param flushedAtNanos when a flush was last noticed
 */
record SortedRuns(List<Run> runs, long version, long lastSequence, long flushedAtNanos) {
  /** One file of level 0, or all files of a later level. */
  record Run(int level, List<String> fileNames, long byteCount) {
    static Run of(int level, List<SstFileMetaData> files) {
      return new Run(
          level,
          files.stream().map(SstFileMetaData::fileName).toList(),
          files.stream().mapToLong(SstFileMetaData::size).sum());
    }
  }

  static SortedRuns ofUnread() {
    return new SortedRuns(List.of(), -1, 0, System.nanoTime());
  }

  SortedRuns withFiles(ColumnFamilyMetaData family, long newVersion) {
    var newRuns = new ArrayList<Run>();
    long sequence = lastSequence;
    for (LevelMetaData level : family.levels()) {
      if (level.level() == 0) {
        for (SstFileMetaData file : level.files()) {
          newRuns.add(Run.of(0, List.of(file)));
          sequence = Math.max(sequence, file.largestSeqno());
        }
      } else if (!level.files().isEmpty()) {
        newRuns.add(Run.of(level.level(), level.files()));
      }
    }
    return new SortedRuns(
        newRuns,
        newVersion,
        sequence,
        sequence > lastSequence ? System.nanoTime() : flushedAtNanos);
  }

  /**
   * Returns the runs that are due to be merged, or none. A family's first merge takes all of them
   * and so fills the last level. Without one, RocksDB compresses level 0 with the last level's
   * dictionary, which LZ4 loads again for each block.
   */
  List<Run> findDueRuns(double width) {
    return new MergePolicy(width)
        .findMerge(runs.stream().mapToLong(Run::byteCount).toArray())
        .map(merge -> runs.getLast().level() == 0 ? runs : runs.subList(merge.from(), merge.to()))
        .orElse(List.of());
  }
}
