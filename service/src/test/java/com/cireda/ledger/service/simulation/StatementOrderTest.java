package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.HOUR;
import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.patient.PatientOutcome.Status;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.PatientStatement.Purpose;
import com.cireda.ledger.engine.patient.PatientStatement.VitalStatus;
import com.cireda.ledger.model.Demographics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StatementOrderTest {
  private final IdentityLedger ledger = new IdentityLedger();

  @Test
  void datedStatementsOfOneSourceGiveOneResultInAnyOrder() {
    var random = new Random(1);
    for (int round = 0; round < 400; round++) {
      var statements = new ArrayList<Function<String, PatientStatement>>();
      for (int hoursAgo = 4; hoursAgo > 0; hoursAgo--) {
        statements.add(generateStatement(random, hoursAgo));
      }
      Demographics expected = applyStatements("ordered" + round, statements);
      Collections.shuffle(statements, random);

      assertThat(applyStatements("shuffled" + round, statements))
          .as("%s", statements.stream().map(statement -> statement.apply("p")).toList())
          .isEqualTo(expected);
    }
  }

  @Test
  void fastClockLetsNoRedeliveredDeathReturn() {
    ledger.putMember("a", MARY);

    sendStatus(VitalStatus.DECEASED, NOW + HOUR);
    sendStatus(VitalStatus.ALIVE, NOW + 2 * HOUR);
    sendStatus(VitalStatus.DECEASED, NOW + HOUR);

    assertThat(sendStatus(VitalStatus.DECEASED, NOW)).isEqualTo(Status.CONTRADICTED);
    assertThat(sendStatus(VitalStatus.DECEASED, NOW + 48 * HOUR)).isEqualTo(Status.CONTRADICTED);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void reversalThatASlightlyFutureDeathOutranksNeedsASteward() {
    ledger.putMember("a", MARY);
    sendStatus(VitalStatus.DECEASED, NOW + HOUR / 15);

    assertThat(sendStatus(VitalStatus.ALIVE, NOW)).isEqualTo(Status.CONTRADICTED);
  }

  @Test
  void redeliveryUnderARetiredIdRestoresNoDeath() {
    List.of("a", "b").forEach(id -> ledger.putMember(id, MARY));
    sendStatus("b", VitalStatus.DECEASED, NOW - 3 * HOUR);
    sendStatus("a", VitalStatus.DECEASED, NOW - 2 * HOUR);
    ledger
        .ledger
        .getPatients()
        .applyEvent(
            ledger.sources.get("ehr"),
            "ehr",
            new IdentityEvent(IdentityEvent.Kind.MERGE, "a", "b", NOW - 2 * HOUR, ""),
            false);
    sendStatus("a", VitalStatus.ALIVE, NOW - HOUR);

    sendStatus("b", VitalStatus.DECEASED, NOW - 3 * HOUR);

    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  private Status sendStatus(VitalStatus status, long statedAt) {
    return sendStatus("a", status, statedAt);
  }

  private Status sendStatus(String patientId, VitalStatus status, long statedAt) {
    var statement =
        new PatientStatement(
            List.of(new PatientStatement.Id(patientId, "")),
            Purpose.REFERENCE,
            Demographics.getDefaultInstance(),
            status,
            OptionalLong.of(statedAt),
            List.of());
    return ledger.sendStatement(null, "ehr", statement).value().getFirst().status();
  }

  private static Function<String, PatientStatement> generateStatement(Random random, int hoursAgo) {
    Purpose purpose = random.nextBoolean() ? Purpose.UPDATE : Purpose.REFERENCE;
    VitalStatus status =
        List.of(VitalStatus.values()).get(random.nextInt(VitalStatus.values().length));
    var stated = Demographics.newBuilder().setName(MARY.getName());
    if (purpose == Purpose.UPDATE && random.nextBoolean()) {
      stated.setBirthDate(1960 + hoursAgo + "-03-04");
    }
    if (status == VitalStatus.DECEASED) {
      stated.setDeceasedAt(NOW - (hoursAgo + 9) * HOUR);
    }
    return patientId ->
        new PatientStatement(
            List.of(new PatientStatement.Id(patientId, "")),
            purpose,
            stated.build(),
            status,
            OptionalLong.of(NOW - hoursAgo * HOUR),
            List.of());
  }

  private Demographics applyStatements(
      String memberId, List<Function<String, PatientStatement>> statements) {
    ledger.putMember(memberId, MARY);
    statements.forEach(statement -> ledger.sendStatement(null, "ehr", statement.apply(memberId)));
    return ledger.readDemographics(memberId);
  }
}
