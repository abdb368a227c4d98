package com.cireda.ledger.client;

import static com.cireda.ledger.client.StubGateways.sendJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.DeviceKeys;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.tablet.FileTabletStorage;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.NoticeInbox;
import com.cireda.ledger.client.tablet.OutboxEntry;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.tablet.TabletState;
import com.cireda.ledger.client.tablet.TabletStorage;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayBatchTest {
  private static final String KEY =
      Base64.getEncoder().encodeToString("k".repeat(32).getBytes(StandardCharsets.UTF_8));
  private static final DeviceKeys KEYS = new DeviceKeys("d-0", "nurse", KEY, KEY, KEY);

  private final AtomicLong savedCount = new AtomicLong();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRelayShrinksItsBatches(boolean closesConnection, @TempDir Path directory) throws Exception {
    try (var stubs = new StubGateways(directory)) {
      URI gateway =
          stubs.startGateway((request, body) -> {
            if (!request.path().endsWith("/relay")) {
              sendJson(request, 200, KEYS);
            } else if (body.length <= 4000) {
              sendJson(
                  request, 200, saveActions(Json.decode(body, JsonNode.class).path("actions")));
            } else if (closesConnection) {
              var _ = request.connection().close();
            } else {
              sendJson(request, 413, Map.of("code", "requestTooLarge"));
            }
          });
      TransportOptions options =
          TransportOptions.of(List.of(gateway), stubs.caFile)
              .withTimeouts(Duration.ofSeconds(10), Duration.ofSeconds(20));
      try (var transport = new Transport(options)) {
        var carrier = createCarrier(transport, "d-1");
        assertThat(carrier.relayActions(createStorage()).failure()).isNull();
      }
    }
    assertThat(savedCount).hasValue(40);
  }

  @Test
  void sealedCopiesSurviveTheLossOfTheStorageKey(@TempDir Path directory) throws Exception {
    Path storageDirectory = directory.resolve("tablet");
    var storage = new FileTabletStorage(storageDirectory, new SecretKeySpec(new byte[32], "AES"));
    var _ = storage.loadState();
    storage.saveState(createStorage().loadState());
    storage.appendAction(
        new Action(41, "m", "p", "m:r", 1, "accept", StubLedger.START, null, "private note", null));
    var sealedCopies = FileTabletStorage.openSealedCopies(storageDirectory);
    assertThat(sealedCopies.loadState().toString()).doesNotContain("private note", "m:r");
    assertThat(sealedCopies.loadState().deviceKeys()).map(DeviceKeys::authorKey).containsOnly("");

    try (var stubs = new StubGateways(directory)) {
      URI gateway = startRelayGateway(stubs);
      try (var transport = new Transport(TransportOptions.of(List.of(gateway), stubs.caFile))) {
        var carrier = createCarrier(transport, "d-1");
        assertThat(carrier.relayActions(sealedCopies).failure()).isNull();
      }
    }
    assertThat(savedCount).hasValue(41);
    assertThat(sealedCopies.loadState().outbox()).isEmpty();
  }

  @Test
  void aRelayReportsTheActionsThatPrecededTheirAuthorsKey(@TempDir Path directory)
      throws Exception {
    Path storageDirectory = directory.resolve("tablet");
    var storage = new FileTabletStorage(storageDirectory, new SecretKeySpec(new byte[32], "AES"));
    var _ = storage.loadState();
    List<OutboxEntry> entries = createStorage().loadState().outbox();
    storage.appendAction(entries.getFirst().action());
    var sealedCopies = FileTabletStorage.openSealedCopies(storageDirectory);

    try (var stubs = new StubGateways(directory)) {
      URI gateway = startRelayGateway(stubs);
      try (var transport = new Transport(TransportOptions.of(List.of(gateway), stubs.caFile))) {
        Tablet carrier = createCarrier(transport, "d-1");
        assertThat(carrier.relayActions(sealedCopies).failure())
            .hasMessageContaining("no sealed copy of 1 unsent");

        var keyless = new OutboxEntry(entries.get(1).action(), null, "earlier");
        storage.saveState(
            createStorage(List.of(entries.getFirst(), keyless, entries.get(2))).loadState());
        for (int attempt = 0; attempt < 2; attempt++) {
          assertThat(carrier.relayActions(sealedCopies).failure())
              .hasMessageContaining("no sealed copy of 1 unsent");
          assertThat(savedCount).hasValue(2);
        }
      }
    }
  }

  /** A file in place of the subdirectory fails its writes, as a full disk does. */
  @Test
  void aStorageLoadsWhileItsSealedCopiesCannotBeWritten(@TempDir Path directory) throws Exception {
    var key = new SecretKeySpec(new byte[32], "AES");
    FileTabletStorage.openUnencrypted(directory).saveState(createStorage().loadState());
    Path obstacle = Files.createFile(directory.resolve("sealed"));

    var storage = new FileTabletStorage(directory, key);
    assertThat(storage.loadState().outbox()).hasSize(40);

    Files.delete(obstacle);
    storage.appendAction(
        new Action(41, "m", "p", "m:r", 1, "accept", StubLedger.START, null, null, null));
    assertThat(FileTabletStorage.openUnencrypted(obstacle).loadState().outbox()).hasSize(41);
  }

  @Test
  void sealedCopiesCloseTheGapThatARestoreLeft(@TempDir Path directory) throws Exception {
    Path storageDirectory = directory.resolve("tablet");
    var storage = new FileTabletStorage(storageDirectory, new SecretKeySpec(new byte[32], "AES"));
    var _ = storage.loadState();
    TabletState state = createStorage().loadState();
    storage.saveState(createStorage(state.outbox().subList(30, 40)).loadState());
    savedCount.set(20);

    try (var stubs = new StubGateways(directory)) {
      URI gateway =
          stubs.startGateway((request, body) -> {
            if (!request.path().endsWith("/relay")) {
              sendJson(request, 200, KEYS);
              return;
            }
            JsonNode actions = Json.decode(body, JsonNode.class).path("actions");
            if (actions.findValue("sequence").asLong() == savedCount.get() + 1) {
              sendJson(request, 200, saveActions(actions));
            } else {
              sendJson(
                  request,
                  409,
                  Map.of("code", "sequenceGap", "acknowledgedThrough", savedCount.get()));
            }
          });
      try (var transport = new Transport(TransportOptions.of(List.of(gateway), stubs.caFile))) {
        var carrier = createCarrier(transport, "d-1");
        var sealedCopies = FileTabletStorage.openSealedCopies(storageDirectory);
        assertThat(carrier.relayActions(sealedCopies).failure()).isNull();
      }
    }
    assertThat(savedCount).hasValue(30);
  }

  @Test
  void aCarrierWithTheSameDeviceIdUsesItsOwnGrant(@TempDir Path directory) throws Exception {
    var current = new DeviceKeys("d-0", "nurse", KEY, KEY, "current");
    try (var stubs = new StubGateways(directory)) {
      URI gateway =
          stubs.startGateway((request, body) -> {
            if (!request.path().endsWith("/relay")) {
              sendJson(request, 200, current);
              return;
            }
            JsonNode relay = Json.decode(body, JsonNode.class);
            if (relay.path("relayGrant").asText().equals(current.relayGrant())) {
              sendJson(request, 200, saveActions(relay.path("actions")));
            } else {
              sendJson(request, 403, Map.of("code", "forbidden"));
            }
          });
      try (var transport = new Transport(TransportOptions.of(List.of(gateway), stubs.caFile))) {
        var carrier = createCarrier(transport, "d-0");
        assertThat(carrier.relayActions(createStorage()).failure()).isNull();
      }
    }
    assertThat(savedCount).hasValue(40);
  }

  /** An undeletable temporary file stops the save before it deletes the action files. */
  @Test
  void anInterruptedRenumberingRepeatsNoAction(@TempDir Path directory) throws Exception {
    List<OutboxEntry> entries = createStorage().loadState().outbox();
    var storage = FileTabletStorage.openUnencrypted(directory);
    var _ = storage.loadState();
    entries.subList(2, 5).forEach(entry -> storage.appendAction(entry.action()));
    Path obstacle = Files.createDirectories(directory.resolve(".obstacle.tmp/child"));

    assertThatThrownBy(() -> storage.saveState(createStorage(entries.subList(0, 3)).loadState()))
        .isInstanceOf(UncheckedIOException.class);
    Files.delete(obstacle);

    assertThat(FileTabletStorage.openUnencrypted(directory).loadState().outbox()).hasSize(3);
  }

  private static Tablet createCarrier(Transport transport, String deviceId) {
    return new Tablet(
        new DeviceClient(transport, deviceId, "token"),
        new MemoryTabletStorage(),
        InstantSource.system());
  }

  private URI startRelayGateway(StubGateways stubs) throws Exception {
    return stubs.startGateway((request, body) ->
        sendJson(
            request,
            200,
            request.path().endsWith("/relay")
                ? saveActions(Json.decode(body, JsonNode.class).path("actions"))
                : KEYS));
  }

  private Map<String, Object> saveActions(JsonNode actions) {
    List<Map<String, Object>> results =
        actions.findValues("sequence").stream()
            .map(sequence ->
                Map.<String, Object>of(
                    "sequence", sequence, "outcome", "applied", "systemTime", StubLedger.START))
            .toList();
    return Map.of(
        "systemTime",
        StubLedger.START,
        "acknowledgedThrough",
        savedCount.addAndGet(results.size()),
        "results",
        results);
  }

  private static TabletStorage createStorage() {
    return createStorage(
        LongStream.rangeClosed(1, 40)
            .mapToObj(sequence ->
                new Action(
                    sequence, "m", "p", "m:r", 1, "accept", StubLedger.START, null, null, null))
            .map(action -> new OutboxEntry(action, null))
            .toList());
  }

  private static TabletStorage createStorage(List<OutboxEntry> entries) {
    var storage = new MemoryTabletStorage();
    storage.saveState(
        new TabletState(
            entries.getLast().action().sequence(),
            entries,
            List.of(),
            new KeySet(List.of()),
            Instant.EPOCH,
            Instant.EPOCH,
            new NoticeInbox(List.of(), List.of(), null, "nurse"),
            "",
            0,
            List.of(KEYS)));
    return storage;
  }
}
