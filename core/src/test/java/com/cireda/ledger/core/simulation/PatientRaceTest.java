package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.simulation.IdentityLedger.MARY;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.catalog.Schedule;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.api.Ledger;
import com.cireda.ledger.core.service.identity.PatientService;
import com.cireda.ledger.core.service.ingestion.IngestionService;
import com.cireda.ledger.core.service.ingestion.PatientCheck;
import com.cireda.ledger.testing.KnownIssue;
import java.util.List;
import java.util.OptionalLong;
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
  @KnownIssue("K63")
  void concurrentRequestsDoNotExceedTheVisitLimit() {
    int visitCount = Schedule.MAX_MEMBER_ROW_COUNT / 2 + 1;
    tryPutVisits(
        connectWithRival(() -> tryPutVisits(ledger.ledger, "first", visitCount)),
        "second",
        visitCount);

    var snapshot = ledger.readSnapshot();
    assertThat(
            snapshot
                .catalog()
                .getSchedule()
                .countMemberRows(snapshot.getMember("a"), snapshot.asOf()))
        .isEqualTo(visitCount);
  }

  private static void tryPutVisits(Ledger gateway, String clinicianId, int visitCount) {
    var visit =
        Visit.newBuilder()
            .setMemberId("a")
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
