# 6,000 full syncs in 20 seconds, with the whole backfill offered at the start.
feeds:
  backfill: {rowCount: 3000000, warmupSeconds: 25}
  live: {rowsPerSecond: 1000, warmupSeconds: 25}
