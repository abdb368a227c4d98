package com.cireda.ledger.service.transaction;

/** Work on a member's stored chart that must be committed before the member gets advice. */
public interface ChartRepair {
  /** Does not block. */
  boolean needsRepair(Iterable<String> memberIds);

  /** Returns once the repairs of {@code memberIds} are committed. */
  void repairCharts(Iterable<String> memberIds);
}
