package com.cireda.ledger.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.SentRow;
import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each history must give its readings in every order of arrival, and again after a redelivery. */
class ReductionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 START E start=1; 2 CANCEL; 3 START E start=3; 4 CHANGE I start=3 | a I 3
          1 START I start=1; 2 CHANGE I start=1; 3 CANCEL; 4 START I start=1 | a I 1 RESEND
          2 CHANGE I start=1 end=2; 6 CHANGE E start=5 end=6 | a E 5..6 AMBIGUOUS_TARGET; a I 1..2 AMBIGUOUS_TARGET
          1 START E start=1; 99999 START E start=99999 | a E 1; a E 99999
          1 START E start=1; 2 CHANGE E start=1 end=2; 3 START IMP start=1 | a IMP 1
          1 START I start=1; 2 CHANGE I end=2; 3 REOPEN I; 4 CHANGE I end=4; 5 CHANGE I end=5 | a I 1..5
          2 CHANGE I end=2; 3 CHANGE I end=3 | a I 2..3 UNKNOWN_START
          9 CHANGE IMP end=9; 10 START IMP start=1 | a IMP 1..9
          9 CHANGE E end=9; 10 START E start=1 | a E 1..9
          2 START IMP start=2; 9 CHANGE IMP start=2 end=9; 10 START IMP start=1 | a IMP 2..9
          2 CHANGE I start=1 end=2; 99999 CHANGE E end=99999 | a E 99999..99999 AMBIGUOUS_TARGET; a I 1..2 AMBIGUOUS_TARGET
          5 START I start=9; 6 CHANGE I end=6 | a I 6..6 AMBIGUOUS_TARGET; a I 9 AMBIGUOUS_TARGET
          1 START I start=1; 2 CHANGE I start=1 end=4; 3 START I start=3 | a I 1..4; a I 3
          2 CHANGE E start=1 end=2; 3 CHANGE IMP start=1 role=CORRECTION; 4 CHANGE IMP start=1 | a E 1..2 AMBIGUOUS_TARGET; a IMP 1 AMBIGUOUS_TARGET
          2 CHANGE E start=1 end=2; 3 CHANGE IMP start=1 role=CORRECTION; 5 CHANGE IMP start=1 end=5 | a IMP 1..5
          2 CHANGE IMP start=1 end=2; 3 MENTION AMB; 4 MENTION AMB | a AMB 1..2 AMBIGUOUS_TARGET; a IMP 1..2 AMBIGUOUS_TARGET
          2 CHANGE IMP start=1 end=2; 3 MENTION AMB; 4 MENTION IMP | a IMP 1..2
          2 CHANGE IMP start=1 end=2; 3 MENTION AMB; 4 CHANGE AMB start=1 end=2 | a AMB 1..2
          2 CHANGE IMP start=1 end=2; 3 MENTION AMB role=CORRECTION | a AMB 1..2
          2 CHANGE IMP start=1 end=2; 3 MENTION AMB end=2 | a AMB 1..2
          2 CHANGE IMP start=1 end=2; 3 MENTION U | a IMP 1..2
          1 START IMP start=1; 3 MENTION AMB | a AMB 1
          1 START E start=1; 2 START IMP start=1; 3 CANCEL; 4 CHANGE IMP start=1 | a E 1
          1 START E start=1; 2 START IMP start=1; 3 CANCEL; 4 CHANGE E start=1 end=4 | a E 1..4
          1 START E start=1; 2 CHANGE E start=1 end=2; 3 START IMP start=1; 4 CANCEL | a E 1..2
          1 START E start=1; 2 START IMP start=2; 3 CANCEL; 4 CANCEL | a E 1 AMBIGUOUS_TARGET
          1 CANCEL; 2 START I start=1 | a I 1 RESEND
          1 START E start=1; 2 CHANGE E start=1 end=2; 3 CHANGE I start=1 | a I 1..2
          1 START E start=1; 2 CHANGE I start=1 end=2; 3 START E start=1 | a I 1..2
          1 START I start=1; 2 CHANGE I start=1 end=2; 3 REOPEN I start=1 | a I 1
          1 START I start=1; 2 CHANGE I start=1 end=2; 5 START E start=5; 6 CHANGE E start=5 end=6 | a E 5..6; a I 1..2
          2 CHANGE E start=1 end=2; 5 START E start=5; 6 CHANGE I start=1 end=2 | a E 5; a I 1..2
          1 START I start=1; 2 START E start=2 patient=b | a I 1; b E 2
          1 START I start=1; 2 START I start=1 patient=b | a I 1 OTHER_PATIENT; b I 1 OTHER_PATIENT
          1 START I start=1; 2 START I start=1 patient=b; 3 CANCEL | b I 1
          1 START I start=1; 2 CHANGE I start=1 patient=b | a I 1 OTHER_PATIENT; b I 1 OTHER_PATIENT
          1 START I start=1; 2 CHANGE I start=1 patient=b; 3 CANCEL | b I 1
          1 START I start=1; 2 CANCEL patient=b | a I 1 OTHER_PATIENT
          1 START E start=1; 1 CHANGE E start=1 end=2; 1 REOPEN E start=1 | a E 1 UNKNOWN_ORDER; a E 1..2 UNKNOWN_ORDER
          """)
  void reducesAVisit(String history, String expected) {
    assertReduction(RecordEvent.Kind.VISIT, history, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 START met; 2 END; 3 START lis; 4 END | a lis 3..4; a met 1..2
          1 START met; 2 CHANGE lis; 3 START met | a lis 1
          1 START met; 2 END; 3 START met | a met 1..2; a met 3 RESEND
          1 START met; 2 END; 3 START lis; 4 CHANGE met | a met 1..2; a met 3
          1 START met; 2 END; 3 START lis; 4 CHANGE met end=4 | a lis 3; a met 1..4
          1 START met; 2 START lis | a lis 2 AMBIGUOUS_TARGET; a met 1 AMBIGUOUS_TARGET
          1 START met; 2 START lis; 3 CHANGE met; 4 CHANGE lis end=4 | a lis 2..4; a met 1
          1 CHANGE met delivery=x; 1 CHANGE lis delivery=x index=1 | a lis 1 AMBIGUOUS_TARGET; a met 1 AMBIGUOUS_TARGET
          1 START met; 2 START lis sender=west; 3 END | a lis 2; a met 1..3
          1 START met; 2 END sender=west | a met 1..2
          1 CHANGE war; 1 START met delivery=x; 1 CHANGE lis delivery=x offset=1 | a lis 1 UNKNOWN_ORDER; a war 1 UNKNOWN_ORDER
          2 START met start=2; 3 CHANGE lis start=1 | a lis 1 AMBIGUOUS_TARGET; a met 2 AMBIGUOUS_TARGET
          1 START met end=3; 9 END met | a met 1..3
          1 START met; 9 END met | a met 1..9
          1 START met start=1 end=9; 5 START met start=9 end=20 | a met 1..20
          1 START met start=1 end=9; 5 START met start=9 end=20; 6 CHANGE met start=9 end=30 | a met 1..30
          1 START met start=1 end=9; 5 START met start=9 end=20; 10 START met start=9 end=20 | a met 1..20
          1 START met start=1 end=9; 5 START met start=9 end=20; 6 END met start=9 end=9 | a met 1..9
          1 START met start=8; 5 START met start=9 | a met 9
          1 START met; 2 END; 3 MENTION met | a met 1..2
          1 START met; 2 CANCEL; 3 MENTION met | ''
          1 START met; 2 MENTION lis | a lis 1
          1 MENTION met | a met 1
          1 START met; 2 END; 3 MENTION lis | a lis 3 RESEND; a met 1..2
          1 START met; 2 END; 3 MENTION met start=4 | a met 1..2; a met 4 RESEND
          1 START met; 1 END | a met 1..1
          1 START met; 2 END; 2 CHANGE met | a met 1 UNKNOWN_ORDER; a met 1..2 UNKNOWN_ORDER
          1 START met label=1; 2 START lis label=2; 3 END label=1 | a lis 2; a met 1..3
          1 START met label=1; 2 END label=2 | a met 1 AMBIGUOUS_TARGET
          1 START met; 2 END patient=A merged=a | a met 1..2
          1 START met; 2 END patient=A linked=a | a met 1 AMBIGUOUS_TARGET
          1 START met; 2 END patient=b merged=a | a met 1 OTHER_PATIENT
          1 START met; 2 START lis patient=A merged=a; 3 CANCEL patient=A merged=a | a met 1
          """)
  void reducesAnOrder(String history, String expected) {
    assertReduction(RecordEvent.Kind.ORDER, history, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 START pen id=1; 2 CANCEL pen id=1; 3 START pen id=2; 4 SNAPSHOT pen; 5 CANCEL pen id=2 | ''
          1 SNAPSHOT pen; 2 CANCEL pen; 3 SNAPSHOT pen; 4 SNAPSHOT pen | a pen 3
          1 START pen id=1; 2 START pen id=2; 3 CANCEL pen | a pen 1 AMBIGUOUS_TARGET; a pen 2 AMBIGUOUS_TARGET
          1 START pen id=1; 2 CHANGE mor id=1; 3 CANCEL pen id=1 | ''
          3 SNAPSHOT pen start=1 delivery=x; 3 SNAPSHOT pen start=2 delivery=x index=1; 4 SNAPSHOT pen start=1 | a pen 1; a pen 2
          3 SNAPSHOT pen start=1 delivery=x; 3 SNAPSHOT pen start=2 delivery=x index=1; 4 CANCEL pen | ''
          1 CHANGE pen id=1; 1 CHANGE pen id=1 end=1 | a pen 1 UNKNOWN_ORDER; a pen 1..1 UNKNOWN_ORDER
          1 SNAPSHOT pen sender=west; 2 START pen id=1; 3 CANCEL pen id=1 | a pen 1 OTHER_SENDER
          1 SNAPSHOT pen; 2 CLEAR sender= | a pen 1 OTHER_SENDER
          1 START 7980 display=pen; 2 START 7980 label=fish | a 7980 1; a 7980 2
          3 SNAPSHOT pen start=1; 4 SNAPSHOT pen start=2 sender=west; 5 SNAPSHOT pen start=1 | a pen 1; a pen 2
          1 START pen id=1; 2 CHANGE pen id=1; 3 CHANGE pen id=1 end=3 | a pen 1..3
          1 START pen id=1; 2 START mor id=1; 3 CANCEL mor id=1; 4 CANCEL mor id=1 | a pen 1 AMBIGUOUS_TARGET
          1 START pen id=1; 2 START mor id=1; 3 CHANGE mor id=1 | a mor 2; a pen 1 AMBIGUOUS_TARGET
          1 START pen id=1; 2 START mor id=1; 3 CANCEL mor id=1; 4 SNAPSHOT pen; 5 CANCEL mor id=1 | a pen 1 AMBIGUOUS_TARGET
          1 START mor id=1; 2 CANCEL mor id=1; 3 START pen id=1; 4 CANCEL mor id=1 | a pen 3 AMBIGUOUS_TARGET
          1 START pen id=1; 2 CHANGE mor id=1; 3 CANCEL pen id=1 | ''
          1 SNAPSHOT pen sender=west; 2 START pen id=1; 3 CANCEL pen id=1; 4 CANCEL pen id=1 | a pen 1 OTHER_SENDER
          1 SNAPSHOT pen sender=west; 2 START pen id=1; 3 CHANGE pen id=1 end=3; 4 CHANGE pen id=1 end=3 | a pen 1 OTHER_SENDER
          1 SNAPSHOT pen start=1; 2 SNAPSHOT pen start=1 sender=west; 3 SNAPSHOT pen start=3; 4 SNAPSHOT pen start=3 sender=west | a pen 3; a pen 3
          1 START pen id=1; 2 CLEAR | ''
          1 START pen id=1; 2 CLEAR sender=west | a pen 1 OTHER_SENDER
          1 SNAPSHOT pen; 2 CANCEL pen sender=west | a pen 1 OTHER_SENDER
          1 SNAPSHOT pen; 2 SNAPSHOT pen sender=west; 3 CLEAR | a pen 1 OTHER_SENDER
          1 SNAPSHOT pen; 2 SNAPSHOT pen sender=west; 3 CLEAR; 4 CLEAR sender=west | ''
          2 CLEAR; 1 SNAPSHOT pen sent=3 | a pen 1 UNKNOWN_ORDER
          2 CLEAR; 1 SNAPSHOT pen sent=3; 4 CLEAR | ''
          1 SNAPSHOT pen; 2 CLEAR; 1 SNAPSHOT pen sent=3 | ''
          1 SNAPSHOT pen; 1 SNAPSHOT mor sent=2 | a mor 1; a pen 1 OMITTED
          1 SNAPSHOT pen; 1 SNAPSHOT mor; 1 SNAPSHOT mor sent=2 | a mor 1; a pen 1 OMITTED
          1 SNAPSHOT pen; 1 SNAPSHOT pen sent=2; 1 SNAPSHOT mor sent=2 | a mor 1; a pen 1
          1 SNAPSHOT pen; 2 SNAPSHOT mor | a mor 2; a pen 1 OMITTED
          1 SNAPSHOT pen; 2 SNAPSHOT mor sender=west | a mor 2; a pen 1
          1 SNAPSHOT pen; 2 CLEAR patient=A merged=a | ''
          1 SNAPSHOT pen; 2 CLEAR patient=A linked=a | a pen 1 OTHER_PATIENT
          1 SNAPSHOT pen; 2 CLEAR patient=b merged=a | a pen 1
          1 SNAPSHOT pen; 2 CLEAR delivery=x; 2 SNAPSHOT pen delivery=x index=1 | a pen 1
          """)
  void reducesAList(String history, String expected) {
    assertReduction(RecordEvent.Kind.LIST, history, expected);
  }

  /** The last two rows are at 01:10 and 01:50 of a night that has this hour twice. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 START pen; 1 CANCEL pen | a pen 1 UNKNOWN_ORDER
          1 START pen delivery=x offset=1; 1 CANCEL pen delivery=x offset=2 | ''
          1 START pen delivery=x offset=2; 1 CANCEL pen delivery=x offset=1 | a pen 1
          1 START pen delivery=x offset=1; 1 CANCEL pen delivery=y offset=2 | a pen 1 UNKNOWN_ORDER
          1 START pen delivery=x offset=1; 1 CANCEL pen delivery=x offset=2; 1 START pen delivery=x offset=3 | a pen 1 UNKNOWN_ORDER
          1 START pen sent=2; 1 CANCEL pen sent=3 | ''
          1 START pen sent=2; 1 CANCEL pen sent=3; 1 START pen sent=4 | a pen 1 UNKNOWN_ORDER
          1 START pen sent=2; 1 CANCEL pen sent=3; 1 START pen sent=4; 1 CANCEL pen sent=5 | ''
          9000 CLEAR arrived=10; 20 SNAPSHOT pen arrived=20 | a pen 20 UNKNOWN_ORDER
          5 SNAPSHOT pen arrived=5; 9000 CLEAR arrived=10 | ''
          9000 CLEAR arrived=10; 8990 SNAPSHOT pen arrived=20 | ''
          21600 SNAPSHOT pen arrived=50000; 30000 CLEAR arrived=30000 | a pen 21600 UNKNOWN_ORDER
          21600 SNAPSHOT pen arrived=25000; 30000 CLEAR arrived=30000 | ''
          60 SNAPSHOT pen precision=60; 70 CLEAR; 80 CLEAR | a pen 60 UNKNOWN_ORDER
          60 SNAPSHOT pen precision=60; 120 CLEAR | ''
          60 SNAPSHOT pen; 70 CLEAR | ''
          60 SNAPSHOT pen precision=60 delivery=x; 70 CLEAR delivery=x offset=1 | ''
          1 START pen sent=9; 2 CANCEL pen | ''
          1793513400 START pen start=1; 1793515800 CANCEL pen | a pen 1 UNKNOWN_ORDER
          """)
  void ordersEventsOnlyAsFarAsTheirSourceDoes(String history, String expected) {
    assertReduction(RecordEvent.Kind.LIST, history, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 SEED met start=1 role=ORIGINAL; 1 START met start=1 end=6 | a met 1..6
          1 START met start=1; 2 SEED met start=1; 2 CHANGE met start=1 end=32 | a met 1..32
          1 START met start=1; 2 CHANGE lis start=1; 3 SEED war start=1 | a war 1
          1 START met; 2 SEED; 2 END | a met 1..2
          1 START met; 2 SEED; 3 END | ''
          2 SEED met start=1 end=2; 2 CHANGE met start=1 | a met 1 UNKNOWN_ORDER; a met 1..2 UNKNOWN_ORDER
          """)
  void onlyItsOwnRowOrALaterOneReplacesASeed(String history, String expected) {
    assertReduction(RecordEvent.Kind.ORDER, history, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 CHANGE W label=80; 2 CANCEL label=80; 3 CHANGE W label=80 | a W 3 RESEND
          1 CHANGE W label=80; 2 CHANGE W label=83; 3 CANCEL label=83; 4 CANCEL label=83 | a W 1
          1 CHANGE W label=80; 2 CANCEL label=83 | a W 1 AMBIGUOUS_TARGET
          1 CHANGE W label=8; 2 CHANGE W label=80 role=CORRECTION; 3 CANCEL label=8 | a W 2
          1 CHANGE W label=80; 2 CHANGE W; 3 CHANGE W label=80 | a W 1; a W 2
          1 CHANGE W label=80; 2 CHANGE W label=80 patient=A merged=a | a W 1
          1 CHANGE W label=80; 2 CANCEL label=80 patient=A | a W 1
          """)
  void reducesMeasurements(String history, String expected) {
    assertReduction(RecordEvent.Kind.MEASUREMENT, history, expected);
  }

  @Test
  void eachRunOfEqualValuesIsOneMeasurement() {
    for (List<Integer> values :
        Lists.cartesianProduct(Collections.nCopies(4, List.of(80, 81, 83)))) {
      var history = new StringJoiner("; ");
      var expected = new StringJoiner("; ");
      for (int index = 0; index < values.size(); index++) {
        history.add((index + 1) + " CHANGE W label=" + values.get(index));
        if (index == 0 || !values.get(index).equals(values.get(index - 1))) {
          expected.add("a W " + (index + 1));
        }
      }
      assertReduction(RecordEvent.Kind.MEASUREMENT, history.toString(), expected.toString());
    }
  }

  private static void assertReduction(RecordEvent.Kind kind, String history, String expected) {
    List<SentRow> rows =
        Stream.of(history.split(";", -1))
            .map(notation -> EventRows.parseRow(kind, notation))
            .toList();
    for (List<SentRow> arrivals : Collections2.permutations(rows)) {
      var log = new SentRows(arrivals);
      assertThat(EventRows.describeReduction(EventRows.reduceRows(log))).isEqualTo(expected);
      List<SentRow> stored = log.listRows();
      rows.forEach(log::addRow);
      assertThat(log.listRows()).isEqualTo(stored);
    }
  }
}
