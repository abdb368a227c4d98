package com.cireda.ledger.core.service.outbound;

import com.cireda.ledger.core.model.RowWrite;
import com.cireda.ledger.core.service.Proposal;
import com.google.protobuf.ByteString;

/** Plans the writes to the tables that only this package reads. */
final class RowWrites {
  /** Its partition has the subscriptions and the counts of decisions. */
  static final String HOME_ID = "";

  private RowWrites() {}

  /** The write deletes the row unless it is given a value. */
  static RowWrite.Builder addWrite(
      Proposal proposal, int partition, RowWrite.Target target, byte[] key) {
    return proposal
        .editSlice(partition)
        .addRowWritesBuilder()
        .setTarget(target)
        .setKey(ByteString.copyFrom(key));
  }
}
