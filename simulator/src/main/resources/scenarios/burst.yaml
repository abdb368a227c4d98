# 6,000 full syncs due at one instant, on nodes that have served none since they started.
cluster: {restartsBeforeRun: true}
syncs: {perSecond: 2000, seconds: 3, arrival: burst, unscheduledShare: 0.1}
events:
  reads: {type: asOfReads, atSeconds: 0, perSecond: 100}
measureStorage: false
