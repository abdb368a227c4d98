package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.createResult;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches commit between the plan of a split and its entry. */
class SplitRaceTest {
  private final IdentityLedger ledger = new IdentityLedger("a", "b", "c");
  private final Principal device =
      new Ledger(ledger.cluster.connectGateway(_ -> {}))
          .getAccess()
          .putDevice(ROOT, "tablet", "nurse")
          .principal();
  private int sequence;
  private int revision;

  SplitRaceTest() {
    sendNextRevision("b");
    ledger.mergeMember("b", "a");
  }

  @Test
  void aConcurrentFactOutdatesThePreview() {
    assertOutdated(() -> sendNextRevision("b"));
  }

  @Test
  void aConcurrentActionOutdatesThePreview() {
    assertOutdated(() -> sendAction("a"));
  }

  /** The entries are the first attempt, the lease and the second attempt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteAfterTheLeaseOutdatesThePreview(boolean isAction) {
    var entryCount = new AtomicInteger();
    assertOutdated(() -> {
      String memberId = entryCount.incrementAndGet() == 3 ? "a" : "c";
      if (isAction) {
        sendAction(memberId);
      } else {
        sendNextRevision(memberId);
      }
    });
  }

  @Test
  void writesOfOtherMembersDoNotStarveAPreviewedSplit() {
    commitPreviewedSplit(() -> {
      sendNextRevision("c");
      sendAction("c");
    });

    assertThat(ledger.readHolder("b")).isEqualTo("b");
  }

  @Test
  void aSplitCommitsWhileBothPatientsReviseOneRecord() {
    sendNextRevision("a");
    var blockedIds = new ArrayList<String>();

    ledger.restoreMember(
        "b",
        () -> {
          for (String patientId : List.of("b", "a")) {
            if (!ledger.cluster.runUnlessBlocked(() -> sendNextRevision(patientId))) {
              blockedIds.add(patientId);
            }
          }
        });

    assertThat(ledger.readHolder("b")).isEqualTo("b");
    assertThat(blockedIds)
        .containsExactly("b", "a")
        .allMatch(id -> ledger.cluster.runUnlessBlocked(() -> sendNextRevision(id)));
  }

  private void assertOutdated(Runnable beforeSubmit) {
    assertThatThrownBy(() -> commitPreviewedSplit(beforeSubmit))
        .hasFieldOrPropertyWithValue("code", LedgerException.Code.PREVIEW_OUTDATED);
  }

  private void commitPreviewedSplit(Runnable beforeSubmit) {
    var previewAsOf = OptionalLong.of(ledger.readSnapshot().asOf());
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("b")
            .addAllIdentifiers(IdentityLedger.listIdentifiers("b"))
            .build();
    new Ledger(ledger.cluster.connectGateway(_ -> {}, beforeSubmit))
        .getIdentity()
        .commitChange(ROOT, split, previewAsOf);
  }

  private void sendAction(String memberId) {
    var action =
        Action.newBuilder()
            .setSequence(++sequence)
            .setMemberId(memberId)
            .setKind(Action.Kind.ACCEPT)
            .build();
    connectCurrentGateway()
        .getSync()
        .syncDevice(device, new SyncService.Request(List.of(action), List.of(), false));
  }

  private Ledger connectCurrentGateway() {
    Cluster gateway = ledger.cluster.connectGateway(_ -> {});
    gateway.awaitCatalog(ledger.cluster.getLastPosition().index());
    return new Ledger(gateway);
  }

  private void sendNextRevision(String patientId) {
    revision++;
    ledger.sendRows(
        createResult(patientId, patientId.equals("c") ? "other" : "result")
            .setRevision(revision)
            .setValue(revision)
            .build());
  }
}
