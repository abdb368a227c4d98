package com.cireda.ledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.catalog.ArchiveProgresses;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.cluster.CheckpointReader;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.DiskReserve;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.CheckpointListing;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.google.crypto.tink.StreamingAead;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the archive's tasks of three nodes on one thread, in a seeded order and under faults. Tasks
 * interleave, because others can run before any request of one. After each step, a status without a
 * warning must claim a time that the archive restores, unless damage awaits its audit.
 */
final class ArchiveSimulation {
  private static final int RECOVERY_ROUND_COUNT = 8;

  private static final Pattern CONFIRMATION_PATTERN = Pattern.compile("new-archive-\\d+");

  private enum Task {
    PROBE,
    LOG,
    CHECKPOINT,
    AUDIT,
    PRUNING
  }

  private enum Fault {
    ALTERED_OBJECT,
    MISSING_OBJECT,
    MISSING_HEAD,
    ALTERED_HEAD,
    LATE_WRITE,
    STALLED_STORE,
    UNMOUNTED_VOLUME,
    RESTARTED_WRITER,
    CUT_OFF_WRITER,
    TRUNCATED_LOG,
    ELAPSED_HOURS,
    ELAPSED_WEEK
  }

  /** What all seeds share. {@code contentsByName} are the files of a store's checkpoint. */
  record Fixture(StreamingAead key, StoreDirectory stores, Map<String, byte[]> contentsByName) {}

  private final Random random;
  private final Fixture fixture;
  private final ObjectStore volume;
  private final Set<String> missingNames = ConcurrentHashMap.newKeySet();
  private final Archive reader;
  private final SimulatedLog log = new SimulatedLog();
  private final List<Node> nodes = new ArrayList<>();
  private final List<FaultyObjectStore.Write> lateWrites = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private final Thread thread = Thread.currentThread();
  private ArchiveProgress progress = ArchiveProgress.getDefaultInstance();
  private boolean injectsFaults;
  private int depth;
  private volatile DiskReserve.CopyGuard copyGuard = _ -> {};

  /** Until an audit has found it. */
  private boolean hasUnauditedDamage;

  private int checkedClaimCount;

  ArchiveSimulation(long seed, Fixture fixture, ObjectStore volume) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.fixture = fixture;
    this.volume = volume;
    reader =
        new Archive(
            fixture.key(),
            new FaultyObjectStore(volume, missingNames, new FaultyObjectStore.Faults() {}));
    for (String id : List.of("n1", "n2", "n3")) {
      nodes.add(new Node(id));
    }
  }

  /** Returns how many claims were checked during the faults. */
  int runSteps(int stepCount) throws Exception {
    try {
      recoverArchive();
      injectsFaults = true;
      for (int step = 0; step < stepCount; step++) {
        runStep();
        checkClaim();
      }
      injectsFaults = false;
      recoverArchive();
      return checkedClaimCount;
    } catch (AssertionError | IOException | RuntimeException e) {
      throw new AssertionError(
          String.join("\n", trace.subList(Math.max(0, trace.size() - 80), trace.size())), e);
    }
  }

  void setCopyGuard(DiskReserve.CopyGuard guard) {
    copyGuard = guard;
  }

  void restartNodes() {
    nodes.forEach(Node::startService);
  }

  /** Lets a second writer append before the first knows of it, and returns the first's warnings. */
  List<String> overlapWriters() throws InterruptedException {
    Node first = findWriter().orElseThrow();
    first.cutOff();
    findWriter().orElseThrow().runTask(Task.LOG);
    first.runTask(Task.LOG);
    return first.service.listWarnings();
  }

  /** Without faults, the archive must soon restore the present and have no warning. */
  void recoverArchive() throws Exception {
    nodes.forEach(Node::endFaults);
    long startTime = log.appendEntry(Duration.ZERO).systemTimeMicros();
    for (int round = 0; round < RECOVERY_ROUND_COUNT; round++) {
      for (Task task : Task.values()) {
        for (Node node : nodes) {
          node.runTask(task);
        }
      }
      // With the head and several segments lost, the manual requires this confirmation.
      Matcher name = CONFIRMATION_PATTERN.matcher(listWarnings().toString());
      if (name.find()) {
        volume.putObject(name.group(), new byte[0]);
      }
    }
    assertThat(listWarnings()).as("the warnings after the faults").isEmpty();
    assertThat(getClaimedTime()).as("the restorable time").isGreaterThan(startTime);
    checkRestore(getClaimedTime());
  }

  private void runStep() throws IOException, InterruptedException {
    Node node = random.nextInt(3) == 0 ? selectAny(nodes) : findWriter().orElse(selectAny(nodes));
    int choice = random.nextInt(100);
    if (choice < 8) {
      injectFault(selectAny(List.of(Fault.values())), node);
    } else if (choice < 16) {
      Node recovered = selectAny(nodes);
      trace.add(recovered.id + " recovers");
      recovered.endFaults();
    } else if (choice < 36) {
      for (Node probed : nodes) {
        probed.runTask(Task.PROBE);
      }
    } else {
      node.runTask(choice < 66 ? Task.LOG : selectAny(List.of(Task.values())));
    }
  }

  private void injectFault(Fault fault, Node node) throws IOException {
    trace.add(fault + " " + node.id);
    switch (fault) {
      case ALTERED_OBJECT, MISSING_OBJECT -> {
        String name = selectNeededObject();
        // A task that has just read the object could not know of the damage.
        if (name != null && depth == 0) {
          trace.add(name);
          damageObject(name, fault == Fault.MISSING_OBJECT);
          hasUnauditedDamage = true;
        }
      }
      case ALTERED_HEAD, MISSING_HEAD -> damageObject("head", fault == Fault.MISSING_HEAD);
      case LATE_WRITE -> {
        if (!lateWrites.isEmpty()) {
          lateWrites.remove(random.nextInt(lateWrites.size())).run();
        }
      }
      case STALLED_STORE -> node.isStalled = true;
      case UNMOUNTED_VOLUME -> node.isUnmounted = true;
      case RESTARTED_WRITER -> {
        if (node.runningTasks.isEmpty()) {
          node.startService();
        }
      }
      case CUT_OFF_WRITER -> node.cutOff();
      case TRUNCATED_LOG -> log.truncateThrough(log.appendEntry(Duration.ZERO).index());
      case ELAPSED_HOURS -> log.appendEntry(Duration.ofHours(7));
      case ELAPSED_WEEK -> log.appendEntry(Duration.ofDays(7));
    }
  }

  private void damageObject(String name, boolean isMissing) throws IOException {
    if (isMissing) {
      missingNames.add(name);
    } else {
      byte[] content = volume.findObject(name).orElseThrow().clone();
      content[random.nextInt(40)]++;
      volume.putObject(name, content);
    }
  }

  private @Nullable String selectNeededObject() {
    try {
      RestorePlan plan = RestorePlan.read(reader, OptionalLong.empty());
      String name =
          selectAny(
              random.nextBoolean()
                  ? plan.segmentNames()
                  : RestorePlan.listPartNames(plan.checkpoint()));
      return reader.isIntact(name) ? name : null;
    } catch (IOException _) {
      return null;
    }
  }

  private void checkClaim() throws IOException {
    if (!hasUnauditedDamage && listWarnings().isEmpty() && getClaimedTime() != 0) {
      checkRestore(getClaimedTime());
      checkedClaimCount++;
    }
  }

  /** A restore to {@code systemTime} must read the stores' files and exactly the log's entries. */
  private void checkRestore(long systemTime) throws IOException {
    RestorePlan plan = RestorePlan.read(reader, OptionalLong.of(systemTime));
    assertThat(plan.checkpoint().getFilesList())
        .hasSize(2 * fixture.contentsByName().size())
        .allSatisfy(file ->
            assertThat(reader.readObject(file.getPartNames(0)))
                .isEqualTo(fixture.contentsByName().get(file.getName())));
    var entriesByIndex = new TreeMap<Long, ArchiveEntry>();
    for (String name : plan.segmentNames()) {
      reader
          .readSegment(name)
          .getEntriesList()
          .forEach(entry -> entriesByIndex.put(entry.getIndex(), entry));
    }
    List<ArchiveEntry> expected =
        LongStream.rangeClosed(plan.checkpoint().getMinIndex(), log.getLastIndex())
            .mapToObj(log::getEntry)
            .takeWhile(entry -> entry.systemTimeMicros() <= systemTime)
            .map(ArchiveEntries::encodeEntry)
            .toList();
    assertThat(entriesByIndex.values()).containsSequence(expected);
  }

  private long getClaimedTime() {
    return new ArchiveReports(nodes.stream().map(Node::getLastReport).toList())
        .getRestorableTime(progress);
  }

  private List<String> listWarnings() {
    return nodes.stream()
        .filter(node -> node.frozenView == null)
        .flatMap(node -> node.service.listWarnings().stream())
        .toList();
  }

  private Optional<Node> findWriter() {
    return WriterSelection.selectWriter(
            nodes.stream()
                .filter(node -> node.frozenView == null)
                .map(Node::getLastReport)
                .toList(),
            progress.getLastSystemTime() != 0)
        .flatMap(id -> nodes.stream().filter(node -> node.id.equals(id)).findAny());
  }

  private <T> T selectAny(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** What a node last knew and reported when it was paused or cut off from the others. */
  private record View(ArchiveProgress progress, Optional<String> writerId, NodeReport report) {}

  private final class Node implements ArchiveCluster, FaultyObjectStore.Faults, CheckpointReader {
    final String id;
    final NodeConfig config;
    final ObjectStore mountPoint = new MemoryObjectStore();
    final Set<Task> runningTasks = EnumSet.noneOf(Task.class);
    ArchiveService service;
    @Nullable View frozenView;
    volatile boolean isStalled;
    volatile boolean isUnmounted;

    Node(String id) throws IOException {
      this.id = id;
      var address = new NodeAddress(id, "zone", "127.0.0.1", 1, 2, 3);
      Path unused = Path.of("/unused");
      config =
          NodeConfig.withDefaults(
                  address,
                  unused,
                  List.of(address),
                  List.of(id),
                  new TlsFiles(unused, unused, unused),
                  "s".repeat(32),
                  "a".repeat(32))
              .withSetting("partitionCount", 1)
              .withSetting("archiveKeyFile", unused)
              .withSetting("archiveUrl", unused);
      startService();
    }

    void startService() {
      service =
          new ArchiveService(
              new Archive(fixture.key(), new FaultyObjectStore(volume, missingNames, this)),
              config,
              log.createView(),
              this,
              fixture.stores(),
              byteCount -> copyGuard.requireSpace(byteCount),
              this,
              log);
    }

    void cutOff() {
      frozenView = new View(findProgress().orElseThrow(), findWriterId(), getLastReport());
    }

    void endFaults() {
      isStalled = false;
      isUnmounted = false;
      frozenView = null;
    }

    NodeReport getLastReport() {
      return frozenView != null
          ? frozenView.report()
          : service.addProgress(NodeReport.newBuilder().setNodeId(id)).build();
    }

    void runTask(Task task) throws InterruptedException {
      if (!runningTasks.add(task)) {
        return;
      }
      boolean hadWarning = !service.listWarnings().isEmpty();
      switch (task) {
        case PROBE -> service.probeStore();
        case LOG -> service.archiveEntries();
        case CHECKPOINT -> service.archiveCheckpointIfDue();
        case AUDIT -> service.auditObjects();
        case PRUNING -> service.deleteExpiredObjects();
      }
      runningTasks.remove(task);
      NodeReport report = getLastReport();
      if (task == Task.AUDIT
          && !hadWarning
          && service.listWarnings().toString().contains("needs a new checkpoint")) {
        hasUnauditedDamage = false;
      }
      trace.add(
          "%s%s %s: %s, index %d, restorable %d %s"
              .formatted(
                  "  ".repeat(depth),
                  id,
                  task,
                  report.getArchiveState(),
                  report.getArchivedIndex(),
                  report.getRestorableTime(),
                  service.listWarnings()));
    }

    /** The threads of an upload are not seeded, and so get only the lasting faults. */
    private boolean drawFault(int period) {
      return Thread.currentThread().equals(thread) && injectsFaults && random.nextInt(period) == 0;
    }

    @Override
    public Optional<ObjectStore> beginRequest() throws IOException {
      if (depth == 0 && drawFault(25)) {
        boolean pausesProcess = random.nextBoolean() && frozenView == null;
        trace.add(id + (pausesProcess ? " pauses in " : " is slow in ") + runningTasks);
        if (pausesProcess) {
          cutOff();
        }
        depth++;
        try {
          for (int count = random.nextInt(12); count >= 0; count--) {
            runStep();
          }
        } catch (InterruptedException e) {
          throw new IllegalStateException(e);
        }
        depth--;
        if (pausesProcess) {
          frozenView = null;
        }
      }
      if (isStalled || drawFault(150)) {
        throw new IOException("the request timed out");
      }
      return isUnmounted ? Optional.of(mountPoint) : Optional.empty();
    }

    @Override
    public void sendWrite(FaultyObjectStore.Write write) throws IOException {
      if (!drawFault(20)) {
        write.run();
        return;
      }
      lateWrites.add(write);
      if (random.nextBoolean()) {
        throw new IOException("the write timed out");
      }
      // The store repeats the request, and the first attempt arrives late.
      write.run();
    }

    @Override
    public Optional<ArchiveProgress> findProgress() {
      return Optional.of(frozenView == null ? progress : frozenView.progress());
    }

    @Override
    public void saveProgress(ArchiveProgress next) {
      if (frozenView != null) {
        throw new CompletionException(new IOException("the log is unreachable"));
      }
      progress = ArchiveProgresses.selectCurrent(progress, next);
    }

    @Override
    public Topology getTopology() {
      return Topology.NONE;
    }

    @Override
    public Optional<String> findWriterId() {
      return frozenView == null ? findWriter().map(node -> node.id) : frozenView.writerId();
    }

    @Override
    public boolean awaitsPredecessor() {
      return false;
    }

    @Override
    public List<NodeAddress> listSources(int storeId) {
      return config.initialNodes();
    }

    @Override
    public Checkpoint openCheckpoint(NodeAddress source, int storeId, boolean isUrgent) {
      var listing = CheckpointListing.newBuilder().setMinIndex(log.getLastIndex());
      fixture
          .contentsByName()
          .forEach((name, content) -> listing.putFileSizes(name, content.length));
      return new Checkpoint() {
        @Override
        public CheckpointListing getListing() {
          return listing.build();
        }

        @Override
        public byte[] readRange(String fileName, long start, long end) {
          return Arrays.copyOfRange(fixture.contentsByName().get(fileName), (int) start, (int) end);
        }

        @Override
        public void close() {}
      };
    }
  }
}
