package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.simulator.population.PopulationSpec;
import com.cireda.ledger.simulator.population.Seeds;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Assigns visited members to devices. The lowest member indexes are shared between devices, and the
 * first {@link #HOT_MEMBER_COUNT} of them follow a Zipf distribution; the others have one device.
 */
public final class Roster {
  public static final int HOT_MEMBER_COUNT = 10;

  /** A prime stride, so that two devices rarely share more than one member. */
  private static final long STRIDE = 1_000_003;

  private final PopulationSpec population;
  private final Scenario.Devices devices;
  private final int sharedCount;
  private final List<List<Integer>> membersByDevice = new ArrayList<>();
  private long assignmentCount;

  public Roster(PopulationSpec population, Scenario.Devices devices) {
    this.population = population;
    this.devices = devices;
    sharedCount =
        (int) Math.round(population.size().visitedMemberCount() * (1 - devices.exclusiveShare()));
    for (int deviceIndex = 0; deviceIndex < devices.countAll(); deviceIndex++) {
      membersByDevice.add(assignMembers(deviceIndex));
    }
  }

  public boolean isShared(int memberIndex) {
    return memberIndex < sharedCount;
  }

  /** Lists a device's member indexes, the shared ones first. */
  public List<Integer> listMembers(int deviceIndex) {
    return membersByDevice.get(deviceIndex);
  }

  private List<Integer> assignMembers(int deviceIndex) {
    List<Integer> exclusive =
        IntStream.iterate(
                sharedCount + deviceIndex,
                index -> index < population.size().visitedMemberCount(),
                index -> index + devices.countAll())
            .limit(devices.memberCount())
            .boxed()
            .toList();
    int slotCount = Math.min(sharedCount, devices.memberCount() - exclusive.size());
    Set<Integer> members = new LinkedHashSet<>();
    RandomGenerator random = Seeds.createRandom(population.seed(), "roster", deviceIndex);
    for (int rank = 1; rank <= Math.min(HOT_MEMBER_COUNT, sharedCount); rank++) {
      if (random.nextDouble() < devices.hotMemberShare() / rank && members.size() < slotCount) {
        members.add(rank - 1);
      }
    }
    while (members.size() < slotCount) {
      // Passes over the shared members alternate between two orders.
      long pass = assignmentCount / sharedCount;
      members.add(
          (int) (assignmentCount++ % sharedCount * (pass % 2 == 0 ? 1 : STRIDE) % sharedCount));
    }
    members.addAll(exclusive);
    return List.copyOf(members);
  }
}
