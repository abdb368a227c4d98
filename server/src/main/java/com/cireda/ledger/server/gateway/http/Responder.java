package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.problem.ProblemException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;

/** Writes replies. Call it on the request's event loop. */
final class Responder {
  /**
   * How long the body of a refused request is read and discarded. Many clients read the reply only
   * after sending everything, and closing at once would turn a clear refusal into a reset.
   */
  private static final long DRAIN_TIMEOUT_MILLIS = 60_000;

  private static final int TLS_RECORD_BYTES = 16 << 10;

  private final Vertx vertx;
  private final ReplyEncoder encoder;

  Responder(Vertx vertx, ReplyEncoder encoder) {
    this.vertx = vertx;
    this.encoder = encoder;
  }

  /** The result completes when the kernel has taken the last byte or the connection has closed. */
  Future<Void> sendReply(
      HttpServerRequest request, ReplyEncoder.Encoded encoded, Runnable onProgress) {
    HttpServerResponse response = request.response();
    if (response.closed()) {
      return Future.succeededFuture();
    }
    response.setStatusCode(encoded.reply().status());
    encoded.reply().headers().forEach(response::putHeader);
    response.putHeader("X-Content-Type-Options", "nosniff");
    if (encoded.coding() != ContentCoding.IDENTITY) {
      response.putHeader(HttpHeaders.CONTENT_ENCODING, encoded.coding().getToken());
      response.putHeader(HttpHeaders.VARY, HttpHeaders.ACCEPT_ENCODING);
    }
    ByteBuf body = Unpooled.wrappedBuffer(encoded.body());
    response.putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(body.readableBytes()));
    while (body.readableBytes() > TLS_RECORD_BYTES) {
      response
          .write(BufferInternal.buffer(body.readSlice(TLS_RECORD_BYTES)))
          .onSuccess(_ -> onProgress.run());
    }
    return response.end(BufferInternal.buffer(body.slice()));
  }

  /** Answers with {@code problem}, whether or not the body has been read. */
  void sendProblem(HttpServerRequest request, ProblemException problem) {
    if (!request.isEnded()) {
      long timer =
          vertx.setTimer(
              DRAIN_TIMEOUT_MILLIS, _ -> ConnectionLimiter.abortConnection(request.connection()));
      request.handler(null).endHandler(_ -> vertx.cancelTimer(timer));
    }
    // A client that awaits 100 Continue may never send its body, so the stream cannot be reused.
    boolean mustClose = !request.isEnded() && request.headers().contains(HttpHeaders.EXPECT);
    Reply reply = Reply.ofProblem(problem);
    Future<Void> sent =
        sendReply(
            request,
            encoder.encodeReply(
                mustClose ? reply.withHeader("Connection", "close") : reply,
                ContentCoding.IDENTITY),
            () -> {});
    if (mustClose) {
      sent.onComplete(_ -> request.connection().close());
    }
  }
}
