# Visit syncs while up to 60 hours pass, so that chart items and advice expire between renewals.
extends: visit-chaos
cluster:
  startOptions: [--clock=simulated, --partitions=8]
devices: {earliestVisitHours: 50}
syncs:
  visit:
    sizes: [{memberCount: 7, share: 0.2}, {memberCount: 1, share: 0.8}]
feeds:
  live: {rowsPerSecond: 20}
events:
  faults: null
  clock: {type: fastClock, atSeconds: 1, stepMinutes: 60}
