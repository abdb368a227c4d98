# While n3 lags, n2 loses its disk and n1, which has the only complete log, is paused.
# The pause must outlast the start of n2, which takes tens of seconds on a busy machine.
extends: base.yaml
syncs: {seconds: 65}
events:
  lag: {type: nodeFault, atSeconds: 2, fault: pause, target: n3, durationSeconds: 8}
  completeCopy: {type: nodeFault, atSeconds: 8, fault: pause, target: n1, durationSeconds: 50}
  lostDisk: {type: nodeFault, atSeconds: 8, fault: wipe, target: n2, durationSeconds: 1}
