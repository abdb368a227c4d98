package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One row of the routing table.
 *
 * @param path an OpenAPI path template, such as {@code /v1/members/{memberId}}
 * @param priority large bodies move from {@link Priority#LIVE_FEED} to {@link Priority#BACKFILL}
 * @param maxBodyBytes applies both before and after decompression
 */
public record Route(
    HttpMethod method,
    String path,
    Access access,
    Priority priority,
    int maxBodyBytes,
    boolean needsReadyNode,
    Handler handler) {
  public static final int MAX_BATCH_BYTES = 16 << 20;
  private static final int DEFAULT_MAX_BODY_BYTES = 1 << 20;

  /** Answers an authorized request on a worker thread. It may block. */
  public interface Handler {
    Reply handle(Request request);
  }

  /**
   * Answers a request without blocking, and may keep its parsed body until the reply. It must
   * authenticate the caller, and may fail with status 429 or 503 only if it has committed nothing.
   */
  public interface AsyncHandler extends Handler {
    /**
     * The reply is rendered by the thread that completes the result, preferably {@code eventLoop}.
     */
    CompletableFuture<Reply> startRequest(Request request, Executor eventLoop);

    @Override
    default Reply handle(Request request) {
      return startRequest(request, Thread::startVirtualThread).join();
    }
  }

  public static Route postAsync(String path, Access access, AsyncHandler handler) {
    return post(path, access, handler);
  }

  public static Route of(HttpMethod method, String path, Access access, Handler handler) {
    Priority priority = access.isPublic() ? Priority.STATUS : Priority.INTERACTIVE;
    int maxBodyBytes = method.equals(HttpMethod.GET) ? 0 : DEFAULT_MAX_BODY_BYTES;
    return new Route(method, path, access, priority, maxBodyBytes, !access.isPublic(), handler);
  }

  public static Route get(String path, Access access, Handler handler) {
    return of(HttpMethod.GET, path, access, handler);
  }

  public static Route post(String path, Access access, Handler handler) {
    return of(HttpMethod.POST, path, access, handler);
  }

  /** Returns a POST route for batches of rows, which yield to other requests. */
  public static Route postBatch(String path, Access access, Handler handler) {
    return post(path, access, handler)
        .withPriority(Priority.LIVE_FEED)
        .withMaxBodyBytes(MAX_BATCH_BYTES);
  }

  /** A route that moves to {@link Priority#STATUS} is also served while the node is not ready. */
  public Route withPriority(Priority newPriority) {
    return new Route(
        method, path, access, newPriority, maxBodyBytes, newPriority != Priority.STATUS, handler);
  }

  public Route withHandler(Handler newHandler) {
    return new Route(method, path, access, priority, maxBodyBytes, needsReadyNode, newHandler);
  }

  public Route withMaxBodyBytes(int byteCount) {
    return new Route(method, path, access, priority, byteCount, needsReadyNode, handler);
  }

  List<HttpMethod> listAcceptedMethods() {
    return method.equals(HttpMethod.GET) ? List.of(method, HttpMethod.HEAD) : List.of(method);
  }
}
