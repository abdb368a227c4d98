# The storm over cellular links. Each sync is a new connection, and a fifth of its members and a
# tenth of the others' versions are new to the tablet. The classes are reported apart, so equal
# shares give each over 1,000 syncs.
extends: storm
cluster:
  startOptions:
    - --public-name=198.18.0.1
    - --public-name=198.18.0.2
    - --public-name=198.18.0.3
    - --public-name=198.18.0.4
    - --public-name=198.18.0.5
syncs: {client: incremental, chart: true, heldVersionShare: 0.72, workerCount: 1}
link:
  classes:
    lte: {share: 0.245, roundTripMillis: 50, downKilobitsPerSecond: 10000, upKilobitsPerSecond: 3000, lossShare: 0, dropSeconds: 0, extraMemberCount: 0}
    weak: {share: 0.245, roundTripMillis: 150, downKilobitsPerSecond: 1600, upKilobitsPerSecond: 750, lossShare: 0.005, dropSeconds: 0, extraMemberCount: 0}
    rural: {share: 0.245, roundTripMillis: 400, downKilobitsPerSecond: 400, upKilobitsPerSecond: 200, lossShare: 0.02, dropSeconds: 0, extraMemberCount: 0}
    edge: {share: 0.245, roundTripMillis: 1400, downKilobitsPerSecond: 70, upKilobitsPerSecond: 50, lossShare: 0.03, dropSeconds: 0, extraMemberCount: 0}
    onCall: {share: 0.02, roundTripMillis: 1400, downKilobitsPerSecond: 70, upKilobitsPerSecond: 50, lossShare: 0.03, dropSeconds: 30, extraMemberCount: 230}
