# Fast writes and reads on few members, so that a short window of misbehaviour is observed.
extends: smoke
devices: {count: 60}
syncs: {perSecond: 60, seconds: 15, skipOverlapping: true}
feeds:
  live:
    rowsPerSecond: 1000
    mix: {visitedShare: 0.8, changingShare: 0.2}
readsPerSecond: 40
workerProcesses: true
events: {merges: null, split: null}
