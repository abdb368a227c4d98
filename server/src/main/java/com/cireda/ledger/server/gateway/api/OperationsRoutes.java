package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.backup.Backups;
import com.cireda.ledger.server.cluster.Membership;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.runtime.NodeRuntime;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Function;

/** Changes to the set of nodes, and backups. */
public final class OperationsRoutes {
  private static final String NODE_PATH = "/v1/admin/nodes/{nodeId}";
  private static final String BACKUP_PATH = "/v1/admin/backups/{name}";
  private static final int MAX_PORT = 65_535;

  private final Membership membership;
  private final Backups backups;

  private final NodeRuntime runtime;

  public OperationsRoutes(NodeRuntime runtime) {
    this.runtime = runtime;
    membership = runtime.getMembership();
    backups = runtime.getBackups();
  }

  public List<Route> getRoutes() {
    return List.of(
        allowWithFullLog(Route.of(HttpMethod.PUT, NODE_PATH, Access.ADMIN, this::addNode)),
        allowWithFullLog(Route.of(HttpMethod.DELETE, NODE_PATH, Access.ADMIN, this::removeNode)),
        allowWithFullLog(Route.post(NODE_PATH + "/drain", Access.ADMIN, this::drainNode)),
        Route.post("/v1/admin/growth", Access.ADMIN, _ -> prepareGrowth()),
        // A node that needs this is not ready.
        Route.post("/v1/admin/vouch", Access.ADMIN, this::vouchForDisk)
            .withPriority(Priority.STATUS),
        allowWithFullLog(Route.of(HttpMethod.PUT, BACKUP_PATH, Access.ADMIN, this::startBackup)),
        allowWithFullLog(Route.get(BACKUP_PATH, Access.ADMIN, this::getBackup)));
  }

  /** With a full log no node is ready, and a change of nodes may be what ends that state. */
  private Route allowWithFullLog(Route route) {
    return new Route(
        route.method(),
        route.path(),
        route.access(),
        route.priority(),
        route.maxBodyBytes(),
        /* needsReadyNode= */ false,
        request -> {
          if (!runtime.acceptsOperations()) {
            throw Problem.NOT_READY.toException(runtime.getRefusalDetail());
          }
          return route.handler().handle(request);
        });
  }

  private Reply addNode(Request request) {
    String nodeId = request.getPathIdentifier("nodeId");
    return Replies.ofCommit(
        membership.addNode(
            request.getCaller(),
            request.decodeBody(body -> decodeAddress(nodeId, body)),
            request.computeRequestId()));
  }

  private static NodeAddress decodeAddress(String nodeId, JsonFields body) {
    String zone = body.getIdentifier("zone");
    String host = body.getIdentifier("host");
    int httpPort = (int) body.getLong("httpPort", 1, MAX_PORT);
    int logPort = (int) body.getLong("logPort", 1, MAX_PORT);
    int peerPort = (int) body.getLong("peerPort", 1, MAX_PORT);
    try {
      return new NodeAddress(nodeId, zone, host, httpPort, logPort, peerPort);
    } catch (IllegalArgumentException e) {
      throw Problem.INVALID_REQUEST.toException(String.valueOf(e.getMessage()));
    }
  }

  private Reply removeNode(Request request) {
    return Replies.ofCommit(
        membership.removeNode(
            request.getCaller(), request.getPathIdentifier("nodeId"), request.computeRequestId()));
  }

  private Reply drainNode(Request request) {
    return Replies.ofCommit(
        membership.drainNode(
            request.getCaller(), request.getPathIdentifier("nodeId"), request.computeRequestId()));
  }

  private Reply prepareGrowth() {
    boolean isPrepared = runtime.prepareGrowth();
    return Reply.ofJson(json -> json.put("prepared", isPrepared));
  }

  /** The {@code nodeId} keeps a load balancer from passing the request to another node. */
  private Reply vouchForDisk(Request request) {
    String ownId = runtime.getStatus().nodeId();
    String nodeId = request.findQuery("nodeId", Function.identity()).orElse(ownId);
    if (!nodeId.equals(ownId)) {
      throw Problem.INVALID_REQUEST.toException(
          "nodeId is " + nodeId + ", but this node is " + ownId);
    }
    membership.vouchForDisk();
    return Reply.ofJson(json -> json.put("vouched", true));
  }

  private Reply startBackup(Request request) {
    return encodeBackup(backups.startBackup(request.getPathIdentifier("name")));
  }

  private Reply getBackup(Request request) {
    return encodeBackup(
        backups
            .findBackup(request.getPathIdentifier("name"))
            .orElseThrow(() -> Problem.NOT_FOUND.toException("This node has no such backup")));
  }

  private static Reply encodeBackup(Backups.Status status) {
    return Reply.ofJson(json -> {
      json.put("state", status.state());
      json.put("directory", status.directory().toString());
      switch (status.state()) {
        case RUNNING -> {}
        case COMPLETE -> {
          json.putSystemTime("systemTime", status.systemTime());
          json.put("outsideCopy", status.isOutside());
        }
        case FAILED -> json.put("error", status.error());
      }
    });
  }
}
