package com.cireda.ledger.simulator.matching;

import java.util.List;

/**
 * The ledger's links and candidates, against the truth.
 *
 * @param intactCount the members' patients with their own, unshared number and their birth date
 * @param sharedCount those of the others that are intact, except that a relative has their number
 * @param otherCount the members' further patients
 * @param falseFlagCount the probable candidates who are two people
 * @param falsePossibleCount likewise for the possible ones
 */
public record MatchReport(
    int patientCount,
    int linkCount,
    List<String> falseLinks,
    int intactCount,
    int intactLinkedCount,
    int sharedCount,
    int sharedLinkedCount,
    int otherCount,
    int otherOfferedCount,
    int otherFlaggedCount,
    int falseFlagCount,
    int falsePossibleCount) {

  public double getLinkedShare() {
    return (double) intactLinkedCount / intactCount;
  }

  public double getLinkedShareWithShared() {
    return (double) (intactLinkedCount + sharedLinkedCount) / (intactCount + sharedCount);
  }

  public double getOfferedShare() {
    return (double) otherOfferedCount / otherCount;
  }

  public boolean meetsGoals() {
    return falseLinks.isEmpty() && getLinkedShare() >= 0.99 && getOfferedShare() >= 0.95;
  }
}
