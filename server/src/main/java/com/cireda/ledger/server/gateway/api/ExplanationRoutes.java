package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.ActionJson;
import com.cireda.ledger.server.gateway.format.AdviceWriter;
import com.cireda.ledger.server.gateway.format.FactJson;
import com.cireda.ledger.server.gateway.format.RecommendationJson;
import com.cireda.ledger.server.gateway.format.VerdictJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.cireda.ledger.server.gateway.signing.SigningKeyRing;
import com.cireda.ledger.server.gateway.sync.IncrementalSync;
import com.cireda.ledger.server.gateway.sync.VersionCache;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.query.ExplanationService;
import com.cireda.ledger.service.view.Changes;
import com.cireda.ledger.service.view.VersionView;
import java.io.IOException;
import java.util.List;

/** What a device was shown, why a version exists, and what changed between two times. */
public final class ExplanationRoutes {
  private final Ledger ledger;
  private final ExplanationService explanations;
  private final SigningKeyRing keyRing;
  private final VersionCache versionCache;

  public ExplanationRoutes(Ledger ledger, SigningKeyRing keyRing, VersionCache versionCache) {
    this.ledger = ledger;
    this.keyRing = keyRing;
    this.explanations = ledger.getExplanations();
    this.versionCache = versionCache;
  }

  public List<Route> getRoutes() {
    String member = "/v1/members/{memberId}";
    return List.of(
        Route.get(
            member + "/recommendations/{recommendationId}/versions",
            Access.ANY_USER,
            this::listVersions),
        Route.get(member + "/versions", Access.ANY_USER, this::listLatestVersions),
        Route.get(member + "/packages", Access.ANY_USER, this::listPackages),
        Route.get(member + "/packages/{packageId}", Access.ANY_USER, this::getPackage),
        Route.get(member + "/packages/{packageId}/renewal", Access.ANY_USER, this::getRenewal),
        Route.get(member + "/changes", Access.ANY_USER, this::getChanges));
  }

  private Reply listVersions(Request request) {
    return Replies.ofPage(
        request,
        explanations.listVersions(
            request.getCaller(),
            request.getPathIdentifier("memberId"),
            request.getPathParameter("recommendationId", ActionJson::checkReference),
            Queries.getLargePage(request)),
        ExplanationRoutes::writeVersions);
  }

  private Reply listLatestVersions(Request request) {
    return Replies.ofRead(
        explanations.listLatestVersions(
            request.getCaller(), request.getPathIdentifier("memberId"), Queries.findAsOf(request)),
        ExplanationRoutes::writeVersions);
  }

  private Reply listPackages(Request request) {
    return Replies.ofPage(
        request,
        "packages",
        explanations.listPackages(
            request.getCaller(),
            request.getPathIdentifier("memberId"),
            Queries.getFilter(request, "clinicianId"),
            Queries.getTimeRange(request),
            Queries.getPage(request)),
        (json, issued) -> {
          json.put("packageId", issued.packageId());
          json.putIfNotEmpty("memberId", issued.mergedMemberId());
          json.putSystemTime("systemTime", issued.systemTime());
          json.put("deviceId", issued.deviceId());
          json.put("clinicianId", issued.clinicianId());
        });
  }

  private Reply getPackage(Request request) {
    AdviceWriter advice = versionCache.createWriter();
    var answer =
        explanations.getPackage(
            request.getCaller(),
            request.getPathIdentifier("memberId"),
            request.getPathParameter("packageId", ActionJson::checkReference),
            Queries.findAsOf(request));
    boolean isSigned = !ledger.hasFirstReleaseForm(answer.asOf());
    return Replies.ofRead(
        answer,
        (json, stored) -> {
          OutputBuffer payload = new OutputBuffer(0);
          // Ed25519 is deterministic, so the same key repeats the signature that the device
          // received.
          SigningKey key = keyRing.getKey(stored.signingKeyGeneration());
          if (isSigned) {
            json.put("protected", key.getProtectedHeader());
          }
          json.putDocumentText(
              "payload", payload, inner -> advice.writePayload(inner, stored.view()));
          if (isSigned) {
            json.put("signature", key.sign(payload.getArray(), payload.size()));
          }
        });
  }

  private Reply getRenewal(Request request) {
    AdviceWriter advice = versionCache.createWriter();
    return Replies.ofRead(
        explanations.getRenewal(
            request.getCaller(),
            request.getPathIdentifier("memberId"),
            request.getPathParameter("packageId", ActionJson::checkReference),
            Queries.findAsOf(request),
            IncrementalSync::hasSameContent),
        (json, view) -> {
          if (view.isPresent()) {
            json.putObject("payload", inner -> advice.writePayload(inner, view.get()));
          }
        });
  }

  private Reply getChanges(Request request) {
    return Replies.ofPage(
        request,
        explanations.getChanges(
            request.getCaller(),
            request.getPathIdentifier("memberId"),
            request.getQuery("from", Queries::parseSystemTime),
            Queries.getLargePage(request)),
        (json, changes) -> {
          json.put("identityVersionFrom", changes.identityVersionFrom());
          json.put("identityVersionTo", changes.identityVersionTo());
          json.putObjects("factsAdded", changes.factsAdded(), FactJson::writeFact);
          json.putObjects("factsRemoved", changes.factsRemoved(), FactJson::writeFact);
          json.putObjects(
              "recommendations", changes.recommendations(), ExplanationRoutes::writeChange);
          json.putObjects("actions", changes.actions(), VerdictJson::writeAction);
        });
  }

  private static void writeVersions(JsonWriter json, List<VersionView> versions)
      throws IOException {
    json.putObjects("versions", versions, ExplanationRoutes::writeVersion);
  }

  private static void writeVersion(JsonWriter json, VersionView view) throws IOException {
    RecommendationJson.writeExplained(json, view.version());
    if (view.withdrawal() == null) {
      json.putNull("withdrawnAt");
    } else {
      RecommendationJson.writeWithdrawal(json, view.withdrawal());
    }
  }

  private static void writeChange(JsonWriter json, Changes.RecommendationChange change)
      throws IOException {
    json.put("ruleId", change.ruleId());
    json.putObjectOrNull("before", change.before(), RecommendationJson::writeReference);
    json.putObjectOrNull("after", change.after(), RecommendationJson::writeReference);
  }
}
