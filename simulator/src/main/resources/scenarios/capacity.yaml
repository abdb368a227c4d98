# The highest full-sync rate with a p99 of at most 100 ms concurrently with 20,000 rows/s, held for 6 minutes.
syncs: {perSecond: 1000, seconds: 360, warmupCount: 0, warmupSeconds: 25, workerCount: 1}
feeds:
  live: {rowsPerSecond: 20000}
search: {enabled: true}
measureStorage: false
