package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes the fixture of a new release; docs/development.md has the command. */
class FixtureGenerator {
  @TempDir Path directory;

  @Test
  void writeFixture() throws Exception {
    var fixture =
        new Fixture(
            Fixture.ROOT.resolve(
                Objects.requireNonNull(System.getProperty("release"), "-Drelease")));
    assertThat(fixture.directory()).doesNotExist();
    try (var cluster = new EmbeddedCluster(directory)) {
      Path dataDirectory = Fixture.configureNode(cluster);
      cluster.startNodes(Fixture.NODE_ID);
      cluster.waitUntilHealthy();
      var workload = new FixtureWorkload(cluster.getTransport(), ClusterFile.read(directory));
      List<Fixture.Answer> answers = workload.writeHistory();
      workload.markMembersPending();
      cluster.stopNode(Fixture.NODE_ID);

      assertThat(findEmptyTables(dataDirectory))
          .as("tables that the workload left empty")
          .isEmpty();
      fixture.writeFixture(dataDirectory, answers);
    }
  }

  private static Set<Table> findEmptyTables(Path dataDirectory) throws IOException {
    Set<Table> emptyTables = EnumSet.allOf(Table.class);
    try (var engine =
        new StorageEngine(64 << 20, 64, Supplier::get, dataDirectory.resolve("lib"))) {
      var stores = new StoreDirectory(dataDirectory.resolve("stores"), engine);
      for (int storeId = Replica.CATALOG_ID; storeId < Fixture.PARTITION_COUNT; storeId++) {
        try (Store store = stores.openStore(storeId)) {
          emptyTables.removeIf(
              table -> !store.scan(table, Keys.FIRST, Keys.LAST, 1, false).isEmpty());
        }
      }
    }
    return emptyTables;
  }
}
