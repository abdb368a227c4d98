# The highest full-sync rate with a p99 of at most 100 ms concurrently with 20,000 rows/s, held for 6 minutes.
syncs: {perSecond: 500, seconds: 360, workerCount: 4}
feeds:
  live: {rowsPerSecond: 20000, warmupSeconds: 25}
search: {enabled: true}
