# `visit-capacity` on 5,000 visited members with 10,000 facts each. A member gets as many live rows as there.
extends: visit-capacity
population:
  memberCount: 671000
  visitedMemberCount: 5000
  factCount: 3600000
  visitedFactMean: 0
  factSkew: 0
  history: {longChartShare: 1}
devices: {count: 225, warmupCount: 55}
syncs: {perSecond: 200}
feeds:
  live:
    mix: {visitedShare: 0.0185}
