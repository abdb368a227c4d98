package com.cireda.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.testing.LossyProxy;
import com.cireda.ledger.testing.Throttle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A tablet drains its queue whatever the link can carry. */
class PoorLinkTest {
  private final MemoryTabletStorage storage = new MemoryTabletStorage();
  private final List<LossyProxy> proxies = new ArrayList<>();
  private final List<Attempt> attempts = new CopyOnWriteArrayList<>();
  private final List<Action> queuedActions = new ArrayList<>();
  private final AtomicBoolean ignoresNextRequest = new AtomicBoolean();
  private final Random random = new Random(1);
  private StubGateways stubs;
  private StubLedger ledger;

  /** The defaults, with three gateways. */
  private TransportOptions options;

  @BeforeEach
  void startGateways(@TempDir Path directory) throws Exception {
    stubs = new StubGateways(directory);
    ledger = new StubLedger();
    URI gateway =
        stubs.startGateway((request, body) -> {
          if (!ignoresNextRequest.getAndSet(false)) {
            ledger.handleRequest(request, body);
          }
        });
    options =
        TransportOptions.of(
            List.of(startProxy(gateway), startProxy(gateway), startProxy(gateway)), stubs.caFile);
  }

  @AfterEach
  void closeGateways() throws IOException {
    for (LossyProxy proxy : proxies) {
      proxy.close();
    }
    stubs.close();
  }

  @Test
  void uploadsOnceAndCompressedAt50Kbit() {
    queueDecisions(200, 100);
    Throttle uplink = throttleLink(50_000);
    drainQueue(options);
    // The notes alone take 15,000 bytes, and each handshake about 1,700.
    assertThat(uplink.getByteCount()).isLessThan(27_000);
    assertThat(attempts).filteredOn(Attempt::sent).hasSize(1);
  }

  @Test
  void hedgesALargeUploadOnAFastLink() {
    queueDecisions(200, 100);
    ignoresNextRequest.set(true);
    drainQueue(options);
    assertThat(attempts)
        .filteredOn(attempt -> attempt.reply() != null)
        .singleElement()
        .matches(attempt -> attempt.number() > 1);
    assertThat(attempts).noneMatch(attempt -> attempt.failure() instanceof TimeoutException);
  }

  @Test
  void splitsAQueueThatExceedsTheBodyLimit() {
    queueDecisions(600, 15_000);
    drainQueue(options);
  }

  @Test
  void shrinksBatchesAfter413() {
    queueDecisions(200, 100);
    ledger.maxBodyBytes = 4000;
    drainQueue(options);
  }

  @Test
  void shrinksBatchesOnALinkThatCutsLongUploads() {
    queueDecisions(200, 100);
    proxies.forEach(proxy -> proxy.setLimits(6000, LossyProxy.UNLIMITED));
    drainQueue(options.withConnections(false, 1));
  }

  @Test
  void shrinksBatchesAfterATimeout() {
    queueDecisions(200, 100);
    ignoresNextRequest.set(true);
    drainQueue(
        options
            .withGateways(options.gateways().subList(0, 1))
            .withTimeouts(Duration.ofSeconds(1), Duration.ofMinutes(1)));
    List<Integer> sentBytes =
        attempts.stream()
            .filter(Attempt::sent)
            .map(attempt -> attempt.request().body().length)
            .toList();
    assertThat(sentBytes.get(1)).isLessThan(sentBytes.get(0) / 3);
  }

  @Test
  void aDownloadThatProgressesOutlivesBothTimeouts() throws IOException {
    String text = createText(30_000);
    URI gateway = startProxy(stubs.startGateway((request, _) -> request.response().end(text)));
    throttleLink(100_000);
    Duration timeout = Duration.ofSeconds(1);
    try (var transport =
        new Transport(
            options
                .withGateways(List.of(gateway))
                .withTimeouts(timeout, timeout.multipliedBy(2)))) {
      assertThat(transport.execute(Request.get("/", null)).decodeBody()).hasSize(30_000);
    }
  }

  @Test
  @Tag("slow")
  @EnabledOnOs(OS.LINUX)
  void anUploadThatProgressesOutlivesBothTimeouts() throws IOException {
    URI gateway = startProxy(stubs.startGateway((request, _) -> request.response().end("{}")));
    throttleLink(500_000);
    Duration timeout = Duration.ofSeconds(15);
    try (var transport =
        new Transport(options.withGateways(List.of(gateway)).withTimeouts(timeout, timeout))) {
      Request upload = Request.of("POST", "/", null, List.of(createText(1_700_000)));
      assertThat(transport.execute(upload).status()).isEqualTo(200);
    }
  }

  /** Like a buffering proxy, the stub reports no progress, and the link needs 3 s. */
  @Test
  void anUploadWithoutProgressReportsOutlivesTheAttemptTimeout() throws IOException {
    URI gateway = startProxy(stubs.startGateway((request, _) -> request.response().end("{}")));
    throttleLink(50_000);
    try (var transport =
        new Transport(
            options
                .withGateways(List.of(gateway))
                .withTimeouts(Duration.ofSeconds(2), Duration.ofMinutes(1)))) {
      Request upload = Request.of("POST", "/", null, List.of(createText(25_000)));
      assertThat(transport.execute(upload).status()).isEqualTo(200);
    }
  }

  @Test
  void resendsAnUploadThatTheGatewayFoundStalled() throws Exception {
    var isFirst = new AtomicBoolean(true);
    URI gateway =
        stubs.startGateway((request, _) ->
            request.response().setStatusCode(isFirst.getAndSet(false) ? 408 : 200).end("{}"));
    try (var transport = new Transport(options.withGateways(List.of(gateway)))) {
      assertThat(transport.execute(Request.of("POST", "/", null, List.of())).status())
          .isEqualTo(200);
    }
  }

  @Test
  void advisesSplittingAnUploadThatTheGatewayAlwaysFindsStalled() throws Exception {
    URI gateway =
        stubs.startGateway((request, _) -> request.response().setStatusCode(408).end("{}"));
    try (var transport = new Transport(options.withGateways(List.of(gateway)))) {
      assertThatThrownBy(() ->
              transport.execute(Request.of("POST", "/", null, List.of()).withSplittable(true)))
          .isInstanceOfSatisfying(
              UnavailableException.class, failure -> assertThat(failure.isSplitAdvised()).isTrue());
    }
  }

  private URI startProxy(URI gateway) throws IOException {
    var proxy =
        new LossyProxy(
            new InetSocketAddress(gateway.getHost(), 0),
            new InetSocketAddress(gateway.getHost(), gateway.getPort()));
    proxies.add(proxy);
    return URI.create("https://127.0.0.1:" + proxy.getPort());
  }

  private Throttle throttleLink(long bitsPerSecond) {
    var uplink = new Throttle(bitsPerSecond);
    var downlink = new Throttle(bitsPerSecond);
    proxies.forEach(proxy -> proxy.setThrottles(uplink, downlink));
    return uplink;
  }

  private Tablet openTablet(Transport transport) {
    return new Tablet(new DeviceClient(transport, "d-1", "token"), storage, () -> StubLedger.START);
  }

  /** Returns text that compresses by a quarter at most. */
  private String createText(int length) {
    byte[] bytes = new byte[length * 3 / 4];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private void queueDecisions(int count, int noteLength) {
    try (var transport = new Transport(options)) {
      Tablet tablet = openTablet(transport);
      assertThat(tablet.sync().failure()).isNull();
      MemberPackage shown = tablet.getPackages().getFirst().payload();
      for (int index = 0; index < count; index++) {
        var decision = new Decision("accept", null, createText(noteLength), null);
        queuedActions.add(
            tablet.recordDecision(shown, shown.recommendations().getFirst(), decision));
      }
    }
  }

  private void drainQueue(TransportOptions linkOptions) {
    try (var transport = new Transport(linkOptions.withListener(attempts::add))) {
      Tablet tablet = openTablet(transport);
      assertThat(tablet.sync().failure()).isNull();
      assertThat(tablet.getPendingActions()).isEmpty();
      transport.awaitAttempts();
    }
    assertThat(ledger.savedActions).isEqualTo(queuedActions);
  }
}
