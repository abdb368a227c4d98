package com.cireda.ledger.io.rpc;

/** A kind of request that a listener serves. */
public interface RpcMethod {
  /** Returns the method's code in the wire format, from 1 to 127. */
  int getCode();
}
