package com.cireda.ledger.client.transport;

import com.cireda.ledger.client.api.Json;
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
    return compressed ? Compression.decompressBytes(wireBody) : wireBody;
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
    return status == 408 || status == 429 || status == 503;
  }
}
