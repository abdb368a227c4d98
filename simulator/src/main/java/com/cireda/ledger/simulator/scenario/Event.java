package com.cireda.ledger.simulator.scenario;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A workload or fault that starts {@link #atSeconds} into the timed part. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Event.NodeFault.class, name = "nodeFault"),
  @JsonSubTypes.Type(value = Event.RandomFaults.class, name = "randomFaults"),
  @JsonSubTypes.Type(value = Event.Merges.class, name = "merges"),
  @JsonSubTypes.Type(value = Event.IdentitySplit.class, name = "identitySplit"),
  @JsonSubTypes.Type(value = Event.SilentSource.class, name = "silentSource")
})
public sealed interface Event {
  double atSeconds();

  default boolean hasPartition() {
    return switch (this) {
      case NodeFault event -> event.fault().isPartition();
      case RandomFaults event -> event.faults().stream().anyMatch(Fault::isPartition);
      case Merges _, IdentitySplit _, SilentSource _ -> false;
    };
  }

  /** What happens to a node. */
  enum Fault {
    /** SIGKILL, and a start after the fault's duration. */
    KILL,
    /** SIGSTOP, and SIGCONT after the fault's duration. */
    PAUSE,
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
    PARTITION_INBOUND;

    boolean isPartition() {
      return this == PARTITION || this == PARTITION_OUTBOUND || this == PARTITION_INBOUND;
    }

    public boolean losesData() {
      return this == WIPE || this == ROLLBACK;
    }
  }

  /** One fault; {@code target} is leader, follower, any, all or a node id. */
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
}
