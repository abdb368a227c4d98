package com.cireda.ledger.log.rpc;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Serves requests on an I/O thread, in each connection's order. It owns {@code body}. */
public interface RpcHandler {
  CompletableFuture<byte[]> handleCall(RpcMethod method, byte[] body) throws IOException;
}
