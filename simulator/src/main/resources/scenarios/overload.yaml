# Five times the capacity for two minutes beside the backfill, then the storm's rate, under a memory cap.
extends: capacity
cluster:
  startOptions: [--heap-mib=3072, --memory-budget-mib=3072]
syncs:
  perSecond: 0
  capacityShare: 5
  seconds: 120
  skipOverlapping: true
  cooldownPerSecond: 300
  cooldownSeconds: 30
  workerCount: 4
feeds:
  backfill: {rowCount: 3000000}
search: {enabled: false}
