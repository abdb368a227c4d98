# Without feeds and weights, a renewal has as many recommendations as its package, and so is well-formed.
extends: renewed-old-chart.yaml
devices: {exclusiveShare: 0.3}
syncs:
  chart: false
  visit: {vitalCount: 4}
feeds:
  backfill: {rowCount: 0}
  live: {rowsPerSecond: 0}
