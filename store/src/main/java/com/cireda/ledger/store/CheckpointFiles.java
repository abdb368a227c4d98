package com.cireda.ledger.store;

import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Checks the files of a checkpoint one at a time, without opening it as a store. */
public final class CheckpointFiles {
  private CheckpointFiles() {}

  public static boolean isTable(String fileName) {
    return fileName.endsWith(".sst");
  }

  /** Throws a {@link StoreException} unless each block of {@code file} matches its checksum. */
  public static void verifyTable(Path file) {
    try (var options = new Options()) {
      options
          .setMergeOperatorName(StorageEngine.APPEND_OPERATOR)
          .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
      try (var reader = new SstFileReader(options)) {
        reader.open(file.toString());
        reader.verifyChecksum();
      }
    } catch (RocksDBException e) {
      throw StoreException.from(e);
    }
  }

  /** As {@link #verifyTable}, for the manifest in {@code directory}. It needs no table file. */
  public static void verifyManifest(Path directory) {
    try (var options = new Options()) {
      // The Java binding returns an empty list instead of the error.
      if (RocksDB.listColumnFamilies(options, directory.toString()).isEmpty()) {
        throw new RocksDBException("the manifest cannot be read");
      }
    } catch (RocksDBException e) {
      throw StoreException.from(e);
    }
  }
}
