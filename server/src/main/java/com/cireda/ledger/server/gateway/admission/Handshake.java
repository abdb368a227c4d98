package com.cireda.ledger.server.gateway.admission;

/** A connection before its TLS handshake. {@link Admission} calls it under its lock. */
public interface Handshake {
  /** Whether the client has closed the connection. */
  boolean isAbandoned();

  /** Schedules the handshake, and then a call of {@link Admission#finishHandshake}. */
  void start();
}
