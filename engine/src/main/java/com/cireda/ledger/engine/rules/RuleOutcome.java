package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.UnknownRecords;
import java.util.List;
import java.util.stream.Stream;

/** The three-valued result of one rule. */
public sealed interface RuleOutcome {
  /** Returns the records that could change this outcome if they were understood, newest first. */
  default List<UnknownRecords.Item> unknownRecords() {
    return List.of();
  }

  /** Returns this outcome as one that another reading of a partial date may change. */
  default RuleOutcome toIndeterminate() {
    return this instanceof Fires finding
        ? new Fires(
            finding.severity(),
            finding.summary(),
            finding.supporting(),
            finding.contradicting(),
            unknownRecords(),
            /* indeterminate= */ true)
        : new Unknown(true, unknownRecords());
  }

  /** Returns this outcome as one that also depends on {@code added}. */
  default RuleOutcome addUnknownRecords(List<UnknownRecords.Item> added) {
    if (added.isEmpty()) {
      return this;
    }
    List<UnknownRecords.Item> records =
        Stream.concat(added.stream(), unknownRecords().stream()).toList();
    return this instanceof Fires finding
        ? new Fires(
            finding.severity(),
            finding.summary(),
            finding.supporting(),
            finding.contradicting(),
            records,
            finding.indeterminate())
        : new Unknown(true, records);
  }

  /**
   * The evidence lists hold facts of the input, in a deterministic order.
   *
   * @param indeterminate whether another reading of a partial date gives another finding
   */
  record Fires(
      Severity severity,
      String summary,
      List<Fact> supporting,
      List<Fact> contradicting,
      List<UnknownRecords.Item> unknownRecords,
      boolean indeterminate)
      implements RuleOutcome {
    public Fires(
        Severity severity,
        String summary,
        List<Fact> supporting,
        List<Fact> contradicting,
        List<UnknownRecords.Item> unknownRecords) {
      this(severity, summary, supporting, contradicting, unknownRecords, false);
    }

    public Fires withEvidence(List<Fact> newSupporting, List<Fact> newContradicting) {
      return new Fires(
          severity, summary, newSupporting, newContradicting, unknownRecords, indeterminate);
    }
  }

  record Clear() implements RuleOutcome {}

  /** {@code indeterminate} means that the chart is at fault, not only a late source. */
  record Unknown(boolean indeterminate, List<UnknownRecords.Item> unknownRecords)
      implements RuleOutcome {}
}
