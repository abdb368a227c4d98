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
 */
public record PopulationSize(
    int sourceCount,
    int memberCount,
    int visitedMemberCount,
    long factCount,
    int visitedFactMean,
    double factSkew,
    int profilesPerMember) {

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
