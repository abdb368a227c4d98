package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.NOW;
import static com.cireda.ledger.service.simulation.IdentityLedger.SOURCE_IDS;
import static com.cireda.ledger.service.simulation.IdentityLedger.listIdentifiers;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void splitDisputesEveryRecordInItsOwnEntry() {
    sendRecords("lab", "b", 1, 11_500);
    sendRecords("lab", "a", 1, 11_500);

    String changeId = ledger.restoreMember("b");

    Snapshot snapshot = ledger.readSnapshot();
    List<QuarantineItem> items = IdentityLedger.listOpenItems(snapshot, "lab");
    assertThat(items)
        .hasSize(10_002)
        .extracting(QuarantineItem::getSystemTime)
        .containsOnly(
            snapshot.catalog().getDirectory().getChange(changeId, snapshot.asOf()).getSystemTime());
    assertThat(
            items.stream()
                .flatMap(item -> item.getDisputedRecordIdsList().stream())
                .distinct()
                .count())
        .isEqualTo(11_500);
  }

  @Test
  void splitDisputesARowThatArrivesAfterItsSnapshot() {
    sendRecords("lab", "b", 1, 1);

    splitWithRival(0, () -> sendRecords("lab", "a", 1, 1));

    assertThat(listOpenItems("lab")).hasSize(1);
  }

  @Test
  void splitReopensAResolvedDisputeUntilAHigherRevision() {
    sendSharedRevision();
    for (int round = 0; round < 2; round++) {
      ledger.restoreMember("b");
      ledger.mergeMember("b", "a");
      assertThat(listOpenItems("lab")).hasSize(1);
      ledger
          .ledger
          .getQuarantine()
          .resolveQuarantined(
              ROOT, "lab", listOpenItems("lab").getFirst().getQuarantineId(), "one person");
    }

    ledger.restoreMember("b");
    assertThat(listOpenItems("lab")).hasSize(1);

    sendRecords("lab", "b", 2, 1);
    assertThat(listOpenItems("lab")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"b, false", "b, true", "linked, false", "linked, true"})
  void withdrawalUnderAnotherIdOfTheMemberOpensOneItem(String otherId, boolean isWithdrawnFirst) {
    String wrongId = otherId.equals("b") ? "a" : "c";
    var member =
        Member.newBuilder()
            .setMemberId("c")
            .addAllIdentifiers(listIdentifiers("c"))
            .addAllIdentifiers(listIdentifiers("linked"));
    ledger
        .ledger
        .getSetup()
        .enrollMembers(ROOT, List.of(member.setDemographics(IdentityLedger.MARY).build()));

    sendWithdrawnRevision(wrongId, otherId, isWithdrawnFirst);

    assertThat(listOpenItems("lab"))
        .singleElement()
        .satisfies(item -> assertThat(item.getPatientIdsList()).contains(otherId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revisionThatIsWithdrawnFromOneMemberIsNotDisputed(boolean isWithdrawnFirst) {
    ledger.restoreMember("b");

    sendWithdrawnRevision("a", "b", isWithdrawnFirst);

    assertThat(listOpenItems("lab")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void derivedRevisionClosesADispute(boolean isReissue) {
    ledger.restoreMember("b");
    sendSharedRevision();
    sendRows("lab", List.of(createRow("lab", "a", 2).setStatus(Fact.Status.RETRACTED).build()));
    Fact.Builder row = createRow("lab", "b", 1);
    if (isReissue) {
      row.setValidFrom(NOW - IdentityLedger.HOUR).setReissueRevision(3);
    } else {
      row.getFilingBuilder().setRestatementRevision(3);
    }

    sendRows("lab", List.of(row.build()));

    assertThat(listOpenItems("lab")).isEmpty();
  }

  @Test
  void lateRowsOfAWithdrawnRecordFlagEachIdThatLosesIt() {
    List.of("c", "d").forEach(id -> ledger.putMember(id, IdentityLedger.MARY));
    sendRecords("lab", "c", 1, 1);
    sendRows("lab", List.of(createRow("lab", "a", 2).setStatus(Fact.Status.REASSIGNED).build()));
    List.of("c", "d").forEach(id -> ledger.mergeMember(id, "a"));

    List.of("a", "b", "d").forEach(id -> sendRecords("lab", id, 1, 1));

    assertThat(listOpenItems("lab"))
        .filteredOn(item -> item.getCause().contains("was withdrawn"))
        .flatMap(QuarantineItem::getPatientIdsList)
        .contains("b", "c", "d");
  }

  @Test
  void withdrawalDoesNotFlagASupersededRevisionOfAnUnmergedMember() {
    var member = Member.newBuilder().setMemberId("b").addAllIdentifiers(listIdentifiers("c"));
    ledger.restoreMember("b");
    ledger.ledger.getSetup().enrollMembers(ROOT, List.of(member.build()));
    sendRecords("lab", "c", 1, 1);
    sendRecords("lab", "b", 2, 1);

    sendRows("lab", List.of(createRow("lab", "b", 3).setStatus(Fact.Status.REASSIGNED).build()));

    assertThat(listOpenItems("lab")).isEmpty();
  }

  @Test
  void splitReopensADisputeThatIsResolvedAfterItsSnapshot() {
    sendSharedRevision();
    ledger.restoreMember("b");
    ledger.mergeMember("b", "a");
    String itemId = listOpenItems("lab").getFirst().getQuarantineId();
    long index = ledger.cluster.getLastPosition().index();
    ledger.cluster.getNodes().forEach(node -> node.advanceCatalog(index));

    splitWithRival(
        1,
        () -> ledger.ledger.getQuarantine().resolveQuarantined(ROOT, "lab", itemId, "one person"));

    assertThat(listOpenItems("lab")).hasSize(1);
  }

  @Test
  void splitThatAConcurrentMergeRefusesOpensNoItem() {
    ledger.putMember("c", IdentityLedger.MARY);
    sendSharedRevision();

    assertThat(catchThrowable(() -> splitWithRival(0, () -> ledger.mergeMember("a", "c"))))
        .hasMessageContaining("is merged into 'c'");

    assertThat(listOpenItems("lab")).isEmpty();
  }

  /** Runs {@code rival} once, before the first submission with {@code itemCount} open items. */
  private void splitWithRival(int itemCount, Runnable rival) {
    var hasRun = new AtomicBoolean();
    Runnable rivalWrite =
        () -> {
          if (listOpenItems("lab").size() == itemCount && !hasRun.getAndSet(true)) {
            rival.run();
          }
        };
    ledger.restoreMember("b", rivalWrite);
  }

  private void sendSharedRevision() {
    sendRecords("lab", "a", 1, 1);
    sendRecords("lab", "b", 1, 1);
  }

  private void sendWithdrawnRevision(String wrongId, String otherId, boolean isWithdrawnFirst) {
    sendRecords("lab", wrongId, 1, 1);
    if (!isWithdrawnFirst) {
      sendRecords("lab", otherId, 1, 1);
    }
    sendRows(
        "lab", List.of(createRow("lab", wrongId, 2).setStatus(Fact.Status.REASSIGNED).build()));
    sendRecords("lab", otherId, 1, 1);
  }

  private static Fact.Builder createRow(String sourceId, String patientId, int revision) {
    return Fact.newBuilder()
        .setSourceId(sourceId)
        .setPatientId(patientId)
        .setRecordId("record0")
        .setRevision(revision)
        .setType(Fact.Type.LAB)
        .setValidFrom(NOW);
  }

  private void sendRecords(String sourceId, String patientId, int revision, int recordCount) {
    Fact.Builder row = createRow(sourceId, patientId, revision);
    sendRows(
        sourceId,
        IntStream.range(0, recordCount)
            .mapToObj(index -> row.setRecordId("record" + index).build())
            .toList());
  }

  private void sendRows(String sourceId, List<Fact> rows) {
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
    return IdentityLedger.listOpenItems(ledger.readSnapshot(), sourceId);
  }
}
