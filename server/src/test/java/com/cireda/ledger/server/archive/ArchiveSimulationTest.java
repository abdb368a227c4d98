package com.cireda.ledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import com.cireda.ledger.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Darchive.seed} and {@code -Darchive.seedCount} run other sequences of faults. */
class ArchiveSimulationTest {
  private static final int STEP_COUNT = 300;
  private static final long FIRST_SEED = Long.getLong("archive.seed", 1);

  private static StorageEngine engine;
  private static ArchiveSimulation.Fixture fixture;

  @BeforeAll
  static void createFixture(@TempDir Path directory) throws Exception {
    engine = new StorageEngine(64 << 20, 1, () -> {}, directory.resolve("lib"));
    try (Store store = engine.createStore(directory.resolve("store"))) {
      var writes = new WriteSet();
      writes.put(Table.EVENTS, new byte[1], new byte[100]);
      store.commit(new Position(1, 1), writes);
      store.createCheckpoint(directory.resolve("checkpoint"));
    }
    var contentsByName = new TreeMap<String, byte[]>();
    for (Path file : StoreDirectory.listFiles(directory.resolve("checkpoint"))) {
      if (Files.size(file) > 0) {
        contentsByName.put(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
    fixture =
        new ArchiveSimulation.Fixture(
            ArchiveKeys.readKey(
                Files.writeString(directory.resolve("key"), ArchiveKeys.generateKey())),
            new StoreDirectory(directory.resolve("stores"), engine),
            contentsByName);
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + Long.getLong("archive.seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void anArchiveRestoresWhatItsStatusClaims(long seed) throws Exception {
    var _ = new ArchiveSimulation(seed, fixture, new MemoryObjectStore()).runSteps(STEP_COUNT);
  }

  @Test
  void aCheckpointWaitsForSpaceAboveTheDiskReserve() throws Exception {
    var simulation = new ArchiveSimulation(0, fixture, new MemoryObjectStore());
    simulation.setCopyGuard(_ -> {
      throw new IOException("disk space");
    });
    assertThatThrownBy(simulation::recoverArchive).hasMessageContaining("disk space");

    simulation.setCopyGuard(_ -> {});

    simulation.recoverArchive();
  }

  @Test
  void aHandoverBetweenWritersIsNoWarning() throws Exception {
    var simulation = new ArchiveSimulation(0, fixture, new MemoryObjectStore());
    simulation.recoverArchive();

    assertThat(simulation.overlapWriters()).isEmpty();

    simulation.recoverArchive();
  }

  @Test
  void aNodeWithoutDiskSpaceWritesOnlyIfNoOtherCan() {
    var report = NodeReport.newBuilder().setArchiveState(NodeReport.ArchiveState.CURRENT);
    NodeReport healthy = report.setNodeId("healthy").build();
    NodeReport full = report.setNodeId("full").setLacksStorage(true).build();

    assertThat(WriterSelection.selectWriter(List.of(healthy, full), true)).contains("healthy");
    assertThat(WriterSelection.selectWriter(List.of(full), true)).contains("full");
  }

  @Test
  void anUncheckedCheckpointOfAnEarlierReleaseIsFollowedAtOnce() throws Exception {
    var volume = new MemoryObjectStore();
    var simulation = new ArchiveSimulation(0, fixture, volume);
    var archive = new Archive(fixture.key(), volume);
    simulation.recoverArchive();
    ArchiveHead.Builder head = archive.readHead().toBuilder();
    head.getCheckpointsBuilder(0).clearIsVerified();
    archive.writeHead(head.build());

    simulation.restartNodes();
    simulation.recoverArchive();

    assertThat(archive.readHead().getCheckpointsCount()).isEqualTo(2);
  }

  @Test
  void aDirectoryRestoresWhatItsStatusClaims(@TempDir Path directory) throws Exception {
    runSeeds(directory.toString());
  }

  @Test
  @Tag("slow")
  void aBucketRestoresWhatItsStatusClaims(@TempDir Path directory) throws Exception {
    try (var server = new S3Server(directory)) {
      runSeeds(server.createBucket());
    }
  }

  /** Gives each seed its own prefix or subdirectory of {@code url}. */
  private static void runSeeds(String url) throws Exception {
    int claimCount = 0;
    for (long seed : listSeeds().filter(seed -> (seed - FIRST_SEED) % 30 == 0).toArray()) {
      String seedUrl = url.replaceFirst("\\?|$", "/" + seed + "$0");
      if (seedUrl.startsWith("/")) {
        Files.createDirectory(Path.of(seedUrl));
      }
      try (ObjectStore volume = ObjectStore.open(seedUrl)) {
        claimCount += new ArchiveSimulation(seed, fixture, volume).runSteps(STEP_COUNT);
      }
    }
    assertThat(claimCount).isPositive();
  }
}
