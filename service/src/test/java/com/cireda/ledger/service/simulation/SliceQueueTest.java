package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.apply.ReplicaHost;
import com.cireda.ledger.engine.apply.SliceOutline;
import com.cireda.ledger.engine.apply.SliceQueue;
import com.cireda.ledger.engine.apply.SliceTask;
import com.cireda.ledger.engine.catalog.CacheSizes;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.SnapshotThresholds;
import com.cireda.ledger.engine.partition.Partition;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.reflect.Reflection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceQueueTest {
  private final List<Object> answeredTasks = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"other, 1", "updated, 0", "separated, 0"})
  void onlySyncsOfItsMembersWaitForAnIdentityChange(String memberId, int expectedCount) {
    var store = new InMemoryStore();
    var partition = new Partition(0, 1 << 20, SnapshotThresholds.DEFAULT, MemberCache.NONE, store);
    Catalog catalog = createCatalog();
    var queue = new SliceQueue(partition, catalog, createHostWithoutWorkers());
    var change = Slice.newBuilder();
    change.addMemberUpdatesBuilder().getMemberBuilder().setMemberId("updated");
    change.addSeparationsBuilder().setMemberId("separated");
    var sync = Slice.newBuilder().setDeviceId("tablet");
    sync.addMemberSyncsBuilder().setMemberId(memberId);

    // Caches the member's head.
    var _ = partition.applySlice(catalog, 1, sync.build(), List.of(), store);
    store.commit();

    queue.addSlice(createTask(2, change));
    queue.addSlice(createTask(3, sync));

    assertThat(answeredTasks).hasSize(expectedCount);
  }

  @Test
  @KnownIssue(value = "K49", failure = "the answers with an uncached member")
  void noOtherMembersSyncWaitsForARunningIdentityChange() {
    assertThat(countAnswersDuringChange(/* isCached= */ true)).isEqualTo(1);
    assertThat(countAnswersDuringChange(/* isCached= */ false))
        .as("the answers with an uncached member")
        .isEqualTo(1);
  }

  /** A sync arrives just after a worker has begun the change. Any further worker runs at once. */
  private int countAnswersDuringChange(boolean isCached) {
    var store = new InMemoryStore();
    var partition = new Partition(0, 1 << 20, SnapshotThresholds.DEFAULT, MemberCache.NONE, store);
    Catalog catalog = createCatalog();
    var change = Slice.newBuilder();
    change.addMemberUpdatesBuilder().getMemberBuilder().setMemberId("updated");
    var sync = Slice.newBuilder().setDeviceId("tablet");
    sync.addMemberSyncsBuilder().setMemberId("other");
    if (isCached) {
      var _ = partition.applySlice(catalog, 1, sync.build(), List.of(), store);
      store.commit();
    }
    var interruptions = new ArrayDeque<Runnable>();
    ReplicaHost host = createHostWithoutWorkers();
    var queue =
        new SliceQueue(
            partition,
            catalog,
            Reflection.newProxy(
                ReplicaHost.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("runOnWorker")) {
                    ((Runnable) arguments[1]).run();
                  } else if (method.getName().equals("beginTransaction")
                      && !interruptions.isEmpty()) {
                    interruptions.remove().run();
                  }
                  return method.invoke(host, arguments);
                }));
    var answerCount = new AtomicInteger(-1);
    interruptions.add(() -> {
      queue.addSlice(createTask(3, sync));
      answerCount.set(answeredTasks.size());
    });
    answeredTasks.clear();

    queue.addSlice(createTask(2, change));

    assertThat(answeredTasks).as("the answers after the change").hasSize(1);
    return answerCount.get();
  }

  private static Catalog createCatalog() {
    return new Catalog(
        new InMemoryStore(), new Position(0, 0), 1, RuleBundles::compile, new CacheSizes(1L << 30));
  }

  private static SliceTask createTask(long index, Slice.Builder slice) {
    var outline = new SliceOutline(slice.build().toByteString().asReadOnlyByteBuffer());
    return new SliceTask(new Position(index, index), outline, 0, 0, "n1");
  }

  private ReplicaHost createHostWithoutWorkers() {
    return Reflection.newProxy(
        ReplicaHost.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "beginTransaction" ->
                  Reflection.newProxy(ReplicaHost.Transaction.class, (_, _, _) -> null);
              case "publishSyncRows" -> answeredTasks.add(arguments[0]);
              case "reportFailure" -> throw new AssertionError(arguments[0]);
              default -> null;
            });
  }
}
