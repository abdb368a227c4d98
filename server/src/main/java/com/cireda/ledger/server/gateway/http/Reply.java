package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A response whose body is rendered later, straight into the buffer that is compressed. */
public record Reply(int status, Map<String, String> headers, Body body) {
  private static final String CONTENT_TYPE = "Content-Type";
  private static final Map<String, String> JSON_HEADERS =
      Map.of(CONTENT_TYPE, "application/json", "Cache-Control", "no-store");

  /** Renders a body. It must not block. */
  public interface Body {
    void writeTo(OutputBuffer output) throws IOException;
  }

  /**
   * A body of which a client uses each prefix, so it is compressed and encrypted in small parts.
   */
  public interface IncrementalBody extends Body {}

  /** An incremental body that a worker thread renders, so it can be compressed more slowly. */
  public interface LargeDownloadBody extends IncrementalBody {}

  /** Stands for the reply of a long poll. */
  record DeferredBody(CompletableFuture<Reply> reply) implements Body {
    @Override
    public void writeTo(OutputBuffer output) {}
  }

  /**
   * Until {@code reply} completes, its request holds no slot or memory, and its connection counts
   * as idle. It must be small.
   */
  public static Reply ofDeferred(CompletableFuture<Reply> reply) {
    return new Reply(200, Map.of(), new DeferredBody(reply));
  }

  /** Returns a 200 reply with a JSON object that has {@code fields}. */
  public static Reply ofJson(JsonWriter.Fields fields) {
    return new Reply(200, JSON_HEADERS, output -> JsonWriter.writeDocument(output, fields));
  }

  public static Reply ofBytes(String contentType, byte[] content) {
    return ofBody(contentType, output -> output.write(content));
  }

  public static Reply ofBody(String contentType, Body body) {
    return new Reply(200, JSON_HEADERS, body).withHeader(CONTENT_TYPE, contentType);
  }

  /** Returns the RFC 9457 document for {@code problem}. */
  public static Reply ofProblem(ProblemException problem) {
    int status = problem.getStatus();
    Reply reply =
        ofJson(
                json -> {
                  json.put("type", "about:blank");
                  json.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
                  json.put("status", status);
                  json.put("code", problem.getCode());
                  json.put("detail", problem.getDetail());
                  for (var extension : problem.getExtensions().entrySet()) {
                    json.putValue(extension.getKey(), extension.getValue());
                  }
                })
            .withStatus(status)
            .withHeader(CONTENT_TYPE, "application/problem+json");
    for (var header : problem.getHeaders().entrySet()) {
      reply = reply.withHeader(header.getKey(), header.getValue());
    }
    if (problem.isRetryLater()) {
      return reply.withHeader("Retry-After", Long.toString(problem.getRetryAfterSeconds()));
    }
    return status == 401 ? reply.withHeader("WWW-Authenticate", "Bearer") : reply;
  }

  public Reply withStatus(int newStatus) {
    return new Reply(newStatus, headers, body);
  }

  public Reply withHeader(String name, String value) {
    Map<String, String> newHeaders = new HashMap<>(headers);
    newHeaders.put(name, value);
    return new Reply(status, newHeaders, body);
  }
}
