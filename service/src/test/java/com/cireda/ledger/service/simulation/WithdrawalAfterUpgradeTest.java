package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.Relation;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A resend of their input corrects the records that release 0.4.0 withdrew or hid. */
class WithdrawalAfterUpgradeTest {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);
  private static final long DRAWN_AT = IdentityLedger.NOW - 20 * DAY;
  private static final long REVISION = 4000;

  private final ScenarioLedger scenario = new ScenarioLedger(4, RuleBundles.readBundledSource());

  @BeforeEach
  void enrollMembers() {
    scenario.enrollMember("a");
    scenario.enrollMember("b");
  }

  @ParameterizedTest
  @CsvSource({"a, 0, 0", "a, 7, 1", "b, 7, 1"})
  void aResentCancellationRestoresAnotherDraw(String patientId, int laterDays, int restoredCount) {
    Fact.Builder result = createRow("OBX/1/K/K/", REVISION).setGroupPrefix("OBX/1/K/");
    result.getFilingBuilder().getOrderBuilder().setSentAt(DRAWN_AT);
    result
        .getFilingBuilder()
        .getInstanceBuilder()
        .setRole(RecordInstance.Role.ORIGINAL)
        .setTime(DRAWN_AT);
    Fact.Builder cancellation = createPrefix("OBX/1/K/", REVISION + 6).setPatientId(patientId);
    ingestRows(result);
    ingestRows(cancellation);
    upgradeCluster(0);

    cancellation.getFilingBuilder().getOrderBuilder().setSentAt(DRAWN_AT + 8 * DAY);
    cancellation
        .getFilingBuilder()
        .getInstanceBuilder()
        .setRole(RecordInstance.Role.CORRECTION)
        .setTime(DRAWN_AT + laterDays * DAY);
    ingestRows(result);
    ingestRows(cancellation);

    assertCounts(restoredCount, restoredCount);
  }

  @ParameterizedTest
  @CsvSource({"7, 1", "11, 0"})
  void aResentRejectionRestoresOnlyTheClaimThatItRetracted(int retractedAbove, int restoredCount) {
    ingestRows(createRow("Claim/1/item/1", REVISION + 1).setGroupPrefix("Claim/1/"));
    ingestRows(createPrefix("Claim/1/", REVISION + retractedAbove));
    upgradeCluster(0);

    Fact.Builder rejection = createPrefix("Claim/2/", REVISION + 5);
    rejection
        .getFilingBuilder()
        .getRelationBuilder()
        .setRole(Relation.Role.VERSION)
        .setPrefix("Claim/2/")
        .setReplacementRevision(REVISION + 7)
        .addKeeps("Claim/1/");
    ingestRows(rejection);
    ingestRows(rejection);

    assertCounts(restoredCount, restoredCount);
  }

  @Test
  void aResentFileAddsTheRebillThatExceededItsTie() {
    IntStream.of(1, 3, 4, 5)
        .forEach(rank -> ingestRows(createTransaction(rank == 1 || rank == 4, rank)));
    upgradeCluster(0);

    ingestRows(
        IntStream.range(0, 5)
            .mapToObj(index -> {
              Fact.Builder row = createTransaction(index % 2 == 0, index % 2 == 0 ? 1 : 3);
              row.getFilingBuilder()
                  .setTieFrom(REVISION)
                  .setTieTo(REVISION + 5)
                  .setTieRule(Filing.TieRule.TRANSACTION)
                  .getDeliveryBuilder()
                  .setId("file")
                  .setOffset(index);
              return row;
            })
            .toArray(Fact.Builder[]::new));

    assertCounts(1, 0);
  }

  @Test
  void aResentExportDisputesTheVersionThatItsTimeHid() {
    Fact.Builder first = createRow("Observation/1", REVISION + 9).setValue(4.1);
    first.getFilingBuilder().getOrderBuilder().setCurrentAt(DRAWN_AT + DAY);
    Fact.Builder second = createRow("Observation/1", REVISION + 2).setValue(6.8);
    ingestRows(first);
    ingestRows(second);
    upgradeCluster(1);

    second.getFilingBuilder().getOrderBuilder().setCurrentAt(DRAWN_AT + 2 * DAY);
    ingestRows(second);

    assertCounts(2, 1);
  }

  private void upgradeCluster(int effectiveCount) {
    assertCounts(effectiveCount, 0);
    scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    scenario.advanceClock(1);
  }

  private void assertCounts(int effectiveCount, int itemCount) {
    Snapshot snapshot =
        new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
            .beginRead(Principal.ROOT, OptionalLong.empty());
    assertThat(IdentityLedger.listEffective(snapshot, "a")).hasSize(effectiveCount);
    assertThat(snapshot.catalog().getQuarantine().listOpen("lab", "", snapshot.asOf(), 10))
        .hasSize(itemCount);
  }

  private static Fact.Builder createTransaction(boolean isBill, int rank) {
    return isBill
        ? createRow("1", REVISION + rank)
        : createPrefix("1", REVISION + rank).clearPrefix();
  }

  private static Fact.Builder createRow(String recordId, long revision) {
    return Fact.newBuilder()
        .setSourceId("lab")
        .setPatientId("a")
        .setRecordId(recordId)
        .setRevision(revision)
        .setType(Fact.Type.LAB)
        .setCode("K")
        .setValidFrom(DRAWN_AT);
  }

  private static Fact.Builder createPrefix(String prefix, long revision) {
    return createRow(prefix, revision)
        .clearType()
        .clearCode()
        .clearValidFrom()
        .setStatus(Fact.Status.RETRACTED)
        .setPrefix(true);
  }

  private void ingestRows(Fact.Builder... rows) {
    List<Fact> facts = Stream.of(rows).map(Fact.Builder::build).toList();
    scenario.ingestBatch("lab", facts, OptionalLong.empty());
  }
}
