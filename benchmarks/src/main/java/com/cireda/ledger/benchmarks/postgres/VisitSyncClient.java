package com.cireda.ledger.benchmarks.postgres;

import com.cireda.ledger.simulator.population.PopulationSpec;
import com.cireda.ledger.simulator.population.Seeds;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.tablets.Roster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Issues visit syncs, with the sizes of {@link Scenario.Visit}. */
final class VisitSyncClient implements SyncClient {
  /**
   * The offset of its sequence, its concept, whether it is negated or a retraction, its value or
   * end, and its time.
   */
  private static final int FINDING_BYTES = 2 + 2 + 1 + 8 + 8;

  private final Scenario scenario;
  private final Scenario.Visit settings;
  private final Roster roster;
  private final List<Device> devices;
  private final AtomicInteger syncCount = new AtomicInteger();
  private final LongAdder actionCount = new LongAdder();

  VisitSyncClient(Scenario scenario, PopulationSpec population, long seed) {
    this.scenario = scenario;
    settings = scenario.syncs().visit();
    roster = new Roster(population, scenario.devices());
    devices =
        IntStream.range(0, scenario.devices().count())
            .mapToObj(index -> new Device(index, Seeds.createRandom(seed, "peer", index)))
            .toList();
  }

  @Override
  public void syncNextDevice(Connection connection) throws SQLException {
    devices.get(syncCount.getAndIncrement() % devices.size()).runSync(connection);
  }

  @Override
  public long countActions() {
    return actionCount.sum();
  }

  private final class Device {
    private final int index;
    private final RandomGenerator random;

    /** By member, the revision of its held package, or -1. */
    private final Map<Integer, Integer> heldRevisions = new HashMap<>();

    private long lastSequence;

    Device(int index, RandomGenerator random) {
      this.index = index;
      this.random = random;
      roster.listMembers(index).stream()
          .limit(scenario.devices().packageCount())
          .forEach(member -> heldRevisions.put(member, -1));
    }

    synchronized void runSync(Connection connection) throws SQLException {
      List<Integer> held = new ArrayList<>(heldRevisions.keySet());
      Collections.shuffle(held, random);
      int[] visited =
          held.stream()
              .limit(settings.drawMemberCount(random))
              .mapToInt(Integer::intValue)
              .sorted()
              .toArray();
      int[] findingCounts = new int[visited.length];
      Arrays.fill(findingCounts, settings.vitalCount() + settings.statementCount());
      findingCounts[0] += random.nextDouble() < settings.retractionShare() ? 1 : 0;
      byte[][] findings =
          Arrays.stream(findingCounts).mapToObj(this::generateFindings).toArray(byte[][]::new);
      int decisionCount = visited.length * settings.decisionCount();
      long finalSequence = lastSequence + Arrays.stream(findingCounts).sum() + decisionCount;
      int[] versions = SyncClient.drawVersions(decisionCount, random);
      List<Object> arguments =
          List.of(
              index,
              LongStream.rangeClosed(lastSequence + 1, finalSequence).toArray(),
              visited,
              Arrays.stream(visited).map(_ -> CURRENT_VERSION).toArray(),
              findingCounts,
              findings,
              LongStream.rangeClosed(finalSequence - decisionCount + 1, finalSequence).toArray(),
              IntStream.range(0, decisionCount)
                  .map(decision -> visited[decision / settings.decisionCount()])
                  .toArray(),
              random.ints(decisionCount, 0, scenario.population().profilesPerMember()).toArray(),
              versions,
              random.ints(decisionCount, 1, KIND_COUNT + 1).toArray(),
              held.stream().mapToInt(Integer::intValue).toArray(),
              held.stream().mapToInt(heldRevisions::get).toArray());
      try (PreparedStatement statement = SyncClient.prepareCall(connection, arguments);
          ResultSet reply = statement.executeQuery()) {
        reply.next();
        SyncClient.checkVerdicts(index, reply.getArray("decided"), versions);
        readPackages(reply, visited, findings);
      }
      actionCount.add(finalSequence - lastSequence);
      lastSequence = finalSequence;
    }

    private byte[] generateFindings(int count) {
      byte[] encoded = new byte[count * FINDING_BYTES];
      random.nextBytes(encoded);
      return encoded;
    }

    /** Each visited member must have a package that ends with its {@code findings}. */
    private void readPackages(ResultSet reply, int[] visited, byte[][] findings)
        throws SQLException {
      int reflectedCount = 0;
      while (reply.next()) {
        int member = reply.getInt("changed_member");
        int revision = reply.getInt("changed_revision");
        if (!reply.getString("payload").startsWith(member + ":")
            || reply.getBytes("rule_input").length == 0
            || reply.getBytes("chart_items").length == 0
            || Objects.requireNonNull(heldRevisions.put(member, revision)) >= revision) {
          throw new IllegalStateException(
              "device " + index + " received a wrong package of member " + member);
        }
        int visitIndex = Arrays.binarySearch(visited, member);
        if (visitIndex >= 0 && endsWith(reply.getBytes("recent_findings"), findings[visitIndex])) {
          reflectedCount++;
        }
      }
      if (reflectedCount < visited.length) {
        throw new IllegalStateException(
            "device " + index + " received a package without its findings");
      }
    }

    private static boolean endsWith(byte[] bytes, byte[] suffix) {
      return bytes.length >= suffix.length
          && Arrays.equals(
              bytes, bytes.length - suffix.length, bytes.length, suffix, 0, suffix.length);
    }
  }
}
