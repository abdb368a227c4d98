package com.cireda.ledger.simulator.scenario;

/**
 * An agency that runs on a simulated clock. {@code scenarios/defaults.yaml} documents the fields.
 */
public record Aging(
    int dayCount,
    int checkpointDays,
    int deviceCount,
    int memberCount,
    int censusCount,
    int watermarksPerPhase) {
  public Aging {
    if (dayCount > 0) {
      Checks.requirePositive("checkpointDays", checkpointDays);
      Checks.requirePositive("deviceCount", deviceCount);
      Checks.requirePositive("censusCount", censusCount);
      Checks.requirePositive("memberCount - censusCount", memberCount - censusCount);
      Checks.requirePositive("watermarksPerPhase", watermarksPerPhase);
    }
  }
}
