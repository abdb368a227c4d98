package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.rules.Chart;
import com.cireda.ledger.simulator.checker.rules.Conclusion;
import com.cireda.ledger.simulator.checker.rules.Confirmation;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.Evidence;
import java.util.function.Function;

/**
 * An applied finding or retraction.
 *
 * @param fact the finding that it adds or withdraws
 * @param facts resolves the evidence of conclusions
 */
public record FindingStep(
    String deviceId, Fact fact, boolean isRetraction, Function<Evidence, Fact> facts) {
  public Chart applyTo(Chart chart) {
    return isRetraction ? chart.removeFinding(fact) : chart.addFinding(fact);
  }

  Confirmation compareConclusions(Conclusion before, Conclusion after) {
    return isRetraction
        ? Confirmation.NONE
        : Confirmation.compareConclusions(before, after, fact, facts);
  }
}
