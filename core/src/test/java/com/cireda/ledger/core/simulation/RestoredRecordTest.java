package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static com.cireda.ledger.core.simulation.IdentityLedger.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.model.Derivation;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.patient.IdentityEvent;
import com.cireda.ledger.core.service.ingestion.Resolution;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row under patient a withdraws a record of patient b while they are one member. */
class RestoredRecordTest {
  private final IdentityLedger ledger = new IdentityLedger("a", "b");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitOrUnlinkRestoresAndDisputesInItsOwnEntry(boolean isUnlink) {
    ledger.sendRows(createRow("b", 1).build());
    sendEvent(
        isUnlink ? IdentityEvent.Kind.LINK : IdentityEvent.Kind.MERGE, NOW - IdentityLedger.HOUR);
    ledger.sendRows(createRow("a", 2).setStatus(Fact.Status.REASSIGNED).build());
    if (isUnlink) {
      // Between linked ids, the row only opens a dispute.
      withdrawDisputedRecord();
    }
    assertThat(listEffective("a")).isEmpty();

    if (isUnlink) {
      sendEvent(IdentityEvent.Kind.UNLINK, NOW);
    } else {
      ledger.restoreMember("b");
    }

    assertThat(listEffective("a")).isEmpty();
    assertThat(listEffective("b"))
        .singleElement()
        .satisfies(fact -> {
          assertThat(fact.getDerivation().getKind()).isEqualTo(Derivation.Kind.SPLIT);
          assertThat(ledger.readSnapshot().rewindTo(fact.getSystemTime() - 1).getHolder("lab", "b"))
              .isEqualTo("a");
          assertThat(listDisputes())
              .extracting(QuarantineItem::getSystemTime)
              .containsExactly(fact.getSystemTime());
        });
  }

  @Test
  void recordThatItsSourceMovedToTheSurvivorOutlastsThatPatientsLaterRows() {
    ledger.sendRows(createRow("b", 1).build());
    sendEvent(IdentityEvent.Kind.MERGE, NOW);
    ledger.sendRows(createRow("a", 2).build());
    ledger.restoreMember("b");

    ledger.sendRows(
        createRow("b", 1).build(), createRow("a", 2).build(), createRow("a", 3).build());
    assertThat(listEffective("b")).hasSize(1);
    assertThat(listDisputes()).hasSize(1);

    ledger.sendRows(createRow("b", 4).build());
    assertThat(listEffective("b")).extracting(Fact::getRevision).containsExactly(4L);
    assertThat(listEffective("a")).isEmpty();
    assertThat(listDisputes()).isEmpty();
  }

  @Test
  void correctionOfThePatientDuringAStewardsMergeStands() {
    ledger.sendRows(createRow("b", 1).build());
    ledger.mergeMember("b", "a");
    ledger.sendRows(createRow("a", 2).build());

    ledger.restoreMember("b");

    assertThat(listEffective("b")).isEmpty();
    assertThat(listDisputes()).isEmpty();
  }

  @Test
  void secondSplitKeepsAStewardsWithdrawalOfTheRestoredRecord() {
    ledger.sendRows(createRow("b", 1).build());
    sendEvent(IdentityEvent.Kind.MERGE, NOW);
    ledger.sendRows(createRow("a", 2).setStatus(Fact.Status.REASSIGNED).build());
    ledger.restoreMember("b");
    withdrawDisputedRecord();

    ledger.mergeMember("b", "a");
    ledger.restoreMember("b");

    assertThat(listEffective("b")).isEmpty();
    assertThat(listDisputes()).isEmpty();
  }

  @Test
  void splitRestoresARecordThatIsWithdrawnAfterItsSnapshot() {
    ledger.sendRows(createRow("b", 1).build());
    sendEvent(IdentityEvent.Kind.MERGE, NOW);
    var hasRun = new AtomicBoolean();
    Runnable withdrawRecord =
        () -> {
          if (!hasRun.getAndSet(true)) {
            ledger.sendRows(createRow("a", 2).setStatus(Fact.Status.REASSIGNED).build());
          }
        };
    long index = ledger.cluster.getLastPosition().index();
    ledger.cluster.getNodes().forEach(node -> node.advanceCatalog(index));
    ledger.restoreMember("b", withdrawRecord);

    assertThat(listEffective("b")).extracting(Fact::getRevision).containsExactly(2L);
  }

  private void withdrawDisputedRecord() {
    ledger
        .ledger
        .getIngestion()
        .resolveQuarantined(
            ROOT,
            "lab",
            listDisputes().getFirst().getQuarantineId(),
            new Resolution("checked", Resolution.Choice.WITHDRAW, List.of()));
  }

  private void sendEvent(IdentityEvent.Kind kind, long time) {
    ledger
        .ledger
        .getPatients()
        .applyEvent(ROOT, "lab", new IdentityEvent(kind, "a", "b", time, ""), false);
  }

  private static Fact.Builder createRow(String patientId, int revision) {
    return IdentityLedger.createResult(patientId, "result").setRevision(revision);
  }

  private List<Fact> listEffective(String memberId) {
    return IdentityLedger.listEffective(ledger.readSnapshot(), memberId);
  }

  private List<QuarantineItem> listDisputes() {
    return IdentityLedger.listOpenItems(ledger.readSnapshot(), "lab").stream()
        .filter(item -> item.getDisputedRecordIdsCount() > 0)
        .toList();
  }
}
