# The highest rate of visit syncs with a p99 of at most 100 ms concurrently with 20,000 rows/s, held for 6 minutes.
extends: visit-storm
syncs: {perSecond: 700, seconds: 360, feedAloneSeconds: 20, hasColdMembers: false}
feeds:
  backfill: {rowCount: 0}
  live: {rowsPerSecond: 20000}
search: {enabled: true}
