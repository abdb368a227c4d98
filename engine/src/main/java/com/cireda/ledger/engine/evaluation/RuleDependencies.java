package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.chart.RecordFilters;
import com.cireda.ledger.engine.rules.Assessment;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;

/**
 * What can change one rule's outcome. The encoding is part of the storage format.
 *
 * @param readSetBits the {@link SetBits} of what the rule read
 * @param citedRecordBits the {@link RecordFilters filter} of the records that support its finding
 * @param dueAt the earliest change by time alone, or {@code Long.MAX_VALUE}
 */
record RuleDependencies(long readSetBits, long citedRecordBits, long dueAt) {
  static final RuleDependencies NONE = new RuleDependencies(0, 0, Long.MAX_VALUE);

  /** Moves the two highest set bits, which most rules have, to the start of a varint. */
  private static final int ROTATION_BIT_COUNT = 2;

  /** {@code assessment} is that of one rule. */
  static RuleDependencies of(Assessment assessment) {
    return new RuleDependencies(
        assessment.readSetBitsByRule().get(0),
        assessment.outcomes().getFirst() instanceof RuleOutcome.Fires fires
            ? RecordFilters.computeRecordBits(fires.supporting())
            : 0,
        assessment.nextChangeAt());
  }

  static RuleDependencies readFrom(WireReader input) {
    long readSetBits = Long.rotateRight(input.readVarint(), ROTATION_BIT_COUNT);
    long citedRecordBits = input.readVarint();
    long dueAt = input.readVarint();
    return new RuleDependencies(readSetBits, citedRecordBits, dueAt == 0 ? Long.MAX_VALUE : dueAt);
  }

  void writeTo(WireWriter output) {
    output.appendVarint(Long.rotateLeft(readSetBits, ROTATION_BIT_COUNT));
    output.appendVarint(citedRecordBits);
    output.appendVarint(dueAt == Long.MAX_VALUE ? 0 : dueAt);
  }

  RuleDependencies unionWith(RuleDependencies other) {
    return new RuleDependencies(
        readSetBits | other.readSetBits,
        citedRecordBits | other.citedRecordBits,
        Math.min(dueAt, other.dueAt));
  }
}
