package com.cireda.ledger.benchmarks.postgres;

import com.cireda.ledger.simulator.population.PopulationSpec;
import com.cireda.ledger.simulator.population.Seeds;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.tablets.Roster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Issues full syncs. */
final class FullSyncClient implements SyncClient {
  private final Scenario scenario;
  private final Roster roster;
  private final List<Device> devices;
  private final AtomicInteger syncCount = new AtomicInteger();

  FullSyncClient(Scenario scenario, PopulationSpec population, long seed) {
    this.scenario = scenario;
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
    return (long) syncCount.get() * scenario.syncs().actionCount();
  }

  private final class Device {
    private final int index;
    private final int[] members;
    private final RandomGenerator random;
    private long lastSequence;

    Device(int index, RandomGenerator random) {
      this.index = index;
      this.random = random;
      members = roster.listMembers(index).stream().mapToInt(Integer::intValue).toArray();
    }

    synchronized void runSync(Connection connection) throws SQLException {
      int count = scenario.syncs().actionCount();
      int[] versions = SyncClient.drawVersions(count, random);
      int[] packageMembers =
          Arrays.stream(members).limit(scenario.devices().packageCount()).toArray();
      List<Object> parameters =
          List.of(
              index,
              LongStream.rangeClosed(lastSequence + 1, lastSequence + count).toArray(),
              IntStream.generate(this::selectMember).limit(count).toArray(),
              random.ints(count, 0, scenario.population().profilesPerMember()).toArray(),
              versions,
              IntStream.generate(() -> CURRENT_VERSION).limit(count).toArray(),
              random.ints(count, 1, KIND_COUNT + 1).toArray(),
              packageMembers);
      try (PreparedStatement statement = SyncClient.prepareCall(connection, parameters);
          ResultSet reply = statement.executeQuery()) {
        reply.next();
        SyncClient.checkVerdicts(index, reply.getArray("verdicts"), versions);
        checkPayloads((String[]) reply.getArray("payloads").getArray(), packageMembers);
      }
      lastSequence += count;
    }

    private int selectMember() {
      while (true) {
        int member = members[random.nextInt(members.length)];
        if (!roster.isShared(member)
            || random.nextDouble() < scenario.syncs().sharedMemberWeight()) {
          return member;
        }
      }
    }

    private void checkPayloads(String[] payloads, int[] packageMembers) {
      if (payloads.length != packageMembers.length
          || !IntStream.range(0, payloads.length)
              .allMatch(
                  position -> payloads[position].startsWith(packageMembers[position] + ":"))) {
        throw new IllegalStateException("device " + index + " received a wrong package");
      }
    }
  }
}
