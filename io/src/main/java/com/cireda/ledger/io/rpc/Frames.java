package com.cireda.ledger.io.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/**
 * The wire format: {@code length:4 code:1 callId:4 body}. A request's code is its method, and a
 * reply's is {@link #SUCCESS} or {@link #FAILURE} with a message as its body.
 */
final class Frames {
  /** The first frame of a connection, naming the protocol, cluster and node. It has no reply. */
  static final int HELLO = 0;

  /** The call id of a request that gets no reply. */
  static final int ONE_WAY_ID = -1;

  static final int SUCCESS = 0;
  static final int FAILURE = 1;

  private static final int PROTOCOL_VERSION = 5;
  private static final int HEADER_BYTES = 9;
  private static final int MAX_FRAME_BYTES = 256 << 20;

  private Frames() {}

  static ChannelHandler createDecoder() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  static ByteBuf encodeFrame(Channel channel, int code, int callId, FrameBody body) {
    int frameBytes = HEADER_BYTES + body.byteCount();
    ByteBuf frame = channel.alloc().directBuffer(frameBytes);
    frame.writeInt(frameBytes - Integer.BYTES).writeByte(code).writeInt(callId);
    body.writer().accept(frame.nioBuffer(HEADER_BYTES, body.byteCount()));
    return frame.writerIndex(frameBytes);
  }

  static String formatHello(String clusterName, String nodeId) {
    return "protocol " + PROTOCOL_VERSION + ", cluster " + clusterName + ", node " + nodeId;
  }
}
