package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.admission.Ticket;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import io.vertx.core.Context;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request from its headers to the last byte of its reply. {@link #run} executes on a worker;
 * everything else, including all socket I/O, stays on the connection's event loop.
 */
final class Exchange implements Ticket.Task {
  /** What the exchanges of one route share. */
  record Endpoint(
      Route route,
      ExchangeContext node,
      ReplyEncoder encoder,
      Responder responder,
      ConnectionLimiter connections,
      RouteMetrics metrics) {}

  private final long startNanos = System.nanoTime();
  private final Endpoint endpoint;
  private final Route route;
  private final Admission admission;
  private final Context eventLoop;
  private final HttpServerRequest request;
  private final String path;
  private final Map<String, String> pathParameters;
  private final MultiMap query;
  private final ContentCoding replyCoding;
  private final @Nullable Principal caller;
  private final RequestBody body;
  private final Cancellation cancellation = new Cancellation();
  private @Nullable Ticket ticket;
  private volatile boolean hasStarted;

  /** Throws a problem if the headers alone rule the request out. */
  private Exchange(Endpoint endpoint, RoutingContext routing) {
    this.endpoint = endpoint;
    route = endpoint.route();
    admission = endpoint.node().admission();
    eventLoop = routing.vertx().getOrCreateContext();
    request = routing.request();
    path = routing.normalizedPath();
    pathParameters = routing.pathParams();
    query = routing.queryParams();
    replyCoding = ContentCoding.negotiate(request.getHeader(HttpHeaders.ACCEPT_ENCODING));
    if (route.access().isPublic()) {
      caller = null;
    } else {
      caller = endpoint.node().tokens().verifyToken(request.getHeader(HttpHeaders.AUTHORIZATION));
      route.access().checkPrincipal(caller, pathParameters);
    }
    body = new RequestBody(request, route.maxBodyBytes());
  }

  static void start(Endpoint endpoint, RoutingContext routing) {
    try {
      new Exchange(endpoint, routing).admitRequest();
    } catch (ProblemException problem) {
      endpoint.metrics().recordResponse(problem.getStatus(), 0);
      endpoint.responder().sendProblem(routing.request(), problem);
    }
  }

  private void admitRequest() {
    if (route.needsReadyNode() && !endpoint.node().readiness().getAsBoolean()) {
      throw Problem.NOT_READY.toException("This node is not ready; GET /v1/status says why");
    }
    if (route.priority() == Priority.SYNC
        && request.headers().contains("Prefer", "fail-fast", true)
        && admission.isBehindPeers()) {
      throw Problem.OVERLOADED.toException(
          "Other nodes are faster, and the request prefers fail-fast");
    }
    Object client = caller != null ? caller : request.remoteAddress().hostAddress();
    Ticket admitted = admission.openTicket(getPriority(), client, body.getDeclaredBytes(), this);
    ticket = admitted;
    endpoint.connections().markBusy(request.connection());
    request
        .response()
        .closeHandler(_ -> {
          cancellation.cancelRequest();
          releaseTicket();
        });
    request.handler(chunk -> attemptStep(() -> body.appendChunk(chunk, this::reserveBytes)));
    request.endHandler(_ -> attemptStep(() -> admission.enqueueTicket(admitted)));
    if (request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true)) {
      request.response().writeContinue();
    }
  }

  @Override
  public void start() {
    endpoint.node().workers().apply(getPriority()).execute(this::run);
  }

  private Priority getPriority() {
    return route.priority() == Priority.LIVE_FEED && !body.isSmall()
        ? Priority.BACKFILL
        : route.priority();
  }

  private void run() {
    hasStarted = true;
    ReplyEncoder.Encoded reply = executeHandler();
    admission.finishTicket(getTicket(), reply.body().length);
    eventLoop.runOnContext(_ -> {
      endpoint.metrics().recordResponse(reply.reply().status(), System.nanoTime() - startNanos);
      endpoint
          .responder()
          .sendReply(request, reply, () -> admission.recordProgress(getTicket()))
          .onComplete(_ -> releaseTicket());
    });
  }

  @Override
  public void abort(ProblemException problem) {
    eventLoop.runOnContext(_ -> {
      // A request that has executed may have committed, so it must never get a 503.
      if (hasStarted) {
        ConnectionLimiter.abortConnection(request.connection());
      } else {
        sendProblem(problem);
      }
    });
  }

  private ReplyEncoder.Encoded executeHandler() {
    var commits = new CommitScope();
    try {
      if (caller != null) {
        route.access().checkRole(endpoint.node().authenticator().apply(caller));
      }
      byte[] content = body.decodeContent(this::reserveBytes);
      Request authorized =
          new Request(path, pathParameters, query, caller, request.headers(), content);
      if (caller != null) {
        authorized.checkQueryNames();
      }
      Reply reply =
          commits.runRequest(
              () -> cancellation.runRequest(() -> route.handler().handle(authorized)));
      return endpoint.encoder().encodeReply(reply, replyCoding);
    } catch (RuntimeException | Error failure) {
      // A read commits only its audit record, so it may always be refused.
      boolean mayHaveCommitted =
          commits.mayHaveCommitted() && !route.method().equals(HttpMethod.GET);
      ProblemException problem = Failures.toProblem(failure, route, mayHaveCommitted);
      return endpoint.encoder().encodeReply(Reply.ofProblem(problem), replyCoding);
    }
  }

  private void attemptStep(Runnable step) {
    try {
      step.run();
    } catch (ProblemException problem) {
      sendProblem(problem);
    }
  }

  private void sendProblem(ProblemException problem) {
    releaseTicket();
    body.discard();
    if (!request.response().ended() && !request.response().closed()) {
      endpoint.metrics().recordResponse(problem.getStatus(), System.nanoTime() - startNanos);
      endpoint.responder().sendProblem(request, problem);
    }
  }

  private void reserveBytes(long byteCount) {
    admission.reserveBytes(getTicket(), byteCount);
  }

  private void releaseTicket() {
    admission.releaseTicket(getTicket());
    endpoint.connections().markIdle(request.connection());
  }

  private Ticket getTicket() {
    return Objects.requireNonNull(ticket);
  }
}
