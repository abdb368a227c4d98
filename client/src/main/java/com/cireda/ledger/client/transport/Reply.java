package com.cireda.ledger.client.transport;

import com.cireda.ledger.client.api.Json;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/**
 * An HTTP reply as received. Decompression is left to the caller's thread.
 *
 * @param retryAfter zero if the header is absent
 * @param compressed whether {@code wireBody} is zstd
 */
@SuppressWarnings("ArrayRecordComponent") // Bodies are large and never compared.
public record Reply(int status, Duration retryAfter, boolean compressed, byte[] wireBody) {
  /** Returns the decompressed body; each call decompresses again. */
  public byte[] decodeBody() {
    if (!compressed) {
      return wireBody;
    }
    try (var input =
        new ZstdInputStreamNoFinalizer(
            new ByteArrayInputStream(wireBody), RecyclingBufferPool.INSTANCE)) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public <T> T parseBody(Class<T> type) {
    return Json.decode(decodeBody(), type);
  }

  /** Returns this reply if its status is 2xx, otherwise throws {@link ApiException}. */
  public Reply requireSuccess() {
    if (status / 100 != 2) {
      throw ApiException.of(this);
    }
    return this;
  }

  /** Whether the gateway guarantees that this attempt applied nothing and requests a retry. */
  public boolean isRetryLater() {
    return status == 429 || status == 503;
  }
}
