package com.cireda.ledger.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.SentRow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCompactorTest {
  private static final int DAY_COUNT = 3650;

  /** {@code $} is the day. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SNAPSHOT pen;SNAPSHOT mor;SNAPSHOT asp",
        "SNAPSHOT pen;SNAPSHOT pen sender=west",
        "SNAPSHOT pen start=$",
        "CLEAR;SNAPSHOT latex index=1",
        "CLEAR sender=west"
      })
  void tenYearsOfDailyListsStaySmallAndKeepTheirReadings(String message) {
    var complete = new SentRows(List.of());
    var compacted = new SentRows(List.of());
    for (int day = 1; day <= DAY_COUNT; day++) {
      String segments = day % 1000 == 0 ? "CANCEL pen" : day % 1000 == 500 ? "START pen" : message;
      for (String segment : segments.split(";", -1)) {
        SentRow row =
            EventRows.parseRow(
                RecordEvent.Kind.LIST,
                ("$ " + segment + " delivery=$").replace("$", Integer.toString(day)));
        complete.addRow(row);
        compacted.addRow(row);
      }
      new RowCompactor(compacted, () -> EventRows.reduceRows(compacted)).compactRows();
    }

    assertThat(EventRows.reduceRows(compacted)).isEqualTo(EventRows.reduceRows(complete));
    assertThat(countSendings(compacted)).isLessThan(120);
  }

  @Test
  void tenYearsOfRepeatedlyMentionedDialysisFitInALog() {
    var rows = new SentRows(List.of());
    int sessionCount = DAY_COUNT * 3 / 7;
    for (int second = 0; second < sessionCount * 10; second++) {
      SentRow row =
          EventRows.parseRow(RecordEvent.Kind.LIST, second + " MENTION session" + second / 10);
      if (!rows.hasCapacityFor(row)) {
        new RowCompactor(rows, () -> EventRows.reduceRows(rows)).compactRows();
      }
      assertThat(rows.hasCapacityFor(row)).isTrue();
      rows.addRow(row);
    }

    assertThat(EventRows.reduceRows(rows).readings()).hasSize(sessionCount);
  }

  private static int countSendings(SentRows rows) {
    return rows.listRows().stream().mapToInt(SentRow::getSendingsCount).sum();
  }
}
