package com.cireda.ledger.service.transaction;

import com.cireda.ledger.model.RowWrite;
import com.google.protobuf.ByteString;

/** Plans the writes to the tables on which no entry depends. */
public final class RowWrites {
  /** Its partition has the subscriptions and the counts of decisions. */
  public static final String HOME_ID = "";

  private RowWrites() {}

  /** The write deletes the row unless it is given a value. */
  public static RowWrite.Builder addWrite(
      Proposal proposal, int partition, RowWrite.Target target, byte[] key) {
    return proposal
        .editSlice(partition)
        .addRowWritesBuilder()
        .setTarget(target)
        .setKey(ByteString.copyFrom(key));
  }
}
