package com.cireda.ledger.server.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.server.transport.wire.EntryControl;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two partitions that share one apply thread. */
class ReplicaTest {
  private static final Slice AUDIT =
      Slice.newBuilder().setAudit(AuditRecord.newBuilder().setActor("a")).build();

  private final ExecutorService applyThread = Executors.newSingleThreadExecutor();
  private final CompletableFuture<List<Row>> importedRows = new CompletableFuture<>();
  private StorageEngine engine;
  private CatalogReplica catalog;
  private PartitionReplica first;
  private PartitionReplica second;
  private SliceRouter router;

  @BeforeEach
  void openReplicas(@TempDir Path root) throws IOException {
    engine = new StorageEngine(64 << 20, 64, () -> {}, root);
    var directory = new StoreDirectory(root, engine);
    var context =
        new ApplyContext(
            2,
            RuleBundles::compile,
            applyThread,
            applyThread,
            SyncRowSink.NONE,
            (_, reads) -> Collections.nCopies(reads.size(), importedRows.join()));
    catalog = new CatalogReplica(directory.openOrCreate(-1), 2, RuleBundles::compile);
    first = new PartitionReplica(0, directory.openOrCreate(0), catalog.getCatalog(), context, 2);
    second = new PartitionReplica(1, directory.openOrCreate(1), catalog.getCatalog(), context, 2);
    router = SliceRouter.createFor(2, List.of(first, second));
  }

  @AfterEach
  void closeReplicas() {
    List.of(first, second, catalog).forEach(Replica::close);
    applyThread.close();
    engine.close();
  }

  @Test
  void partitionThatWaitsForAnImportHoldsNoThreadAndHasReachedThePrecedingIndex() throws Exception {
    var update =
        MemberUpdate.newBuilder()
            .setMember(Member.newBuilder().setMemberId("m"))
            .addImports(MemberUpdate.Import.newBuilder().setHolder("source"));
    dispatchEntry(1, 1, AUDIT.toByteArray());
    dispatchEntry(2, 0, Slice.newBuilder().addMemberUpdates(update).build().toByteArray());
    dispatchEntry(3, 1, AUDIT.toByteArray());

    assertThat(awaitIndex(second, 3)).isTrue();
    assertThat(awaitIndex(first, 1)).isTrue();
    assertThat(PartitionReplica.awaitAll(List.of(first), 2, System.nanoTime())).isFalse();
    assertThat(first.getProgress().index()).isLessThan(2);

    importedRows.complete(List.of());
    assertThat(awaitIndex(first, 3)).isTrue();
    assertThat(first.getStore().get(Table.PROFILES, Keys.encode("m"))).isNotNull();
    assertThat(first.getProgress().index()).isEqualTo(3);
  }

  @Test
  void replicaThatCannotApplyAnEntryStopsWithoutSkippingIt() throws Exception {
    dispatchEntry(1, 0, AUDIT.toByteArray());
    dispatchEntry(2, 0, new byte[] {(byte) 0xff});
    dispatchEntry(3, 0, AUDIT.toByteArray());

    assertThat(awaitIndex(first, 3)).isFalse();
    assertThat(first.getFailure()).isNotNull();
    first.saveProgress();
    assertThat(first.getStore().getState().position().index()).isEqualTo(1);
    assertThat(awaitIndex(second, 3)).isTrue();
  }

  @Test
  void entryOfALaterEngineVersionHaltsTheNodeBeforeItIsApplied() {
    var control = EntryControl.newBuilder().setEngineVersion(EngineFeature.LATEST_VERSION + 1);
    var entry =
        new CommittedEntry(
            1, 1, true, List.of(), null, ByteBuffer.wrap(control.build().toByteArray()));

    Fault fault =
        Fault.of(
            catchThrowable(() -> catalog.applyEntry(entry, EntryControls.decode(entry))), null);

    assertThat(fault.recoveryAction()).isEqualTo(Fault.RecoveryAction.HALT);
    assertThat(fault.description()).contains("upgrade this node");
    assertThat(catalog.getProgress().index()).isZero();
  }

  @Test
  void catalogOfALaterEngineVersionHaltsTheNodeWhenItIsOpened() {
    var writes = new WriteSet();
    writes.put(
        Table.ENGINE_VERSIONS, Keys.encode(1), Keys.encode(EngineFeature.LATEST_VERSION + 1L));
    writes.put(Table.RULE_BUNDLES, Keys.encode(1), "laterSyntax: true".getBytes(UTF_8));
    Store store = catalog.getStore();
    store.commit(new Position(1, 1), writes);

    Fault fault =
        Fault.of(catchThrowable(() -> new CatalogReplica(store, 2, RuleBundles::compile)), null);

    assertThat(fault.recoveryAction()).isEqualTo(Fault.RecoveryAction.HALT);
    assertThat(fault.description()).contains("upgrade this node");
  }

  private void dispatchEntry(long index, int partition, byte[] data) throws Exception {
    var slice = new com.cireda.ledger.log.Slice(partition, ByteBuffer.wrap(data));
    var entry = new CommittedEntry(index, 1000 * index, true, List.of(slice), null, null);
    catalog.applyEntry(entry, EntryControl.getDefaultInstance());
    router.addEntry(entry, EntryControl.getDefaultInstance(), "");
    router.routeRound();
  }

  private static boolean awaitIndex(PartitionReplica replica, long index)
      throws InterruptedException {
    return PartitionReplica.awaitAll(
        List.of(replica), index, System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
  }
}
