# Charts, findings and the event feed under node faults.
extends: smoke
syncs: {seconds: 60, chart: true}
events:
  visits: {type: visits, atSeconds: 0, deviceCount: 4}
  consumer: {type: eventConsumer, atSeconds: 0, replays: true}
  faults:
    type: randomFaults
    atSeconds: 2
    faults: [kill, pause, restart, wipe, partition]
    targets: [leader, follower]
    maxDurationSeconds: 4
    maxGapSeconds: 5
