# Five times the capacity for a minute, then the storm's rate, under a memory cap.
extends: capacity
cluster:
  startOptions: [--heap-mib=3072, --memory-budget-mib=3072]
syncs:
  perSecond: 0
  capacityShare: 5
  seconds: 60
  skipOverlapping: true
  cooldownPerSecond: 300
  cooldownSeconds: 20
  workerCount: 2
search: {enabled: false}
