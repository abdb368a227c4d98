package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.ingestion.PatientCheck;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A competing write commits before every attempt of a request. */
class PatientRaceTest {
  private final IdentityLedger ledger = new IdentityLedger("a");
  private final Principal source = ledger.sources.get("ehr");
  private int writeCount;

  @Test
  void factsOfThePatientDoNotStarveItsEnrolment() {
    connectWithRival(() -> sendFact(ledger.ledger, "new", List.of()))
        .getPatients()
        .registerPatients(
            source,
            "ehr",
            List.of(IdentityLedger.createUpdate("new", MARY)),
            new PatientService.Options(true, false));
    assertThat(ledger.readHolder("new")).isEqualTo("new");
  }

  @Test
  void mergesDoNotStarveACheckedBatch() {
    Ledger contended =
        connectWithRival(() -> {
          String survivorId = "survivor" + writeCount++;
          ledger.putMember(survivorId, MARY);
          ledger.mergeMember(ledger.readHolder("a"), survivorId);
        });
    sendFact(contended, "a", List.of(new PatientCheck(0, MARY, () -> "row")));
    assertThat(writeCount).isBetween(2, 10);
  }

  @Test
  void aQuarantinedCorrectionNamesThePatientOfARecordThatItsSnapshotLacks() {
    var item =
        QuarantineItem.newBuilder().setQuarantineId("q").setContent("row").addPatientIds("b");
    item.addCorrectsBuilder().setRecordId("r0");
    var batch =
        new IngestionService.Batch(
            "ehr", List.of(), OptionalLong.empty(), List.of(item.build()), List.of());
    long systemTime =
        connectWithRival(
                () -> {
                  if (writeCount == 0) {
                    sendFact(ledger.ledger, "a", List.of());
                  }
                })
            .getIngestion()
            .ingestBatch(source, "ehr", _ -> batch);
    assertThat(ledger.readSnapshot().catalog().getQuarantine().listOpen("ehr", "", systemTime, 10))
        .flatMap(QuarantineItem::getPatientIdsList)
        .containsExactly("b", "a");
  }

  @Test
  void visitsOfTheSameMemberDoNotStarveARequest() {
    tryPutVisits(
        connectWithRival(() -> tryPutVisits(ledger.ledger, "rival" + writeCount++, 1)), "slow", 1);

    assertThat(writeCount).isEqualTo(1);
  }

  @Test
  void manySmallConcurrentRequestsDoNotExceedTheVisitLimit() {
    tryPutVisits(ledger.ledger, "earlier", Schedule.MAX_MEMBER_ROW_COUNT / 2);

    putVisitsFromOneSnapshot(150);

    assertThat(countVisitRows()).isEqualTo(Schedule.MAX_MEMBER_ROW_COUNT);
  }

  /** Plans {@code requestCount} requests before the first of them commits. */
  private void putVisitsFromOneSnapshot(int requestCount) {
    var isFirstAttempt = new AtomicBoolean(true);
    Runnable putOthers =
        () -> {
          if (isFirstAttempt.getAndSet(false) && requestCount > 1) {
            putVisitsFromOneSnapshot(requestCount - 1);
          }
        };
    tryPutVisits(connectWithRival(putOthers), requestCount + "-", 40);
  }

  @Test
  void concurrentRequestsDoNotExceedTheVisitLimit() {
    int visitCount = Schedule.MAX_MEMBER_ROW_COUNT / 2 + 1;
    tryPutVisits(
        connectWithRival(() -> tryPutVisits(ledger.ledger, "first", visitCount)),
        "second",
        visitCount);

    assertThat(countVisitRows()).isEqualTo(visitCount);
  }

  private int countVisitRows() {
    var snapshot = ledger.readSnapshot();
    return snapshot
        .catalog()
        .getSchedule()
        .countMemberRows(snapshot.getMember("a"), snapshot.asOf());
  }

  @Test
  void mergesAndSplitsCountEachMovedVisitOnce() {
    ledger.putMember("b", MARY);
    ledger.putMember("c", MARY);
    tryPutVisits(ledger.ledger, "first", 6000);
    tryPutVisits(ledger.ledger, "c", "second", 6000);

    ledger.mergeMember("a", "b");

    assertThatThrownBy(() -> ledger.splitMember("b", IdentityLedger.listIdentifiers("a"), "c"))
        .hasMessageContaining("visits");
  }

  @Test
  void splitCountsTheVisitsOfAMemberThatIsMergedIntoTheTarget() {
    List.of("b", "c", "d").forEach(memberId -> ledger.putMember(memberId, MARY));
    tryPutVisits(ledger.ledger, "first", 6000);
    tryPutVisits(ledger.ledger, "c", "second", 6000);
    ledger.mergeMember("a", "b");
    ledger.mergeMember("c", "d");

    assertThatThrownBy(() -> ledger.splitMember("b", IdentityLedger.listIdentifiers("a"), "d"))
        .hasMessageContaining("visits");
  }

  private static void tryPutVisits(Ledger gateway, String clinicianId, int visitCount) {
    tryPutVisits(gateway, "a", clinicianId, visitCount);
  }

  private static void tryPutVisits(
      Ledger gateway, String memberId, String clinicianId, int visitCount) {
    var visit =
        Visit.newBuilder()
            .setMemberId(memberId)
            .setClinicianId(clinicianId)
            .setStart(IdentityLedger.NOW + IdentityLedger.HOUR);
    List<Visit> visits =
        IntStream.range(0, visitCount)
            .mapToObj(index -> visit.setVisitId(clinicianId + index).build())
            .toList();
    try {
      gateway.getSetup().putVisits(Principal.ROOT, visits);
    } catch (LedgerException refusal) {
      if (refusal.getCode() != LedgerException.Code.REQUEST_TOO_LARGE) {
        throw refusal;
      }
    }
  }

  private Ledger connectWithRival(Runnable rivalWrite) {
    return new Ledger(ledger.cluster.connectGateway(_ -> {}, rivalWrite));
  }

  private void sendFact(Ledger gateway, String patientId, List<PatientCheck> checks) {
    var fact =
        Fact.newBuilder()
            .setSourceId("ehr")
            .setPatientId(patientId)
            .setRecordId("r" + writeCount++)
            .build();
    var batch =
        new IngestionService.Batch(
            "ehr", List.of(fact), OptionalLong.empty(), List.of(), List.of(), List.of(), checks);
    gateway.getIngestion().ingestBatch(source, "ehr", _ -> batch);
  }
}
