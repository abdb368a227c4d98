package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.history.Exchange;
import java.util.List;

/** Read access to a running cluster for the audit. Must be thread-safe. */
public interface ClusterReader {
  /**
   * The nodes at the start of the audit.
   *
   * @param missingIds those that should answer and do not
   */
  record Nodes(List<String> answeringIds, List<String> missingIds) {}

  Nodes probeNodes();

  /** Makes one GET attempt with the admin token. The caller retries and records it. */
  Exchange sendGet(String nodeId, String pathAndQuery);
}
