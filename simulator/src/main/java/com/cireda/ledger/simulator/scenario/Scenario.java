package com.cireda.ledger.simulator.scenario;

import com.cireda.ledger.simulator.population.PopulationSize;
import com.cireda.ledger.simulator.population.RowMix;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The parameters of a simulation. {@code scenarios/defaults.yaml} documents every field.
 *
 * @param feeds row streams by name
 * @param events events by name
 */
public record Scenario(
    String name,
    Cluster cluster,
    PopulationSize population,
    Devices devices,
    Syncs syncs,
    Link link,
    ClientFaults clientFaults,
    Map<String, Feed> feeds,
    Search search,
    Aging aging,
    double readsPerSecond,
    double watermarkIntervalSeconds,
    int maxLostNodeCount,
    boolean measureStorage,
    boolean workerProcesses,
    Map<String, Event> events) {

  public Scenario {
    Checks.requirePositive("watermarkIntervalSeconds", watermarkIntervalSeconds);
    if (!link.classes().isEmpty() && syncs.workerCount() != 1) {
      throw new IllegalArgumentException(
          "link.classes needs syncs.workerCount 1, not " + syncs.workerCount());
    }
    if (syncs.online() && syncs.client() != Client.INCREMENTAL) {
      throw new IllegalArgumentException("syncs.online needs syncs.client incremental");
    }
  }

  public boolean needsProxy() {
    return !cluster.zones().roundTripMillis().isEmpty()
        || events.values().stream().anyMatch(Event::needsProxy);
  }

  /** The nodes on this machine. */
  public record Cluster(
      int nodeCount,
      int cpusPerNode,
      List<String> startOptions,
      String command,
      ZoneLayout zones,
      boolean dropsUnsyncedWrites,
      boolean restartsBeforeRun) {}

  /** The tablets and the members that each one holds. */
  public record Devices(
      int count,
      int warmupCount,
      int memberCount,
      int packageCount,
      double exclusiveShare,
      double hotMemberShare,
      int earliestVisitHours,
      int latestVisitHours) {

    public Devices {
      Checks.requirePositive("count", count);
      Checks.requirePositive("memberCount", memberCount);
      Checks.requireShare("exclusiveShare", exclusiveShare);
      Checks.requireShare("hotMemberShare", hotMemberShare);
      Checks.requirePositive(
          "latestVisitHours - earliestVisitHours", latestVisitHours - earliestVisitHours);
    }

    /** Counts the timed devices and those of the warm-up, whose indexes follow. */
    public int countAll() {
      return count + warmupCount;
    }
  }

  /** The timed syncs. */
  public record Syncs(
      Client client,
      boolean resumesTls,
      boolean keepsConnections,
      boolean http3,
      boolean chart,
      boolean online,
      double perSecond,
      double capacityShare,
      double seconds,
      Arrival arrival,
      int actionCount,
      Visit visit,
      double otherGatewayShare,
      double sharedMemberWeight,
      double heldVersionShare,
      double noteShare,
      double unscheduledShare,
      int warmupCount,
      double warmupSeconds,
      double feedAloneSeconds,
      boolean hasColdMembers,
      boolean skipOverlapping,
      double cooldownPerSecond,
      double cooldownSeconds,
      double maxRecoverySeconds,
      int hedgeDelayMillis,
      double checkAllUpToPerSecond,
      double checkedShareAbove,
      int workerCount) {

    public Syncs {
      Checks.requirePositive("seconds", seconds);
      Checks.requirePositive("workerCount", workerCount);
      Checks.requirePositive("sharedMemberWeight", sharedMemberWeight);
      Checks.requireShare("heldVersionShare", heldVersionShare);
      Checks.requireShare("noteShare", noteShare);
      Checks.requireShare("otherGatewayShare", otherGatewayShare);
      Checks.requireShare("unscheduledShare", unscheduledShare);
      Checks.requireShare("checkedShareAbove", checkedShareAbove);
    }

    @JsonIgnore
    public boolean isRelativeToCapacity() {
      return perSecond == 0 && capacityShare > 0;
    }

    /** Returns the share of syncs whose packages are recorded in full. */
    public double getCheckedShare(double syncsPerSecond) {
      return syncsPerSecond <= checkAllUpToPerSecond ? 1 : checkedShareAbove;
    }
  }

  /** What a visit sync uploads for each member. Without {@code sizes}, syncs are full syncs. */
  public record Visit(
      List<SyncSize> sizes,
      int vitalCount,
      int statementCount,
      int decisionCount,
      double notTakingShare,
      double retractionShare) {
    public Visit {
      Checks.requireShare("notTakingShare", notTakingShare);
      Checks.requireShare("retractionShare", retractionShare);
      double shareSum = sizes.stream().mapToDouble(SyncSize::share).sum();
      if (!sizes.isEmpty() && Math.abs(shareSum - 1) > 1e-6) {
        throw new IllegalArgumentException("the shares of sizes must add up to 1, not " + shareSum);
      }
    }

    @JsonIgnore
    public boolean isEnabled() {
      return !sizes.isEmpty();
    }

    public int drawMemberCount(RandomGenerator random) {
      double draw = random.nextDouble();
      for (SyncSize size : sizes) {
        if ((draw -= size.share()) < 0) {
          return size.memberCount();
        }
      }
      return sizes.getLast().memberCount();
    }
  }

  /** The share of the visit syncs that cover {@code memberCount} members. */
  public record SyncSize(int memberCount, double share) {
    public SyncSize {
      Checks.requirePositive("memberCount", memberCount);
      Checks.requireShare("share", share);
    }
  }

  /** How tablets choose gateways, retry and encode. */
  public enum Client {
    /** The Java client: hedging and the compact representation. */
    JAVA,
    /** The same with incremental syncs, as tablets make them. */
    INCREMENTAL,
    /** The Java client's hedging with uncompressed JSON, which every release accepts. */
    JAVA_JSON,
    /** JSON through a load balancer, without hedging. */
    PLAIN
  }

  /** The distribution of due times. */
  public enum Arrival {
    /** Equal intervals. */
    UNIFORM,
    /** Independent arrivals at a constant rate. */
    POISSON,
    /** Independent arrivals whose rate rises linearly to twice the mean and falls again. */
    PEAK,
    /** Half of the syncs in the middle fifth of the time. */
    SURGE,
    /** Every sync at the start. */
    BURST
  }

  /**
   * A link that is emulated packet by packet.
   *
   * @param share of the tablets
   * @param dropSeconds the age at which a connection is reset, or 0
   * @param extraMemberCount members that are added to each tablet's caseload before the timed part
   */
  public record LinkClass(
      double share,
      double roundTripMillis,
      double downKilobitsPerSecond,
      double upKilobitsPerSecond,
      double lossShare,
      double dropSeconds,
      int extraMemberCount) {
    private static final int HANDSHAKE_UP_BYTES = 1500;
    private static final int HANDSHAKE_DOWN_BYTES = 1900;

    public LinkClass {
      Checks.requireShare("share", share);
      Checks.requireShare("lossShare", lossShare);
      Checks.requirePositive("downKilobitsPerSecond", downKilobitsPerSecond);
      Checks.requirePositive("upKilobitsPerSecond", upKilobitsPerSecond);
    }

    /** Returns the time of three round trips, the handshake's bytes and the two bodies. */
    public double computeMinimumMillis(double requestBytes, double replyBytes) {
      return 3 * roundTripMillis
          + 8 * (HANDSHAKE_UP_BYTES + requestBytes) / upKilobitsPerSecond
          + 8 * (HANDSHAKE_DOWN_BYTES + replyBytes) / downKilobitsPerSecond;
    }
  }

  /** The tablets' network link; 0 disables a limit. */
  public record Link(
      double megabitsPerSecond, double roundTripMillis, Map<String, LinkClass> classes) {
    public boolean hasLimit() {
      return megabitsPerSecond > 0 || roundTripMillis > 0;
    }
  }

  /** Probabilities per sync, except {@code invalidActionShare}, which is per action. */
  public record ClientFaults(
      double lostReplyShare,
      double resendShare,
      double sequenceGapShare,
      double sequenceReuseShare,
      double invalidActionShare) {
    public ClientFaults withoutInvalidActions() {
      return new ClientFaults(lostReplyShare, resendShare, sequenceGapShare, sequenceReuseShare, 0);
    }
  }

  /** A stream of {@code rowCount} rows offered at once, or of {@code rowsPerSecond} throughout. */
  public record Feed(
      long rowCount,
      double rowsPerSecond,
      int batchRowCount,
      int concurrency,
      int workerCount,
      double warmupSeconds,
      double warmupRowsPerSecond,
      RowMix mix) {

    public Feed {
      if (rowCount > 0 && rowsPerSecond > 0) {
        throw new IllegalArgumentException(
            "rowCount %d and rowsPerSecond %s exclude each other; set one to 0"
                .formatted(rowCount, rowsPerSecond));
      }
      Checks.requirePositive("batchRowCount", batchRowCount);
      Checks.requirePositive("concurrency", concurrency);
      Checks.requirePositive("workerCount", workerCount);
    }

    public boolean hasRows() {
      return rowCount > 0 || rowsPerSecond > 0;
    }
  }

  /** The search for the highest sustainable rate, which starts at {@code syncs.perSecond}. */
  public record Search(
      boolean enabled,
      double capacity,
      double p99LimitMillis,
      double probeSeconds,
      double initialStep,
      double precision,
      List<Double> probeRates) {
    public Search {
      probeRates.forEach(rate -> Checks.requirePositive("probeRates", rate));
      Checks.requirePositive("probeSeconds", probeSeconds);
      Checks.requirePositive("initialStep", initialStep);
      Checks.requirePositive("precision", precision);
      Checks.requireShare("precision", precision);
    }
  }
}
