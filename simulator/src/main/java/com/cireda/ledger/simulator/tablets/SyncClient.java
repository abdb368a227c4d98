package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;

/** A tablet's policy for choosing gateways and retrying. */
public interface SyncClient {
  /** Returns a successful reply, or throws {@link ApiException} for a final error status. */
  Reply execute(Request request) throws InterruptedException;
}
