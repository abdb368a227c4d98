package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import io.micrometer.core.instrument.Gauge;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a routing table over HTTP/1.1 and TLS, with one listener per event loop. */
public final class HttpsServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpsServer.class);
  private static final int MAX_CONNECTION_COUNT = 16_384;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);

  private final Vertx vertx;
  private final List<HttpServer> listeners = new CopyOnWriteArrayList<>();
  private final ConnectionLimiter connections = new ConnectionLimiter(MAX_CONNECTION_COUNT);
  private final ReplyEncoder encoder = new ReplyEncoder();
  private final Responder responder;

  /** Where to listen, and the PEM files of the server's identity. */
  public record Binding(String host, int port, Path certFile, Path keyFile) {}

  /** Returns once the port accepts connections. */
  public HttpsServer(Binding binding, List<Route> routes, ExchangeContext node) throws IOException {
    HttpServerOptions options = createOptions(binding);
    // One per core: the kernel shares busy cores by thread, and with fewer loops connections queue
    // for their handshake, where admission cannot see them (journal/admission.md).
    int eventLoopCount = Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 8);
    vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(eventLoopCount)
                .setPreferNativeTransport(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    responder = new Responder(vertx, encoder);
    Router router = createRouter(routes, node);
    try {
      vertx
          .deployVerticle(
              () -> _ -> createListener(options, router).listen(),
              new DeploymentOptions().setInstances(eventLoopCount))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException e) {
      vertx.close();
      throw new IOException(
          "Cannot serve HTTPS on " + binding.host() + ":" + binding.port() + ": " + e.getMessage(),
          e);
    }
    vertx.setPeriodic(Admission.TICK_INTERVAL.toMillis(), _ -> node.admission().handleTick());
    Gauge.builder("cireda.http.connections", connections::getCount).register(node.meters());
  }

  /** Stops accepting connections, and lets requests in progress finish for a short time. */
  @Override
  public void close() {
    Future.join(listeners.stream().map(listener -> listener.shutdown(SHUTDOWN_TIMEOUT)).toList())
        .await();
    vertx.close().await();
  }

  private HttpServer createListener(HttpServerOptions options, Router router) {
    HttpServer listener =
        vertx
            .createHttpServer(options)
            .connectionHandler(connections::addConnection)
            .exceptionHandler(failure -> LOG.debug("A TLS handshake failed", failure))
            .invalidRequestHandler(this::refuseInvalid)
            .requestHandler(router);
    listeners.add(listener);
    return listener;
  }

  private Router createRouter(List<Route> routes, ExchangeContext node) {
    Router router = Router.router(vertx);
    Map<String, StringJoiner> methodsByPath = new LinkedHashMap<>();
    for (Route route : routes) {
      Exchange.Endpoint endpoint =
          new Exchange.Endpoint(
              route, node, encoder, responder, connections, new RouteMetrics(route, node.meters()));
      String path = route.path().replaceAll("\\{(\\w+)}", ":$1");
      io.vertx.ext.web.Route matcher =
          router.route(path).handler(routing -> Exchange.start(endpoint, routing));
      for (HttpMethod method : route.listAcceptedMethods()) {
        matcher.method(method);
        methodsByPath.computeIfAbsent(path, _ -> new StringJoiner(", ")).add(method.name());
      }
    }
    methodsByPath.forEach((path, methods) ->
        router.route(path).handler(routing -> refuseMethod(routing.request(), methods.toString())));
    for (ProblemException problem :
        List.of(
            Problem.INVALID_REQUEST.toException("The request's target or Host is malformed"),
            Problem.NOT_FOUND.toException("No route has this path; see /openapi.yaml"))) {
      router.errorHandler(
          problem.getStatus(), routing -> responder.sendProblem(routing.request(), problem));
    }
    return router;
  }

  private void refuseMethod(HttpServerRequest request, String allowedMethods) {
    request.response().putHeader("Allow", allowedMethods);
    responder.sendProblem(
        request, Problem.METHOD_NOT_ALLOWED.toException("This path accepts " + allowedMethods));
  }

  private void refuseInvalid(HttpServerRequest request) {
    Reply reply =
        Reply.ofProblem(
            Problem.INVALID_REQUEST.toException(
                "The request line or headers are malformed or too long: "
                    + request.decoderResult().cause().getMessage()));
    responder.sendReply(request, encoder.encodeReply(reply, ContentCoding.IDENTITY), () -> {});
  }

  private static HttpServerOptions createOptions(Binding binding) throws IOException {
    return new HttpServerOptions()
        .setHost(binding.host())
        .setPort(binding.port())
        .setSsl(true)
        .setUseAlpn(false)
        .setHttp2ClearTextEnabled(false)
        .setSslEngineOptions(new NativeTlsOptions())
        .setEnabledSecureTransportProtocols(Set.of("TLSv1.2", "TLSv1.3"))
        .setKeyCertOptions(
            new PemKeyCertOptions()
                .setCertValue(Buffer.buffer(Files.readAllBytes(binding.certFile())))
                .setKeyValue(Buffer.buffer(Files.readAllBytes(binding.keyFile()))))
        .setAcceptBacklog(8192)
        .setMaxChunkSize(64 * 1024)
        // Long, because a compaction or backup is silent until it ends. The connection limit, not
        // this timeout, protects against idle clients.
        .setIdleTimeout(30)
        .setIdleTimeoutUnit(TimeUnit.MINUTES);
  }
}
