package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.admission.Ticket;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.store.StoreException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One admitted request. A blocking handler runs on a worker; everything else, including a small
 * request's asynchronous handler, stays on the connection's event loop.
 */
final class Exchange implements Ticket.Task {
  /** Parsing a larger body would delay the loop's other connections by over a millisecond. */
  private static final int MAX_EVENT_LOOP_BYTES = 256 << 10;

  private final long startNanos = System.nanoTime();
  private final Connection connection;
  private final ExchangeContext node;
  private final ReplyEncoder encoder;
  private final Admission admission;
  private final Router.Match match;
  private final Route route;
  private final HttpHeaders headers;
  private final @Nullable Principal caller;
  private final RequestBody body;
  private final Priority priority;
  private final Ticket ticket;
  private final Cancellation cancellation = new Cancellation();
  private boolean isEnded;

  /** Throws a problem if the headers alone rule the request out, or admission refuses it. */
  Exchange(
      Connection connection, Connection.Services services, Router.Match match, HttpRequest head) {
    this.connection = connection;
    this.match = match;
    node = services.node();
    encoder = services.encoder();
    admission = node.admission();
    route = match.route();
    headers = head.headers();
    if (route.access().isPublic()) {
      caller = null;
    } else {
      caller = node.tokens().verifyToken(headers.get(HttpHeaderNames.AUTHORIZATION));
      route.access().checkPrincipal(caller, match.pathParameters());
      if (testCaller(node.isCached()) && testCaller(node.isRevoked())) {
        throw Problem.UNAUTHENTICATED.toException("the token is revoked or unknown");
      }
    }
    body = new RequestBody(head, route.maxBodyBytes());
    priority =
        route.priority() == Priority.LIVE_FEED && !body.isSmall()
            ? Priority.BACKFILL
            : route.priority();
    if (services.limiter().isDraining()
        || (route.needsReadyNode() && !node.readiness().test(route))) {
      throw Problem.NOT_READY.toException(node.refusalDetail().get());
    }
    if (priority == Priority.SYNC
        && headers.containsValue("Prefer", "fail-fast", true)
        && admission.isBehindPeers()) {
      throw Problem.OVERLOADED.toException(
          "Other nodes are faster, and the request prefers fail-fast");
    }
    // Behind a load balancer all callers share a host, also with its health checks.
    Object client = caller != null ? caller : List.of(connection.getRemoteHost(), route.path());
    ticket = admission.openTicket(priority, client, body.getDeclaredBytes(), this);
  }

  private boolean testCaller(Predicate<Principal> check) {
    try {
      return caller != null && check.test(caller);
    } catch (LedgerException | StoreException _) {
      // The catalog is unavailable, which the request's authentication reports.
      return false;
    }
  }

  /** Throws a problem if the body is too large, or admission refuses its memory. */
  void receiveContent(ByteBuf chunk, boolean isLast) {
    body.appendChunk(chunk, this::reserveBytes);
    if (isLast) {
      body.checkComplete();
      admission.enqueueTicket(ticket);
    }
  }

  @Override
  public void start() {
    // A user's role is in the catalog, and looking it up may block.
    if (route.handler() instanceof Route.AsyncHandler handler
        && (caller == null || caller.kind() != Credential.Kind.USER)) {
      Runnable task = () -> ticket.getReservation().runTask(() -> startHandler(handler));
      if (caller == null || testCaller(node.isCached())) {
        runOnEventLoop(task);
      } else {
        getWorkers().execute(() -> cacheCredential(task));
      }
    } else {
      startWorker();
    }
  }

  /** Reads what {@code task} would otherwise read on the event loop. */
  private void cacheCredential(Runnable task) {
    try {
      var _ = testCaller(node.isRevoked());
    } finally {
      runOnEventLoop(task);
    }
  }

  @Override
  public void abort(ProblemException problem) {
    runOnEventLoop(() -> {
      if (!isEnded) {
        connection.sendProblem(problem);
      }
    });
  }

  void recordResponse(int status) {
    match.metrics().recordResponse(status, System.nanoTime() - startNanos);
  }

  /** Called when the request is refused, its reply is sent or its connection is closed. */
  void releaseResources() {
    isEnded = true;
    cancellation.cancelRequest();
    admission.releaseTicket(ticket);
  }

  private void startHandler(Route.AsyncHandler handler) {
    try {
      if (!body.tryDecode(MAX_EVENT_LOOP_BYTES)
          || !ticket.getReservation().tryReserve(body.getLength())) {
        startWorker();
        return;
      }
      var _ =
          handler
              .startRequest(createRequest(), this::runOnEventLoop)
              .whenComplete(this::completeHandler);
    } catch (RuntimeException | Error failure) {
      getWorkers().execute(() -> finishRequest(encodeFailure(selectFailure(failure), false)));
    }
  }

  /** A revoked token gets status 401 whatever its body is. */
  private Throwable selectFailure(Throwable handlerFailure) {
    try {
      authenticateCaller();
      return handlerFailure;
    } catch (RuntimeException e) {
      return e;
    }
  }

  private void authenticateCaller() {
    if (caller != null) {
      route.access().checkRole(node.authenticator().apply(caller));
    }
  }

  private void completeHandler(Reply reply, @Nullable Throwable failure) {
    finishRequest(failure == null ? encodeReply(reply) : encodeFailure(failure, false));
  }

  private void startWorker() {
    getWorkers().execute(() -> ticket.getReservation().runTask(this::runHandler));
  }

  private void runHandler() {
    var commits = new CommitScope();
    ReplyEncoder.Encoded encoded;
    try {
      authenticateCaller();
      Request request = createRequest();
      // The backfill's few slots bound its parsed bodies.
      if (priority != Priority.BACKFILL) {
        ticket.getReservation().reserveBytes(request.getBody().length);
      }
      Reply reply =
          commits.runRequest(() -> cancellation.runRequest(() -> route.handler().handle(request)));
      encoded = encodeReply(reply);
    } catch (RuntimeException | Error failure) {
      encoded = encodeFailure(failure, commits.mayHaveCommitted());
    }
    finishRequest(encoded);
  }

  private Request createRequest() {
    var request = new Request(match, headers, caller, body.takeContent(this::reserveBytes));
    ApiDescription.Operation operation = match.operation();
    if (operation != null) {
      request.checkQueryNames(operation.queryNames());
    }
    return request;
  }

  private ReplyEncoder.Encoded encodeReply(Reply reply) {
    try {
      return encoder.encodeReply(
          reply, ContentCoding.negotiate(headers.get(HttpHeaderNames.ACCEPT_ENCODING)));
    } catch (RuntimeException | Error failure) {
      return encodeFailure(failure, true);
    }
  }

  private ReplyEncoder.Encoded encodeFailure(Throwable failure, boolean mayHaveCommitted) {
    // A read commits only its audit record, so it may always be refused.
    ProblemException problem =
        Failures.toProblem(
            failure, route, mayHaveCommitted && !route.method().equals(HttpMethod.GET));
    return encoder.encodeReply(Reply.ofProblem(problem), ContentCoding.IDENTITY);
  }

  private void finishRequest(ReplyEncoder.Encoded encoded) {
    if (!connection.getEventLoop().inEventLoop()) {
      runOnEventLoop(() -> finishRequest(encoded));
      return;
    }
    ReplyEncoder.Encoded sent =
        admission.finishTicket(ticket, encoded.body().length)
            ? encoded
            : encodeFailure(
                Problem.OVERLOADED.toException("The node's memory for unsent replies is in use"),
                true);
    recordResponse(sent.reply().status());
    if (isEnded) {
      admission.releaseTicket(ticket);
    } else if (sent.reply().body() instanceof Reply.DeferredBody(var reply)) {
      admission.releaseTicket(ticket);
      connection.markIdle();
      var _ = reply.whenCompleteAsync(this::sendDeferred, this::runOnEventLoop);
    } else {
      connection.sendReply(sent, () -> admission.recordProgress(ticket));
    }
  }

  private void sendDeferred(Reply reply, @Nullable Throwable failure) {
    if (!isEnded) {
      connection.sendReply(
          failure == null ? encodeReply(reply) : encodeFailure(failure, false), () -> {});
    }
  }

  private void runOnEventLoop(Runnable task) {
    try {
      connection.getEventLoop().execute(task);
    } catch (RejectedExecutionException _) {
      // The server has stopped, and has closed the connection.
    }
  }

  /** Of the routes with the priority of syncs, only the sync itself uses their workers. */
  private Executor getWorkers() {
    boolean isBlocking = !(route.handler() instanceof Route.AsyncHandler);
    return node.workers()
        .apply(priority == Priority.SYNC && isBlocking ? Priority.INTERACTIVE : priority);
  }

  private void reserveBytes(long bodyBytes) {
    admission.reserveBytes(ticket, bodyBytes);
  }
}
