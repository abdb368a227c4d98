package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.ScenarioLedger.FIRST_PAGE;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.UnlinkedPatient;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.migration.IndexBuilder;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.Trace;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A first page reads no more of the partitions as history accumulates before its items. */
class FirstPageCostTest {
  private final ScenarioLedger scenario = new ScenarioLedger();
  private final Ledger reader = new Ledger(connectCountingGateway());
  private int rowCount;

  @BeforeEach
  void completeIndex() {
    new IndexBuilder(scenario.cluster.connectGateway(_ -> {})).indexUnlinkedCharts();
  }

  @Test
  void unlinkedPatientsDoNotCostThoseThatOnlyAnItemNames() {
    scenario.ingestFacts("z", "k lab loinc:2823-3 1 value=4");
    assertThat(listUnlinked(OptionalLong.empty())).containsExactly("z");
    int firstRowCount = rowCount;
    for (int index = 0; index < 20; index++) {
      quarantinePatient("p" + index);
    }

    rowCount = 0;
    assertThat(listUnlinked(OptionalLong.empty())).containsExactly("z");
    assertThat(rowCount).isEqualTo(firstRowCount);

    scenario.ingestFacts("p7", "j lab loinc:2823-3 1 value=4");
    assertThat(listUnlinked(OptionalLong.empty())).containsExactly("p7", "z");
  }

  @Test
  void unlinkedPatientsAsOfAnEarlierTimeIncludeThoseLinkedSince() {
    var times = new ArrayList<Long>();
    var answers = new ArrayList<List<String>>();
    var expected = new ArrayList<String>();
    for (int index = 100; index < 250; index++) {
      scenario.ingestFacts("p" + index, "k" + index + " lab loinc:2823-3 1 value=4");
      expected.add("p" + index);
      if (index % 3 == 0) {
        scenario.enrollMember(expected.remove(expected.size() / 2));
      }
      if (index % 30 == 0) {
        times.add(scenario.getTime());
        answers.add(List.copyOf(expected));
      }
    }

    assertThat(listUnlinked(OptionalLong.empty())).isEqualTo(expected);
    assertThat(times).map(time -> listUnlinked(OptionalLong.of(time))).isEqualTo(answers);
  }

  @Test
  void aTraceDoesNotCostTheSurvivorsEarlierIdentities() {
    scenario.enrollMember("a");
    scenario.ingestFacts("a", "fill fill rx:860975 5");
    traceNextMerge(0);
    int firstRowCount = rowCount;
    for (int index = 1; index < 5; index++) {
      traceNextMerge(index);
    }

    assertThat(rowCount).isLessThanOrEqualTo(firstRowCount * 6 / 5);
  }

  /**
   * Issues ten versions to member a, merges another member into it, and counts the trace's rows.
   */
  private void traceNextMerge(int index) {
    for (int revision = 10 * index + 1; revision <= 10 * index + 10; revision++) {
      scenario.ingestFacts(
          "a", "e lab loinc:33914-3 2 value=" + (20 + revision % 2) + " revision=" + revision);
      var _ = scenario.createAcceptances("tablet");
    }
    scenario.enrollMember("b" + index);
    scenario
        .ledger
        .getIdentity()
        .commitChange(
            ROOT,
            IdentityChange.newBuilder()
                .setChangeId("merge" + index)
                .setFromMemberId("b" + index)
                .setIntoMemberId("a")
                .build());
    rowCount = 0;
    Trace trace = reader.getIdentity().traceChange(ROOT, "merge" + index, FIRST_PAGE).value();
    assertThat(trace.packages()).hasSize(10);
    assertThat(trace.versions()).hasSizeGreaterThanOrEqualTo(10);
  }

  private void quarantinePatient(String patientId) {
    Principal clinic =
        scenario
            .ledger
            .getAccess()
            .putSource(ROOT, Source.newBuilder().setSourceId("clinic").build())
            .principal();
    var item =
        QuarantineItem.newBuilder()
            .setQuarantineId(patientId)
            .setCause("unreadable")
            .addPatientIds(patientId);
    scenario
        .ledger
        .getIngestion()
        .ingestBatch(
            clinic,
            "clinic",
            _ ->
                new IngestionService.Batch(
                    "clinic", List.of(), OptionalLong.empty(), List.of(item.build()), List.of()));
  }

  private List<String> listUnlinked(OptionalLong asOf) {
    return reader
        .getPatients()
        .listUnlinkedPatients(ROOT, "clinic", new PageRequest(asOf, "", 1000))
        .items()
        .stream()
        .map(UnlinkedPatient::patientId)
        .toList();
  }

  private Cluster connectCountingGateway() {
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    return Reflection.newProxy(
        Cluster.class,
        (_, method, arguments) -> {
          Object result = method.invoke(gateway, arguments);
          if (method.getName().equals("readRows") && result instanceof List<?> answers) {
            answers.forEach(rows -> rowCount += ((List<?>) rows).size());
          }
          return result;
        });
  }
}
