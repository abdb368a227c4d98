package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.SigningKeys;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.cireda.ledger.server.gateway.signing.SigningKeyRing;
import com.cireda.ledger.server.gateway.sync.IncrementalSync;
import com.cireda.ledger.server.gateway.sync.SyncCodec;
import com.cireda.ledger.server.gateway.sync.VersionCache;
import com.cireda.ledger.server.metrics.SyncStage;
import com.cireda.ledger.server.metrics.SyncTimer;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.view.SyncReply;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The sync, and the public keys that verify its packages. */
public final class SyncRoutes {
  public static final String SYNC_PATH = "/v1/devices/{deviceId}/sync";

  private static final int MAX_SYNC_BYTES = 8 << 20;

  private final Ledger ledger;
  private final NodeRuntime runtime;
  private final SigningKeyRing keyRing;
  private final VersionCache versionCache;

  public SyncRoutes(
      Ledger ledger, SigningKeyRing keyRing, VersionCache versionCache, NodeRuntime runtime) {
    this.runtime = runtime;
    this.ledger = ledger;
    this.keyRing = keyRing;
    this.versionCache = versionCache;
  }

  public List<Route> getRoutes() {
    Access device = Access.of(Role.DEVICE);
    return List.of(
        Route.postAsync(SYNC_PATH, device, this::startSync)
            .withPriority(Priority.SYNC)
            .withMaxBodyBytes(MAX_SYNC_BYTES),
        Route.get("/.well-known/jwks.json", Access.PUBLIC, _ -> getKeySet())
            .withPriority(Priority.SYNC));
  }

  private CompletableFuture<Reply> startSync(Request request, Executor eventLoop) {
    var timer = new SyncTimer();
    var codec =
        new SyncCodec(
            keyRing,
            versionCache,
            request.findHeader("Content-Type"),
            request.findHeader("Accept"),
            request.getBody());
    // While replicas replay, the log can save actions, but no package can be delivered.
    if (codec.getRequest().actions().isEmpty() && !runtime.isReady()) {
      throw Problem.NOT_READY.toException(runtime.getRefusalDetail());
    }
    IncrementalSync incremental = codec.findIncrementalSync(ledger, request);
    long parsedNanos = timer.recordParsed();
    Executor observed = timer.observeExecutor(eventLoop);
    CompletableFuture<Supplier<Reply>> assembled =
        incremental != null
            ? incremental.startSync(observed).thenApply(reply -> () -> reply)
            : ledger
                .getSync()
                .startSync(
                    request.getCaller(), codec.getRequest(), codec.getRenderedVersions(), observed)
                .thenCompose(SyncRoutes::moveToWorkerIfLarge)
                .thenApply(reply -> () -> codec.createReply(reply));
    var _ = SyncStage.PLAN.recordSince(parsedNanos);
    // The caller renders the reply within its completion.
    var result = new CompletableFuture<Reply>();
    var _ =
        assembled
            .thenAccept(reply -> timer.recordRendering(() -> result.complete(reply.get())))
            .exceptionally(failure -> {
              result.completeExceptionally(failure);
              return null;
            });
    return result;
  }

  private static CompletableFuture<SyncReply> moveToWorkerIfLarge(SyncReply reply) {
    return reply.packages().size() > SyncCodec.MAX_EVENT_LOOP_PACKAGE_COUNT
        ? CompletableFuture.supplyAsync(() -> reply, Thread::startVirtualThread)
        : CompletableFuture.completedFuture(reply);
  }

  private Reply getKeySet() {
    SigningKeys generations = ledger.getAccess().getSigningKeys();
    List<SigningKey> keys = keyRing.listPublishedKeys(generations);
    return Reply.ofJson(json -> {
      json.put("generation", generations.getGeneration());
      json.putObjects("keys", keys, SyncRoutes::writeKey);
    });
  }

  private static void writeKey(JsonWriter json, SigningKey key) throws IOException {
    json.put("kty", "OKP");
    json.put("crv", "Ed25519");
    json.put("alg", "EdDSA");
    json.put("use", "sig");
    json.put("kid", key.getKeyId());
    json.put("x", key.getPublicKey());
  }
}
