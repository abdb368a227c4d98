package com.cireda.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.storage.MemberCache;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsFIFO;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

/**
 * The {@link MemberCache} of all of a node's partitions, in one database outside their digests and
 * checkpoints. Past its size it drops the oldest writes, and after any failure all of them.
 * Thread-safe. It needs the native library, which a {@link StorageEngine} loads.
 */
public final class CacheStore implements AutoCloseable {
  /** A lookup may test the filter of every file. */
  private static final int TARGET_FILE_COUNT = 64;

  private static final long MIN_BUFFER_BYTES = 64 << 10;
  private static final long MAX_BUFFER_BYTES = 64 << 20;

  /** The session's id and the entry's system time. */
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  @FunctionalInterface
  private interface Operation<T> {
    @Nullable T run(RocksDB database) throws RocksDBException;
  }

  private final Path directory;
  private final long maxBytes;
  private final Consumer<Exception> failureListener;
  private final BloomFilter filter = new BloomFilter(16);
  private final CompactionOptionsFIFO eviction;
  private final Options options;

  /** A write-ahead log would double the writes, to save only the last buffers from a crash. */
  private final WriteOptions writeOptions =
      new WriteOptions().setDisableWAL(true).setNoSlowdown(true);

  /** Its write lock guards the opening and closing of {@link #database}. */
  private final ReadWriteLock lock = new StampedLock().asReadWriteLock();

  private volatile @Nullable RocksDB database;
  private volatile boolean hasFailed;
  private boolean isClosed;

  /**
   * @param maxBytes the size of the table files, or zero for a store that keeps nothing
   * @param maxBufferBytes the memory for recent writes
   */
  public CacheStore(
      Path directory, long maxBytes, long maxBufferBytes, Consumer<Exception> failureListener) {
    this.directory = directory;
    this.maxBytes = maxBytes;
    this.failureListener = failureListener;
    eviction = new CompactionOptionsFIFO().setMaxTableFilesSize(maxBytes).setAllowCompaction(false);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setCompactionStyle(CompactionStyle.FIFO)
            .setCompactionOptionsFIFO(eviction)
            .setTtl(0)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            // An entry fills a block, and is read too rarely for more than the page cache.
            .setTableFormatConfig(
                new BlockBasedTableConfig().setNoBlockCache(true).setFilterPolicy(filter))
            .setWriteBufferSize(
                Math.clamp(
                    Math.min(maxBytes / TARGET_FILE_COUNT, maxBufferBytes / 2),
                    MIN_BUFFER_BYTES,
                    MAX_BUFFER_BYTES))
            // Large bursts of dirty pages would delay the log's fsync on the same disk.
            .setBytesPerSync(1 << 20)
            .setAllowFAllocate(false)
            .setMaxFileOpeningThreads(1)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);
    maintainDatabase(true);
  }

  /** Returns the cache of the partition in {@code store}. Call it before the first commit. */
  public MemberCache openCache(Store store) {
    if (maxBytes == 0) {
      return discardCache(store);
    }
    try {
      return new PartitionCache(new CacheSessions(store));
    } catch (IOException e) {
      failureListener.accept(e);
      return discardCache(store);
    }
  }

  /** As {@link #openCache}, for a store that continues without its entries. */
  public static MemberCache discardCache(Store store) {
    try {
      CacheSessions.deleteSessions(store);
      return MemberCache.NONE;
    } catch (IOException e) {
      throw new StoreException(StoreException.Reason.IO_ERROR, store.getDirectory() + ": " + e, e);
    }
  }

  /**
   * Replaces a database that has failed with an empty one. Without {@code hasDiskSpace}, deletes
   * the files and keeps nothing until a later call with it.
   */
  public synchronized void maintainDatabase(boolean hasDiskSpace) {
    if (isClosed) {
      return;
    }
    boolean isNeeded = hasDiskSpace && maxBytes > 0;
    try {
      if (hasFailed || !isNeeded) {
        closeDatabase();
        if (Files.exists(directory)) {
          MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        hasFailed = false;
      }
      if (isNeeded && database == null) {
        database = RocksDB.open(options, directory.toString());
      }
    } catch (IOException | RocksDBException e) {
      recordFailure(e);
    }
  }

  /** Returns the size of the table files. */
  public long getStoredBytes() {
    Long byteCount = runOperation(open -> open.getLongProperty("rocksdb.live-sst-files-size"));
    return byteCount == null ? 0 : byteCount;
  }

  /** Returns null if the database is closed or fails. */
  private <T> @Nullable T runOperation(Operation<T> operation) {
    lock.readLock().lock();
    try {
      RocksDB open = database;
      return open == null || hasFailed ? null : operation.run(open);
    } catch (RocksDBException e) {
      // A write that would have to wait for a flush is incomplete.
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
        recordFailure(e);
      }
      return null;
    } finally {
      lock.readLock().unlock();
    }
  }

  private void recordFailure(Exception cause) {
    hasFailed = true;
    failureListener.accept(cause);
  }

  private void closeDatabase() {
    RocksDB open = database;
    lock.writeLock().lock();
    try {
      database = null;
    } finally {
      lock.writeLock().unlock();
    }
    if (open != null) {
      open.close();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeDatabase();
    writeOptions.close();
    options.close();
    eviction.close();
    filter.close();
  }

  private final class PartitionCache implements MemberCache {
    private final CacheSessions sessions;

    PartitionCache(CacheSessions sessions) {
      this.sessions = sessions;
    }

    @Override
    public @Nullable Entry findEntry(Kind kind, String memberId, long asOf) {
      byte[] stored = runOperation(open -> open.get(encodeKey(kind, memberId)));
      if (stored == null) {
        return null;
      }
      ByteBuffer header = ByteBuffer.wrap(stored);
      long sessionId = header.getLong();
      long systemTime = header.getLong();
      return systemTime <= asOf && sessions.isValid(sessionId, systemTime)
          ? new Entry(systemTime, Arrays.copyOfRange(stored, HEADER_BYTES, stored.length))
          : null;
    }

    @Override
    public void putEntry(Kind kind, String memberId, Entry entry) {
      byte[] stored =
          ByteBuffer.allocate(HEADER_BYTES + entry.value().length)
              .putLong(sessions.getCurrentId())
              .putLong(entry.systemTime())
              .put(entry.value())
              .array();
      var _ =
          runOperation(open -> {
            open.put(writeOptions, encodeKey(kind, memberId), stored);
            return null;
          });
    }

    @Override
    public boolean isEnabled() {
      return database != null && !hasFailed;
    }

    private static byte[] encodeKey(Kind kind, String memberId) {
      return ((char) kind.getId() + memberId).getBytes(UTF_8);
    }
  }
}
