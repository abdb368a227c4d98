# Visit syncs under seeded node and client faults, while the feeds revise the visited members' records.
extends: visit-smoke
population:
  memberCount: 600
  visitedMemberCount: 240
  factCount: 150000
  visitedFactMean: 500
  history: {longChartShare: 0.02, longChartFactCount: 5000, heartFailureShare: 0.5}
devices: {count: 16, warmupCount: 0, exclusiveShare: 0.6}
syncs:
  perSecond: 10
  seconds: 60
  warmupSeconds: 0
  feedAloneSeconds: 0
  skipOverlapping: true
  hedgeDelayMillis: 400
  visit: {statementCount: 4, notTakingShare: 0.2}
clientFaults: {sequenceGapShare: 0.02, sequenceReuseShare: 0.02, invalidActionShare: 0.001}
feeds:
  live:
    mix:
      kinds: [lab, pharmacy, clinic, claims, home]
      visitedShare: 0.6
      correctionShare: 0.15
      retractionShare: 0.1
      changingShare: 0.2
events:
  faults:
    type: randomFaults
    atSeconds: 5
    faults: [kill, pause, restart, wipe, rollback, partition, partition_outbound, partition_inbound]
    targets: [leader, leader, follower, follower, all]
    maxDurationSeconds: 4
    maxGapSeconds: 6
