# A fixed rate on a fortieth of the visit population, without feeds or hedging, for the CPU time of a visit sync.
extends: visit-capacity
scale: 0.025
syncs:
  perSecond: 10
  seconds: 25
  warmupSeconds: 35
  feedAloneSeconds: 0
  skipOverlapping: true
  hedgeDelayMillis: 10000
  workerCount: 1
feeds:
  live: {rowsPerSecond: 0}
search: {enabled: false}
