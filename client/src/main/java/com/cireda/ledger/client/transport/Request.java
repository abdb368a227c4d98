package com.cireda.ledger.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Json;
import com.github.luben.zstd.Zstd;
import java.net.URLEncoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request.
 *
 * @param path the encoded path and query
 * @param idempotent false forbids resending after an unknown outcome
 * @param tag any value of the caller's, passed through to the listener
 * @param affinityKey requests with equal keys try the same gateway first
 * @param compressedBody the zstd form of {@code body}, which is sent instead of it
 * @param splittable whether the caller can send less; if so, the request fails early on a link that
 *     cannot carry it
 * @param idempotencyKey null for a new key in each call
 */
@SuppressWarnings("ArrayRecordComponent") // Bodies are large and never compared.
public record Request(
    String method,
    String path,
    @Nullable String token,
    String contentType,
    byte[] body,
    boolean idempotent,
    @Nullable Object tag,
    @Nullable String affinityKey,
    byte @Nullable [] compressedBody,
    boolean splittable,
    @Nullable String idempotencyKey) {
  private static final String JSON = "application/json";
  private static final int COMPRESSED_BYTES_MIN = 512;

  public Request(
      String method,
      String path,
      @Nullable String token,
      String contentType,
      byte[] body,
      boolean idempotent,
      @Nullable Object tag,
      @Nullable String affinityKey) {
    this(method, path, token, contentType, body, idempotent, tag, affinityKey, null, false, null);
  }

  public static Request get(String path, @Nullable String token) {
    return new Request("GET", path, token, JSON, new byte[0], true, null, null);
  }

  /** {@code body} is sent unchanged if it is a byte array, otherwise encoded as JSON. */
  public static Request of(String method, String path, @Nullable String token, Object body) {
    return new Request(
        method,
        path,
        token,
        JSON,
        body instanceof byte[] bytes ? bytes : Json.encode(body),
        true,
        null,
        null);
  }

  public Request withTag(Object tag) {
    return withOptions(idempotent, tag, affinityKey, compressedBody, splittable);
  }

  public Request withAffinityKey(String affinityKey) {
    return withOptions(idempotent, tag, affinityKey, compressedBody, splittable);
  }

  /** The cluster treats calls with equal keys and bodies as attempts of one request. */
  public Request withIdempotencyKey(String key) {
    return new Request(
        method,
        path,
        token,
        contentType,
        body,
        idempotent,
        tag,
        affinityKey,
        compressedBody,
        splittable,
        key);
  }

  public Request withoutResend() {
    return withOptions(false, tag, affinityKey, compressedBody, splittable);
  }

  public Request withSplittable(boolean splittable) {
    return withOptions(idempotent, tag, affinityKey, compressedBody, splittable);
  }

  /** Compresses the body on the caller's thread, unless it is small. */
  public Request withCompression() {
    byte[] compressed = body.length < COMPRESSED_BYTES_MIN ? null : Zstd.compress(body);
    return withOptions(idempotent, tag, affinityKey, compressed, splittable);
  }

  private Request withOptions(
      boolean idempotent,
      @Nullable Object tag,
      @Nullable String affinityKey,
      byte @Nullable [] compressedBody,
      boolean splittable) {
    return new Request(
        method,
        path,
        token,
        contentType,
        body,
        idempotent,
        tag,
        affinityKey,
        compressedBody,
        splittable,
        idempotencyKey);
  }

  /** Returns the body as it is sent. */
  public byte[] getWireBody() {
    return compressedBody == null ? body : compressedBody;
  }

  /** Substitutes percent-encoded {@code values} for the {@code %s} in {@code template}. */
  public static String formatPath(String template, Object... values) {
    return template.formatted(
        Arrays.stream(values)
            .map(value -> URLEncoder.encode(value.toString(), UTF_8).replace("+", "%20"))
            .toArray());
  }

  @Override
  public String toString() {
    return method + " " + path; // Omits the token and the body.
  }
}
