package com.cireda.ledger.cli.acceptance;

import static com.cireda.ledger.testing.LossyProxy.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.PackageView;
import com.cireda.ledger.client.tablet.SyncReport;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.tablet.TabletStorage;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.testing.LossyProxy;
import com.cireda.ledger.testing.Throttle;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client SDK's tablet against real gateways that are cut off, refusing or busy. */
class TabletResilienceTest {

  @RegisterExtension final TestLedger ledger = new TestLedger();

  @Test
  void tabletLearnsThatItsCaseloadIsCut() {
    ledger.skipChecker(); // Its model has no limit on a caseload.
    String memberId = ledger.enrollMemberWithAlert("p");
    TestDevice device = ledger.createDevice("tablet", memberId);
    Tablet tablet = createTablet(device, ledger.getTransport(), new MemoryTabletStorage());
    assertThat(tablet.sync().visitsOmittedFrom()).isNull();

    Instant start = ledger.readTime();
    ledger
        .getAdmin()
        .scheduleVisits(
            IntStream.range(0, 2001)
                .mapToObj(index ->
                    new Visit(memberId + index, ledger.toId("tablet"), memberId, start, false))
                .toList());

    assertThat(tablet.sync().visitsOmittedFrom()).isEqualTo(start);
  }

  @Test
  void cutConnectionKeepsOutboxAndPackages() throws IOException {
    ledger.skipChecker(); // The history has no node id for the proxy.
    String[] memberIds =
        IntStream.range(0, 60)
            .mapToObj(index -> ledger.enrollMemberWithAlert("p" + index))
            .toArray(String[]::new);
    TestDevice device = ledger.createDevice("tablet", memberIds);
    var storage = new MemoryTabletStorage();
    Tablet online = createTablet(device, ledger.getTransport(), storage);
    assertThat(online.sync().failure()).isNull();
    // Even alone and compressed, the first action is longer than the upload limit below.
    String text = new BigInteger(80_000, new Random(1)).toString(36);
    String reversed = new StringBuilder(text).reverse().toString();
    queueDecisions(online, 1, new Decision("dismiss", text, reversed, null));
    queueDecisions(online, 199);
    // Renewals alone would fit the download limit below.
    for (int index = 1; index < memberIds.length; index++) {
      ledger.sendFacts("lab", ledger.createFacts("p" + index).createEgfr(2, 20));
    }
    List<MemberPackage> packages = online.getPackages().stream().map(PackageView::payload).toList();

    URI gateway = ledger.getClusterFile().nodes().getFirst().url();
    try (var proxy = startProxy(gateway);
        var transport =
            new Transport(
                createOptions(URI.create("https://127.0.0.1:" + proxy.getPort()))
                    .withTimeouts(Duration.ofSeconds(2), Duration.ofSeconds(2)))) {
      Tablet cutOff = createTablet(device, transport, storage);
      for (boolean cutsUpload : List.of(true, false)) {
        // Both limits are past the TLS handshake and inside the bodies.
        proxy.setLimits(cutsUpload ? 20_000 : UNLIMITED, cutsUpload ? UNLIMITED : 4_000);
        while (proxy.getCutCount() == 0) {
          assertThat(cutOff.sync().isComplete()).isFalse();
        }
        assertThat(cutOff.getPendingActions()).hasSize(200);
        assertThat(cutOff.getPackages()).extracting(PackageView::payload).isEqualTo(packages);
        assertThat(ledger.readList(memberIds[0], "actions", null).isEmpty())
            .as("the cut preceded the commit")
            .isEqualTo(cutsUpload);
      }
    }

    SyncReport report = createTablet(device, ledger.getTransport(), storage).sync();
    assertThat(report.results())
        .hasSize(200)
        .allMatch(result -> result.outcome().equals("applied"));
    assertThat(ledger.readList(memberIds[0], "actions", null)).hasSize(200);
  }

  @ParameterizedTest
  @CsvSource({"200, 100, 50000", "600, 15000, 100000000"})
  void drainsWithDefaultOptions(int actionCount, int noteLength, long bitsPerSecond)
      throws IOException {
    ledger.skipChecker(); // The history has no node ids for the proxies.
    TestDevice device = ledger.createDevice("tablet", ledger.enrollMemberWithAlert("a"));
    var uplink = new Throttle(bitsPerSecond);
    var downlink = new Throttle(bitsPerSecond);
    TransportOptions defaults = ledger.getClusterFile().toTransportOptions();
    List<LossyProxy> proxies = new ArrayList<>();
    for (URI gateway : defaults.gateways()) {
      proxies.add(startProxy(gateway));
      proxies.getLast().setThrottles(uplink, downlink);
    }
    List<URI> urls =
        proxies.stream().map(proxy -> URI.create("https://127.0.0.1:" + proxy.getPort())).toList();
    try (var transport = new Transport(defaults.withGateways(urls))) {
      Tablet tablet = createTablet(device, transport, new MemoryTabletStorage());
      tablet.sync();
      var random = new Random(1);
      for (int index = 0; index < actionCount; index++) {
        String note = new String(random.ints(noteLength, 'A', 'z').toArray(), 0, noteLength);
        queueDecisions(tablet, 1, new Decision("accept", null, note, null));
      }
      assertThat(tablet.sync().results())
          .hasSize(actionCount)
          .allMatch(result -> result.outcome().equals("applied"));
    } finally {
      for (LossyProxy proxy : proxies) {
        proxy.close();
      }
    }
  }

  @Test
  void aTabletWithOutdatedStorageRenumbersOnlyItsUnsavedDecisions() {
    String memberId = ledger.enrollMemberWithAlert("a");
    TestDevice device = ledger.createDevice("tablet", memberId);
    var storage = new MemoryTabletStorage();
    Tablet tablet = createTablet(device, ledger.getTransport(), storage);
    tablet.sync();
    queueDecisions(tablet, 1);
    var copy = new MemoryTabletStorage();
    copy.saveState(storage.loadState());
    queueDecisions(tablet, 2);
    assertThat(tablet.sync().results()).hasSize(3);

    Tablet outdated = createTablet(device, ledger.getTransport(), copy);
    queueDecisions(outdated, 2);
    assertThat(outdated.sync().results())
        .extracting(SyncReply.Result::sequence)
        .containsExactly(1L, 4L, 5L);
    assertThat(createTablet(device, ledger.getTransport(), copy).getPendingActions()).isEmpty();
    assertThat(ledger.readList(memberId, "actions", null)).hasSize(5);
  }

  @Test
  void refusedTabletsWaitAsToldAndEveryQueueDrains() throws Exception {
    String memberId = ledger.enrollMemberWithAlert("a");
    Map<TestDevice, TabletStorage> storages = new LinkedHashMap<>();
    for (int index = 0; index < 60; index++) {
      TestDevice device = ledger.createDevice("tablet" + index, memberId);
      Tablet tablet =
          createTablet(
              device,
              ledger.getTransport(),
              storages.computeIfAbsent(device, _ -> new MemoryTabletStorage()));
      tablet.sync();
      queueDecisions(tablet, 2);
    }

    try (var proxy =
            new RefusingProxy(
                ledger.getCluster().getDirectory().resolve("n1"), ledger.getTransport());
        var transport = new Transport(createOptions(proxy.getUrl()))) {
      TaskGroup.runForEach(
          List.copyOf(storages.keySet()),
          storages.size(),
          device ->
              assertThat(createTablet(device, transport, storages.get(device)).sync().failure())
                  .isNull());

      List<Long> waitsMillis =
          proxy.getSyncNanos().stream()
              .filter(times -> times.size() > 1)
              .map(times -> TimeUnit.NANOSECONDS.toMillis(times.get(1) - times.get(0)))
              .toList();
      assertThat(waitsMillis)
          .hasSizeGreaterThan(10)
          .allMatch(wait -> wait >= RefusingProxy.RETRY_AFTER.toMillis());
      assertThat(Collections.max(waitsMillis) - Collections.min(waitsMillis))
          .as("jitter")
          .isGreaterThan(50);
      assertThat(proxy.getSyncNanos())
          .allMatch(times -> times.size() <= RefusingProxy.REFUSALS_PER_DEVICE_MAX + 1);
    }
    assertThat(ledger.readList(memberId, "actions", null)).hasSize(120);
  }

  @Test
  void otherTabletsAreServedBesideHugeCaseloadAndBackfill() {
    String memberId = ledger.enrollMemberWithAlert("a");
    List<Member> caseload =
        IntStream.range(0, 1000).mapToObj(index -> ledger.createMember("p" + index)).toList();
    ledger.getAdmin().enrollMembers(caseload);
    TestDevice huge =
        ledger.createDevice("huge", caseload.stream().map(Member::memberId).toArray(String[]::new));
    TestDevice usual = ledger.createDevice("usual", memberId);
    Instant now = ledger.readTime();
    var isRunning = new AtomicBoolean(true);

    List<CompletableFuture<Void>> background =
        List.of(
            repeatWhile(
                isRunning, _ -> assertThat(huge.downloadPackages().getPackages()).hasSize(1000)),
            repeatWhile(
                isRunning,
                round ->
                    ledger.sendFacts(
                        "claims",
                        IntStream.range(0, 1000)
                            .mapToObj(index -> new Facts("p" + index, now).createSodium(round))
                            .toArray(Observation[]::new))));
    try {
      for (int round = 0; round < 10; round++) {
        Action action = usual.downloadPackages().createAction(memberId, "accept");
        assertThat(usual.uploadActions(action).results())
            .extracting(SyncReply.Result::outcome)
            .containsExactly("applied");
      }
    } finally {
      isRunning.set(false);
      background.forEach(CompletableFuture::join);
    }
  }

  private static CompletableFuture<Void> repeatWhile(
      AtomicBoolean isRunning, Consumer<Integer> task) {
    return CompletableFuture.runAsync(
        () -> {
          for (int round = 0; round == 0 || isRunning.get(); round++) {
            task.accept(round);
          }
        },
        Thread::startVirtualThread);
  }

  private static LossyProxy startProxy(URI gateway) throws IOException {
    return new LossyProxy(
        new InetSocketAddress(gateway.getHost(), 0),
        new InetSocketAddress(gateway.getHost(), gateway.getPort()));
  }

  private TransportOptions createOptions(URI gateway) {
    return ledger
        .getClusterFile()
        .toTransportOptions()
        .withGateways(List.of(gateway))
        .withConnections(false, 1)
        .withFailover(Duration.ofMinutes(1), Duration.ZERO);
  }

  private static Tablet createTablet(
      TestDevice device, Transport transport, TabletStorage storage) {
    return new Tablet(device.createClient(transport), storage, InstantSource.system());
  }

  private void queueDecisions(Tablet tablet, int count) {
    queueDecisions(tablet, count, Decision.of("accept"));
  }

  private void queueDecisions(Tablet tablet, int count, Decision decision) {
    MemberPackage shown =
        tablet.getPackages().stream()
            .map(PackageView::payload)
            .min(Comparator.comparing(MemberPackage::memberId))
            .orElseThrow();
    for (int index = 0; index < count; index++) {
      tablet.recordDecision(shown, shown.recommendations().getFirst(), decision);
    }
  }
}
