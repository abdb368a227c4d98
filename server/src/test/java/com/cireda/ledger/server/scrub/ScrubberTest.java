package com.cireda.ledger.server.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.transport.wire.ScrubReply;
import com.cireda.ledger.server.transport.wire.ScrubRequest;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import com.cireda.ledger.testing.Polling;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubberTest {
  private static final int NODE_COUNT = 3;
  private static final long ENTRY_INTERVAL_MICROS = 100_000;
  private static final long RANGE_BYTES = 256 << 10;

  private final List<Store> stores = new ArrayList<>();
  private final List<Scrubber> scrubbers = new ArrayList<>();
  private final SequencedSet<ByteString> requestedStarts = new LinkedHashSet<>();
  private StorageEngine engine;
  private int runningNodeCount = NODE_COUNT;

  @BeforeEach
  void createReplicas(@TempDir Path directory) throws IOException {
    engine = new StorageEngine(64 << 20, 64, () -> {}, directory);
    for (int node = 0; node < NODE_COUNT; node++) {
      stores.add(engine.createStore(directory.resolve("n" + node)));
    }
    startScrubbers();
  }

  private void startScrubbers() {
    scrubbers.clear();
    requestedStarts.clear();
    for (int node = 0; node < NODE_COUNT; node++) {
      Store store = stores.get(node);
      var peers =
          new ArrayList<>(
              IntStream.range(0, NODE_COUNT)
                  .mapToObj(id -> new NodeAddress("" + id, "z", "h", 1, 2, 3))
                  .toList());
      peers.remove(node);
      scrubbers.add(
          new Scrubber(
              () ->
                  List.of(
                      new ScrubTarget(0, store, store.getState().position().systemTime(), peers)),
              this::sendRequest,
              RANGE_BYTES,
              /* storedBytesPerThread= */ 1));
    }
  }

  private CompletableFuture<ScrubReply> sendRequest(NodeAddress peer, ScrubRequest request) {
    requestedStarts.add(request.getStart());
    int node = Integer.parseInt(peer.id());
    return node < runningNodeCount
        ? CompletableFuture.completedFuture(scrubbers.get(node).handleRequest(request))
        : CompletableFuture.failedFuture(new IOException("the node is stopped"));
  }

  @AfterEach
  void closeStores() {
    stores.forEach(Store::close);
    engine.close();
  }

  @Test
  void equalReplicasAgreeAtDifferentPositionsAndWithDifferentFiles() {
    stores.forEach(store -> commitLargeRow(store, 0));
    commitNextEntry(stores.get(1));
    commitNextEntry(stores.get(1));
    stores.get(1).compact();

    assertThat(scrubUntilCompared()).containsOnly(Finding.NO_DIFFERENCE);
  }

  @Test
  void onlyTheReplicaWithAnotherLastByteIsOutvoted() {
    IntStream.range(0, NODE_COUNT).forEach(node -> commitLargeRow(stores.get(node), node % 2));

    assertThat(scrubUntilCompared())
        .containsExactly(Finding.NO_DIFFERENCE, Finding.OUTVOTED, Finding.NO_DIFFERENCE);
  }

  @Test
  void twoDifferingReplicasAreUndecidedUntilTheThirdReturns() {
    IntStream.range(0, NODE_COUNT).forEach(node -> commitLargeRow(stores.get(node), node % 2));
    runningNodeCount = 2;
    assertThat(scrubUntilCompared()).containsExactly(Finding.UNDECIDED, Finding.UNDECIDED);

    runningNodeCount = NODE_COUNT;

    assertThat(scrubUntil(findings -> !findings.contains(Finding.UNDECIDED)))
        .containsExactly(Finding.NO_DIFFERENCE, Finding.OUTVOTED, Finding.NO_DIFFERENCE);
  }

  @Test
  void aRestartedScrubResumesAtItsRangeAndThenComparesTheEarlierOnes() {
    stores.forEach(store -> commitLargeRow(store, 0));
    scrubUntil(_ ->
        requestedStarts.size() == 2
            && stores.stream()
                .allMatch(store -> Files.exists(store.getDirectory().resolve("scrub-position"))));
    ByteString secondStart = requestedStarts.getLast();
    for (int node = 0; node < NODE_COUNT; node++) {
      var writes = new WriteSet();
      writes.put(Table.PENDING, Keys.encode("in-first-range"), Keys.encode(node % 2));
      commitWrites(stores.get(node), writes);
    }

    startScrubbers();

    assertThat(scrubUntilCompared())
        .containsExactly(Finding.NO_DIFFERENCE, Finding.OUTVOTED, Finding.NO_DIFFERENCE);
    assertThat(requestedStarts).containsExactly(secondStart, ByteString.EMPTY);
  }

  private List<Finding> scrubUntilCompared() {
    return scrubUntil(_ ->
        scrubbers.stream()
            .limit(runningNodeCount)
            .allMatch(scrubber -> scrubber.countUnscrubbedStores() == 0));
  }

  private List<Finding> scrubUntil(Predicate<List<Finding>> condition) {
    Supplier<List<Finding>> step =
        () -> {
          scrubbers.subList(0, runningNodeCount).forEach(Scrubber::runStep);
          stores.forEach(ScrubberTest::commitNextEntry);
          return IntStream.range(0, runningNodeCount)
              .mapToObj(node -> scrubbers.get(node).getFinding(stores.get(node)))
              .toList();
        };
    return new Polling(Duration.ofMillis(5), Duration.ofMinutes(1))
        .waitForValue("the replicas are compared", step, condition);
  }

  /** Commits two values that are each larger than one chunk of a scan. */
  private static void commitLargeRow(Store store, int lastByte) {
    byte[] value = new byte[1 << 20];
    value[value.length - 1] = (byte) lastByte;
    var writes = new WriteSet();
    writes.put(Table.CHARTS, Keys.encode("large-1"), new byte[1 << 19]);
    writes.put(Table.CHARTS, Keys.encode("large-2"), value);
    commitWrites(store, writes);
  }

  private static void commitNextEntry(Store store) {
    long index = store.getState().position().index();
    var writes = new WriteSet();
    writes.append(Table.CHARTS, Keys.encode("appended"), Keys.encode(index));
    writes.put(Table.PENDING, Keys.encode(index), Keys.encode(index));
    writes.delete(Table.PENDING, Keys.encode(index - 1));
    commitWrites(store, writes);
  }

  private static void commitWrites(Store store, WriteSet writes) {
    long index = store.getState().position().index() + 1;
    store.commit(new Position(index, index * ENTRY_INTERVAL_MICROS), writes);
  }
}
