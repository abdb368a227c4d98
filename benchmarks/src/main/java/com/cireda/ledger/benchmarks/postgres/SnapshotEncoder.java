package com.cireda.ledger.benchmarks.postgres;

import com.cireda.ledger.simulator.checker.model.FactTimeline;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.population.Population;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Selects and encodes a member's rule inputs and chart items, for the table {@code snapshot}.
 * Thread-safe.
 */
final class SnapshotEncoder {
  /** The rules read 455 days of some results; the shorter horizon favors the peer. */
  private static final long RULE_HORIZON = 400 * Micros.DAY;

  private static final int MEASUREMENTS_PER_TEST = 3;
  private static final int MAX_ITEM_COUNT_PER_TYPE = 100;

  /** Its source, concept, days of supply, value, start, end and the length of its record id. */
  private static final int FIXED_FACT_BYTES = 2 + 2 + 2 + 8 + 4 + 4 + 1;

  private final Population population;
  private final FactEncoder codes;
  private final long now;

  SnapshotEncoder(Population population, FactEncoder codes) {
    this.population = population;
    this.codes = codes;
    now = Micros.of(Instant.now());
  }

  void insertSnapshot(int memberIndex, Connection connection) throws SQLException {
    List<Fact> facts =
        population.generateFacts(memberIndex).stream()
            .map(FactTimeline::convertGenerated)
            .sorted(Comparator.comparingLong(Fact::validFrom).reversed())
            .toList();
    try (PreparedStatement statement =
        connection.prepareStatement("insert into snapshot values (?, ?, ?)")) {
      statement.setInt(1, memberIndex);
      statement.setBytes(2, encodeFacts(facts.stream().filter(this::isRuleInput).toList()));
      statement.setBytes(3, encodeFacts(selectChartItems(facts)));
      statement.executeUpdate();
    }
  }

  private boolean isRuleInput(Fact fact) {
    return fact.isReadByRule() && (isStanding(fact) || fact.validFrom() > now - RULE_HORIZON);
  }

  private List<Fact> selectChartItems(List<Fact> newestFirst) {
    Map<List<String>, Integer> countsBySeries = new HashMap<>();
    Map<String, Integer> countsByType = new HashMap<>();
    List<Fact> items = new ArrayList<>();
    for (Fact fact : newestFirst) {
      if (fact.computeChartEnd() > now
          && countsBySeries.merge(List.of(fact.type(), fact.code()), 1, Integer::sum)
              <= (fact.isTest() ? MEASUREMENTS_PER_TEST : 1)
          && countsByType.merge(fact.type(), 1, Integer::sum) <= MAX_ITEM_COUNT_PER_TYPE) {
        items.add(fact);
      }
    }
    return items;
  }

  private boolean isStanding(Fact fact) {
    return List.of("condition", "allergy", "medicationOrder").contains(fact.type())
        && fact.validTo() > now;
  }

  private byte[] encodeFacts(List<Fact> facts) {
    var output =
        ByteBuffer.allocate(
            facts.stream().mapToInt(fact -> FIXED_FACT_BYTES + fact.recordId().length()).sum());
    for (Fact fact : facts) {
      output
          .putShort((short) codes.getCode(fact.sourceId()))
          .putShort((short) codes.getCode(fact.code()))
          .putShort(Objects.requireNonNullElse(fact.daysSupply(), 0).shortValue())
          .putDouble(Objects.requireNonNullElse(fact.number(), Double.NaN))
          .putInt(toMinutes(fact.validFrom()))
          .putInt(toMinutes(fact.validTo()))
          .put((byte) fact.recordId().length())
          .put(fact.recordId().getBytes(StandardCharsets.US_ASCII));
    }
    return output.array();
  }

  private static int toMinutes(long micros) {
    return (int) Math.min(TimeUnit.MICROSECONDS.toMinutes(micros), Integer.MAX_VALUE);
  }
}
