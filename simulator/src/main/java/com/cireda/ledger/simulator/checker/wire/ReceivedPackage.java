package com.cireda.ledger.simulator.checker.wire;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** A package as the history holds it. */
public sealed interface ReceivedPackage permits SyncReply.Envelope, CompactPackage, PackageSummary {
  /** Whether the reply renewed it instead of issuing it. */
  @JsonIgnore
  default boolean isRenewed() {
    return false;
  }
}
