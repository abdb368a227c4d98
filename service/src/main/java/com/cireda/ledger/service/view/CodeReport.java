package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import java.util.List;

/**
 * The codes of one source that cannot be classified, the most frequent first.
 *
 * @param isComplete false if only the latest batches were counted
 */
public record CodeReport(List<Item> items, boolean isComplete) {
  /** {@code recordCount} counts the records that have had the code in any revision. */
  public record Item(Fact.Type type, Coding coding, int recordCount) {}
}
