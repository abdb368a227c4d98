package com.cireda.ledger.io.rpc;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Serves requests on an I/O thread, in each connection's order. It owns {@code body}. */
public interface RpcHandler {
  CompletableFuture<byte[]> handleCall(int methodCode, byte[] body) throws IOException;
}
