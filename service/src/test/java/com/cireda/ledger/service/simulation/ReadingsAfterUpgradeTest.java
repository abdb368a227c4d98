package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.4.0 stored the provisional readings of one number as the versions of one record. */
class ReadingsAfterUpgradeTest {
  private static final String RECORD_ID = "OBX/1//29463-7/";
  private static final long TIER = 2_000_000_000_000L;

  private final ScenarioLedger scenario = new ScenarioLedger(4, RuleBundles.readBundledSource());

  /**
   * Each reading is R or F for provisional or final, its day, and its value. A further digit is the
   * hours after the time of its order.
   */
  @ParameterizedTest
  @CsvSource({
    "home, R1:70 R2:70 R3:74, 70 70 74, false",
    "home, R1:70 R2:74 F1:71, 71 74, false",
    "home, R1:70 R2:74 F2:75, 70 75, false",
    "home, R1:70 R1:71 F1:72, 72, false",
    "lab, R1:70 R2:74, 70 74, true",
    "lab, R1:70 F2:74, 74, false",
    "lab, R1:70 R2:74 F3:75, 75, false",
    "lab, R11:70 R13:74, 74, false",
    "home, R11:70 R13:74, 70 74, false",
    "home, R11:70 R13:74 F15:75, 75, false"
  })
  void aResendRestoresTheReadingsThatOthersReplaced(
      String sourceId, String history, String values, boolean isFlagged) {
    scenario.enrollMember("a");
    String[] readings = history.split(" ", -1);
    List<Fact> rows =
        IntStream.range(0, readings.length)
            .mapToObj(index -> createRow(sourceId, readings[index], index))
            .toList();
    storeAsOneRecord(sourceId, rows);
    scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    scenario.advanceClock(1);

    for (int importCount = 0; importCount < 2; importCount++) {
      scenario.ingestBatch(sourceId, rows, OptionalLong.empty());

      Snapshot snapshot = beginRead();
      assertThat(
              IdentityLedger.listEffective(snapshot, "a").stream()
                  .map(fact -> "%.0f".formatted(fact.getValue()))
                  .sorted()
                  .collect(Collectors.joining(" ")))
          .isEqualTo(values);
      assertThat(IdentityLedger.listOpenItems(snapshot, sourceId)).hasSize(isFlagged ? 1 : 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"F1:70, 0", "F2:70, 1"})
  void aResendRestoresAResultThatTheDeletionOfAnotherTimeWithdrew(
      String deleted, int expectedCount) {
    scenario.enrollMember("a");
    Fact.Builder deletion =
        createRow("lab", deleted, 1).toBuilder().setStatus(Fact.Status.RETRACTED);
    deletion
        .setRevision(deletion.getRevision() + TIER + 2)
        .getFilingBuilder()
        .getInstanceBuilder()
        .setRole(Role.CORRECTION);
    List<Fact> rows = List.of(createRow("lab", "F1:70", 0), deletion.build());
    storeAsOneRecord("lab", rows);
    scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    scenario.advanceClock(1);

    for (int importCount = 0; importCount < 2; importCount++) {
      scenario.ingestBatch("lab", rows, OptionalLong.empty());

      assertThat(IdentityLedger.listEffective(beginRead(), "a")).hasSize(expectedCount);
      assertThat(IdentityLedger.listOpenItems(beginRead(), "lab")).hasSize(expectedCount);
    }
  }

  private Snapshot beginRead() {
    return new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
        .beginRead(Principal.ROOT, OptionalLong.empty());
  }

  private void storeAsOneRecord(String sourceId, List<Fact> rows) {
    scenario.ingestBatch(
        sourceId, rows.stream().map(FactContents::removeFiling).toList(), OptionalLong.empty());
    scenario
        .ledger
        .getIngestion()
        .commitDerivedFacts(
            Principal.ROOT,
            sourceId,
            (snapshot, proposal) -> {
              var entries = new RecordEntries(snapshot, sourceId, proposal);
              entries.loadEntries(List.of(RECORD_ID));
              RecordHolders.Builder entry = entries.getEntry(RECORD_ID).toBuilder();
              rows.forEach(row ->
                  entry.addInstances(
                      row.getFiling().getInstance().toBuilder()
                          .clearGroupTime()
                          .setPatientId("a")
                          .setContentDigest(
                              FactContents.isActive(row)
                                  ? FactContents.hashEssentials(row).asInt()
                                  : 0)
                          .setSentAt(row.getFiling().getOrder().getSentAt())));
              entries.putEntry(RECORD_ID, entry.build());
              entries.proposeChanges();
              return List.of();
            });
  }

  private static Fact createRow(String sourceId, String reading, int index) {
    boolean isFinal = reading.startsWith("F");
    int colonIndex = reading.indexOf(':');
    long orderTime = IdentityLedger.NOW - TimeUnit.DAYS.toMicros('9' - reading.charAt(1));
    long time =
        orderTime + TimeUnit.HOURS.toMicros(Long.parseLong("0" + reading.substring(2, colonIndex)));
    long sentAt = IdentityLedger.NOW - TimeUnit.HOURS.toMicros(24 - index);
    Fact.Builder row =
        Fact.newBuilder()
            .setSourceId(sourceId)
            .setPatientId("a")
            .setRecordId(RECORD_ID)
            .setRevision((isFinal ? 2 : 1) * TIER + 4 * TimeUnit.MICROSECONDS.toSeconds(sentAt))
            .setType(Fact.Type.VITAL)
            .setCode("29463-7")
            .setValue(Double.parseDouble(reading.substring(colonIndex + 1)))
            .setValidFrom(time);
    row.getFilingBuilder().getOrderBuilder().setSentAt(sentAt);
    row.getFilingBuilder()
        .getInstanceBuilder()
        .setRole(isFinal ? Role.ORIGINAL : Role.PROVISIONAL)
        .setTime(time);
    if (time != orderTime) {
      row.getFilingBuilder().getInstanceBuilder().setGroupTime(orderTime);
    }
    return row.build();
  }
}
