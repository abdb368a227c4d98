package com.cireda.ledger.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupReplayTest {
  /** Each entry counts as 2 KiB, so these span more than a partition's queue of 64 MiB. */
  private static final long LAST_INDEX = 40_000;

  /** Above the time after which a serving replica with a full queue stops. */
  private static final Duration IMPORT_DELAY = Duration.ofSeconds(3);

  @TempDir Path root;
  private final AtomicLong nanoClock = new AtomicLong();

  @Test
  void waitsForASlowImportAtTheHeadOfAFullQueue() throws Exception {
    replayLog(1, LAST_INDEX, () -> Uninterruptibles.sleepUninterruptibly(IMPORT_DELAY));
  }

  /** The longer log fills the queue, which is polled every second. */
  @ParameterizedTest
  @CsvSource({"10, 250", "40000, 1200"})
  void aReplayThatAdvancesHasNoTimeLimit(long lastIndex, long delayMillis) throws Exception {
    replayLog(
        4,
        lastIndex,
        () -> {
          nanoClock.addAndGet(TimeUnit.SECONDS.toNanos(50));
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
        });

    assertThat(nanoClock).hasValue(TimeUnit.SECONDS.toNanos(200));
  }

  @ParameterizedTest
  @ValueSource(longs = {10, LAST_INDEX})
  void anImportThatIsNeverAnsweredFailsTheReplay(long lastIndex) {
    assertThatThrownBy(() ->
            replayLog(
                1,
                lastIndex,
                () -> {
                  nanoClock.addAndGet(TimeUnit.SECONDS.toNanos(10));
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                  throw new LedgerException(LedgerException.Code.UNAVAILABLE, "no replica");
                }))
        .hasMessageContaining("could not be replayed");
  }

  private void replayLog(int importCount, long lastIndex, Runnable beforeImport) throws Exception {
    try (var engine = new StorageEngine(64 << 20, 64, () -> {}, root);
        ExecutorService applyThread = Executors.newSingleThreadExecutor()) {
      var directory = new StoreDirectory(root, engine);
      directory.openOrCreate(Replica.CATALOG_ID).close();
      directory.openOrCreate(0).close();
      var context =
          new ApplyContext(
              1,
              RuleBundles::compile,
              applyThread,
              applyThread,
              SyncRowSink.NONE,
              (_, reads) -> {
                beforeImport.run();
                return Collections.nCopies(reads.size(), List.of());
              });

      BackupReplay.replayThrough(
          lastIndex, directory, createLog(importCount, lastIndex), context, nanoClock::get);

      try (Store store = directory.openStore(0)) {
        assertThat(store.getState().commitIndex()).isEqualTo(lastIndex);
      }
    }
  }

  private static ReplicatedLog createLog(int importCount, long lastIndex) {
    List<CommittedEntry> entries =
        LongStream.rangeClosed(1, lastIndex)
            .mapToObj(index -> createEntry(index, importCount, lastIndex))
            .toList();
    LogTail tail =
        Reflection.newProxy(
            LogTail.class, (_, method, _) -> method.getName().equals("poll") ? entries : null);
    return Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> tail);
  }

  private static CommittedEntry createEntry(long index, int importCount, long lastIndex) {
    Slice.Builder slice = Slice.newBuilder();
    if (index <= importCount) {
      slice.addMemberUpdates(
          MemberUpdate.newBuilder()
              .setMember(Member.newBuilder().setMemberId("m" + index))
              .addImports(MemberUpdate.Import.newBuilder().setHolder("source")));
    } else if (index == lastIndex) {
      slice.setAudit(AuditRecord.newBuilder().setActor("a"));
    } else {
      return new CommittedEntry(index, index, true, List.of(), null, null);
    }
    var encoded = new com.cireda.ledger.log.Slice(0, ByteBuffer.wrap(slice.build().toByteArray()));
    return new CommittedEntry(index, index, true, List.of(encoded), null, null);
  }
}
