package com.cireda.ledger.server.gateway;

import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.api.AccessLimitRoutes;
import com.cireda.ledger.server.gateway.api.AccessRoutes;
import com.cireda.ledger.server.gateway.api.AuditRoutes;
import com.cireda.ledger.server.gateway.api.DependencyRoutes;
import com.cireda.ledger.server.gateway.api.EventRoutes;
import com.cireda.ledger.server.gateway.api.ExplanationRoutes;
import com.cireda.ledger.server.gateway.api.FingerprintRoutes;
import com.cireda.ledger.server.gateway.api.HealthChecks;
import com.cireda.ledger.server.gateway.api.IdentityRoutes;
import com.cireda.ledger.server.gateway.api.ListenerSessionRoutes;
import com.cireda.ledger.server.gateway.api.MatchRoutes;
import com.cireda.ledger.server.gateway.api.MemberRoutes;
import com.cireda.ledger.server.gateway.api.NewsRoutes;
import com.cireda.ledger.server.gateway.api.NodeRoutes;
import com.cireda.ledger.server.gateway.api.OidcRoutes;
import com.cireda.ledger.server.gateway.api.OperationsRoutes;
import com.cireda.ledger.server.gateway.api.PatientRoutes;
import com.cireda.ledger.server.gateway.api.ReportRoutes;
import com.cireda.ledger.server.gateway.api.ReviewRoutes;
import com.cireda.ledger.server.gateway.api.RuleRoutes;
import com.cireda.ledger.server.gateway.api.SealedActionRoutes;
import com.cireda.ledger.server.gateway.api.SessionRoutes;
import com.cireda.ledger.server.gateway.api.SetupRoutes;
import com.cireda.ledger.server.gateway.api.SourceRoutes;
import com.cireda.ledger.server.gateway.api.SyncRoutes;
import com.cireda.ledger.server.gateway.api.TabletRoutes;
import com.cireda.ledger.server.gateway.api.TerminologyRoutes;
import com.cireda.ledger.server.gateway.api.WebRoutes;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.cds.CdsHooksRoutes;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.oidc.ClinicianChecker;
import com.cireda.ledger.server.gateway.signing.SigningKeyRing;
import com.cireda.ledger.server.gateway.sync.NewsDispatcher;
import com.cireda.ledger.server.gateway.sync.VersionCache;
import com.cireda.ledger.server.metrics.CertificateExpiry;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.outbound.Worklist;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every route of a node. {@code openapi.yaml} describes each one, and a test compares them. */
final class RoutingTable {
  private RoutingTable() {}

  static List<Route> createRoutes(
      NodeConfig config,
      NodeRuntime runtime,
      Ledger ledger,
      VersionCache versionCache,
      NewsDispatcher news,
      Worklist worklist,
      Tokens tokens,
      @Nullable ClinicianChecker clinicians,
      PrometheusMeterRegistry meters,
      Admission admission,
      HealthChecks healthChecks,
      PendingAudit pendingAudit)
      throws IOException {
    SigningKeyRing keyRing = new SigningKeyRing(new ClusterSecret(config.clusterSecret()));
    var confirmation = new CallerConfirmation(ledger.getAccess(), runtime);
    var sessions = new SessionRoutes(ledger, tokens);
    // The router tries routes in order, so the busiest come first.
    return Stream.of(
            new SyncRoutes(ledger, keyRing, versionCache, runtime).getRoutes(),
            new NewsRoutes(ledger.getTablets(), news).getRoutes(),
            new SourceRoutes(ledger).getRoutes(),
            new TabletRoutes(ledger).getRoutes(),
            new SealedActionRoutes(ledger.getTablets(), tokens, config.adminToken()).getRoutes(),
            new DependencyRoutes(ledger).getRoutes(),
            new ListenerSessionRoutes(ledger).getRoutes(),
            new MemberRoutes(ledger, versionCache).getRoutes(),
            new ExplanationRoutes(ledger, keyRing, versionCache).getRoutes(),
            new SetupRoutes(ledger, config.simulatedClock()).getRoutes(),
            new AccessRoutes(ledger, tokens).getRoutes(),
            new AccessLimitRoutes(ledger).getRoutes(),
            new AuditRoutes(ledger).getRoutes(),
            sessions.getRoutes(),
            new OidcRoutes(ledger, tokens, clinicians, runtime.getClock()).getRoutes(),
            confirmation.wrapRoutes(sessions.getLocalRoutes(confirmation::authenticatePrincipal)),
            new IdentityRoutes(ledger).getRoutes(),
            new PatientRoutes(ledger, tokens).getRoutes(),
            new MatchRoutes(ledger).getRoutes(),
            new ReviewRoutes(ledger).getRoutes(),
            new EventRoutes(runtime.getCluster()).getRoutes(),
            new ReportRoutes(runtime.getCluster(), worklist).getRoutes(),
            new RuleRoutes(ledger).getRoutes(),
            new TerminologyRoutes(ledger).getRoutes(),
            new CdsHooksRoutes(ledger).getRoutes(),
            confirmation.wrapRoutes(
                new NodeRoutes(
                        ledger,
                        runtime,
                        meters,
                        admission,
                        healthChecks,
                        new CertificateExpiry(config.tls()),
                        config.oidcFile() != null)
                    .getRoutes()),
            confirmation.wrapRoutes(new OperationsRoutes(runtime).getRoutes()),
            confirmation.wrapRoutes(new FingerprintRoutes(config.resolveHistoryId()).getRoutes()),
            new WebRoutes().getRoutes())
        .flatMap(List::stream)
        .map(new WriteAuditing(pendingAudit)::wrapRoute)
        .toList();
  }
}
