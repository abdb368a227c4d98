package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.chart.MovedFactsRead;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.ChartWriter;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.testing.KnownIssue;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovedFactsReadTest {
  @Test
  void answerHasOnlyTheFactsOfTheMovedIdentifiers() {
    var block = ChartBlock.newBuilder().setSystemTime(1);
    for (String patientId : List.of("kept", "moved", "kept")) {
      block.addFacts(
          Fact.newBuilder()
              .setSourceId("lab")
              .setPatientId(patientId)
              .setRecordId("r" + block.getFactsCount()));
    }
    var store = new InMemoryStore();
    new ChartWriter(store)
        .appendMoved("m", 1, Chart.newBuilder().addBlocks(block).build().toByteArray(), store);
    store.commit();
    var source =
        MemberUpdate.Import.newBuilder()
            .setHolder("m")
            .addIdentifiers(Identifier.newBuilder().setSourceId("lab").setPatientId("moved"));

    assertThat(
            StoredChart.ofRows(new MovedFactsRead(0, source.build(), 2, 2).execute(store))
                .parseBlocks(1))
        .flatMap(ChartBlock::getFactsList)
        .containsExactly(block.getFacts(1));
  }

  @ParameterizedTest
  @CsvSource({"2, ''", "3, small"})
  void factsThatAFullChartRefusedLeaveWithTheirIdentifier(int engineVersion, String expectedCode) {
    var store = new InMemoryStore();
    var fact = Fact.newBuilder().setSourceId("lab").setPatientId("kept").setRecordId("r");
    Fact large = fact.clone().setDisplay("x".repeat(ChartLimits.MAX_BYTES)).build();
    long systemTime = 0;
    for (Fact next :
        List.of(
            large,
            fact.build(),
            fact.setPatientId("moved").setCode("small").build(),
            fact.setPatientId("kept").build())) {
      var block = ChartBlock.newBuilder().setSystemTime(++systemTime).addFacts(next);
      new ChartWriter(store)
          .appendMoved(
              "m", systemTime, Chart.newBuilder().addBlocks(block).build().toByteArray(), store);
      store.commit();
    }
    var source =
        MemberUpdate.Import.newBuilder()
            .setHolder("m")
            .addIdentifiers(Identifier.newBuilder().setSourceId("lab").setPatientId("moved"));

    assertThat(
            StoredChart.ofRows(
                    new MovedFactsRead(0, source.build(), 10, engineVersion).execute(store))
                .parseBlocks(9))
        .flatMap(ChartBlock::getFactsList)
        .map(Fact::getCode)
        .containsExactly(expectedCode);
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 1"})
  void redeliveredRowPastTheLimitIsQuarantinedOnce(int engineVersion, int expectedCount) {
    var store = new InMemoryStore();
    for (long systemTime = 1; systemTime <= 4; systemTime++) {
      var fact =
          Fact.newBuilder()
              .setSourceId("lab")
              .setPatientId("p")
              .setRecordId("r")
              .setDisplay("x".repeat(systemTime == 1 ? ChartLimits.MAX_IDENTIFIER_BYTES : 1));
      var block = ChartBlock.newBuilder().setSystemTime(systemTime).addFacts(fact);
      new ChartWriter(store)
          .appendArrivals(
              "m",
              systemTime,
              Chart.newBuilder().addBlocks(block).build().toByteArray(),
              engineVersion,
              List.of(),
              _ -> true,
              store);
      store.commit();
    }
    assertThat(store.scan(Table.QUARANTINED_FACTS, Keys.FIRST, Keys.LAST, 10, false))
        .hasSize(expectedCount);
  }

  @Test
  @KnownIssue(value = "K43", failure = "bytes loaded")
  void replayOfEngineVersionOneLoadsNoMoreThanAFullChart() {
    var store = new InMemoryStore();
    var block = ChartBlock.newBuilder().setSystemTime(1);
    String display = "x".repeat(16 << 10);
    IntStream.range(0, 4096)
        .forEach(index ->
            block
                .addFactsBuilder()
                .setSourceId("lab")
                .setPatientId("p")
                .setRecordId("r" + index)
                .setDisplay(display));
    store.append(
        Table.LEGACY_CHARTS,
        Keys.encode("m"),
        Chart.newBuilder().addBlocks(block).build().toByteArray());
    store.commit();
    var source =
        MemberUpdate.Import.newBuilder()
            .setHolder("m")
            .addIdentifiers(Identifier.newBuilder().setSourceId("lab").setPatientId("p"));

    assertThat(Row.countValueBytes(new MovedFactsRead(0, source.build(), 2, 1).execute(store)))
        .as("bytes loaded")
        .isLessThan(ChartLimits.MAX_BYTES + (1 << 20));
  }
}
