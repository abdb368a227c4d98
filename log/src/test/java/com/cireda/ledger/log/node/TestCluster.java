package com.cireda.ledger.log.node;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.ClusterLayout;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.RecordedVoters;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Assertions;

/** Real nodes in one process, with TLS and fsync. The first {@code voterCount} are the voters. */
final class TestCluster implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;

  private final List<ReservedPort> ports = new ArrayList<>();
  private final List<Peer> peers = new ArrayList<>();
  private final Map<Integer, RatisLog> nodes = new ConcurrentHashMap<>();
  final Map<Integer, Clock> clocks = new HashMap<>();
  HistoryId history = new HistoryId("test");
  LogState initialState = LogState.INITIAL;
  int voterCount;

  /** How many of the nodes a starting node has in its configuration. */
  int configuredNodeCount;

  Duration submitTimeout = TIMEOUT;
  String bindHost = HOST;
  TlsFiles tls;

  TestCluster(Path directory, int nodeCount, int voterCount) throws IOException {
    this.directory = directory;
    this.voterCount = voterCount;
    configuredNodeCount = nodeCount;
    tls = toTlsFiles(TestCertificate.create(directory));
    for (int node = 0; node < nodeCount; node++) {
      ports.add(new ReservedPort());
      peers.add(new Peer("n" + node, HOST, ports.getLast().getNumber()));
    }
  }

  static TlsFiles toTlsFiles(TestCertificate certificate) {
    return new TlsFiles(certificate.certFile(), certificate.certFile(), certificate.keyFile());
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    new Polling(Duration.ofMillis(10), TIMEOUT).waitUntil(description, condition);
  }

  /** Follows a chain of private fields from {@code owner}. */
  static Object readField(Object owner, String... names) throws ReflectiveOperationException {
    Object value = owner;
    for (String name : names) {
      Field field = value.getClass().getDeclaredField(name);
      field.setAccessible(true);
      value = field.get(value);
    }
    return value;
  }

  LogConfig createConfig(int node) {
    return new LogConfig(
        "test",
        history,
        peers.get(node),
        bindHost,
        peers.subList(0, voterCount),
        new ClusterLayout(
            peers.subList(0, configuredNodeCount),
            /* isInPreferredZone= */ false,
            getVoterRecordFile(node)),
        getDirectory(node),
        tls,
        initialState,
        Duration.ofMillis(300),
        submitTimeout,
        clocks.getOrDefault(node, Clock.systemUTC()));
  }

  TestCluster startAll() throws IOException {
    startNodes(IntStream.range(0, peers.size()).toArray());
    waitUntilHealthy();
    return this;
  }

  void startNodes(int... startedNodes) throws IOException {
    for (int node : startedNodes) {
      nodes.put(node, (RatisLog) RatisLog.open(createConfig(node)));
    }
  }

  void crashNodes(int... crashedNodes) {
    Arrays.stream(crashedNodes).mapToObj(nodes::remove).forEach(RatisLog::stop);
  }

  void stopNode(int node) {
    nodes.remove(node).close();
  }

  void wipeDisk(int node) throws IOException {
    FileUtils.deleteFully(getDirectory(node));
  }

  void copyDisk(int node) throws IOException {
    Path source = getDirectory(node);
    FileUtils.deleteFully(directory.resolve("copy-" + node));
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve("copy-" + node).resolve(source.relativize(file)));
      }
    }
  }

  void restoreDiskCopy(int node) throws IOException {
    wipeDisk(node);
    Files.move(directory.resolve("copy-" + node), getDirectory(node));
  }

  /** Returns the node's largest file in use whose name matches {@code regex}. */
  Path findFile(int node, String regex) throws IOException {
    try (Stream<Path> files = Files.walk(getDirectory(node))) {
      return files
          .filter(file -> !file.startsWith(getDirectory(node).resolve("damaged")))
          .filter(file -> file.getFileName().toString().matches(regex))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  /** A majority commits entries before a slow follower has created its first segment. */
  void waitUntilEveryNodeHasASegment() {
    for (int node : nodes.keySet()) {
      waitUntil(
          "n" + node + " has an open segment",
          () -> {
            try {
              return Files.exists(findFile(node, "log_inprogress_\\d+"));
            } catch (IOException | UncheckedIOException | NoSuchElementException _) {
              return false;
            }
          });
    }
  }

  /** Flips a bit of the entry in the open segment that contains {@code text}. */
  void damageEntry(int node, String text) throws IOException {
    Path segment = findFile(node, "log_inprogress_\\d+");
    flipBit(segment, Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(text));
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 0x40;
    Files.write(file, content);
  }

  ReplicatedLog getLog(int node) {
    return nodes.get(node);
  }

  Path getDirectory(int node) {
    return directory.resolve("n" + node);
  }

  Path getVoterRecordFile(int node) {
    return directory.resolve("n" + node + ".voters");
  }

  List<Peer> getPeers(int... selectedNodes) {
    return Arrays.stream(selectedNodes).mapToObj(peers::get).toList();
  }

  int findLeader() {
    AtomicInteger leader = new AtomicInteger(-1);
    waitUntil(
        "a node leads",
        () -> {
          nodes.forEach((node, log) -> {
            if (log.getStatus().role() == LogStatus.Role.LEADER) {
              leader.set(node);
            }
          });
          return leader.get() >= 0;
        });
    return leader.get();
  }

  void waitUntilHealthy() {
    waitUntil(
        "every running node is healthy",
        () -> nodes.values().stream().allMatch(log -> log.getStatus().waitingFor().isEmpty()));
  }

  /** Returns the node's current reports, with its own. */
  List<NodeStatus> listReplies(int node) {
    return ((ClusterView) getLog(node).getMonitor())
        .listReports().stream().map(StatusReport::status).toList();
  }

  /** Waits until every witness holds an exclusion of the node's current run. */
  void waitUntilWitnessed(int node) {
    waitUntil(
        "n" + node + " has excluded the lost voters",
        () -> {
          List<Exclusion> held =
              listReplies(node).stream()
                  .filter(reply -> reply.getCallerExclusion().getRunId() == reply.getCallerRunId())
                  .map(NodeStatus::getCallerExclusion)
                  .toList();
          return held.stream()
              .anyMatch(exclusion ->
                  Collections.frequency(held, exclusion) == exclusion.getWitnessIdsCount());
        });
  }

  /** Waits until the node's {@code voterRecordFile} has the voters of an elected leader. */
  void waitUntilRecorded(int node) {
    waitUntil(
        "n" + node + " has recorded the voters",
        () ->
            Assertions.assertDoesNotThrow(() ->
                    RecordedVoters.parseFrom(
                        ChecksummedFile.readFile(getVoterRecordFile(node)).getContent()))
                    .getVoters()
                    .getSeenAt()
                    .getTerm()
                > 0);
  }

  void waitUntilWaitingFor(int node, String text) {
    waitUntil(
        "n" + node + " waits for " + text,
        () ->
            getLog(node).getStatus().waitingFor().stream()
                .anyMatch(reason -> reason.contains(text)));
  }

  @Override
  public void close() {
    nodes.values().parallelStream().forEach(RatisLog::stop);
    ports.forEach(ReservedPort::close);
  }
}
