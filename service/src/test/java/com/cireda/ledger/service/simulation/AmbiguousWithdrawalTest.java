package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.model.Relation;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row that may be meant for another record leaves the stored one effective. */
class AmbiguousWithdrawalTest {
  private static final String ORDER_PREFIX = "OBX/1/BMP/";
  private static final long DRAW_TIME = FactNotation.NOW - 3 * FactNotation.DAY;

  /** The HL7 reader's distance between the revisions of two result statuses. */
  private static final long TIER = 2_000_000_000_000L;

  private final ScenarioLedger scenario = new ScenarioLedger();

  AmbiguousWithdrawalTest() {
    scenario.enrollMember("a");
  }

  @ParameterizedTest
  @CsvSource({
    "ORIGINAL, 1, PROVISIONAL, 1, 1",
    "CORRECTION, 1, PROVISIONAL, 1, 1",
    "ORIGINAL, 3, PROVISIONAL, 1, 0",
    "PROVISIONAL, 1, PROVISIONAL, 0, 0",
    "ORIGINAL, 1, CORRECTION, 0, 0"
  })
  void theCancellationOfARequestDisputesAnEarlierFinal(
      Role resultRole, int resultHour, Role role, int expectedFactCount, int expectedItemCount) {
    Fact.Builder result = createResult(resultRole, resultHour, 6.8);
    Fact.Builder cancellation = createCancellation(role, 2);

    for (Fact.Builder[] rows :
        List.of(
            new Fact.Builder[] {result, cancellation}, new Fact.Builder[] {cancellation, result})) {
      var history = new AmbiguousWithdrawalTest();
      history.sendRows("lab", rows);
      history.sendRows("lab", rows);

      assertThat(history.listFacts()).hasSize(expectedFactCount);
      assertThat(history.countItems("lab")).isEqualTo(expectedItemCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void aLaterReportDecidesAFinalWhoseRequestWasCancelled(boolean hasValue, int expectedFactCount) {
    sendRows("lab", createResult(Role.ORIGINAL, 1, 6.8), createCancellation(Role.PROVISIONAL, 2));

    sendRows(
        "lab",
        hasValue ? createResult(Role.CORRECTION, 3, 4) : createCancellation(Role.CORRECTION, 3));

    assertThat(listFacts()).hasSize(expectedFactCount);
    assertThat(countItems("lab")).isZero();
  }

  @Test
  void aSecondFillOfOneCounterAndDayKeepsTheFirst() {
    sendRows("pharmacy", createFill(1, 14), createFill(3, 1));

    assertThat(listFacts()).map(Fact::getDaysSupply).contains(1);
    assertThat(listFacts()).map(Fact::getDaysSupply).as("supplies of the two fills").contains(14);
  }

  @Test
  void aLateFinalOutlastsTheCancellationOfADuplicateRequest() {
    sendRows(
        "lab",
        setRequestId(createResult(Role.PROVISIONAL, 1, 0).clearValue(), "duplicate"),
        setRequestId(createCancellation(Role.CORRECTION, 3), "duplicate"));
    assertThat(listFacts()).isEmpty();
    Fact.Builder result = setRequestId(createResult(Role.ORIGINAL, 2, 6.8), "first");
    result.getFilingBuilder().getOrderBuilder().setSentAt(getTime(4));

    sendRows("lab", result);

    assertThat(listFacts()).map(Fact::getValue).as("final of the other request").contains(6.8);
  }

  @Test
  void aLaboratorysSerialPreliminaryValuesOfOneOrderTimeStay() {
    for (int hour : List.of(1, 30)) {
      Fact.Builder result = createResult(Role.PROVISIONAL, hour, hour).setValidFrom(getTime(hour));
      result.getFilingBuilder().getInstanceBuilder().setTime(getTime(hour)).setGroupTime(DRAW_TIME);
      sendRows("lab", result);
    }

    assertThat(listFacts()).map(Fact::getValue).contains(30.0);
    assertThat(listFacts()).map(Fact::getValue).as("values of the two draws").contains(1.0);
  }

  @Test
  void aReplacementWhosePriorClaimHasNotArrivedKeepsAnotherWithItsIdentifier() {
    Fact.Builder other = createClaim(1, 40);
    other.getFilingBuilder().getRelationBuilder().addAliases("urn:prescriptions|7");
    sendRows("claims", other);
    assertThat(listFacts()).hasSize(1);
    Fact.Builder replacement = createClaim(2, 10);
    replacement
        .getFilingBuilder()
        .getRelationBuilder()
        .addReplaces("urn:prescriptions|7")
        .setReplacementRevision(replacement.getRevision());

    sendRows("claims", replacement);

    assertThat(listFacts()).map(Fact::getRecordId).contains(replacement.getRecordId());
    assertThat(listFacts())
        .map(Fact::getRecordId)
        .as("claim of the other date")
        .contains(other.getRecordId());
  }

  private static Fact.Builder createResult(Role role, int hour, double value) {
    Fact.Builder row =
        Fact.newBuilder()
            .setRecordId(ORDER_PREFIX + "2823-3/")
            .setGroupPrefix(ORDER_PREFIX)
            .setType(Fact.Type.LAB)
            .setSystem("http://loinc.org")
            .setCode("2823-3")
            .setValue(value)
            .setValidFrom(DRAW_TIME);
    return setReport(row, role == Role.PROVISIONAL ? 1 : 3, role, hour);
  }

  private static Fact.Builder createCancellation(Role role, int hour) {
    return setReport(
        Fact.newBuilder()
            .setRecordId(ORDER_PREFIX)
            .setPrefix(true)
            .setStatus(Fact.Status.RETRACTED),
        3,
        role,
        hour);
  }

  private static Fact.Builder setReport(Fact.Builder row, int tier, Role role, int hour) {
    row.getFilingBuilder().getInstanceBuilder().setRole(role).setTime(DRAW_TIME);
    row.getFilingBuilder().getOrderBuilder().setSentAt(getTime(hour));
    return row.setRevision(tier * TIER + toRevision(getTime(hour)));
  }

  private static Fact.Builder setRequestId(Fact.Builder row, String requestId) {
    row.getFilingBuilder().getInstanceBuilder().setRequestId(requestId);
    return row;
  }

  private static Fact.Builder createFill(int hour, int daysSupply) {
    Fact.Builder row =
        createDispense("RXD/7/1/1049621/day", getTime(hour)).setDaysSupply(daysSupply);
    row.getFilingBuilder()
        .getRelationBuilder()
        .setRole(Relation.Role.SIBLING)
        .setPrefix("RXD/7/1/");
    row.getFilingBuilder().getOrderBuilder().setSentAt(getTime(hour));
    return row;
  }

  private static Fact.Builder createClaim(int number, int ageDays) {
    String prefix = "ExplanationOfBenefit/" + number + "/";
    Fact.Builder row = createDispense(prefix + "1", FactNotation.NOW - ageDays * FactNotation.DAY);
    row.getFilingBuilder()
        .getRelationBuilder()
        .setRole(Relation.Role.VERSION)
        .setPrefix(prefix)
        .setTime(row.getValidFrom());
    return row;
  }

  private static Fact.Builder createDispense(String recordId, long time) {
    return Fact.newBuilder()
        .setRecordId(recordId)
        .setRevision(toRevision(time))
        .setType(Fact.Type.MEDICATION_DISPENSE)
        .setCode("1049621")
        .setValidFrom(time);
  }

  private static long getTime(int hour) {
    return DRAW_TIME + TimeUnit.HOURS.toMicros(hour);
  }

  private static long toRevision(long time) {
    return 4 * TimeUnit.MICROSECONDS.toSeconds(time);
  }

  /** Sends each of {@code rows} in a batch of its own. */
  private void sendRows(String sourceId, Fact.Builder... rows) {
    Stream.of(rows)
        .map(row -> row.setSourceId(sourceId).setPatientId("a").build())
        .forEach(row -> scenario.ingestBatch(sourceId, List.of(row), OptionalLong.empty()));
  }

  private List<Fact> listFacts() {
    return IdentityLedger.listEffective(beginRead(), "a");
  }

  private int countItems(String sourceId) {
    return IdentityLedger.listOpenItems(beginRead(), sourceId).size();
  }

  private Snapshot beginRead() {
    return new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
        .beginRead(Principal.ROOT, OptionalLong.empty());
  }
}
