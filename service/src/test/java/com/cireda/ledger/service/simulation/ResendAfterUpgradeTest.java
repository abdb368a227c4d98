package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.4.0 recorded no file, so a file's modification time tells a resend from news. */
class ResendAfterUpgradeTest {
  private static final long TIE_FROM = 4000;

  private ScenarioLedger scenario = new ScenarioLedger(4, RuleBundles.readBundledSource());

  /** B is a bill, R its reversal, C another bill and D an undated draft. */
  @ParameterizedTest
  @CsvSource({
    "BR, BR, -1, 0, 0",
    "BR, B, -1, 0, 1",
    "BR, B, 1, 1, 1",
    "BR, B, -1000, 1, 1",
    "BR, BRB, -1, 1, 0",
    "B, D, -1, 1, 0",
    "B, D, 1, 1, 1"
  })
  void aFileIsAResendIfItPrecedesItsStoredRows(
      String stored, String sent, int writtenHours, int factCount, int itemCount) {
    Snapshot snapshot = importAfterUpgrade(stored, sent, writtenHours);

    assertThat(IdentityLedger.listEffective(snapshot, "patient")).hasSize(factCount);
    assertThat(snapshot.catalog().getQuarantine().listOpen("clinic", "", snapshot.asOf(), 10))
        .hasSize(itemCount);
  }

  /**
   * Each file is its action and the minute in which it was written. A slash starts another batch,
   * and an apostrophe marks a file that this release has imported before.
   */
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "B3, 1",
        "B1 R2, 0",
        "B1 / R2, 0",
        "B1 / B2 / R3, 0",
        "B1 / R1, 0",
        "B1 R2 B3, 1",
        "B1 / R2 / B3, 1",
        "B3 / B1 / R2 / B3', 1",
        "B1 / B1 / R1, 1",
        "B1 R2 / B1', 0",
        "R2 / B1 / R2', 0"
      })
  void aBillThatMayBeARebillIsFlaggedUntilALaterFileReversesIt(String files, int itemCount) {
    for (boolean hasLines : List.of(false, true)) {
      scenario = new ScenarioLedger(4, RuleBundles.readBundledSource());
      UnaryOperator<Fact.Builder> layout = row -> hasLines ? convertToLine(row) : row;
      long startTime = storeAndUpgrade("BR", layout) - TimeUnit.HOURS.toMicros(1);
      int fileCount = 0;
      for (String batch : files.split(" / ", -1)) {
        var rows = new ArrayList<Fact>();
        for (String file : batch.split(" ", -1)) {
          Fact.Builder row = layout.apply(createRow(file.charAt(0)));
          row.getFilingBuilder()
              .getDeliveryBuilder()
              .setId("file" + fileCount++)
              .setResend(file.endsWith("'"))
              .setWrittenAt(startTime + TimeUnit.MINUTES.toMicros(file.charAt(1) - '0'));
          rows.add(row.build());
        }
        ingestRows(rows);
      }

      assertThat(IdentityLedger.listEffective(readSnapshot(), "patient")).isEmpty();
      assertThat(IdentityLedger.listOpenItems(readSnapshot(), "clinic"))
          .as("items with hasLines %s", hasLines)
          .hasSize(itemCount)
          .allSatisfy(item -> {
            assertThat(item.getPatientIdsList()).containsExactly("patient");
            assertThat(item.getTypesList()).containsExactly(Fact.Type.MEDICATION_DISPENSE);
          });
    }
  }

  /** Release 0.4.0 gave each row after the first reversal the next revision. */
  @ParameterizedTest
  @CsvSource({
    "BR C BR, other, 1",
    "BR C B R, other, 1",
    "BR C BR BR, other, 1",
    "BR C B, D other, 1",
    "BRCBR, '', 0",
    "BR CR, '', 0",
    "B R C, other, 0",
    "BR CR B, D, 0"
  })
  void aRebillThatAResentBillReplacedIsRestored(String history, String codes, int itemCount) {
    for (boolean isOneBatch : List.of(false, true)) {
      scenario = new ScenarioLedger(4, RuleBundles.readBundledSource());
      List<String> files = List.of(history.split(" ", -1));
      long writtenAt = scenario.getTime() - TimeUnit.HOURS.toMicros(1);
      var revisions = List.of(1, 3, 4, 5, 6, 7, 8).iterator();
      storeAndUpgrade(String.join("", files), row -> row.setRevision(TIE_FROM + revisions.next()));
      List<List<Fact>> batches =
          IntStream.range(0, files.size())
              .mapToObj(index -> createFile(files.get(index), "file" + index, writtenAt + index))
              .toList();

      for (int importCount = 0; importCount < 2; importCount++) {
        if (isOneBatch) {
          ingestRows(batches.stream().flatMap(List::stream).toList());
        } else {
          batches.forEach(this::ingestRows);
        }

        assertThat(
                IdentityLedger.listEffective(readSnapshot(), "patient").stream()
                    .map(Fact::getCode)
                    .sorted()
                    .collect(Collectors.joining(" ")))
            .isEqualTo(codes);
        assertThat(IdentityLedger.listOpenItems(readSnapshot(), "clinic")).hasSize(itemCount);
      }
    }
  }

  @Test
  void aRepeatedBillAfterAnotherRebillInItsBatchOpensNoItem() {
    long writtenAt = storeAndUpgrade("BR", row -> row) - TimeUnit.HOURS.toMicros(1);
    var rows = new ArrayList<>(createFile("C", "rebill", writtenAt));
    rows.addAll(createFile("B", "repeat", writtenAt + 1));

    ingestRows(rows);

    assertThat(IdentityLedger.listEffective(readSnapshot(), "patient"))
        .map(Fact::getCode)
        .containsExactly("other");
    assertThat(IdentityLedger.listOpenItems(readSnapshot(), "clinic")).isEmpty();
  }

  @Test
  @KnownIssue(value = "YF2", failure = "fills after the rebill")
  void anEqualRebillThatWaitedAcrossTheUpgradeIsEffective() {
    Snapshot snapshot = importAfterUpgrade("BR", "B", -1);

    assertThat(IdentityLedger.listEffective(snapshot, "patient"))
        .as("fills after the rebill")
        .hasSize(1);
  }

  private static Fact.Builder convertToLine(Fact.Builder row) {
    boolean isReversal = row.getStatus() == Fact.Status.RETRACTED;
    row.getFilingBuilder().setTiePrefix("1/").setTieRule(Filing.TieRule.NEW_CONTENT);
    return row.setRecordId(isReversal ? "1/" : "1/1").setPrefix(isReversal);
  }

  /** Returns the time before the first row. */
  private long storeAndUpgrade(String stored, UnaryOperator<Fact.Builder> layout) {
    scenario.enrollMember("patient");
    long startTime = scenario.getTime();
    stored
        .chars()
        .forEach(
            action -> ingestRows(List.of(layout.apply(createRow(action)).clearFiling().build())));
    scenario.advanceClock(1);
    scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    scenario.advanceClock(1);
    return startTime;
  }

  private Snapshot importAfterUpgrade(String stored, String sent, int writtenHours) {
    long writtenAt = storeAndUpgrade(stored, row -> row) + TimeUnit.HOURS.toMicros(writtenHours);
    ingestRows(createFile(sent, "file", writtenAt));

    return readSnapshot();
  }

  private static List<Fact> createFile(String actions, String fileId, long writtenAt) {
    var rows = new ArrayList<Fact>();
    for (int action : actions.chars().toArray()) {
      Fact.Builder row = createRow(action);
      row.getFilingBuilder()
          .getDeliveryBuilder()
          .setId(fileId)
          .setOffset(rows.size())
          .setWrittenAt(writtenAt);
      rows.add(row.build());
    }
    return rows;
  }

  private Snapshot readSnapshot() {
    return new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
        .beginRead(Principal.ROOT, OptionalLong.empty());
  }

  private static Fact.Builder createRow(int action) {
    var row = Fact.newBuilder().setSourceId("clinic").setPatientId("patient").setRecordId("1");
    if (action == 'D') {
      row.getFilingBuilder().getOrderBuilder().setTo(Long.MAX_VALUE);
      return row.setStatus(Fact.Status.RETRACTED);
    }
    row.getFilingBuilder()
        .setTieFrom(TIE_FROM)
        .setTieTo(TIE_FROM + 1000)
        .setTieRule(Filing.TieRule.TRANSACTION);
    return action == 'R'
        ? row.setRevision(TIE_FROM + 3).setStatus(Fact.Status.RETRACTED)
        : row.setRevision(TIE_FROM + 1)
            .setType(Fact.Type.MEDICATION_DISPENSE)
            .setCode(action == 'C' ? "other" : "D")
            .setValidFrom(IdentityLedger.NOW - TimeUnit.DAYS.toMicros(9));
  }

  private void ingestRows(List<Fact> rows) {
    scenario.ingestBatch("clinic", rows, OptionalLong.empty());
  }
}
