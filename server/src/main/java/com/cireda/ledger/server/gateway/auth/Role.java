package com.cireda.ledger.server.gateway.auth;

/** What a caller may do; each route lists the roles that it accepts. */
public enum Role {
  ADMIN,
  AUDITOR,
  STEWARD,
  SCHEDULER,
  DEVICE,
  SOURCE
}
