package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Histories whose meaning depends on a field that senders fill in several ways. */
class Hl7HistoriesTest {
  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void messagesGiveTheirFacts() throws IOException {
    feed.createSource("clinic");
    var histories =
        new RecordHistories(
            feed.cluster.getDirectory(),
            feed.admin,
            feed.sourceId,
            RecordHistoryCase.readCases("hl7-histories.txt"));

    for (List<String> step : histories.listSteps()) {
      histories.importSteps(List.of(step));
    }

    assertThat(histories.findDifferences()).isEmpty();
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
