package com.cireda.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.store.StoreException.Reason;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ConfigOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.OptionsUtil;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

class StoreTest {
  private static final byte[] KEY = Keys.encode("key");

  @TempDir Path directory;
  private StorageEngine engine;
  private Store store;

  @BeforeEach
  void createStore() throws IOException {
    // With so many stores, each has the smallest ring.
    engine = new StorageEngine(64 << 20, Integer.MAX_VALUE, () -> {}, directory);
    store = engine.createStore(directory.resolve("store"));
  }

  @AfterEach
  void closeStore() {
    store.close();
    engine.close();
  }

  @Test
  void writeOfAnotherProgramMarksTheStoreUntilItIsVerified() throws Exception {
    commitAndReopen(1);
    assertThat(store.isEdited()).isFalse();
    store.close();
    try (RocksDB database = openWithRocksDb(directory.resolve("store"))) {
      database.delete(StoreKeys.encode(Table.EVENTS, KEY));
    }
    // Leaves only the sequence number as evidence.
    Files.deleteIfExists(directory.resolve("store/opened"));
    store = engine.openStore(directory.resolve("store"));
    assertThat(store.isEdited()).isTrue();

    commitAndReopen(2);
    assertThat(store.isEdited()).isTrue();

    store.markVerified();
    commitAndReopen(3);
    assertThat(store.isEdited()).isFalse();
  }

  @Test
  void filtersAndIndexesTakeNoMemoryOutsideTheBudget() {
    int keyCount = 200_000;
    var writes = new WriteSet();
    for (long key = 0; key < keyCount; key++) {
      writes.put(Table.CHARTS, Keys.encode(key), KEY);
    }
    store.commit(new Position(1, 1), writes);
    store.flush();

    assertThat(store.get(Table.CHARTS, Keys.encode(5L))).isEqualTo(KEY);
    // The filter alone has 10 bits per key.
    assertThat(store.getTableReaderBytes()).isLessThan(keyCount / 10);
  }

  @Test
  void undrainedDependenciesAreFoundByTargetAndBySource() {
    var writes = new WriteSet();
    for (String key : List.of("a/x/1", "a/x/2", "a/y/1", "b/x/1")) {
      writes.put(Table.DEPENDENCIES_BY_TARGET, Keys.encode(key.replace('/', '\0')), KEY);
    }
    store.commit(new Position(1, 1), writes);

    assertThat(List.of(Keys.encode("a", "x"), Keys.encode("a", "z"), Keys.encode("a"), Keys.FIRST))
        .map(prefix ->
            store
                .scan(Table.DEPENDENCIES_BY_TARGET, prefix, Keys.getPrefixEnd(prefix), 9, false)
                .size())
        .containsExactly(2, 0, 3, 4);
  }

  @Test
  void lossOfUnflushedWritesIsNoEdit() {
    for (int round = 0; round < 10; round++) {
      Path checkpoint = directory.resolve("checkpoint-" + round);
      var maintenance =
          CompletableFuture.runAsync(
              () -> {
                store.flush();
                store.compact();
                store.createCheckpoint(checkpoint);
              },
              task -> Thread.ofPlatform().start(task));
      while (!maintenance.isDone()) {
        commitLargeValue(store.getState().position().index() + 1);
      }
      maintenance.join();
      store.close();
      store = engine.openStore(directory.resolve("store"));
      assertThat(store.isEdited()).isFalse();
      try (Store copy = engine.openStore(checkpoint)) {
        assertThat(copy.isEdited()).isFalse();
      }
    }
  }

  /** A compaction can finish before the close, so this allows several attempts. */
  @Test
  void closeCancelsARunningCompaction() throws Exception {
    Path path = directory.resolve("store");
    byte[] value = new byte[1 << 20];
    new Random(1).nextBytes(value);
    boolean isCancelled = false;
    for (int attempt = 1; attempt <= 8 && !isCancelled; attempt++) {
      var writes = new WriteSet();
      for (int index = 0; index < 32 * attempt; index++) {
        writes.put(Table.EVENTS, Keys.encode("key", index), value);
      }
      store.commit(new Position(attempt, attempt), writes);
      store.flush();
      var filesBefore = listTableFiles(path);
      var compaction =
          CompletableFuture.runAsync(store::compact, task -> Thread.ofPlatform().start(task));
      while (!compaction.isDone() && filesBefore.containsAll(listTableFiles(path))) {
        Thread.onSpinWait();
      }
      store.close();
      isCancelled =
          compaction.handle((_, failure) -> failure != null).get()
              && listTableFiles(path).containsAll(filesBefore);
      store = engine.openStore(path);
    }
    assertThat(isCancelled).as("RocksDB has cancelled a compaction").isTrue();
  }

  @Test
  void largeValueIsDecodedOffTheHeapWithItsUndrainedAppends() {
    commitLargeValue(1);
    Function<ByteBuffer, String> describeValue =
        value -> value.isDirect() + " " + value.remaining();
    assertThat(store.decodeValue(Table.EVENTS, KEY, describeValue)).isEqualTo("true 140000");

    var writes = new WriteSet();
    writes.append(Table.EVENTS, KEY, new byte[1]);
    store.commit(new Position(2, 2), writes);
    assertThat(store.decodeValue(Table.EVENTS, KEY, describeValue)).isEqualTo("true 140001");
  }

  private static Set<String> listTableFiles(Path path) {
    return Set.of(path.toFile().list((_, name) -> name.endsWith(".sst")));
  }

  /** The value exceeds the ring, so it reaches RocksDB at once. */
  private void commitLargeValue(long index) {
    var writes = new WriteSet();
    writes.put(index % 2 == 0 ? Table.CHARTS : Table.EVENTS, KEY, new byte[140_000]);
    store.commit(new Position(index, index), writes);
  }

  private void commitAndReopen(long index) {
    commitLargeValue(index);
    store.flush();
    store.close();
    store = engine.openStore(directory.resolve("store"));
  }

  @ParameterizedTest
  @EnumSource(names = {"RECORDS", "VERSIONS"})
  void matchesSortedMapAcrossDrainsFlushesAndCompactions(Table table) {
    var random = new Random(1);
    var expected = new TreeMap<byte[], String>(Arrays::compareUnsigned);
    for (int index = 1; index <= 4000; index++) {
      byte[] key = createKey(random);
      // A few values exceed the ring and the read buffer.
      String value = "v".repeat(random.nextInt(200) == 0 ? 140_000 : random.nextInt(50)) + index;
      var writes = new WriteSet();
      // The adjacent tables must never appear in a scan.
      writes.put(Table.CHARTS, key, key);
      writes.put(Table.EVENTS, key, key);
      writes.put(Table.WITHDRAWALS, key, key);
      switch (random.nextInt(5)) {
        case 0 -> {
          writes.put(table, key, value.getBytes(UTF_8));
          expected.put(key, value);
        }
        case 1 -> {
          writes.delete(table, key);
          expected.remove(key);
        }
        default -> {
          writes.append(table, key, value.getBytes(UTF_8));
          expected.merge(key, value, String::concat);
        }
      }
      store.commit(new Position(index, index), writes);
      if (index % 1700 == 0) {
        store.compact();
      } else if (index % 30 == 0) {
        store.flush();
        store.runDueMerges();
      }

      byte[] stored = store.get(table, key);
      assertThat(stored == null ? null : new String(stored, UTF_8)).isEqualTo(expected.get(key));
      byte[][] bounds = {
        random.nextInt(4) == 0 ? Keys.FIRST : createKey(random),
        random.nextInt(4) == 0 ? Keys.LAST : createKey(random)
      };
      Arrays.sort(bounds, Arrays::compareUnsigned);
      byte[] from = bounds[0];
      byte[] to = bounds[1];
      boolean reverse = random.nextBoolean();
      int limit = random.nextInt(random.nextBoolean() ? 4 : 70);
      var range = expected.subMap(from, true, to, false);
      assertThat(store.scan(table, from, to, limit, reverse))
          .map(row -> Arrays.toString(row.key()) + new String(row.value(), UTF_8))
          .isEqualTo(
              (reverse ? range.reversed() : range)
                  .entrySet().stream()
                      .limit(limit)
                      .map(entry -> Arrays.toString(entry.getKey()) + entry.getValue())
                      .toList());
      var byteLimit = new ScanLimit(Integer.MAX_VALUE, 1 + random.nextInt(500));
      List<Row> rows = store.scan(table, from, to, byteLimit, reverse);
      assertThat(rows)
          .map(row -> new String(row.value(), UTF_8))
          .isEqualTo(
              (reverse ? range.reversed() : range)
                  .values().stream()
                      .limit(byteLimit.isReachedBy(rows) ? rows.size() : range.size())
                      .toList());
      assertThat(byteLimit.isReachedBy(rows.subList(0, Math.max(0, rows.size() - 1)))).isFalse();
      assertThat(store.decodeValue(table, key, UTF_8::decode).toString())
          .isEqualTo(expected.getOrDefault(key, ""));
    }
  }

  @Test
  void mergesBoundTheFileCountAndKeepTheOrderOfAppends() throws IOException {
    var random = new Random(1);
    var expected = new StringBuilder();
    for (int index = 1; index <= 120; index++) {
      // Runs of unequal size are merged from the middle of the list too.
      byte[] padding = new byte[random.nextInt(3) == 0 ? 300_000 : 10];
      random.nextBytes(padding);
      var writes = new WriteSet();
      writes.put(Table.RECORDS, Keys.encode(index), padding);
      writes.append(Table.CHARTS, KEY, (index + ",").getBytes(UTF_8));
      store.commit(new Position(index, index), writes);
      store.flush();
      store.runDueMerges();
      assertThat(store.get(Table.CHARTS, KEY))
          .asString(UTF_8)
          .isEqualTo(expected.append(index).append(',').toString());
    }
    reopenStore();

    assertThat(store.get(Table.CHARTS, KEY)).asString(UTF_8).isEqualTo(expected.toString());
    try (var files = Files.list(directory.resolve("store"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".sst"))).hasSizeLessThan(60);
    }
  }

  /** A merge can hold one output file in memory. */
  @Test
  void mergeSplitsItsOutputIntoBoundedFiles() throws IOException {
    var random = new Random(1);
    byte[] value = new byte[1 << 20];
    random.nextBytes(value);
    for (int index = 1; index <= 11; index++) {
      var writes = new WriteSet();
      random.longs(8).forEach(key -> writes.put(Table.EVENTS, Keys.encode(key), value));
      store.commit(new Position(index, index), writes);
      store.flush();
    }
    store.runDueMerges();

    try (var files = Files.list(directory.resolve("store"))) {
      assertThat(files.mapToLong(file -> file.toFile().length()).max().orElseThrow())
          .isLessThan(70 << 20);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"RECORDS", "MEMBERS", "LEGACY_CHARTS"})
  void rowsStayVisibleWhileTheirFilterIsBuilt(Table table) {
    assertThat(store.get(table, KEY)).isNull();
    int rowCount = 10_000;
    var commits =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 1; index <= rowCount; index++) {
                var writes = new WriteSet();
                writes.append(table, Keys.encode(index), KEY);
                store.commit(new Position(index, index), writes);
                assertThat(store.get(table, Keys.encode(index))).isEqualTo(KEY);
                assertThat(store.get(table, Keys.encode(-index))).isNull();
              }
            },
            task -> Thread.ofPlatform().start(task));
    do {
      store.buildDueKeyFilters();
    } while (!commits.isDone());
    commits.join();

    for (int index = 1; index <= rowCount; index++) {
      assertThat(store.get(table, Keys.encode(index))).isEqualTo(KEY);
      assertThat(store.decodeValue(table, Keys.encode(index), ByteBuffer::remaining))
          .isEqualTo(KEY.length);
    }
    assertThat(store.decodeValue(table, KEY, ByteBuffer::remaining)).isZero();
  }

  @Test
  void reopensAtLastFlushWithMatchingState() {
    commitAppend(store, 1, "a");
    store.advancePosition(new Position(5, 50));
    store.flush();
    StoreState flushed = store.getState();
    commitAppend(store, 6, "b");
    assertThat(store.getFlushedIndex()).isEqualTo(5);

    reopenStore();

    assertThat(store.getState()).isEqualTo(flushed);
    assertThat(store.get(Table.CHARTS, KEY)).asString(UTF_8).isEqualTo("a");
  }

  @Test
  void automaticFlushOfChartsIncludesTheMatchingState() {
    String value = "x".repeat(1000);
    for (int index = 1; index <= 20_000; index++) {
      commitAppend(store, index, value);
    }

    reopenStore();

    long storedIndex = store.getState().position().index();
    assertThat(storedIndex).isPositive();
    assertThat(store.get(Table.CHARTS, KEY)).hasSize((int) storedIndex * value.length());
  }

  @Test
  void refusesToApplyAnIndexTwice() {
    commitAppend(store, 3, "a");
    assertThatIllegalArgumentException().isThrownBy(() -> commitAppend(store, 3, "a"));
  }

  @Test
  void digestDependsOnEveryEarlierWriteAndNotOnAdvances() {
    try (Store equal = engine.createStore(directory.resolve("equal"));
        Store different = engine.createStore(directory.resolve("different"))) {
      commitAppend(store, 1, "a");
      commitAppend(equal, 1, "a");
      commitAppend(different, 1, "x");
      equal.advancePosition(new Position(2, 2));
      List.of(store, equal, different).forEach(replica -> commitAppend(replica, 3, "b"));

      assertThat(store.getState()).isEqualTo(equal.getState()).isNotEqualTo(different.getState());
    }
  }

  @Test
  void checkpointIncludesUnflushedCommitsAndNoLaterOnes() {
    commitAppend(store, 1, "a");
    StoreState expected = store.getState();
    store.createCheckpoint(directory.resolve("checkpoint"));
    commitAppend(store, 2, "b");

    try (Store copy = engine.openStore(directory.resolve("checkpoint"))) {
      assertThat(copy.getState()).isEqualTo(expected);
      assertThat(copy.get(Table.CHARTS, KEY)).asString(UTF_8).isEqualTo("a");
    }
  }

  @Test
  void reportsDamagedBlockInsteadOfReturningFewerRows() throws IOException {
    var random = new Random(2);
    var writes = new WriteSet();
    for (int row = 0; row < 1000; row++) {
      byte[] value = new byte[200];
      random.nextBytes(value);
      writes.put(Table.EVENTS, Keys.encode(row), value);
    }
    store.commit(new Position(1, 1), writes);
    store.flush();
    store.close();
    Path table = findFile("\\d+\\.sst");
    byte[] content = Files.readAllBytes(table);
    content[content.length / 2] ^= 1;
    Files.write(table, content);
    reopenStore();

    assertFails(Reason.CORRUPT, () -> store.scan(Table.EVENTS, Keys.FIRST, Keys.LAST, 1000, false));
    assertThat(store.getFailure()).isNotNull();
    assertFails(Reason.CORRUPT, store::verifyChecksums);
  }

  @Test
  void reportsMissingFilesAsCorruption() throws IOException {
    commitAppend(store, 1, "a");
    store.flush();
    store.close();

    Files.delete(findFile("\\d+\\.sst"));
    assertFails(Reason.CORRUPT, this::reopenStore);
    Files.delete(findFile("MANIFEST-\\d+"));
    assertFails(Reason.CORRUPT, this::reopenStore);
    Files.delete(findFile("CURRENT"));
    assertFails(Reason.CORRUPT, this::reopenStore);
  }

  /** Release 0.4.0 reads versions 1 and 2, and compiles the rules before any other check. */
  @Test
  void writesAFormatVersionThatTheLastReleaseRefuses() {
    assertThat(ByteBuffer.wrap(StoreState.EMPTY.encode()).getInt()).isGreaterThan(2);
  }

  @Test
  void refusesLaterFormatVersion() {
    byte[] encoded = StoreState.EMPTY.encode();
    ByteBuffer.wrap(encoded).putInt(StoreState.FORMAT_VERSION + 1);
    assertFails(Reason.UNSUPPORTED_FORMAT, () -> StoreState.decode(encoded));
  }

  @Test
  void readerNeverSeesPartOfACommit() {
    int keyCount = 100;
    var writer =
        CompletableFuture.runAsync(() -> {
          for (int index = 1; index <= 2_000; index++) {
            var writes = new WriteSet();
            for (int key = 0; key < keyCount; key++) {
              writes.put(
                  Table.CHARTS, Keys.encode("key" + key), BigInteger.valueOf(index).toByteArray());
            }
            store.commit(new Position(index, index), writes);
          }
        });
    do {
      int firstValue = readInteger("key0");
      assertThat(readInteger("key" + (keyCount - 1))).isGreaterThanOrEqualTo(firstValue);
    } while (!writer.isDone());
    writer.join();
  }

  @Test
  void readerSeesEachAppendOnceWhileTheRingDrains() {
    int keyCount = 50;
    var writer =
        CompletableFuture.runAsync(() -> {
          for (int index = 1; index <= 30_000; index++) {
            var writes = new WriteSet();
            writes.append(Table.CHARTS, Keys.encode(index % keyCount), Keys.encode(index));
            store.commit(new Position(index, index), writes);
          }
        });
    var random = new Random(3);
    do {
      long committedCount = store.getState().position().index() / keyCount;
      byte[] key = Keys.encode(0);
      byte[] value =
          random.nextBoolean()
              ? store.get(Table.CHARTS, key)
              : store.scan(Table.CHARTS, key, Keys.getSuccessor(key), 1, false).stream()
                  .map(Row::value)
                  .findAny()
                  .orElse(null);
      var appended = ByteBuffer.wrap(value == null ? new byte[0] : value).asLongBuffer();
      assertThat((long) appended.limit()).isGreaterThanOrEqualTo(committedCount);
      for (int index = 0; index < appended.limit(); index++) {
        assertThat((int) appended.get(index)).isEqualTo((index + 1) * keyCount);
      }
    } while (!writer.isDone());
    writer.join();
  }

  private static byte[] createKey(Random random) {
    return Keys.encode("m" + random.nextInt(3), random.nextInt(20) - 10);
  }

  @Test
  void refusesCallsAfterClose() {
    store.close();
    assertFails(Reason.CLOSED, () -> store.get(Table.CHARTS, KEY));
    assertFails(Reason.CLOSED, () -> commitAppend(store, 1, "a"));
  }

  private int readInteger(String key) {
    byte[] value = store.get(Table.CHARTS, Keys.encode(key));
    return value == null ? 0 : new BigInteger(value).intValueExact();
  }

  private void reopenStore() {
    store.close();
    store = engine.openStore(directory.resolve("store"));
  }

  private Path findFile(String regex) throws IOException {
    try (var files = Files.list(directory.resolve("store"))) {
      return files
          .filter(file -> file.getFileName().toString().matches(regex))
          .findFirst()
          .orElseThrow();
    }
  }

  private static void commitAppend(Store target, long index, String value) {
    var writes = new WriteSet();
    writes.append(Table.CHARTS, KEY, value.getBytes(UTF_8));
    target.commit(new Position(index, index), writes);
  }

  private static void assertFails(Reason expected, ThrowingCallable call) {
    assertThatExceptionOfType(StoreException.class)
        .isThrownBy(call)
        .extracting(StoreException::getReason)
        .isEqualTo(expected);
  }

  @Test
  void openByAnotherProgramMarksTheStoreUntilItIsVerified() throws Exception {
    commitAndReopen(1);
    store.close();
    Path path = directory.resolve("store");
    openWithRocksDb(path).close();

    engine.openStore(path).close();
    store = engine.openStore(path);
    assertThat(store.isEdited()).isTrue();

    store.markVerified();
    commitAndReopen(2);
    assertThat(store.isEdited()).isFalse();
  }

  @Test
  void onlyTableFilesThatAnotherProgramRemovedCountAsLost() throws Exception {
    Path path = directory.resolve("store");
    commitAndReopen(1);
    commitAndReopen(2);
    store.compact();
    byte[] recordAtCrash = Files.readAllBytes(path.resolve(Store.TABLE_RECORD_NAME));
    store.close();
    Files.write(path.resolve(Store.TABLE_RECORD_NAME), recordAtCrash);
    openWithRocksDb(path).close();
    store = engine.openStore(path);
    assertThat(store.hasLostTableFiles()).isFalse();
    store.close();

    try (RocksDB database = openWithRocksDb(path)) {
      database.deleteFilesInRanges(
          database.getDefaultColumnFamily(), List.of(new byte[] {0}, new byte[] {-1}), true);
    }
    engine.openStore(path).close();
    store = engine.openStore(path);
    assertThat(store.hasLostTableFiles()).isTrue();

    store.markVerified();
    commitAndReopen(3);
    assertThat(store.hasLostTableFiles()).isFalse();
  }

  @Test
  void tableFileThatAnotherProgramIngestedIsFound() throws Exception {
    commitAndReopen(1);
    store.close();
    String file = directory.resolve("ingested.sst").toString();
    try (RocksDB database = openWithRocksDb(directory.resolve("store"));
        var environment = new EnvOptions();
        var options = new Options();
        var ingestion = new IngestExternalFileOptions();
        var writer = new SstFileWriter(environment, options)) {
      writer.open(file);
      writer.put(new byte[] {-1}, KEY);
      writer.finish();
      database.ingestExternalFile(List.of(file), ingestion);
    }

    store = engine.openStore(directory.resolve("store"));

    assertThat(store.hasLostTableFiles()).isTrue();
  }

  private static RocksDB openWithRocksDb(Path path) throws RocksDBException {
    var descriptors = new ArrayList<ColumnFamilyDescriptor>();
    try (var configOptions = new ConfigOptions();
        var options = new DBOptions()) {
      OptionsUtil.loadLatestOptions(configOptions, path.toString(), options, descriptors);
      return RocksDB.open(options, path.toString(), descriptors, new ArrayList<>());
    }
  }
}
