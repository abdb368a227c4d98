package com.cireda.ledger.simulator.population;

import java.time.Instant;

/**
 * The inputs of a {@link Population} that a scenario defines.
 *
 * @param visitedMemberCount the members with an index below this count have visits
 * @param factCount the expected number of facts over all members
 * @param visitedFactMean the mean number of facts of a visited member
 * @param factSkew the sigma of the log-normal distribution of facts per member
 * @param profilesPerMember the number of clinical profiles of a visited member; all but one profile
 *     fire exactly one rule
 * @param largeChartCount visited members who have 30,000 facts, in addition to {@code factCount}
 */
public record PopulationSize(
    int sourceCount,
    int memberCount,
    int visitedMemberCount,
    long factCount,
    int visitedFactMean,
    double factSkew,
    int profilesPerMember,
    boolean hasVariedCodes,
    int largeChartCount,
    ChartHistory history) {
  public PopulationSize(
      int sourceCount,
      int memberCount,
      int visitedMemberCount,
      long factCount,
      int visitedFactMean,
      double factSkew,
      int profilesPerMember) {
    this(
        sourceCount,
        memberCount,
        visitedMemberCount,
        factCount,
        visitedFactMean,
        factSkew,
        profilesPerMember,
        false,
        0,
        ChartHistory.NONE);
  }

  public PopulationSize {
    if (sourceCount < SourceKind.values().length) {
      throw new IllegalArgumentException(
          "sourceCount %d is below the %d source kinds"
              .formatted(sourceCount, SourceKind.values().length));
    }
    if (visitedMemberCount < 1 || visitedMemberCount >= memberCount) {
      throw new IllegalArgumentException(
          "visitedMemberCount %d must be at least 1 and below memberCount %d"
              .formatted(visitedMemberCount, memberCount));
    }
    if (largeChartCount < 0 || largeChartCount > visitedMemberCount / 2) {
      throw new IllegalArgumentException(
          "largeChartCount %d must be from 0 to half of visitedMemberCount %d"
              .formatted(largeChartCount, visitedMemberCount));
    }
    if (factCount < (long) visitedMemberCount * visitedFactMean) {
      throw new IllegalArgumentException(
          "factCount %d is below visitedMemberCount %d times visitedFactMean %d"
              .formatted(factCount, visitedMemberCount, visitedFactMean));
    }
  }

  public PopulationSpec toSpec(long seed, Instant epoch) {
    return new PopulationSpec(seed, epoch.getEpochSecond(), this);
  }
}
