package com.cireda.ledger.io.rpc;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** A frame's body, which the I/O thread writes straight into the outgoing buffer. */
public record FrameBody(int byteCount, Consumer<ByteBuffer> writer) {
  public static FrameBody of(byte[] bytes) {
    return new FrameBody(bytes.length, buffer -> buffer.put(bytes));
  }
}
