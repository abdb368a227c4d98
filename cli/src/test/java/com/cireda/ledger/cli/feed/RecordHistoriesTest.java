package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Source;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sequence of records leaves effective, however it is delivered. */
class RecordHistoriesTest {
  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private RecordHistories createHistories(Predicate<RecordHistoryCase> filter) throws IOException {
    feed.createSource("clinic");
    return new RecordHistories(
        feed.cluster.getDirectory(),
        feed.admin,
        feed.sourceId,
        streamCases().filter(filter).toList());
  }

  private static Stream<RecordHistoryCase> streamCases() throws IOException {
    return Stream.concat(
        RecordHistoryCase.readAll().stream(),
        RecordHistoryCase.readCases("withdrawal-histories.txt").stream());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatArriveSeparatelyGiveTheirFacts(boolean isReversed) throws IOException {
    RecordHistories histories = createHistories(history -> history.isOrderFree() || !isReversed);
    List<List<String>> steps = histories.listSteps();
    for (List<String> step : isReversed ? steps.reversed() : steps) {
      histories.importSteps(List.of(step));
    }
    assertThat(histories.findDifferences()).isEmpty();

    histories.importSteps(steps);
    assertThat(histories.findDifferences()).as("after a repeat").isEmpty();
  }

  /** An earlier release dropped the labels, so importing its files again adds them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void securityLabelsReachEveryFactAndChangeNothingElse(boolean isRepeat) throws IOException {
    RecordHistories histories =
        createHistories(history ->
            history.records().stream().noneMatch(record -> record.matches("(CSV|POST-|\\{).*")));
    List<List<String>> steps = histories.listSteps();
    if (isRepeat) {
      histories.importSteps(steps);
    }
    histories.importSteps(
        steps.stream()
            .map(step -> step.stream().map(RecordHistoriesTest::addLabel).toList())
            .toList());

    assertThat(histories.findDifferences()).isEmpty();
    assertThat(
            histories.listTitles(fact -> !fact.path("securityLabels").toString().equals("[\"R\"]")))
        .isEmpty();
  }

  private static String addLabel(String record) {
    String label = "\"security\":[{\"code\":\"R\"}]";
    if (record.startsWith("MSH")) {
      // MSH-11 is the last field, and MSH-26 has the label.
      return record.replaceFirst("\r", "|".repeat(15) + "R\r");
    }
    return record.contains("\"meta\":{")
        ? record.replace("\"meta\":{", "\"meta\":{" + label + ",")
        : record.replaceFirst("\\{", "{\"meta\":{" + label + "},");
  }

  @Test
  void recordsOfOneBatchGiveTheirFacts() throws IOException {
    RecordHistories histories = createHistories(_ -> true);
    histories.importSteps(histories.listSteps());

    assertThat(histories.findDifferences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyADeliveryOrdersTheRecordsOfOneSecond(boolean isOneFile) throws IOException {
    feed.createSource("clinic");
    List<RecordHistoryCase> cases =
        RecordHistoryCase.readCases("same-second-histories.txt").stream()
            .map(history ->
                new RecordHistoryCase(
                    history.title(),
                    false,
                    history.expected().split("\\|", -1)[isOneFile ? 0 : 1].strip(),
                    history.records()))
            .toList();
    var histories =
        new RecordHistories(feed.cluster.getDirectory(), feed.admin, feed.sourceId, cases);
    List<List<String>> steps = histories.listSteps();
    for (List<List<String>> file : Lists.partition(steps, isOneFile ? steps.size() : 1)) {
      histories.importSteps(file);
    }

    assertThat(histories.findDifferences()).isEmpty();
  }

  @Test
  void anUpdateThatOvertakesItsReadmissionTakesEffect() throws IOException {
    RecordHistories.importRecords(
        feed,
        "01 ADT^A01 a PV1 2=E 19=% 44=20260301",
        "02 ADT^A11 a PV1 2=E 19=% 44=20260301",
        "04 ADT^A08 a PV1 2=I 19=% 44=20260303",
        "03 ADT^A01 a PV1 2=E 19=% 44=20260303");

    assertThat(feed.readFactField("@a", "code")).containsExactly("IMP");
  }

  @ParameterizedTest
  @ValueSource(strings = {"R", "F"})
  void eachReadingOfAHomeDeviceIsARecord(String status) throws IOException {
    feed.createSource("home");
    String reading = "%s ORU a OBR 3=%% 7=202603010000 / OBX 2=NM 3=W 5=%d 11=%s 14=202603%1$s";

    RecordHistories.importRecords(
        feed,
        reading.formatted("010800", 70, status),
        reading.formatted("011800", 71, status),
        reading.formatted("020800", 70, status),
        reading.formatted("030800", 74, status));

    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("70", "71", "70", "74");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aRedeliveryInAnotherZoneReplacesAGapBetweenDosages() throws IOException {
    String dosage =
        "{'timing':{'repeat':{'boundsPeriod':{'start':'2026-01-%s','end':'2026-01-%s'}}}}";
    for (String zone : List.of("UTC", "America/Chicago")) {
      feed.admin.putSource(feed.sourceId, new Source("clinic", null, "linked", zone));
      RecordHistories.importRecords(
          feed,
          "MedicationRequest a 'status':'active','meta':{'versionId':'1'},'dosageInstruction':[%s,%s]"
              .formatted(dosage.formatted("01", "05"), dosage.formatted("20", "25")));
    }

    assertThat(feed.readFacts("@a"))
        .singleElement()
        .asString()
        .contains("gap:2026-01-06T06:00:00Z/");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void differingListsOfOneSecondAfterADeletionAreFlagged() throws IOException {
    RecordHistories.importRecords(
        feed,
        "01 ADT^A60 a IAM 3=pen 6=S",
        "02 ADT^A60 a IAM 3=pen 6=S 17=E",
        "03 ADT^A60 a IAM 2=FA 3=pen 6=S",
        "03 ADT^A60 a IAM 2=DA 3=pen 6=S");

    assertThat(feed.readQuarantine()).isNotEmpty();
  }

  @Test
  void aLateCancellationBetweenEqualAdmissionsOfAnUpdatedVisitIsFlagged() throws IOException {
    RecordHistories.importRecords(
        feed,
        "01 ADT^A01 a PV1 2=I 19=% 44=20260301",
        "02 ADT^A08 a PV1 2=I 19=% 44=20260301",
        "04 ADT^A01 a PV1 2=I 19=% 44=20260301",
        "03 ADT^A11 a PV1 2=I 19=% 44=20260301");

    assertThat(feed.readQuarantine()).isNotEmpty();
  }

  @Test
  void aListRepeatsTheActiveOneOfTwoEntries() throws IOException {
    RecordHistories.importRecords(
        feed,
        "01 ADT^A60 a IAM 3=pen 6=A 7=1",
        "02 ADT^A60 a IAM 3=pen 6=D 7=1",
        "03 ADT^A60 a IAM 3=pen 6=A 7=2",
        "04 ADT^A08 a AL1 3=pen",
        "05 ADT^A60 a IAM 3=pen 6=D 7=2");

    assertThat(feed.readFactField("@a", "code")).isEmpty();
  }

  @Test
  void onePatientsResourcesGiveTheirFactsInAClaimsSource() throws IOException {
    feed.createSource("claims");
    var histories =
        new RecordHistories(
            feed.cluster.getDirectory(),
            feed.admin,
            feed.sourceId,
            streamCases()
                .filter(history ->
                    history.records().stream().allMatch(record -> record.matches("[A-Za-z]+ a .*")))
                .toList());
    List<List<String>> steps = histories.listSteps();
    for (List<List<String>> files :
        List.of(steps, List.of(steps.stream().flatMap(List::stream).toList()))) {
      for (List<String> step : files) {
        assertThat(feed.importText("step.ndjson", String.join("", step)).output())
            .contains("Imported");
      }
      assertThat(histories.findDifferences()).isEmpty();
    }
  }
}
