package com.cireda.ledger.benchmarks.postgres;

import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.population.Fact;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The untimed work on the peer: loading, maintenance and counting. */
record PeerDatabase(PostgresCluster cluster, String schemaName, Scenario scenario) {
  static final String VISIT_SCHEMA = "visit";

  private static final int LOAD_CONNECTION_COUNT = 8;
  private static final int LOAD_BATCH_MEMBER_COUNT = 200;

  void loadPopulation(Population population, FactEncoder encoder)
      throws IOException, InterruptedException, SQLException {
    executeScript("schema.sql", 0);
    loadFacts(population, encoder);
    executeScript(schemaName + "/schema.sql", 0);
    executeScript(schemaName + "/sync.sql", 0);
    if (scenario.syncs().visit().isEnabled()) {
      loadSnapshots(new SnapshotEncoder(population, encoder));
    }
  }

  /** Replaces the package bodies, and leaves all tables vacuumed, checkpointed and cached. */
  void storeBodies(int packageBytes) throws IOException, InterruptedException, SQLException {
    executeScript(
        (schemaName.equals(VISIT_SCHEMA) ? "packed" : schemaName) + "/bodies.sql", packageBytes);
    executeSql(0, "vacuum (freeze, analyze)");
    for (int nodeIndex = 0; nodeIndex < PostgresCluster.NODE_COUNT; nodeIndex++) {
      waitForStandbys();
      executeSql(nodeIndex, "checkpoint"); // Recycles the node's WAL segments.
    }
    executeSql(
        0,
        """
        select pg_prewarm(oid) from pg_class
        where relnamespace in ('public'::regnamespace, 'pg_toast'::regnamespace)
          and relkind in ('r', 'i', 't') and relname <> 'fact'
        """);
  }

  /** Waits until both standbys take part in the quorum and have replayed every commit. */
  void waitForStandbys() throws SQLException, InterruptedException {
    long position = queryNumber("select pg_current_wal_lsn() - '0/0'");
    while (queryNumber(
            "select count(*) from pg_stat_replication where sync_state = 'quorum' and replay_lsn - '0/0' >= "
                + position)
        < PostgresCluster.NODE_COUNT - 1) {
      Thread.sleep(Duration.ofMillis(100));
    }
  }

  long countFacts() throws SQLException {
    return queryNumber("select count(*) from fact");
  }

  long countActions() throws SQLException {
    return queryNumber("table action_count");
  }

  /** Returns the size of the fact table and its indexes on one node. */
  long measureFactBytes() throws SQLException {
    return queryNumber("select pg_total_relation_size('fact')");
  }

  private void loadFacts(Population population, FactEncoder encoder)
      throws IOException, InterruptedException, SQLException {
    int memberCount = population.getMemberCount();
    List<Integer> firstMembers =
        IntStream.iterate(0, first -> first < memberCount, first -> first + LOAD_BATCH_MEMBER_COUNT)
            .boxed()
            .toList();
    try (var pool = new ConnectionPool(cluster, LOAD_CONNECTION_COUNT)) {
      TaskGroup.runForEach(
          firstMembers,
          2 * LOAD_CONNECTION_COUNT,
          first -> {
            List<Fact> facts =
                IntStream.range(first, Math.min(memberCount, first + LOAD_BATCH_MEMBER_COUNT))
                    .mapToObj(population::generateFacts)
                    .flatMap(List::stream)
                    .toList();
            pool.runWithConnection(encoder.encodeBatch(facts)::insertRows);
          });
    }
  }

  private void loadSnapshots(SnapshotEncoder encoder)
      throws IOException, InterruptedException, SQLException {
    try (var pool = new ConnectionPool(cluster, LOAD_CONNECTION_COUNT)) {
      TaskGroup.runForEach(
          IntStream.range(0, scenario.population().visitedMemberCount()).boxed().toList(),
          LOAD_CONNECTION_COUNT,
          member ->
              pool.runWithConnection(connection -> encoder.insertSnapshot(member, connection)));
    }
  }

  private void executeScript(String name, int packageBytes) throws IOException, SQLException {
    Map<String, Integer> variables =
        Map.of(
            ":device_count",
            scenario.devices().count(),
            ":member_count",
            scenario.population().memberCount(),
            ":visited_member_count",
            scenario.population().visitedMemberCount(),
            ":rule_count",
            scenario.population().profilesPerMember(),
            ":package_bytes",
            packageBytes);
    String sql = PostgresCluster.readResource(name);
    for (Map.Entry<String, Integer> variable : variables.entrySet()) {
      sql = sql.replace(variable.getKey(), variable.getValue().toString());
    }
    executeSql(0, sql);
  }

  private void executeSql(int nodeIndex, String sql) throws SQLException {
    try (Connection connection = cluster.openConnection(nodeIndex);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private long queryNumber(String sql) throws SQLException {
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      result.next();
      return result.getLong(1);
    }
  }
}
