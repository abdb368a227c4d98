package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.timeline.RecordKey;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The records that a member's standing versions cite after its evaluation at {@code evaluatedAt}.
 */
public record CitedRecords(long evaluatedAt, Supplier<Set<RecordKey>> keyReader) {}
