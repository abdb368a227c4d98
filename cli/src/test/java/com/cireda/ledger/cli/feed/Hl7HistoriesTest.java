package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories whose meaning depends on a field that senders fill in several ways. */
class Hl7HistoriesTest {
  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @ParameterizedTest
  @ValueSource(strings = {"hl7-histories.txt", "fhir-histories.txt"})
  void messagesGiveTheirFacts(String fileName) throws IOException {
    feed.createSource("clinic");
    var histories =
        new RecordHistories(
            feed.cluster.getDirectory(),
            feed.admin,
            feed.sourceId,
            RecordHistoryCase.readCases(fileName));

    for (List<String> step : histories.listSteps()) {
      histories.importSteps(List.of(step));
    }

    assertThat(histories.findDifferences()).isEmpty();
  }

  @Test
  void aNewFinalFollowsACancelledPreliminaryResultAndACorrection() throws IOException {
    String result = "%s ORU a OBR 3=%% 7=202603010800 / OBX 2=NM 3=K 5=%d 11=%s";
    List<String> messages =
        List.of(
            result.formatted("01", 4, "P"),
            "02 ORU a OBR 3=% 7=202603010800 25=X",
            result.formatted("03", 5, "C"),
            result.formatted("04", 7, "F"));
    var text = new StringBuilder();
    var orders = List.copyOf(Collections2.permutations(messages));
    for (int index = 0; index < orders.size(); index++) {
      for (String message : orders.get(index)) {
        text.append(RecordHistoryCase.formatRecord(message, "@" + index));
      }
    }

    feed.importText("results.hl7", text.toString());

    for (int index = 0; index < orders.size(); index++) {
      assertThat(feed.readFactField("@" + index + "a", "value"))
          .as("values of the order %s", orders.get(index))
          .containsExactly("7");
    }
  }

  @Test
  void eachRegistrationOfAnAccountHasItsOwnWeight() throws IOException {
    for (String day : List.of("01", "08")) {
      String message =
          RecordHistoryCase.formatRecord(
              "%s ADT^A04 a PV1 2=O 44=202603%1$s / OBX 2=NM 3=W 5=80 11=F".formatted(day), "@");
      // PID-18 is the account number.
      feed.importText("visit.hl7", message.replace("\rPV1", "|".repeat(15) + "@account\rPV1"));
    }

    assertThat(feed.readFactField("@a", "code")).filteredOn("W"::equals).hasSize(2);
  }

  @Test
  void aLaboratorysPreliminaryNumbersOfOneSpecimenReplaceEachOther() throws IOException {
    feed.createSource("lab");
    String report = "%s ORU a OBR 3=%% 7=202603010800 / OBX 2=ST 3=C 5=%s 11=%s 14=202603%1$s0800";

    importRecords(
        feed,
        report.formatted("02", "none", "P"),
        report.formatted("03", "50000", "P"),
        report.formatted("04", "90000", "F"));

    assertThat(feed.readFactField("@a", "value")).containsExactly("90000");
    assertThat(feed.readQuarantine()).isEmpty();
  }
}
