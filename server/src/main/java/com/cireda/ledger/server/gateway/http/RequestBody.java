package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.problem.Problem;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Accumulates a request body, reserving memory as the bytes arrive. */
final class RequestBody {
  private static final int INITIAL_CAPACITY = 16 * 1024;
  private static final int MAX_SMALL_BYTES = 128 * 1024;
  private static final int TYPICAL_COMPRESSION_RATIO = 16;

  private final int maxBytes;
  private final boolean isChunked;
  private final long declaredBytes;
  private ContentCoding coding;
  private byte[] bytes = new byte[0];
  private int length;

  /** Throws a 413 or 415 problem if the headers already rule the body out. */
  RequestBody(HttpRequest head, int maxBytes) {
    this.maxBytes = maxBytes;
    coding = ContentCoding.parse(head.headers().get(HttpHeaderNames.CONTENT_ENCODING));
    isChunked = HttpUtil.isTransferEncodingChunked(head);
    declaredBytes = isChunked ? 0 : HttpUtil.getContentLength(head, 0L);
    checkSize(declaredBytes);
  }

  int getLength() {
    return length;
  }

  long getDeclaredBytes() {
    return declaredBytes;
  }

  /** Returns whether the headers show that parsing will take about a millisecond at most. */
  boolean isSmall() {
    int ratio = coding == ContentCoding.IDENTITY ? 1 : TYPICAL_COMPRESSION_RATIO;
    return !isChunked && declaredBytes * ratio <= MAX_SMALL_BYTES;
  }

  void appendChunk(ByteBuf chunk, LongConsumer reserve) {
    int newLength = length + chunk.readableBytes();
    checkSize(newLength);
    int capacity = bytes.length;
    if (newLength > capacity) {
      int preferredCapacity = Math.max(newLength, Math.max(INITIAL_CAPACITY, 2 * capacity));
      capacity = (int) Math.min(preferredCapacity, isChunked ? maxBytes : declaredBytes);
    }
    reserve.accept(capacity);
    if (capacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, capacity);
    }
    chunk.readBytes(bytes, length, newLength - length);
    length = newLength;
  }

  /** HTTP/3 can end a request before its declared length. */
  void checkComplete() {
    if (!isChunked && length != declaredBytes) {
      throw Problem.INVALID_REQUEST.toException(
          "The body has " + length + " bytes, but Content-Length is " + declaredBytes);
    }
  }

  /** Decompresses the complete body, unless the result would exceed {@code limitBytes}. */
  boolean tryDecode(int limitBytes) {
    byte[] decoded =
        coding.decode(
            length == bytes.length ? bytes : Arrays.copyOf(bytes, length),
            Math.min(limitBytes, maxBytes));
    if (decoded != null) {
      coding = ContentCoding.IDENTITY;
      bytes = decoded;
      length = decoded.length;
    }
    return decoded != null;
  }

  /** Transfers ownership of the decompressed content. */
  byte[] takeContent(LongConsumer reserve) {
    if (!tryDecode(maxBytes)) {
      throw Problem.REQUEST_TOO_LARGE.toException(
          "The decompressed body exceeds " + maxBytes + " bytes");
    }
    byte[] content = bytes;
    bytes = new byte[0];
    reserve.accept(content.length);
    return content;
  }

  private void checkSize(long byteCount) {
    if (byteCount > maxBytes) {
      throw Problem.REQUEST_TOO_LARGE.toException(
          "The body exceeds this route's limit of " + maxBytes + " bytes");
    }
  }
}
