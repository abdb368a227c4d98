package com.cireda.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.MemberCache.Entry;
import com.cireda.ledger.engine.storage.MemberCache.Kind;
import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheStoreTest {
  private static final int MAX_BYTES = 1 << 20;
  private static final Polling POLLING = new Polling(Duration.ofMillis(1), Duration.ofMinutes(1));

  private final List<Exception> failures = new CopyOnWriteArrayList<>();

  @TempDir Path directory;
  private StorageEngine engine;
  private Store store;
  private CacheStore cacheStore;
  private MemberCache cache;

  @BeforeEach
  void createStores() throws IOException {
    engine = new StorageEngine(64 << 20, Integer.MAX_VALUE, () -> {}, directory);
    engine.createStore(directory.resolve("store")).close();
    openStores("store", MAX_BYTES);
  }

  @AfterEach
  void closeEngine() {
    closeStores();
    engine.close();
  }

  @Test
  void entrySurvivesARestartAndIsKeptPerKindAndTime() {
    flushAt(10);
    putText("m", 10, "state");
    restart();
    assertThat(findText("m")).isEqualTo("state");
    assertThat(cache.findEntry(Kind.RULE_INPUT, "m", 9)).isNull();
    assertThat(cache.findEntry(Kind.CHART, "m", 10)).isNull();
    assertThat(failures).isEmpty();
  }

  @Test
  void entryPastTheReopenedPositionNeverReturns() {
    flushAt(10);
    putText("kept", 10, "flushed");
    putText("lost", 11, "from an entry that the log may have lost");
    restart();
    flushAt(20);
    assertThat(findText("lost")).isNull();
    restart();
    assertThat(findText("lost")).isNull();
    assertThat(findText("kept")).isEqualTo("flushed");
  }

  @Test
  void copiedStoreStartsWithoutEntries() {
    flushAt(10);
    putText("m", 10, "state");
    store.createCheckpoint(directory.resolve("copy"));
    closeStores();
    openStores("copy", MAX_BYTES);
    assertThat(findText("m")).isNull();
  }

  @Test
  void runWithoutACacheEndsTheSessions() {
    putText("m", 10, "from an entry that the log may have lost");
    closeStores();
    store = engine.openStore(directory.resolve("store"));
    assertThat(CacheStore.discardCache(store).isEnabled()).isFalse();
    flushAt(20);
    restart();
    assertThat(findText("m")).isNull();
  }

  @Test
  void damagedSessionListInvalidatesTheEntries() throws IOException {
    flushAt(10);
    putText("m", 11, "state");
    restart();
    flushAt(20);
    Path file = store.getDirectory().resolve(CacheSessions.FILE_NAME);
    byte[] content = Files.readAllBytes(file);
    content[Long.BYTES] = 1; // Raises the first session's last valid time.
    Files.write(file, content);
    restart();
    assertThat(findText("m")).isNull();
  }

  @Test
  void oldestEntriesAreEvictedPastTheSizeLimit() {
    putRandomValues(4 * MAX_BYTES);
    POLLING.waitUntil("files are evicted", () -> cacheStore.getStoredBytes() <= MAX_BYTES);
    assertThat(cacheStore.getStoredBytes()).isGreaterThan(MAX_BYTES / 2);
    assertThat(findText("m0")).isNull();
    assertThat(failures).isEmpty();
  }

  @Test
  void damagedTableFileIsAMissAndThenReplaced() throws IOException {
    flushAt(10);
    putRandomValues(MAX_BYTES / 2);
    closeStores();
    for (Path file : DurableFiles.listFiles(directory.resolve("cache"))) {
      if (file.toString().endsWith(".sst")) {
        byte[] content = Files.readAllBytes(file);
        content[100] ^= 1;
        Files.write(file, content);
      }
    }
    openStores("store", MAX_BYTES);
    assertThat(findText("m0")).isNull();
    assertThat(failures).hasSize(1);
    assertRecovers();
  }

  @Test
  void databaseThatCannotOpenIsReplaced() throws IOException {
    closeStores();
    Files.writeString(directory.resolve("cache/CURRENT"), "damaged");
    openStores("store", MAX_BYTES);
    putText("m", 1, "dropped");
    assertThat(findText("m")).isNull();
    assertThat(failures).hasSize(1);
    assertRecovers();
  }

  @Test
  void lackOfDiskSpaceDeletesTheFiles() {
    putText("m", 1, "state");
    cacheStore.maintainDatabase(false);
    assertThat(directory.resolve("cache")).doesNotExist();
    assertThat(findText("m")).isNull();
    assertRecovers();
  }

  @Test
  void sizeOfZeroKeepsNothing() {
    closeStores();
    openStores("store", 0);
    assertThat(cache.isEnabled()).isFalse();
    assertThat(directory.resolve("cache")).doesNotExist();
  }

  private void assertRecovers() {
    assertThat(cache.isEnabled()).isFalse();
    cacheStore.maintainDatabase(true);
    putText("m", 1, "new");
    assertThat(findText("m")).isEqualTo("new");
  }

  private void putRandomValues(int totalBytes) {
    var random = new Random(1);
    for (int index = 0; index < totalBytes >> 13; index++) {
      String memberId = "m" + index;
      var entry = new Entry(1, new byte[1 << 13]);
      random.nextBytes(entry.value());
      POLLING.waitUntil(
          "the write is accepted",
          () -> {
            cache.putEntry(Kind.RULE_INPUT, memberId, entry);
            return findText(memberId) != null;
          });
    }
  }

  private void putText(String memberId, long systemTime, String text) {
    cache.putEntry(Kind.RULE_INPUT, memberId, new Entry(systemTime, text.getBytes(UTF_8)));
  }

  private @Nullable String findText(String memberId) {
    Entry entry = cache.findEntry(Kind.RULE_INPUT, memberId, Long.MAX_VALUE);
    return entry == null ? null : new String(entry.value(), UTF_8);
  }

  private void flushAt(long systemTime) {
    store.advancePosition(new Position(systemTime, systemTime));
    store.flush();
  }

  private void restart() {
    closeStores();
    openStores("store", MAX_BYTES);
  }

  private void openStores(String storeName, long maxBytes) {
    store = engine.openStore(directory.resolve(storeName));
    cacheStore = new CacheStore(directory.resolve("cache"), maxBytes, 1 << 20, failures::add);
    cache = cacheStore.openCache(store);
  }

  private void closeStores() {
    cacheStore.close();
    store.close();
  }
}
