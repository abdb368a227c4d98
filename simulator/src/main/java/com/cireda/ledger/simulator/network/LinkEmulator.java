package com.cireda.ledger.simulator.network;

import com.cireda.ledger.simulator.cluster.ChildProcesses;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays, queues and drops the packets between tablets and the gateways on 127.0.0.1, so that the
 * kernel's own TCP meets the link. A tablet connects to its class's address, which is routed to a
 * TUN device. Each connection has a link of its own.
 */
public final class LinkEmulator {
  private static final Logger LOG = LoggerFactory.getLogger(LinkEmulator.class);
  private static final String DEVICE_NAME = "cireda0";
  private static final String SUBNET_PREFIX = "198.18.0.";
  private static final int QUEUE_BYTES = 64 << 10;

  private static final class Flow {
    final long openedNanos = System.nanoTime();
    long uplinkIdleNanos = openedNanos;
    long downlinkIdleNanos = openedNanos;
  }

  private final List<Scenario.LinkClass> classes;
  private final Set<Integer> gatewayPorts;
  private final RandomGenerator random;
  private final TunDevice device;
  private final AtomicLongArray byteCounts;
  private final AtomicLongArray connectionCounts;
  private final Map<List<Integer>, Flow> flows = new HashMap<>();
  private final ScheduledExecutorService deliveries =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("link-writer").daemon().factory());

  /** Starts the emulation, which lasts until the process ends. */
  public LinkEmulator(List<Scenario.LinkClass> classes, List<URI> gateways, RandomGenerator random)
      throws IOException, InterruptedException {
    if (!NetworkNamespace.isEntered()) {
      throw new IOException(
          "link.classes needs the network namespace that `cireda simulate` creates");
    }
    this.classes = classes;
    this.random = random;
    byteCounts = new AtomicLongArray(classes.size());
    connectionCounts = new AtomicLongArray(classes.size());
    gatewayPorts = gateways.stream().map(URI::getPort).collect(Collectors.toSet());
    device = new TunDevice(DEVICE_NAME);
    Files.writeString(Path.of("/proc/sys/net/ipv4/conf", DEVICE_NAME, "route_localnet"), "1");
    // Tablets of one class share an address, but not what TCP has learned about it.
    Files.writeString(Path.of("/proc/sys/net/ipv4/tcp_no_metrics_save"), "1");
    ChildProcesses.runProcess(
        new ProcessBuilder("ip", "link", "set", DEVICE_NAME, "txqueuelen", "10000", "up"));
    ChildProcesses.runProcess(
        new ProcessBuilder(
            "ip",
            "route",
            "add",
            SUBNET_PREFIX + "0/24",
            "dev",
            DEVICE_NAME,
            "src",
            "127.0.0.1",
            "congctl",
            "cubic"));
    Thread.ofPlatform().name("link-reader").daemon().start(this::forwardPackets);
  }

  /** Returns the gateways' address for tablets of the class, which their certificates must name. */
  public static String getAddress(int classIndex) {
    return SUBNET_PREFIX + (classIndex + 1);
  }

  /**
   * Returns the bytes of the class's packets in both directions since the last call, lost ones
   * included.
   */
  public long takeByteCount(int classIndex) {
    return byteCounts.getAndSet(classIndex, 0);
  }

  public long takeConnectionCount(int classIndex) {
    return connectionCounts.getAndSet(classIndex, 0);
  }

  private void forwardPackets() {
    try {
      while (true) {
        var packet = new Packet(ByteBuffer.wrap(device.readPacket()));
        if (packet.isTcp()) {
          forwardPacket(packet, packet.getDestinationHost() - 1);
        }
      }
    } catch (IOException e) {
      LOG.error("The link emulator stopped", e);
    }
  }

  private void forwardPacket(Packet packet, int classIndex) {
    Scenario.LinkClass link = classes.get(classIndex);
    byteCounts.addAndGet(classIndex, packet.bytes().capacity());
    boolean isUplink = gatewayPorts.contains(packet.getDestinationPort());
    List<Integer> flowKey =
        List.of(
            classIndex,
            Math.min(packet.getSourcePort(), packet.getDestinationPort()),
            Math.max(packet.getSourcePort(), packet.getDestinationPort()));
    if (!flows.containsKey(flowKey)) {
      connectionCounts.incrementAndGet(classIndex);
    }
    Flow flow =
        Objects.requireNonNull(
            flows.compute(
                flowKey,
                (_, known) -> known == null || packet.opensConnection() ? new Flow() : known));
    long nowNanos = System.nanoTime();
    if (isUplink
        && link.dropSeconds() > 0
        && nowNanos - flow.openedNanos > link.dropSeconds() * 1e9) {
      deliverPacket(packet.createReset(), 0);
      return;
    }
    double nanosPerByte =
        8e6 / (isUplink ? link.upKilobitsPerSecond() : link.downKilobitsPerSecond());
    long queueNanos =
        Math.max(0, (isUplink ? flow.uplinkIdleNanos : flow.downlinkIdleNanos) - nowNanos);
    if (queueNanos > QUEUE_BYTES * nanosPerByte) {
      return;
    }
    long sendNanos = queueNanos + (long) (packet.bytes().capacity() * nanosPerByte);
    if (isUplink) {
      flow.uplinkIdleNanos = nowNanos + sendNanos;
    } else {
      flow.downlinkIdleNanos = nowNanos + sendNanos;
    }
    if (random.nextDouble() >= link.lossShare()) {
      packet.swapAddresses();
      deliverPacket(packet, sendNanos + (long) (link.roundTripMillis() * 1e6 / 2));
    }
  }

  private void deliverPacket(Packet packet, long delayNanos) {
    var _ =
        deliveries.schedule(
            () -> {
              device.writePacket(packet.bytes().array());
              return packet;
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }
}
