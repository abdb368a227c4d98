package com.cireda.ledger.client.transport;

import com.cireda.ledger.protocol.CompactFormat;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps requests and replies to and from Netty's messages. */
final class HttpMessages {
  private HttpMessages() {}

  /** Throws {@link IllegalArgumentException} if the path or a header has a forbidden character. */
  static FullHttpRequest toHttpRequest(
      Request request, URI gateway, Map<String, String> extraHeaders) {
    boolean hasBody = !request.method().equals("GET");
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method()),
            request.path(),
            hasBody ? Unpooled.wrappedBuffer(request.getWireBody()) : Unpooled.EMPTY_BUFFER);
    HttpHeaders headers = message.headers();
    headers.add(
        HttpHeaderNames.HOST,
        gateway.getHost() + (gateway.getPort() < 0 ? "" : ":" + gateway.getPort()));
    headers.add(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.ZSTD);
    extraHeaders.forEach(headers::add);
    // A reply is requested in the representation of its request, which may have no bytes.
    if (request.contentType().equals(CompactFormat.MEDIA_TYPE)) {
      headers.add(HttpHeaderNames.ACCEPT, CompactFormat.MEDIA_TYPE);
    }
    if (request.token() != null) {
      headers.add(HttpHeaderNames.AUTHORIZATION, "Bearer " + request.token());
    }
    if (request.compressedBody() != null) {
      headers.add(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.ZSTD);
    }
    if (hasBody) {
      headers.add(HttpHeaderNames.CONTENT_TYPE, request.contentType());
      headers.addInt(HttpHeaderNames.CONTENT_LENGTH, request.getWireBody().length);
    }
    return message;
  }

  static Reply toReply(FullHttpResponse response) {
    HttpHeaders headers = response.headers();
    return new Reply(
        response.status().code(),
        parseRetryAfter(headers.get(HttpHeaderNames.RETRY_AFTER)),
        isCompressed(headers),
        ByteBufUtil.getBytes(response.content()));
  }

  static boolean isCompressed(HttpHeaders headers) {
    return headers.contains(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.ZSTD, true);
  }

  /** Gateways send seconds. Any other form leaves the wait to the exponential back-off. */
  private static Duration parseRetryAfter(@Nullable String header) {
    return header != null && header.matches("\\d{1,6}")
        ? Duration.ofSeconds(Long.parseLong(header))
        : Duration.ZERO;
  }
}
