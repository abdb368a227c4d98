package com.cireda.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBufferManager;

/** Opens stores that share one memory budget and one set of background threads. */
public final class StorageEngine implements AutoCloseable {
  private static final int PARTITION_MERGE_WIDTH = 10;

  /** The catalog is mostly read. */
  private static final int CATALOG_MERGE_WIDTH = 4;

  /**
   * Concatenation in linear time. The operator behind {@code StringAppendOperator} copies the whole
   * value once per operand (journal/storage-engine.md).
   */
  static final String APPEND_OPERATOR = "id=stringappendtest;delimiter=";

  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int BLOCK_BYTES = 4 << 10;
  private static final int METADATA_BLOCK_BYTES = 16 << 10;
  private static final int DICTIONARY_BYTES = 16 << 10;
  private static final int WRITE_BUFFERS_PER_BUDGET = 128;
  private static final int CATALOG_BUFFERS_PER_BUDGET = 12;

  private static final long MIN_WRITE_BUFFER_BYTES = 2 << 20;
  private static final int HEAP_BYTES_PER_RING_BYTE = 16;
  private static final int MIN_RING_BYTES = 16 << 10;
  private static final int MAX_RING_BYTES = 4 << 20;

  /** A batch of 1,000 members that does not fit the ring is inserted by the apply loop itself. */
  private static final int CATALOG_HEAP_SHARES = 8;

  /** With a heap of 6 GiB, a filter then holds 24 million keys. */
  private static final int CATALOG_FILTER_BYTES_PER_RING_BYTE = 8;

  /** Keeps a ring, with its array header, within a whole number of the collector's regions. */
  private static final int ARRAY_HEADER_BYTES = 64;

  private final int ringBytes;
  private final int catalogRingBytes;
  private final ExecutorService drainThreads;
  private final long memoryBudgetBytes;
  private final Cache blockCache;
  private final Cache bufferCharges;
  private final WriteBufferManager writeBufferManager;
  private final BloomFilter bloomFilter;
  private final CompactionThreads compactionThreads;
  private final CompressionOptions compressionOptions;

  /**
   * Write buffers take up to half of {@code memoryBudgetBytes} and the cache of data, filter and
   * index blocks a quarter. The rest allows for {@code malloc}, which keeps an evicted block's
   * memory in the arena of the thread that loaded it (journal/storage-layout.md).
   *
   * @param maxStoreCount the open stores among which a share of the heap is divided
   * @param priorityLowerer runs first on each thread that drains, flushes or merges
   * @param libraryDirectory receives the native library, of which a killed process would otherwise
   *     leave one copy per start in the temporary directory
   */
  public StorageEngine(
      long memoryBudgetBytes, int maxStoreCount, Runnable priorityLowerer, Path libraryDirectory)
      throws IOException {
    NativeLibraryLoader.getInstance()
        .loadLibrary(Files.createDirectories(libraryDirectory).toString());
    RocksDB.loadLibrary();
    this.memoryBudgetBytes = memoryBudgetBytes;
    blockCache = new HyperClockCache(memoryBudgetBytes / 4, 0, -1, false);
    // The Java API requires a cache to charge the buffers to. This one holds only those charges.
    bufferCharges = new LRUCache(memoryBudgetBytes / 2);
    writeBufferManager = new WriteBufferManager(memoryBudgetBytes / 2, bufferCharges);
    bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
    // Small blocks repeat the same code systems, which a dictionary per file stores once.
    compressionOptions =
        new CompressionOptions()
            .setLevel(2)
            .setMaxDictBytes(DICTIONARY_BYTES)
            .setZStdMaxTrainBytes(32 * DICTIONARY_BYTES)
            .setEnabled(true);
    int processorCount = Runtime.getRuntime().availableProcessors();
    long heapShare = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RING_BYTE / maxStoreCount;
    ringBytes = computeRingBytes(heapShare);
    catalogRingBytes = computeRingBytes(CATALOG_HEAP_SHARES * heapShare);
    int threadCount = Math.clamp(processorCount / 2, 1, 8);
    ThreadFactory factory = Thread.ofPlatform().name("store-drain-", 0).daemon().factory();
    drainThreads =
        Executors.newFixedThreadPool(
            threadCount,
            task ->
                factory.newThread(() -> {
                  priorityLowerer.run();
                  task.run();
                }));
    // The threads that flush inherit the priority of the one that starts them.
    CompletableFuture.runAsync(
            () -> Env.getDefault().setBackgroundThreads(Math.min(threadCount, 4), Priority.HIGH),
            drainThreads)
        .join();
    compactionThreads = new CompactionThreads(threadCount, priorityLowerer);
  }

  private static int computeRingBytes(long heapShare) {
    return Integer.highestOneBit(Math.clamp(heapShare, MIN_RING_BYTES, MAX_RING_BYTES))
        - ARRAY_HEADER_BYTES;
  }

  /** Creates an empty store in {@code directory}, which must not contain one. */
  public Store createStore(Path directory) {
    return openStore(
        directory,
        createDatabaseOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setErrorIfExists(true),
        false);
  }

  /** Opens an existing store or checkpoint. */
  public Store openStore(Path directory) {
    return openStore(directory, createDatabaseOptions(), false);
  }

  /**
   * Opens a store that receives the writes of all partitions' members. With a partition's buffer,
   * enrolment outpaces its compaction (journal/ingestion.md).
   */
  public Store openCatalogStore(Path directory) {
    return openStore(directory, createDatabaseOptions(), true);
  }

  private Store openStore(Path directory, DBOptions options, boolean isCatalog) {
    int buffersPerBudget = isCatalog ? CATALOG_BUFFERS_PER_BUDGET : WRITE_BUFFERS_PER_BUDGET;
    long maxBufferBytes = Math.max(MIN_WRITE_BUFFER_BYTES, memoryBudgetBytes / buffersPerBudget);
    // Partitions fill at the same rate, so equal buffers would all flush at the same moment.
    long bufferBytes = ThreadLocalRandom.current().nextLong(maxBufferBytes / 2, maxBufferBytes);
    ColumnFamilyOptions familyOptions =
        createFamilyOptions(bufferBytes, BLOCK_BYTES)
            .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setBottommostCompressionOptions(compressionOptions);

    ColumnFamilyOptions historyOptions = createFamilyOptions(bufferBytes, 2 * BLOCK_BYTES);
    List<AbstractNativeReference> resources = List.of(familyOptions, historyOptions, options);
    var handles = new ArrayList<ColumnFamilyHandle>();
    try {
      var descriptors =
          List.of(
              new ColumnFamilyDescriptor(
                  RocksDB.DEFAULT_COLUMN_FAMILY, isCatalog ? familyOptions : historyOptions),
              new ColumnFamilyDescriptor(ColumnFamilies.FACTS_NAME.getBytes(UTF_8), familyOptions));
      var openRecord = new OpenRecord(directory);
      boolean wasOpenedElsewhere = !openRecord.deleteIfCurrent();
      RocksDB database = RocksDB.open(options, directory.toString(), descriptors, handles);
      var families = new ColumnFamilies(handles.get(0), handles.get(1));
      var opened = new Database(database, families, resources, openRecord, wasOpenedElsewhere);
      var compactor =
          new Compactor(opened, isCatalog ? CATALOG_MERGE_WIDTH : PARTITION_MERGE_WIDTH);
      var store =
          new Store(
              opened,
              compactor,
              compactionThreads.getAppendRate(),
              isCatalog ? catalogRingBytes : ringBytes,
              isCatalog ? CATALOG_FILTER_BYTES_PER_RING_BYTE * ringBytes : ringBytes,
              drainThreads);
      compactionThreads.addStore(store, compactor);
      return store;
    } catch (RocksDBException e) {
      resources.forEach(AbstractNativeReference::close);
      throw StoreException.from(e);
    }
  }

  private ColumnFamilyOptions createFamilyOptions(long bufferBytes, int blockBytes) {
    return new ColumnFamilyOptions()
        .setMergeOperatorName(APPEND_OPERATOR)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(blockCache)
                .setBlockSize(blockBytes)
                .setFilterPolicy(bloomFilter)
                // Filters and indexes grow with the data. In partitions, a miss loads only one
                // block.
                .setCacheIndexAndFilterBlocks(true)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setPinL0FilterAndIndexBlocksInCache(true)
                .setMetadataBlockSize(METADATA_BLOCK_BYTES))
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setWriteBufferSize(bufferBytes)
        .setMaxWriteBufferNumber(4)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setDisableAutoCompactions(true)
        .setCompressionType(CompressionType.LZ4_COMPRESSION);
  }

  private DBOptions createDatabaseOptions() {
    return new DBOptions()
        .setWriteBufferManager(writeBufferManager)
        // Without a write-ahead log, only this keeps both families at the same entry after a crash.
        .setAtomicFlush(true)
        .setAllowConcurrentMemtableWrite(false)
        // Large bursts of dirty pages would delay the log's fsync on the same disk.
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setAvoidUnnecessaryBlockingIO(true)
        .setAvoidFlushDuringShutdown(true)
        .setMaxFileOpeningThreads(1)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2);
  }

  @Override
  public void close() {
    drainThreads.close();
    compactionThreads.close();
    compressionOptions.close();

    bloomFilter.close();
    writeBufferManager.close();
    bufferCharges.close();
    blockCache.close();
  }
}
