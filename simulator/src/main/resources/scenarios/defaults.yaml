# Every scenario extends this file, which holds the standard population and the full sync.

scale: 1                      # Factor on members, facts, devices and backfill rows.

cluster:                      # The nodes on this machine.
  nodeCount: 3
  cpusPerNode: 4              # Nodes are pinned only if at least 2 CPUs remain for the workers.
  startOptions: []            # Further options of `cireda cluster start`.
  command: ""                 # The `cireda` of another build, which then runs the nodes.
  zones:
    names: []                 # The nodes are placed in these round-robin.
    roundTripMillis: {}       # Between nodes, such as {a-b: 15}. Clients are not delayed.
  # Makes power_loss undo unsynced writes. Off, because it needs `cc` and adds system calls to every
  # write (journal/zones.md). Turn it on to test durability.
  dropsUnsyncedWrites: false
  restartsBeforeRun: false    # Restarts the nodes between the preparation and the timed part.

population:
  sourceCount: 40
  memberCount: 2400000
  visitedMemberCount: 180000
  factCount: 30000000
  visitedFactMean: 100
  factSkew: 0.8               # Sigma of the log-normal number of facts per member.
  profilesPerMember: 3        # Roughly the recommendations of a visited member; at most 11.
  hasVariedCodes: false       # Thousands of drug and lab codes, with display texts and local codes.
  largeChartCount: 0          # Visited members with 30,000 facts, who also get more rows.
  history:                    # Of visited members. With `years`, each also takes 12 drugs.
    years: 0                  # The age of the oldest facts; 0 is one year of routine facts.
    longChartShare: 0         # Those with at least longChartFactCount facts, in addition to factCount.
    longChartFactCount: 0     # At most 30,000.
    heartFailureShare: 0

devices:
  count: 8000
  warmupCount: 0              # Further devices, which then make all syncs of the warm-up and of probes.
  memberCount: 25             # Members that a device holds and acts on.
  packageCount: 20            # Of those, the members whose packages a timed sync downloads.
  exclusiveShare: 0.9         # Visited members that are on one device only.
  hotMemberShare: 0.1         # Devices that hold the busiest member.
  earliestVisitHours: 1
  latestVisitHours: 71

syncs:
  client: java                # java, incremental, java_json or plain
  chart: false                # Whether packages have the member's chart, as a tablet's do.
  online: false               # Devices keep a long poll open, and also sync when it reports news.
  perSecond: 300
  capacityShare: 0            # If perSecond is 0, the rate is this multiple of search.capacity.
  seconds: 20
  arrival: poisson            # uniform, poisson, peak, surge or burst
  actionCount: 200
  visit:                      # With `sizes`, these actions replace the actionCount decisions.
    sizes: []                 # Such as [{memberCount: 1, share: 0.4}, {memberCount: 7, share: 0.6}].
    vitalCount: 5             # Per member, like the next two.
    statementCount: 2         # Needs population.history.years.
    decisionCount: 3
    notTakingShare: 0.05      # Per statement.
    retractionShare: 0.02     # Per sync.
  otherGatewayShare: 0        # Syncs that first try another gateway than the device's own.
  sharedMemberWeight: 0.5     # Actions on a shared member, relative to an exclusive one.
  heldVersionShare: 0         # Of the versions that a device has, those that it asks to omit.
                              # For an incremental client, the share of packages that it offers.
  # Resuming TLS sessions keeps the hybrid key exchange, and saves a gateway 0.06 ms a sync
  # (journal/gateway.md). Off, because a node's restart ends its sessions. Turn it on to model a day without one.
  resumesTls: false
  # Shares a pool of open connections among the devices, which saves the handshake (journal/sync-cpu.md).
  # Off, because a tablet that reconnects has none. Turn it on to measure a sync without its connection.
  keepsConnections: false
  # The tablets try HTTP/3, and the nodes serve it. Off, as it is in both (journal/http3.md). Turn it on
  # to compare the transports on emulated links.
  http3: false
  noteShare: 0                # Actions with a note of about 100 characters.
  unscheduledShare: 0         # Devices that open three unscheduled visits before their first sync.
  warmupCount: 4000           # Untimed full syncs before the devices download their packages.
  warmupSeconds: 0            # An untimed phase after that, with syncs and live rows.
  feedAloneSeconds: 0         # A phase of live rows alone after that, for cpuMicrosPerSync's apartFromFeed.
  hasColdMembers: false       # Then sends a lab result for each visited member, which outdates cached charts.
  skipOverlapping: false      # Whether a device skips the syncs that fall due while it waits.
  cooldownPerSecond: 0        # A second rate that follows the first.
  cooldownSeconds: 0
  maxRecoverySeconds: 10      # With a cooldown, a slower recovery from the first rate is a violation.
  hedgeDelayMillis: 900       # Wait for a reply before also trying another gateway.
  checkAllUpToPerSecond: 300  # Above this rate, the packages of only checkedShareAbove of the
  checkedShareAbove: 0.05     # syncs are recorded in full. Verdicts are always checked.
  workerCount: 2              # Tablet processes per load machine.

link:                         # Per connection; 0 is unlimited.
  megabitsPerSecond: 0
  roundTripMillis: 0
  classes: {}                 # Links that are emulated packet by packet; see field.yaml.

clientFaults:
  lostReplyShare: 0           # The reply is discarded and the request resent.
  resendShare: 0              # A completed request is sent again.
  sequenceGapShare: 0         # The request is first sent without its first action.
  sequenceReuseShare: 0       # A used sequence number is sent with other content.
  invalidActionShare: 0       # Per action: an unknown package, version or kind.

feeds:
  backfill:
    rowCount: 0               # Offered all at once, at the start.
    rowsPerSecond: 0          # Alternatively, offered at this rate throughout.
    batchRowCount: 1000
    concurrency: 32           # Requests in flight per load machine.
    workerCount: 1            # Processes per load machine.
    warmupSeconds: 0          # Further rows, at most 8,000 a second, while the devices prepare.
    warmupRowsPerSecond: 0    # Further rows during syncs.warmupSeconds.
    mix:
      kinds: [claims]
      visitedShare: 0.2
      correctionShare: 0.07
      retractionShare: 0.03
      duplicateShare: 0.05
      changingShare: 0.05     # Rows that create, change or withdraw a recommendation.
      rowsPerMember: 1        # Consecutive rows of one member, as in a file sorted by member.
  live:
    rowCount: 0
    rowsPerSecond: 0
    batchRowCount: 200
    concurrency: 32
    workerCount: 1
    warmupSeconds: 0
    warmupRowsPerSecond: 0
    mix:
      kinds: [lab, pharmacy, clinic, claims]
      visitedShare: 0.2
      correctionShare: 0.07
      retractionShare: 0.03
      duplicateShare: 0.05
      changingShare: 0.05
      rowsPerMember: 1

search:                       # Finds the highest rate that holds for syncs.seconds.
  enabled: false
  capacity: 0                 # For syncs.capacityShare; if 0, probes measure it first.
  p99LimitMillis: 100
  probeSeconds: 10
  initialStep: 0.5            # Smaller if syncs.perSecond is known to be near the result.
  precision: 0.05
  probeRates: []              # If given, only these probes run.

aging:                        # With a dayCount, replaces everything but `cluster`.
  dayCount: 0                 # Simulated days, of four phases each.
  checkpointDays: 365         # Days between measurements.
  deviceCount: 100
  memberCount: 30000
  censusCount: 3000           # Members under care, of whom a quarter have a visit on any day.
  watermarksPerPhase: 3       # Per source.

readsPerSecond: 8
watermarkIntervalSeconds: 5
maxLostNodeCount: 0           # Nodes that may be down at the check, after a fault from outside.
measureStorage: true          # Compacts every node after the run and reports bytesPerFact.
workerProcesses: true         # If false, the workers are threads of the simulator. They start sooner,
                              # but are not pinned, resume TLS sessions and report no CPU time.
events: {}
