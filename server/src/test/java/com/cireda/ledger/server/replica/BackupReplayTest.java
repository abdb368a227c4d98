package com.cireda.ledger.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.model.AuditRecord;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.rules.RuleBundles;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.ReplicatedLog;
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
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupReplayTest {
  /** Each entry counts as 2 KiB, so these span more than a partition's queue of 64 MiB. */
  private static final long LAST_INDEX = 40_000;

  /** Above the time after which a serving replica with a full queue stops. */
  private static final Duration IMPORT_DELAY = Duration.ofSeconds(3);

  @Test
  void waitsForASlowImportAtTheHeadOfAFullQueue(@TempDir Path root) throws Exception {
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
                Uninterruptibles.sleepUninterruptibly(IMPORT_DELAY);
                return Collections.nCopies(reads.size(), List.of());
              });

      BackupReplay.replayThrough(LAST_INDEX, directory, createLog(), context);

      try (Store store = directory.openStore(0)) {
        assertThat(store.getState().commitIndex()).isEqualTo(LAST_INDEX);
      }
    }
  }

  private static ReplicatedLog createLog() {
    List<CommittedEntry> entries =
        LongStream.rangeClosed(1, LAST_INDEX).mapToObj(BackupReplayTest::createEntry).toList();
    LogTail tail =
        Reflection.newProxy(
            LogTail.class, (_, method, _) -> method.getName().equals("poll") ? entries : null);
    return Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> tail);
  }

  private static CommittedEntry createEntry(long index) {
    Slice.Builder slice = Slice.newBuilder();
    if (index == 1) {
      slice.addMemberUpdates(
          MemberUpdate.newBuilder()
              .setMember(Member.newBuilder().setMemberId("m"))
              .addImports(MemberUpdate.Import.newBuilder().setHolder("source")));
    } else if (index == LAST_INDEX) {
      slice.setAudit(AuditRecord.newBuilder().setActor("a"));
    } else {
      return new CommittedEntry(index, index, true, List.of(), null, null);
    }
    var encoded = new com.cireda.ledger.log.Slice(0, ByteBuffer.wrap(slice.build().toByteArray()));
    return new CommittedEntry(index, index, true, List.of(encoded), null, null);
  }
}
