package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.service.ingestion.RefusalReporter;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.Advice;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long texts bring the limits in bytes within reach of a few thousand five-minute readings. */
class LongLivedChartTest {
  private static final int TEXT_BYTES = 2000;
  private static final int READING_COUNT = ChartLimits.MAX_IDENTIFIER_BYTES / TEXT_BYTES + 1000;
  private static final String WEIGHT = "w vital loinc:29463-7 1 value=170 unit=lb";

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final Cluster gateway = scenario.cluster.connectGateway(_ -> {});

  @BeforeEach
  void enrollMember() {
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "h condition icd:I50.9 900; d order rx:860975 900");
  }

  /** The first node keeps no snapshots, which a rollover or a limit must not change. */
  @AfterEach
  void assertNodesAgreeOnEvaluations() {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    for (Table table : List.of(Table.EVALUATIONS, Table.VERSIONS, Table.EVENTS)) {
      List<ByteString> expected = listValues(nodes.getFirst(), table);
      nodes.forEach(node -> assertThat(listValues(node, table)).isEqualTo(expected));
    }
  }

  @Test
  void readingsPastTheLimitAreKeptOnceAndRaiseTheirAlert() {
    sendReadings(WEIGHT, 0, 5000);
    assertThat(scenario.formatStanding("m", "heart-failure-weight")).isEqualTo("none");
    long earlierTime = scenario.getTime();
    List<Fact> earlierFacts = listReadings("m", earlierTime);

    sendReadings(WEIGHT, 5000, READING_COUNT);
    sendReadings(WEIGHT, 0, READING_COUNT);
    scenario.ingestFacts("m", "gain vital loinc:29463-7 0.5 value=176 unit=lb source=home");

    assertThat(scenario.formatStanding("m", "heart-failure-weight")).startsWith("1 warning +gain");
    assertThat(scenario.readAdvice("m").cannotAssess()).isEmpty();
    assertThat(listReadings("m", scenario.getTime()))
        .hasSize(READING_COUNT + 1)
        .contains(earlierFacts.getFirst());
    assertThat(readSnapshot().readChart("m", LongLivedChartTest::countRows)).isLessThan(10_000);
    assertThat(readSnapshot().readWholeChart("m", LongLivedChartTest::countRows))
        .isLessThan(READING_COUNT + 5000);
    assertThat(listReadings("m", earlierTime)).isEqualTo(earlierFacts);
    Advice earlierAdvice =
        scenario.ledger.getReads().getAdvice(ROOT, "m", OptionalLong.of(earlierTime)).value();
    assertThat(earlierAdvice.staleness().pendingRecompute()).isFalse();
  }

  @Test
  void archivedReadingsFollowTheirIdentifierAndCanBeRetracted() {
    sendReadings(WEIGHT, 0, READING_COUNT);
    scenario.enrollMember("survivor");
    commitChange(IdentityChange.newBuilder(), "m", "survivor");
    scenario.ingestFacts("m", "r0 vital loinc:29463-7 1 source=home revision=2 retracted");

    assertThat(listReadings("m", scenario.getTime())).isEmpty();
    List<Fact> merged = listReadings("survivor", scenario.getTime());
    assertThat(merged).hasSize(READING_COUNT - 1).map(Fact::getRecordId).doesNotContain("r0");

    var split = IdentityChange.newBuilder().setKind(IdentityChange.Kind.SPLIT);
    split.addIdentifiersBuilder().setSourceId("home").setPatientId("m");
    commitChange(split, "survivor", "other");

    assertThat(listReadings("survivor", scenario.getTime())).isEmpty();
    assertThat(listReadings("other", scenario.getTime())).isEqualTo(merged);
  }

  @Test
  void aRuleThatLooksBackToArchivedReadingsCannotBeAssessed() {
    sendReadings("e lab loinc:33914-3 1 value=24", 0, 10_000);
    retractReadings(3000, 10_000);

    assertThat(scenario.readAdvice("m").cannotAssess())
        .map(Advice.CannotAssess::ruleId)
        .containsExactly("metformin-renal");
  }

  @Test
  void theRetractionOfAnOldCitedReadingOpensAReview() {
    scenario.ingestFacts("m", "cited lab loinc:33914-3 100 value=24 source=home");
    scenario.syncDevice("tablet", scenario.createAcceptances("tablet"), 0);
    sendReadings("e lab loinc:33914-3 1 value=90", 0, 10_000);

    scenario.ingestFacts("m", "cited lab loinc:33914-3 100 source=home revision=2 retracted");
    scenario.syncDevice("tablet", List.of(), 0);

    assertThat(scenario.listOpenReviews()).hasSize(1);
  }

  @Test
  void refusedRowsAreCountedOnceAndFlagTheMember() {
    sendReadings("c condition icd:I10 1", 0, READING_COUNT);
    sendReadings("c condition icd:I10 1", READING_COUNT - 500, READING_COUNT);
    int refusedCount = READING_COUNT - listReadings("m", scenario.getTime()).size();
    RefusalReporter.publishCounts(gateway);
    scenario.syncDevice("tablet", List.of(), 0);

    assertThat(RefusalReporter.listWarnings(readSnapshot().catalog()))
        .singleElement()
        .asString()
        .contains("refused " + refusedCount + " rows of source home");
    assertThat(scenario.readAdvice("m").cannotAssess()).isNotEmpty();
  }

  @Test
  void aLateLowerRevisionOfAnArchivedReadingFiresNoRule() {
    scenario.ingestFacts(
        "m", "late vital loinc:29463-7 300 value=170 unit=lb source=home revision=2");
    sendReadings(WEIGHT, READING_COUNT - 10_000, READING_COUNT);

    scenario.ingestFacts("m", "late vital loinc:29463-7 0.5 value=176 unit=lb source=home");

    assertThat(scenario.formatStanding("m", "heart-failure-weight")).isEqualTo("none");
  }

  @ParameterizedTest
  @CsvSource({
    "report/, report/, false",
    "report/, '', true",
    "report/, '', false",
    "report-, '', false"
  })
  void aLateRowOfAReplacedReportFiresNoRule(
      String prefix, String groupPrefix, boolean isRedelivery) {
    Fact.Builder row = createRow("w vital loinc:29463-7 300 value=170 unit=lb", 0);
    row.setGroupPrefix(groupPrefix);
    Fact omitted = row.setRecordId(prefix + "omitted").setRevision(1).build();
    Fact kept = row.setRecordId(prefix + "kept").setRevision(2).build();
    Fact retraction =
        createRow(WEIGHT + " retracted revision=2", 0).setRecordId(prefix).setPrefix(true).build();
    scenario.ingestBatch(
        "home", List.of(retraction, kept, isRedelivery ? omitted : kept), OptionalLong.empty());
    sendReadings(WEIGHT, READING_COUNT - 10_000, READING_COUNT);

    Fact late = omitted.toBuilder().setValue(176).setValidFrom(FactNotation.NOW - 1).build();
    scenario.ingestBatch("home", List.of(late), OptionalLong.empty());

    assertThat(scenario.formatStanding("m", "heart-failure-weight")).isEqualTo("none");
  }

  @Test
  void aLateLowerRevisionOfAClaimFiresNoRule() {
    scenario.ingestFacts(
        "m", "late vital loinc:29463-7 300 value=170 unit=lb source=claims revision=2");
    sendReadings("claims", WEIGHT, READING_COUNT - 10_000, READING_COUNT);

    scenario.ingestFacts("m", "late vital loinc:29463-7 0.5 value=176 unit=lb source=claims");

    assertThat(scenario.formatStanding("m", "heart-failure-weight")).isEqualTo("none");
  }

  @Test
  void aTestIsNotOverdueWhileItsArchivedResultsAreRecent() {
    scenario.ingestFacts("m", "o order rx:855332 200");
    sendReadings("i lab loinc:6301-6 1 value=2.5", READING_COUNT - 10_000, READING_COUNT);
    retractReadings(READING_COUNT - 7000, READING_COUNT);

    assertThat(scenario.formatStanding("m", "inr-overdue")).isEqualTo("none");
    assertThat(scenario.readAdvice("m").cannotAssess())
        .map(Advice.CannotAssess::ruleId)
        .containsExactly("inr-overdue");
  }

  @Test
  void aReadingWithAPartialDateIsNotArchived() {
    scenario.ingestFacts("m", "year vital loinc:29463-7 @2026 value=150 unit=lb source=home");
    sendReadings(WEIGHT, READING_COUNT - 10_000, READING_COUNT);
    scenario.syncDevice("tablet", List.of(), 0);

    assertThat(scenario.readAdvice("m").cannotAssess())
        .map(Advice.CannotAssess::ruleId)
        .containsExactly("heart-failure-weight");
  }

  private void retractReadings(int fromIndex, int toIndex) {
    List<Fact> retractions =
        IntStream.range(fromIndex, toIndex)
            .mapToObj(
                index -> createRow("e lab loinc:33914-3 1 retracted revision=2", index).build())
            .toList();
    scenario.ingestBatch("home", retractions, OptionalLong.empty());
    scenario.syncDevice("tablet", List.of(), 0);
  }

  private void sendReadings(String notation, int fromIndex, int toIndex) {
    sendReadings("home", notation, fromIndex, toIndex);
  }

  private void sendReadings(String sourceId, String notation, int fromIndex, int toIndex) {
    List<Fact> rows =
        IntStream.range(fromIndex, toIndex)
            .mapToObj(index ->
                createRow(notation + " revision=1", index)
                    .setSourceId(sourceId)
                    .setDisplay("x".repeat(TEXT_BYTES))
                    .build())
            .toList();
    Lists.partition(rows, 1000)
        .forEach(batch -> scenario.ingestBatch(sourceId, batch, OptionalLong.empty()));
  }

  private static Fact.Builder createRow(String notation, int index) {
    Fact fact = FactNotation.parseFact(notation + " source=home");
    return fact.toBuilder()
        .clearSystemTime()
        .setPatientId("m")
        .setRecordId("r" + index)
        .setValidFrom(
            fact.getValidFrom() - TimeUnit.MINUTES.toMicros(5L * (READING_COUNT - index)));
  }

  private void commitChange(IdentityChange.Builder change, String fromId, String intoId) {
    scenario
        .ledger
        .getIdentity()
        .commitChange(
            ROOT,
            change.setChangeId(intoId).setFromMemberId(fromId).setIntoMemberId(intoId).build());
  }

  private List<ByteString> listValues(SimulatedNode node, Table table) {
    SimulatedReplica replica = node.getReplica(node.getCatalog().getPartition("m"));
    replica.advanceTo(scenario.cluster.getLastPosition().index());
    return replica.getStore().getRows(table).values().stream().map(ByteString::copyFrom).toList();
  }

  private Snapshot readSnapshot() {
    return new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
  }

  private List<Fact> listReadings(String memberId, long asOf) {
    Snapshot snapshot = readSnapshot().rewindTo(asOf);
    return snapshot.readWholeChart(
        memberId,
        chart ->
            new ChartRecords(chart, snapshot.getEnvironment().engineVersion())
                .iterateRecords(asOf)
                .transformAndConcat(RecordHistory::listEffective)
                .filter(fact -> Timeline.isObservation(fact) && fact.getSourceId().equals("home"))
                .toList());
  }

  private static int countRows(StoredChart chart) {
    return Streams.stream(chart.parseBlocks(Long.MAX_VALUE))
        .mapToInt(block -> block.getFactsCount())
        .sum();
  }
}
