package com.cireda.ledger.benchmarks.postgres;

import com.cireda.ledger.simulator.population.Fact;
import com.cireda.ledger.simulator.population.Population;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Converts the simulator's facts to one idempotent insert per batch. Thread-safe. */
final class FactEncoder {
  // COPY cannot skip redelivered rows.
  private static final String INSERT =
      """
      insert into fact (member, source, concept, revision, retracted, record_id, days_supply, value,
        valid_from, valid_to)
      select member, source, concept, revision, retracted, record_id, days_supply, value,
        to_timestamp(valid_from), to_timestamp(valid_to)
      from unnest(?::int[], ?::int[], ?::int[], ?::int[], ?::boolean[], ?::text[], ?::int[],
        ?::float8[], ?::bigint[], ?::bigint[])
        u (member, source, concept, revision, retracted, record_id, days_supply, value,
          valid_from, valid_to)
      on conflict do nothing
      """;

  // Concurrent batches can share keys; inserting them in one order prevents deadlocks.
  private static final Comparator<Fact> KEY_ORDER =
      Comparator.comparing(Fact::recordId).thenComparingInt(Fact::revision);

  /** The parameters of {@link #INSERT}: one array per column. */
  record Batch(List<Object[]> columns) {
    int getRowCount() {
      return columns.getFirst().length;
    }

    void insertRows(Connection connection) throws SQLException {
      try (PreparedStatement statement = connection.prepareStatement(INSERT)) {
        for (int index = 0; index < columns.size(); index++) {
          statement.setObject(index + 1, columns.get(index));
        }
        statement.executeUpdate();
      }
    }
  }

  private final Population population;
  private final Map<Object, Integer> dictionary = new ConcurrentHashMap<>();
  private final AtomicInteger nextCode = new AtomicInteger();

  FactEncoder(Population population) {
    this.population = population;
  }

  Batch encodeBatch(List<Fact> facts) {
    List<Fact> rows = facts.stream().sorted(KEY_ORDER).toList();
    return new Batch(
        List.of(
            rows.stream().map(this::getMemberIndex).toArray(Integer[]::new),
            rows.stream().map(fact -> getCode(fact.sourceId())).toArray(Integer[]::new),
            rows.stream().map(fact -> getCode(fact.concept())).toArray(Integer[]::new),
            rows.stream().map(Fact::revision).toArray(Integer[]::new),
            rows.stream().map(Fact::retracted).toArray(Boolean[]::new),
            rows.stream().map(Fact::recordId).toArray(String[]::new),
            rows.stream().map(Fact::daysSupply).toArray(Integer[]::new),
            rows.stream().map(Fact::value).toArray(Double[]::new),
            rows.stream().map(fact -> fact.validFrom().getEpochSecond()).toArray(Long[]::new),
            rows.stream()
                .map(fact -> fact.validTo() == null ? null : fact.validTo().getEpochSecond())
                .toArray(Long[]::new)));
  }

  private int getMemberIndex(Fact fact) {
    return population.findMemberIndex(fact.sourceId(), fact.patientId()).orElseThrow();
  }

  int getCode(Object value) {
    return dictionary.computeIfAbsent(value, _ -> nextCode.getAndIncrement());
  }
}
