# A few visit syncs on short charts beside both feeds, with more of what is rare. Its waits are no measurement.
extends: visit-storm
cluster:
  cpusPerNode: 0
  startOptions:
    - --partitions=8
    - --jvm-option=-XX:TieredStopAtLevel=1  # In so short a run, C2 costs more CPU time than it saves.
population:
  sourceCount: 10
  memberCount: 500
  visitedMemberCount: 180
  factCount: 20000
  visitedFactMean: 100
  history: {longChartFactCount: 1000}
devices: {count: 8, warmupCount: 2}
syncs:
  perSecond: 4
  seconds: 8
  warmupSeconds: 1
  feedAloneSeconds: 1
  otherGatewayShare: 0.2
  workerCount: 1
  visit: {retractionShare: 0.3}
clientFaults: {lostReplyShare: 0.1, resendShare: 0.1}
feeds:
  backfill: {rowCount: 1000, batchRowCount: 100, concurrency: 2, warmupRowsPerSecond: 100}
  live: {rowsPerSecond: 50, batchRowCount: 10, concurrency: 2}
workerProcesses: false
