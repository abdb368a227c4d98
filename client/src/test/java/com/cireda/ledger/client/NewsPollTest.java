package com.cireda.ledger.client;

import static com.cireda.ledger.client.StubGateways.sendJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.testing.KnownIssue;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NewsPollTest {
  @Test
  void theDelayAfterAFailedPollDoublesFromFourSeconds() {
    assertThat(IntStream.of(0, 1, 2, 3, 100).mapToObj(DeviceClient::computeMaxDelay))
        .map(Duration::toSeconds)
        .containsExactly(4L, 8L, 16L, 30L, 30L);
  }

  @Test
  void aPollThatFailsIsRepeated(@TempDir Path directory) throws Exception {
    Set<String> failedPaths = ConcurrentHashMap.newKeySet();
    Set<Duration> maxDelays = ConcurrentHashMap.newKeySet();
    try (var stubs = new StubGateways(directory)) {
      URI gateway =
          stubs.startGateway((request, _) -> {
            if (failedPaths.add(request.path())) {
              var _ = request.connection().close();
            } else {
              sendJson(request, 200, Map.of("news", true));
            }
          });
      try (var transport =
              new Transport(
                  TransportOptions.of(List.of(gateway), stubs.caFile).withConnections(false, 1));
          var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        List<Callable<Boolean>> polls =
            IntStream.range(0, 20)
                .<Callable<Boolean>>mapToObj(index ->
                    () ->
                        new DeviceClient(transport, "d-" + index, "token")
                            .awaitNews(
                                Instant.EPOCH,
                                Duration.ofMinutes(2),
                                maxNanos -> {
                                  maxDelays.add(Duration.ofNanos(maxNanos));
                                  return 0;
                                }))
                .toList();

        assertThat(threads.invokeAll(polls)).map(Future::resultNow).containsOnly(true);
      }
    }
    assertThat(failedPaths).hasSize(20);
    assertThat(Collections.min(maxDelays)).isEqualTo(Duration.ofSeconds(4));
  }

  @Test
  @KnownIssue(value = "RD40", failure = "news beside a paused gateway")
  void aPausedGatewayDelaysNoNews(@TempDir Path directory) throws Exception {
    var isFirst = new AtomicBoolean(true);
    BiConsumer<HttpServerRequest, byte[]> handler =
        (request, _) -> {
          if (!isFirst.getAndSet(false)) {
            sendJson(request, 200, Map.of("news", true));
          }
        };
    try (var stubs = new StubGateways(directory);
        var transport =
            new Transport(
                TransportOptions.of(
                    List.of(stubs.startGateway(handler), stubs.startGateway(handler)),
                    stubs.caFile))) {
      assertThat(
              new DeviceClient(transport, "d-1", "token")
                  .awaitNews(Instant.EPOCH, Duration.ofSeconds(2)))
          .as("news beside a paused gateway")
          .isTrue();
    }
  }

  @Test
  @Timeout(60)
  void aSilentGatewayDoesNotExtendTheTimeout(@TempDir Path directory) throws Exception {
    try (var stubs = new StubGateways(directory);
        var transport =
            new Transport(
                TransportOptions.of(List.of(stubs.startGateway((_, _) -> {})), stubs.caFile)
                    .withTimeouts(Duration.ofHours(1), Duration.ofHours(1)))) {
      assertThat(
              new DeviceClient(transport, "d-1", "token")
                  .awaitNews(Instant.EPOCH, Duration.ofSeconds(1)))
          .isFalse();
    }
  }
}
