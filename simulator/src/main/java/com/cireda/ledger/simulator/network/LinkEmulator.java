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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays, queues and drops the packets between tablets and the gateways on 127.0.0.1, so that the
 * kernel's own TCP, or QUIC, meets the link. A tablet connects to its class's address, which is
 * routed to a TUN device. Each connection has a link of its own.
 *
 * <p>A drop takes the tablet's address away, with the packets that are queued for it. That resets a
 * TCP connection, and a QUIC connection continues from a new address.
 */
public final class LinkEmulator {
  private static final Logger LOG = LoggerFactory.getLogger(LinkEmulator.class);
  private static final String DEVICE_NAME = "cireda0";
  private static final String SUBNET_PREFIX = "198.18.0.";
  private static final int QUEUE_BYTES = 64 << 10;

  /** After this silence, a UDP port that starts a handshake belongs to another tablet. */
  private static final long PORT_REUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record FlowKey(int classIndex, boolean isTcp, int tabletPort, int gatewayPort) {}

  private static final class Flow {
    final long openedNanos = System.nanoTime();

    /** The third byte of the address that the gateway sees, which each drop changes. */
    final byte subnet;

    long uplinkIdleNanos = openedNanos;
    long downlinkIdleNanos = openedNanos;
    volatile boolean isDropped;

    Flow(int subnet) {
      this.subnet = (byte) subnet;
    }
  }

  private final List<Scenario.LinkClass> classes;
  private final Set<Integer> gatewayPorts;
  private final RandomGenerator random;
  private final TunDevice device;
  private final List<Map<String, Long>> countsByClass;
  private final Map<FlowKey, Flow> flows = new HashMap<>();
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
    countsByClass =
        classes.stream().<Map<String, Long>>map(_ -> new ConcurrentHashMap<>()).toList();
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
            SUBNET_PREFIX + "0/16",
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
   * Returns the class's TCP {@code connections} and {@code packetBytes} since the last call, lost
   * packets included. {@code uplinkBytes} and {@code udpBytes} are parts of the latter.
   */
  public Map<String, Long> takeCounts(int classIndex) {
    Map<String, Long> counts = countsByClass.get(classIndex);
    var taken = new HashMap<String, Long>();
    counts.keySet().forEach(name -> taken.put(name, Objects.requireNonNull(counts.put(name, 0L))));
    return taken;
  }

  private void addCount(int classIndex, String name, long count) {
    countsByClass.get(classIndex).merge(name, count, Long::sum);
  }

  private void forwardPackets() {
    try {
      while (true) {
        var packet = new Packet(ByteBuffer.wrap(device.readPacket()));
        if (packet.isTcp() || packet.isUdp()) {
          forwardPacket(packet, packet.getDestinationHost() - 1);
        }
      }
    } catch (IOException e) {
      LOG.error("The link emulator stopped", e);
    }
  }

  private void forwardPacket(Packet packet, int classIndex) {
    Scenario.LinkClass link = classes.get(classIndex);
    addCount(classIndex, "packetBytes", packet.bytes().capacity());
    boolean isUplink = gatewayPorts.contains(packet.getDestinationPort());
    if (isUplink) {
      addCount(classIndex, "uplinkBytes", packet.bytes().capacity());
    }
    if (packet.isUdp()) {
      addCount(classIndex, "udpBytes", packet.bytes().capacity());
    }
    var key =
        new FlowKey(
            classIndex,
            packet.isTcp(),
            isUplink ? packet.getSourcePort() : packet.getDestinationPort(),
            isUplink ? packet.getDestinationPort() : packet.getSourcePort());
    long nowNanos = System.nanoTime();
    Flow flow = flows.get(key);
    if (flow == null
        || (isUplink
            && packet.opensConnection()
            && (packet.isTcp() || nowNanos - flow.uplinkIdleNanos > PORT_REUSE_NANOS))) {
      if (flow == null && packet.isTcp()) {
        addCount(classIndex, "connections", 1);
      }
      flow = new Flow(0);
      flows.put(key, flow);
    }
    if (isUplink
        && link.dropSeconds() > 0
        && nowNanos - flow.openedNanos > link.dropSeconds() * 1e9) {
      if (packet.isTcp()) {
        deliverPacket(packet.createReset(), flow, 0);
        return;
      }
      flow.isDropped = true;
      flow = new Flow(flow.subnet + 1);
      flows.put(key, flow);
    }
    if (packet.isUdp()) {
      if (!isUplink && packet.getDestinationSubnet() != flow.subnet) {
        return;
      }
      packet.setDestinationSubnet(isUplink ? flow.subnet : 0);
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
      deliverPacket(packet, flow, sendNanos + (long) (link.roundTripMillis() * 1e6 / 2));
    }
  }

  private void deliverPacket(Packet packet, Flow flow, long delayNanos) {
    var _ =
        deliveries.schedule(
            () -> {
              if (!flow.isDropped) {
                device.writePacket(packet.bytes().array());
              }
              return packet;
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }
}
