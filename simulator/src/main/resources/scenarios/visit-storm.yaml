# Each of 2,400 tablets makes one visit sync within 8 seconds, with a backfill of 1M rows offered at the start.
population:
  memberCount: 720000
  visitedMemberCount: 54000
  factCount: 64800000
  visitedFactMean: 1133       # The median is 1,000.
  factSkew: 0.5
  hasVariedCodes: true
  history: {years: 10, longChartShare: 0.02, longChartFactCount: 10000, heartFailureShare: 0.2}
devices: {count: 2400, warmupCount: 600, memberCount: 20, hotMemberShare: 0}
syncs:
  client: incremental
  chart: true
  heldVersionShare: 1
  otherGatewayShare: 0.05
  perSecond: 300
  seconds: 8
  warmupCount: 0
  warmupSeconds: 45
  hasColdMembers: true
  visit:
    sizes:
      - {memberCount: 20, share: 0.25}
      - {memberCount: 7, share: 0.35}
      - {memberCount: 1, share: 0.4}
feeds:
  backfill: {rowCount: 1000000, warmupRowsPerSecond: 4000}
measureStorage: false
