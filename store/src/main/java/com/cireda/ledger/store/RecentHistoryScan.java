package com.cireda.ledger.store;

import com.cireda.ledger.engine.storage.HistoryVisitor;
import com.cireda.ledger.engine.storage.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Reads one sorted run after another, newest first, whereas a seek in the database reads a block of
 * each. It relies on every run holding a contiguous range of commits, which merges preserve.
 */
final class RecentHistoryScan {
  private RecentHistoryScan() {}

  /** Omits the rows that are not flushed. */
  static void visitRuns(
      RocksDB database, ColumnFamilyHandle family, Table table, HistoryVisitor visitor)
      throws RocksDBException {
    database.disableFileDeletions();
    try (var options = new Options();
        var lower = new Slice(new byte[] {table.getId()});
        var upper = new Slice(new byte[] {(byte) (table.getId() + 1)});
        var bounds = new ReadOptions()) {
      options
          .setMergeOperatorName(StorageEngine.APPEND_OPERATOR)
          .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
      bounds.setIterateLowerBound(lower).setIterateUpperBound(upper);
      for (SstFileMetaData file : listFiles(database, family)) {
        try (var reader = new SstFileReader(options)) {
          reader.open(Path.of(file.path(), file.fileName()).toString());
          try (SstFileReaderIterator iterator = reader.newIterator(bounds)) {
            if (!visitFile(iterator, visitor)) {
              return;
            }
          }
        }
      }
    } finally {
      database.enableFileDeletions();
    }
  }

  /** RocksDB lists level 0 from the newest file, and other levels from the lowest key. */
  private static List<SstFileMetaData> listFiles(RocksDB database, ColumnFamilyHandle family) {
    var files = new ArrayList<SstFileMetaData>();
    for (LevelMetaData level : database.getColumnFamilyMetaData(family).levels()) {
      files.addAll(level.level() == 0 ? level.files() : level.files().reversed());
    }
    return files;
  }

  /** Returns false if {@code visitor} stopped the visit. */
  private static boolean visitFile(SstFileReaderIterator iterator, HistoryVisitor visitor)
      throws RocksDBException {
    iterator.seekToLast();
    while (iterator.isValid()) {
      byte[] key = iterator.key();
      int idEnd = key.length - Long.BYTES;
      switch (visitor.visitRow(Arrays.copyOfRange(key, 1, idEnd), iterator::value)) {
        case NEXT_ROW -> iterator.prev();
        case NEXT_ID -> iterator.seekForPrev(Arrays.copyOf(key, idEnd));
        case STOP -> {
          return false;
        }
      }
    }
    // An iterator also becomes invalid on a read error.
    iterator.status();
    return true;
  }
}
