package com.cireda.ledger.simulator.scenario;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A workload or fault that starts {@link #atSeconds} into the timed part. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Event.NodeFault.class, name = "nodeFault"),
  @JsonSubTypes.Type(value = Event.RandomFaults.class, name = "randomFaults"),
  @JsonSubTypes.Type(value = Event.Visits.class, name = "visits"),
  @JsonSubTypes.Type(value = Event.EventConsumer.class, name = "eventConsumer"),
  @JsonSubTypes.Type(value = Event.Merges.class, name = "merges"),
  @JsonSubTypes.Type(value = Event.IdentitySplit.class, name = "identitySplit"),
  @JsonSubTypes.Type(value = Event.SilentSource.class, name = "silentSource"),
  @JsonSubTypes.Type(value = Event.FastClock.class, name = "fastClock"),
  @JsonSubTypes.Type(value = Event.AsOfReads.class, name = "asOfReads"),
  @JsonSubTypes.Type(value = Event.LargeChart.class, name = "largeChart")
})
public sealed interface Event {
  double atSeconds();

  default boolean needsProxy() {
    return switch (this) {
      case NodeFault event -> event.fault().affectsNetwork();
      case RandomFaults event -> event.faults().stream().anyMatch(Fault::affectsNetwork);
      case Merges _,
          Visits _,
          EventConsumer _,
          IdentitySplit _,
          SilentSource _,
          FastClock _,
          AsOfReads _,
          LargeChart _ ->
          false;
    };
  }

  /** What happens to a node. */
  enum Fault {
    /** SIGKILL, and a start after the fault's duration. */
    KILL,
    /** SIGSTOP, and SIGCONT after the fault's duration. */
    PAUSE,
    /**
     * As {@link #KILL}, but its connections stay open and silent until the start. With {@code
     * cluster.dropsUnsyncedWrites} it also loses those.
     */
    POWER_LOSS,
    /** A graceful stop, and a start after the fault's duration. */
    RESTART,
    /** As {@link #KILL}, but the node returns without its data directory. */
    WIPE,
    /** The node returns with a copy of its data directory that is one fault duration old. */
    ROLLBACK,
    /** No traffic passes between the node and the other nodes. */
    PARTITION,
    /** The node receives from the other nodes, but they receive nothing from it. */
    PARTITION_OUTBOUND,
    /** The other nodes receive from the node, but it receives nothing from them. */
    PARTITION_INBOUND,
    /** All that the node sends arrives 200 ms later. */
    DELAY,
    /** A fifth of the packets that the node sends must be retransmitted. */
    PACKET_LOSS,
    /** The node's link carries 10 Mbit/s in each direction. */
    LOW_BANDWIDTH;

    boolean affectsNetwork() {
      return switch (this) {
        case KILL, PAUSE, POWER_LOSS, RESTART, WIPE, ROLLBACK -> false;
        case PARTITION, PARTITION_OUTBOUND, PARTITION_INBOUND, DELAY, PACKET_LOSS, LOW_BANDWIDTH ->
            true;
      };
    }

    public boolean losesData() {
      return this == WIPE || this == ROLLBACK;
    }
  }

  /**
   * One fault; {@code target} is leader, follower, any, all, leaderZone, zone:NAME or a node id.
   * Faults can overlap, and then choose among the unaffected nodes.
   */
  record NodeFault(double atSeconds, Fault fault, String target, double durationSeconds)
      implements Event {}

  /** Seeded faults, one at a time, until the timed part ends. */
  record RandomFaults(
      double atSeconds,
      List<Fault> faults,
      List<String> targets,
      double maxDurationSeconds,
      double maxGapSeconds)
      implements Event {
    public RandomFaults {
      Checks.requirePositive("the length of faults", faults.size());
      Checks.requirePositive("the length of targets", targets.size());
    }
  }

  /** Merges of two visited members, each undone by a split after {@code mergedSeconds}. */
  record Merges(double atSeconds, double perSecond, double mergedSeconds) implements Event {
    public Merges {
      Checks.requirePositive("perSecond", perSecond);
    }
  }

  /** The split of a wrongly merged member whose packages are on offline tablets. */
  record IdentitySplit(double atSeconds, int factCount, int versionCount, int deviceCount)
      implements Event {
    public IdentitySplit {
      Checks.requirePositive("deviceCount", deviceCount);
      if (versionCount < deviceCount || factCount < versionCount + 4) {
        throw new IllegalArgumentException(
            "deviceCount %d <= versionCount %d <= factCount %d - 4 must hold"
                .formatted(deviceCount, versionCount, factCount));
      }
    }
  }

  /**
   * A source whose watermark stops while the simulated clock advances by {@code silentHours}. After
   * {@code durationSeconds} it sends its rows, newest first, and only then its watermark.
   */
  record SilentSource(
      double atSeconds, String sourceId, int silentHours, double durationSeconds, int rowCount)
      implements Event {}

  /**
   * Advances the simulated clock by {@code stepMinutes} in every second of the timed part. The
   * watermarks follow it.
   */
  record FastClock(double atSeconds, int stepMinutes) implements Event {
    public FastClock {
      Checks.requirePositive("stepMinutes", stepMinutes);
    }
  }

  /** Tablets that record findings while their members are merged and split. */
  record Visits(double atSeconds, int deviceCount) implements Event {
    public Visits {
      Checks.requirePositive("deviceCount", deviceCount);
    }
  }

  /**
   * A reader of the event feed. With {@code replays} it starts at the oldest event, and finally
   * catches up.
   */
  record EventConsumer(double atSeconds, boolean replays) implements Event {}

  /** Timed reads of visited members' recommendations, as of a time before the timed part. */
  record AsOfReads(double atSeconds, double perSecond) implements Event {
    public AsOfReads {
      Checks.requirePositive("perSecond", perSecond);
    }
  }

  /**
   * A member with a large chart who gets relevant rows, and whose tablet syncs, in every second
   * period of {@code periodSeconds}.
   */
  record LargeChart(
      double atSeconds,
      int factCount,
      double rowsPerSecond,
      double syncsPerSecond,
      double periodSeconds)
      implements Event {
    public LargeChart {
      Checks.requirePositive("rowsPerSecond", rowsPerSecond);
      Checks.requirePositive("syncsPerSecond", syncsPerSecond);
      Checks.requirePositive("periodSeconds", periodSeconds);
    }
  }
}
