package com.cireda.ledger.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.RecordEvent;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An order is held in second 2 and discontinued in second 3. */
class HeldOrderTest {
  private static final String HISTORY = "1 START met start=1; 2 END met start=1; 3 END met start=1";

  @Test
  void endsAtItsHold() {
    assertThat(reduceHistory(HISTORY)).isEqualTo("a met 1..2");
  }

  /** The seed is what release 0.3.0 stored of those rows. */
  @Test
  void isDisputedAfterARepeatedImport() {
    assertThat(reduceHistory("3 SEED met start=1 end=3; " + HISTORY))
        .isEqualTo("a met 1..2 EARLIER_END; a met 1..3 EARLIER_END");
  }

  @Test
  void needsNoStewardIfItWasReleasedBeforeItsEnd() {
    assertThat(
            reduceHistory(
                "4 SEED met start=1 end=4; 1 START met start=1; 2 END met start=1; 3 CHANGE met start=1; 4 END met start=1"))
        .isEqualTo("a met 1..4");
  }

  private static String reduceHistory(String history) {
    var rows =
        new SentRows(
            Stream.of(history.split(";", -1))
                .map(notation -> EventRows.parseRow(RecordEvent.Kind.ORDER, notation))
                .toList());
    return EventRows.describeReduction(EventRows.reduceRows(rows));
  }
}
