package com.cireda.ledger.server.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.metrics.CertificateExpiry;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.server.runtime.NodeStatus;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.RefusalReporter;
import com.cireda.ledger.service.migration.UpgradeSteps;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Health, status and metrics of this node, and the operations on its runtime. */
public final class NodeRoutes {
  private static final EnumNames<NodeRuntime.Role> ROLES =
      new EnumNames<>(List.of(NodeRuntime.Role.values()));

  private final Ledger ledger;
  private final NodeRuntime runtime;
  private final PrometheusMeterRegistry meters;
  private final Admission admission;
  private final HealthChecks healthChecks;
  private final CertificateExpiry certificates;
  private final boolean hasProvider;

  public NodeRoutes(
      Ledger ledger,
      NodeRuntime runtime,
      PrometheusMeterRegistry meters,
      Admission admission,
      HealthChecks healthChecks,
      CertificateExpiry certificates,
      boolean hasProvider) {
    this.hasProvider = hasProvider;
    this.ledger = ledger;
    this.runtime = runtime;
    this.meters = meters;
    this.admission = admission;
    this.healthChecks = healthChecks;
    this.certificates = certificates;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.get("/health", Access.PUBLIC, _ -> Reply.ofJson(json -> json.put("status", "up"))),
        Route.get("/ready", Access.PUBLIC, this::getReadiness),
        Route.get("/metrics", Access.PUBLIC, _ -> getMetrics()),
        Route.get("/v1/status", Access.ANY_USER, _ -> getStatus()).withPriority(Priority.STATUS),
        Route.post("/v1/admin/compact", Access.ADMIN, _ -> compactStores()));
  }

  private Reply getReadiness(Request request) {
    Optional<NodeRuntime.Role> role = request.findQuery("role", ROLES::parse);
    if (!role.map(runtime::isReadyAs).orElseGet(runtime::isReady)) {
      throw Problem.NOT_READY.toException(runtime.getRefusalDetail());
    }
    healthChecks.recordCheck();
    if (role.isEmpty() && admission.isBehindPeers()) {
      throw Problem.OVERLOADED.toException(
          "Syncs wait much longer on this node than on the others");
    }
    return Reply.ofJson(json -> json.put("ready", true));
  }

  private Reply getMetrics() {
    SourceMetrics.registerMeters(meters, runtime);
    return Reply.ofBytes(
        "text/plain; version=0.0.4; charset=utf-8", meters.scrape().getBytes(UTF_8));
  }

  private Reply getStatus() {
    NodeStatus status = runtime.getStatus();
    return Reply.ofJson(json -> {
      json.put("nodeId", status.nodeId());
      json.put("ready", status.ready());
      json.putStrings("waitingFor", status.waitingFor());
      json.putStrings("warnings", listWarnings(status));
      if (status.ready()) {
        writeOutsideCopy(json, runtime.getOutsideCopyTime());
      }
      json.put("settled", status.settled());
      json.put("leaderId", status.leaderId());
      json.put("voterCount", status.voterCount());
      json.put("appliedIndex", status.appliedIndex());
      json.putSystemTime("systemTime", status.systemTimeMicros());
      json.put("pendingRecomputeCount", status.pendingRecomputeCount());
      json.put("storedBytes", status.storedBytes());
      json.put("factBytes", status.factBytes());
      json.putValue("clockSkewMillis", status.clockSkewMillis());
      json.putValue("nodes", status.nodes());
      json.putValue("zones", status.zones());
    });
  }

  private static void writeOutsideCopy(JsonWriter json, long systemTime) throws IOException {
    if (systemTime == 0) {
      json.put(
          "outsideCopyWarning",
          "nothing would survive the loss of the nodes' disks: set archiveUrl, or put backupDir on another file system and run `cireda cluster backup`");
    } else {
      json.putSystemTime("outsideCopyTime", systemTime);
    }
  }

  private List<String> listWarnings(NodeStatus status) {
    var warnings = new ArrayList<>(status.listWarnings());
    warnings.addAll(runtime.listArchiveWarnings());
    warnings.addAll(certificates.listWarnings());
    if (status.ready() && ledger.getRules().needsUpgrade()) {
      warnings.add("the active rules (format 1) miss most drug codes: run `cireda rules upgrade`");
    } else if (status.ready() && ledger.getRules().hasInheritedRules()) {
      warnings.add(
          "the active rules are edited, and lack this release's corrections: merge the edits into `cireda rules show --bundled`, or run `cireda rules upgrade --replace`");
    }
    if (status.ready()) {
      Credential.Hold hold = ledger.getAccess().getHold();
      if (hold == Credential.Hold.TOKENS || (hold == Credential.Hold.SIGN_INS && hasProvider)) {
        warnings.add(
            "%s wait since the restore: %s"
                .formatted(
                    hold == Credential.Hold.TOKENS ? "all tokens but adminToken" : "sign-ins",
                    Principal.HOLD_REMEDY));
      }
      warnings.addAll(RefusalReporter.listWarnings(runtime.getCluster().getCatalog()));
      Snapshot snapshot = new Transactions(runtime.getCluster(), null).getLocalSnapshot();
      warnings.addAll(UpgradeSteps.listWarnings(snapshot));
    }
    return warnings;
  }

  private Reply compactStores() {
    runtime.compactStores();
    return getStatus();
  }
}
