package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.OutboxEntry;
import com.cireda.ledger.client.tablet.SyncReport;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.tablet.TabletStorage;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** A tablet of the client SDK that keeps deciding while its cluster is backed up and restored. */
final class RestoredTablet {
  private static final Duration DECISION_INTERVAL = Duration.ofMillis(100);
  private static final Polling POLLING = new Polling(Duration.ofMillis(100), Duration.ofMinutes(3));

  private final String memberId;
  private Device device;
  private final Random random;
  private final TabletStorage storage = new MemoryTabletStorage();

  /** The package of each decision, in order. A decision's note is its index. */
  private final List<MemberPackage> shownPackages = new ArrayList<>();

  private List<OutboxEntry> outboxBeforeRestore = List.of();

  RestoredTablet(Round setup, Feed lab) {
    memberId = setup.enrollMemberWithAlert("m", lab);
    device = Device.registerWithAccess(setup.client(), setup.id(), memberId);
    random = setup.random();
  }

  /** Syncs after a third of the decisions, so that some are usually unsent at the end. */
  void recordDecisions(Transport transport, BooleanSupplier shouldContinue)
      throws InterruptedException {
    Tablet tablet = openTablet(transport);
    outboxBeforeRestore = tablet.getOutbox();
    if (shownPackages.isEmpty()) {
      syncCompletely(tablet);
    }
    while (shouldContinue.getAsBoolean()) {
      MemberPackage shown = tablet.findPackage(memberId).orElseThrow().payload();
      var decision = new Decision("accept", null, Integer.toString(shownPackages.size()), null);
      tablet.recordDecision(shown, shown.recommendations().getFirst(), decision);
      shownPackages.add(shown);
      if (random.nextInt(3) == 0) {
        tablet.sync();
      }
      Thread.sleep(DECISION_INTERVAL);
    }
  }

  /**
   * Asserts that the restored cluster has each decision once and in order, and returns how many it
   * had lost. Packages issued after {@code backupTime} and before {@code restoreTime} are unknown.
   */
  long assertDecisionsSaved(
      Transport transport, RecordingClient client, Instant backupTime, Instant restoreTime) {
    Tablet tablet = openTablet(transport);
    syncCompletely(tablet);
    List<JsonNode> saved = client.readList("/v1/members/" + memberId + "/actions", "actions");
    assertThat(saved).as("actions of %s", device.deviceId()).hasSameSizeAs(shownPackages);
    List<OutboxEntry> outbox = tablet.getOutbox();
    for (int index = 0; index < saved.size(); index++) {
      JsonNode action = saved.get(index);
      assertThat(action.path("note").asInt()).as("note of %s", action).isEqualTo(index);
      assertThat(action.path("sequence").asInt()).as("sequence of %s", action).isEqualTo(index + 1);
      Instant issueTime = shownPackages.get(index).systemTime();
      boolean isPackageLost = issueTime.isAfter(backupTime) && issueTime.isBefore(restoreTime);
      SyncReply.Result verdict = Json.MAPPER.convertValue(action, SyncReply.Result.class);
      assertThat(verdict)
          .returns(isPackageLost ? "rejected" : "applied", SyncReply.Result::outcome)
          .returns(isPackageLost ? "unknownPackage" : null, SyncReply.Result::reason)
          .isEqualTo(outbox.get(index).result());
    }
    long lostCount = 0;
    for (OutboxEntry entry : outboxBeforeRestore) {
      if (entry.result() != null && entry.result().systemTime().isAfter(backupTime)) {
        lostCount++;
      } else if (entry.result() != null) {
        assertThat(outbox.get((int) entry.action().sequence() - 1)).isEqualTo(entry);
      }
    }
    return lostCount;
  }

  /** Asserts that the restored cluster refuses the device's token, and registers it again. */
  void replaceToken(RecordingClient client) {
    assertThat(client.send(device.createDownload()).status()).isEqualTo(401);
    device = Device.register(client, device.deviceId());
  }

  String getMemberId() {
    return memberId;
  }

  private Tablet openTablet(Transport transport) {
    var client = new DeviceClient(transport, device.deviceId(), device.token());
    return new Tablet(client, storage, InstantSource.system());
  }

  private static void syncCompletely(Tablet tablet) {
    POLLING.waitForValue("a sync is complete", tablet::sync, SyncReport::isComplete);
  }
}
