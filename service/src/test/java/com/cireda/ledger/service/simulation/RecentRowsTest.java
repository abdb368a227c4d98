package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.SyncReply;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentRowsTest {
  private final ScenarioLedger scenario = new ScenarioLedger();

  @ParameterizedTest
  @CsvSource({"20, SUPERSEDED", "90, WITHDRAWN"})
  void aConflictIsExplainedWithoutAReadAsItsReviewIs(int newValue, Verdict.Reason expectedReason) {
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "d order rx:860975 30; e lab loinc:33914-3 5 value=24");
    List<Action> acceptances = scenario.createAcceptances("tablet");
    scenario.ingestFacts("m", "new lab loinc:33914-3 1 value=" + newValue);
    int readCount = scenario.cluster.getReadCount();

    SyncReply reply = scenario.syncDevice("tablet", acceptances, Long.MAX_VALUE);

    assertThat(scenario.cluster.getReadCount()).isEqualTo(readCount);
    assertThat(reply.results())
        .map(result -> result.verdict().getReason())
        .containsExactly(expectedReason);
    Explanation stored = scenario.listOpenReviews().getFirst().explanation();
    assertThat(stored.changes()).isNotEmpty();
    assertThat(reply.explanations().values()).containsExactly(stored);
  }
}
