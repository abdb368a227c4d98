package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.service.outbound.Worklist;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.testing.KnownIssue;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorklistPageTest {
  private static final String RULE =
      """
        - id: %s
          version: 1
          title: Any result
          citations: [Local policy]
          needs: [lab]
          let:
            found: %s.results().latest()
          when: found.exists()
          findings:
            - {severity: %s, summary: A result exists.}
          supporting: [found]
      """;

  private static final String BUNDLE =
      """
      format: 2
      systems:
        LOINC: http://loinc.org
      valueSets:
        sodium:
          codes: {LOINC: [2951-2]}
          units: [{names: ['']}]
        potassium:
          codes: {LOINC: [2823-3]}
          units: [{names: ['']}]
      rules:
      """
          + RULE.formatted("critical", "potassium", "critical")
          + IntStream.range(0, 99)
              .mapToObj(index -> RULE.formatted("info-" + index, "sodium", "info"))
              .collect(Collectors.joining());

  /**
   * An old page is read from the event feed, where other severities count toward its work limit.
   */
  @Test
  @KnownIssue(value = "CA5", failure = "the same page a day later")
  void aPageEndsAtTheSamePointOnceItsTimeIsOld() {
    var scenario = new ScenarioLedger(EngineFeature.LATEST_VERSION, BUNDLE);
    scenario.enrollMember("m");
    for (int revision = 1; revision <= 210; revision++) {
      scenario.ingestFacts("m", "s lab loinc:2951-2 1 value=%d revision=%1$d".formatted(revision));
      scenario.syncDevice("tablet", List.of(), 0);
    }
    scenario.ingestFacts("m", "k lab loinc:2823-3 1 value=7");
    scenario.syncDevice("tablet", List.of(), 0);
    var worklist = new Worklist(scenario.cluster.connectGateway(_ -> {}));
    var filter = new Worklist.Filter(Severity.CRITICAL, null, null);
    Page<Worklist.Item> page =
        worklist.listRecommendations(ROOT, filter, ScenarioLedger.FIRST_PAGE).items();
    assertThat(page.items()).hasSize(1);

    scenario.advanceClock(1);

    assertThat(
            worklist
                .listRecommendations(
                    ROOT, filter, new PageRequest(OptionalLong.of(page.asOf()), "", 1000))
                .items())
        .as("the same page a day later")
        .isEqualTo(page);
  }
}
