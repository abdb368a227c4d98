package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.NOW;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.ingestion.Resolution;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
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

  @ParameterizedTest
  @EnumSource(names = {"ACTIVE", "RETRACTED", "REASSIGNED"})
  void patientsOwnRowReplacesARestoredVariantOfItsRevision(Fact.Status status) {
    ledger.sendRows(createRow("b", 1).setValue(1).build());
    sendEvent(IdentityEvent.Kind.MERGE, NOW);
    ledger.sendRows(createRow("a", 2).setStatus(Fact.Status.REASSIGNED).build());
    ledger.restoreMember("b");
    Snapshot restored = ledger.readSnapshot();

    ledger.sendRows(createRow("b", 2).setValue(2).setStatus(status).build());

    assertThat(listEffective("b"))
        .extracting(Fact::getValue)
        .isEqualTo(status == Fact.Status.ACTIVE ? List.of(2.0) : List.of());
    assertThat(listDisputes()).isEmpty();
    assertThat(IdentityLedger.listEffective(ledger.readSnapshot().rewindTo(restored.asOf()), "b"))
        .extracting(Fact::getValue)
        .containsExactly(1.0);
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

  @Test
  void splitFlagsBothPatientsOfASourceWhoseRestorationsExceedOneEntry() {
    for (String sourceId : IdentityLedger.SOURCE_IDS) {
      ledger
          .ledger
          .getPatients()
          .applyEvent(
              ROOT,
              sourceId,
              new IdentityEvent(IdentityEvent.Kind.MERGE, "a", "b", NOW, ""),
              false);
      String text = "x".repeat(sourceId.equals("lab") ? 25 << 20 : 1);
      ledger.sendRows(createRow("b", 1).setSourceId(sourceId).setDisplay(text).build());
      ledger.sendRows(createRow("a", 2).setSourceId(sourceId).build());
    }

    ledger.restoreMember("b");

    assertThat(listEffective("b")).extracting(Fact::getSourceId).containsExactly("ehr");
    assertThat(IdentityLedger.listOpenItems(ledger.readSnapshot(), "ehr")).hasSize(1);
    assertThat(IdentityLedger.listOpenItems(ledger.readSnapshot(), "lab"))
        .singleElement()
        .satisfies(item -> {
          assertThat(item.getCause()).contains("affects more records than an entry");
          assertThat(item.getPatientIdsList()).containsExactly("a", "b");
        });
  }

  private void withdrawDisputedRecord() {
    ledger
        .ledger
        .getQuarantine()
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
