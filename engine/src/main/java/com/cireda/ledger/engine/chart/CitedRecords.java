package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.timeline.RecordKey;
import java.util.Set;

/**
 * The records that a member's standing versions cite after its evaluation at {@code evaluatedAt}.
 */
public record CitedRecords(long evaluatedAt, Set<RecordKey> keys) {}
