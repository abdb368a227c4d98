package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.history.Exchange;
import java.util.List;

/** Read access to a running cluster for the audit. Must be thread-safe. */
public interface ClusterReader {
  /** Returns the nodes that are expected to answer. */
  List<String> getNodeIds();

  /** Makes one GET attempt with the admin token. The caller retries and records it. */
  Exchange sendGet(String nodeId, String pathAndQuery);
}
