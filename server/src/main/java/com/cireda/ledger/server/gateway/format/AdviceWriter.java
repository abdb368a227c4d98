package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.UnknownRecords;
import com.cireda.ledger.server.gateway.json.JsonFragment;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.service.advice.RenderedVersions;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.ChartView;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.Staleness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes the packages or the recommendations of one reply. The members of a sync share their
 * freshness objects, so each is rendered once. Not thread-safe.
 */
public final class AdviceWriter implements RenderedVersions {
  private final JsonVersions cachedVersions;
  private final IdentityHashMap<Object, JsonFragment> sharedFragments = new IdentityHashMap<>();

  private final Map<VersionId, JsonFragment> versionFragments = new HashMap<>();

  public AdviceWriter(JsonVersions cachedVersions) {
    this.cachedVersions = cachedVersions;
  }

  /** Removes from {@code ids} the cached versions, which this writer then holds. */
  @Override
  public void removeRendered(List<VersionId> ids) {
    cachedVersions.findFragments(ids, versionFragments);
    ids.removeIf(versionFragments::containsKey);
  }

  /** Writes a package's payload, as it is signed. */
  public void writePayload(JsonWriter json, PackageView view) throws IOException {
    json.put("packageId", view.issued().getPackageId());
    json.put("deviceId", view.deviceId());
    json.putIfNotEmpty("clinicianId", view.clinicianId());
    json.putSystemTime("systemTime", view.getSystemTime());
    json.putSystemTime("expiresAt", view.getExpiresAt());
    json.putObject(
        "member",
        _ -> MemberJson.writeDemographics(json, view.advice().member().getDemographics()));
    json.putObjects("visits", view.issued().getVisitsList(), MemberJson::writeVisit);
    writeAdvice(json, view.advice());
    ChartView chart = view.chart();
    if (chart != null) {
      json.putObject(
          "chart",
          _ ->
              JsonCharts.writeChart(
                  json,
                  chart,
                  (_, staleness) -> putShared(json, staleness, AdviceWriter::writeStaleness)));
    }
  }

  public void writeAdvice(JsonWriter json, Advice advice) throws IOException {
    json.put("memberId", advice.member().getMemberId());
    json.put("identityVersion", advice.member().getIdentityVersion());
    json.putIfNotEmpty("mergedInto", advice.member().getMergedInto());
    putShared(json, advice.freshness(), AdviceWriter::writeWatermarks);
    putShared(json, advice.staleness(), AdviceWriter::writeStaleness);
    if (advice.reassessAt().isPresent()) {
      json.putTime("reassessAt", advice.reassessAt().getAsLong());
    }
    json.putObjects("cannotAssess", advice.cannotAssess(), AdviceWriter::writeCannotAssess);
    json.putObjects("recommendations", advice.recommendations(), this::writeRecommendation);
  }

  private void writeRecommendation(JsonWriter json, RecommendationView view) throws IOException {
    json.put(
        "recommendationId", Recommendations.formatId(view.id().memberId(), view.id().ruleId()));
    JsonFragment cached = versionFragments.get(view.id());
    json.putFragment(cached != null ? cached : cachedVersions.addVersion(view.version()));
    json.put("disposition", view.disposition());
    RecommendationState state = view.state().toMessage();
    if (state.hasDecision()) {
      json.putObject("decision", _ -> ActionJson.writeDecision(json, state.getDecision()));
    }
    if (state.hasPreviousDecision()) {
      json.putObject(
          "previousDecision", _ -> ActionJson.writeDecision(json, state.getPreviousDecision()));
    }
    putShared(json, view.staleness(), AdviceWriter::writeStaleness);
  }

  private <T> void putShared(JsonWriter json, T value, JsonWriter.Encoder<T> encoder)
      throws IOException {
    json.putFragment(
        sharedFragments.computeIfAbsent(
            value, _ -> JsonFragment.render(inner -> encoder.encode(inner, value))));
  }

  private static void writeWatermarks(JsonWriter json, Freshness freshness) throws IOException {
    json.putObject(
        "currentWatermarks",
        _ -> {
          for (Source source : freshness.sources()) {
            json.putTimeOrNull(source.getSourceId(), source.hasWatermark(), source.getWatermark());
          }
        });
  }

  public static void writeStaleness(JsonWriter json, Staleness staleness) throws IOException {
    json.put("stale", staleness.isStale());
    json.putTime("staleAt", staleness.staleAt());
    List<JsonWriter.Fields> reasons = new ArrayList<>();
    for (Source source : staleness.behindSources()) {
      reasons.add(_ -> writeSourceBehind(json, source.getSourceId(), source.getKind()));
    }
    for (Source.Kind kind : staleness.missingKinds()) {
      reasons.add(_ -> writeSourceBehind(json, "", kind));
    }
    if (staleness.pendingRecompute()) {
      reasons.add(_ -> json.put("reason", "pendingRecompute"));
    }
    json.putObjects("staleReasons", reasons, (_, reason) -> reason.writeTo(json));
  }

  private static void writeSourceBehind(JsonWriter json, String sourceId, Source.Kind kind)
      throws IOException {
    json.put("reason", "sourceBehind");
    json.putIfNotEmpty("sourceId", sourceId);
    json.put("kind", kind);
  }

  private static void writeCannotAssess(JsonWriter json, Advice.CannotAssess item)
      throws IOException {
    json.put("ruleId", item.ruleId());
    json.putIfNotEmpty("title", item.title());
    json.putStrings(
        "sources", item.staleness().behindSources().stream().map(Source::getSourceId).toList());
    json.putEnums("missingKinds", item.staleness().missingKinds());
    json.put("indeterminate", item.indeterminate());
    if (item.records().recordCount() > 0) {
      json.put("recordCount", item.records().recordCount());
      json.putObjects("records", item.records().items(), AdviceWriter::writeUnknownRecord);
    }
  }

  private static void writeUnknownRecord(JsonWriter json, UnknownRecords.Item item)
      throws IOException {
    json.put("reason", item.getReason());
    json.putIfNotEmpty("quarantineId", item.getFact().getQuarantineId());
    FactJson.writeFact(json, item.getFact());
  }
}
