package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static com.cireda.ledger.core.simulation.IdentityLedger.NOW;
import static com.cireda.ledger.core.simulation.IdentityLedger.SOURCE_IDS;
import static com.cireda.ledger.core.simulation.IdentityLedger.listIdentifiers;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.patient.IdentityEvent;
import com.cireda.ledger.core.service.api.Ledger;
import com.cireda.ledger.core.service.ingestion.IngestionService;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both sources have merged patient b into a, and a steward splits them. */
class SeparatedRecordTest {
  private final IdentityLedger ledger = new IdentityLedger("a", "b");

  @BeforeEach
  void mergePatients() {
    var merge = new IdentityEvent(IdentityEvent.Kind.MERGE, "a", "b", NOW, "event");
    SOURCE_IDS.forEach(id -> ledger.ledger.getPatients().applyEvent(ROOT, id, merge, false));
  }

  @Test
  void splitDisputesASharedRevisionOfEachSourceUntilAHigherOne() {
    for (String sourceId : SOURCE_IDS) {
      sendRecords(sourceId, "b", 1, 2);
      sendRecords(sourceId, "a", 1, 1);
      assertThat(listOpenItems(sourceId)).isEmpty();
    }

    ledger.restoreMember("b");

    assertThat(ledger.readHolder("b")).isEqualTo("b");
    for (String sourceId : SOURCE_IDS) {
      assertThat(listOpenItems(sourceId))
          .singleElement()
          .satisfies(item -> {
            assertThat(item.getPatientIdsList()).containsExactlyInAnyOrder("a", "b");
            assertThat(item.getDisputedRecordIdsList()).containsExactly("record0");
          });
      sendRecords(sourceId, "b", 2, 1);
      assertThat(listOpenItems(sourceId)).isEmpty();
    }
  }

  @Test
  void splitDisputesMoreRecordsThanOneEntryHolds() {
    sendRecords("lab", "b", 1, 10_000);
    sendRecords("lab", "a", 1, 10_000);

    ledger.restoreMember("b");

    assertThat(ledger.readSnapshot().getSource("lab").getQuarantinedCount()).isEqualTo(10_000);
  }

  @Test
  void splitDisputesARowThatArrivesAfterItsSnapshot() {
    sendRecords("lab", "b", 1, 1);
    var isSent = new AtomicBoolean();
    Runnable rivalWrite =
        () -> {
          if (!isSent.getAndSet(true)) {
            sendRecords("lab", "a", 1, 1);
          }
        };
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("b")
            .addAllIdentifiers(listIdentifiers("b"));

    new Ledger(ledger.cluster.connectGateway(_ -> {}, rivalWrite))
        .getIdentity()
        .commitChange(ROOT, split.build());

    assertThat(listOpenItems("lab")).hasSize(1);
  }

  private void sendRecords(String sourceId, String patientId, int revision, int recordCount) {
    var row =
        Fact.newBuilder()
            .setSourceId(sourceId)
            .setPatientId(patientId)
            .setRevision(revision)
            .setType(Fact.Type.LAB)
            .setValidFrom(NOW);
    List<Fact> rows =
        IntStream.range(0, recordCount)
            .mapToObj(index -> row.setRecordId("record" + index).build())
            .toList();
    ledger
        .ledger
        .getIngestion()
        .ingestBatch(
            ledger.sources.get(sourceId),
            sourceId,
            _ ->
                new IngestionService.Batch(
                    sourceId, rows, OptionalLong.empty(), List.of(), List.of()));
  }

  private List<QuarantineItem> listOpenItems(String sourceId) {
    var snapshot = ledger.readSnapshot();
    return snapshot.catalog().getQuarantine().listOpen(sourceId, "", snapshot.asOf(), 100);
  }
}
