package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.problem.Problem;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Accumulates a request body, reserving memory as the bytes arrive. */
final class RequestBody {
  private static final int INITIAL_CAPACITY = 16 * 1024;
  private static final int MAX_SMALL_BYTES = 128 * 1024;
  private static final int TYPICAL_COMPRESSION_RATIO = 16;

  private final ContentCoding coding;
  private final int maxBytes;
  private final boolean isChunked;
  private final long declaredBytes;
  private byte[] bytes = new byte[0];
  private int length;

  /** Throws a 413 or 415 problem if the headers already rule the body out. */
  RequestBody(HttpServerRequest request, int maxBytes) {
    this.maxBytes = maxBytes;
    coding = ContentCoding.parse(request.getHeader(HttpHeaders.CONTENT_ENCODING));
    isChunked = request.headers().contains(HttpHeaders.TRANSFER_ENCODING);
    String contentLength = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    declaredBytes = isChunked || contentLength == null ? 0 : Long.parseLong(contentLength.strip());
    checkSize(declaredBytes);
  }

  long getDeclaredBytes() {
    return declaredBytes;
  }

  /** Returns whether the headers show that parsing will take about a millisecond at most. */
  boolean isSmall() {
    int ratio = coding == ContentCoding.IDENTITY ? 1 : TYPICAL_COMPRESSION_RATIO;
    return !isChunked && declaredBytes * ratio <= MAX_SMALL_BYTES;
  }

  void appendChunk(Buffer chunk, LongConsumer reserve) {
    int newLength = length + chunk.length();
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
    chunk.getBytes(bytes, length);
    length = newLength;
  }

  /** Transfers ownership of the decompressed content. */
  byte[] decodeContent(LongConsumer reserve) {
    byte[] received = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    discard();
    byte[] decoded = coding.decode(received, maxBytes);
    if (decoded.length > received.length) {
      reserve.accept(decoded.length);
    }
    return decoded;
  }

  void discard() {
    bytes = new byte[0];
    length = 0;
  }

  private void checkSize(long byteCount) {
    if (byteCount > maxBytes) {
      throw Problem.REQUEST_TOO_LARGE.toException(
          "The body exceeds this route's limit of " + maxBytes + " bytes");
    }
  }
}
