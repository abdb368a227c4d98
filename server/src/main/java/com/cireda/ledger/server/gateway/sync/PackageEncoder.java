package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.partition.FlatDecision;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.WireWriter;
import com.cireda.ledger.core.view.Advice;
import com.cireda.ledger.core.view.ChartView;
import com.cireda.ledger.core.view.PackageView;
import com.cireda.ledger.core.view.RecommendationView;
import com.cireda.ledger.core.view.Staleness;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.json.Times;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serializes the packages of one reply, and then the manifest of what they share. */
final class PackageEncoder {
  static final int EXPECTED_PACKAGE_BYTES = 448;

  private final WireWriter payload = new WireWriter(2 * EXPECTED_PACKAGE_BYTES);
  private final WireWriter watermarks = new WireWriter(1280);
  private final WireWriter stalenesses = new WireWriter(128);

  // The members of a sync share these objects.
  private final IdentityHashMap<Staleness, Integer> stalenessIndexes = new IdentityHashMap<>();
  private final IdentityHashMap<Freshness, ByteSpan> watermarkMasks = new IdentityHashMap<>();
  private final Map<String, Integer> watermarkIndexes = HashMap.newHashMap(48);

  /** Returns a {@link Wire.Package}, which the next call overwrites. */
  ByteSpan encodePackage(PackageView view) {
    Advice advice = view.advice();
    payload.clear();
    payload.putText(Wire.Package.PACKAGE_ID_FIELD_NUMBER, view.issued().getPackageId());
    payload.putText(Wire.Package.MEMBER_ID_FIELD_NUMBER, advice.member().getMemberId());
    payload.putVarint(
        Wire.Package.IDENTITY_VERSION_FIELD_NUMBER, advice.member().getIdentityVersion());
    writeDemographics(advice.member().getDemographics());
    for (int index = 0; index < view.issued().getVisitsCount(); index++) {
      writeVisit(view.issued().getVisits(index));
    }
    ByteSpan mask = watermarkMasks.computeIfAbsent(advice.freshness(), this::addWatermarks);
    if (mask.getLength() > 0) {
      payload.putBytes(Wire.Package.WATERMARK_MASK_FIELD_NUMBER, mask);
    }
    payload.putVarint(Wire.Package.STALENESS_INDEX_FIELD_NUMBER, findIndex(advice.staleness()));
    if (advice.reassessAt().isPresent()) {
      payload.putSignedVarint(
          Wire.Package.REASSESS_AT_FIELD_NUMBER, Times.clampTime(advice.reassessAt().getAsLong()));
    }
    for (Advice.CannotAssess item : advice.cannotAssess()) {
      payload.putBytes(
          Wire.Package.CANNOT_ASSESS_FIELD_NUMBER,
          ByteSpan.of(WireMessages.encodeCannotAssess(item).build().toByteArray()));
    }
    for (RecommendationView recommendation : advice.recommendations()) {
      writeRecommendation(recommendation);
    }
    if (view.chart() != null) {
      writeChartFlags(view.chart());
    }
    return payload.toSpan();
  }

  private void writeChartFlags(ChartView chart) {
    int start = payload.beginField(Wire.Package.CHART_FIELD_NUMBER);
    int indexesStart = payload.beginField(Wire.ChartFlags.STALENESS_INDEXES_FIELD_NUMBER);
    for (Staleness staleness : chart.stalenesses().values()) {
      payload.appendVarint(findIndex(staleness));
    }
    payload.endField(indexesStart);
    payload.putVarint(Wire.ChartFlags.INCOMPLETE_FIELD_NUMBER, chart.hasUnlinkedPatient() ? 1 : 0);
    payload.endField(start);
  }

  /** Returns the {@link Wire.Manifest} of the encoded packages, of which {@code view} is one. */
  ByteSpan encodeManifest(PackageView view, List<byte[]> packageDigests) {
    var manifest = new WireWriter(2048);
    manifest.putText(Wire.Manifest.DEVICE_ID_FIELD_NUMBER, view.deviceId());
    manifest.putText(Wire.Manifest.CLINICIAN_ID_FIELD_NUMBER, view.clinicianId());
    manifest.putVarint(Wire.Manifest.SYSTEM_TIME_FIELD_NUMBER, view.getSystemTime());
    manifest.putVarint(Wire.Manifest.EXPIRES_AT_FIELD_NUMBER, view.getExpiresAt());
    manifest.appendBytes(watermarks.toSpan());
    manifest.appendBytes(stalenesses.toSpan());
    for (byte[] digest : packageDigests) {
      manifest.putBytes(Wire.Manifest.PACKAGE_DIGESTS_FIELD_NUMBER, ByteSpan.of(digest));
    }
    return manifest.toSpan();
  }

  private void writeDemographics(Demographics member) {
    int start = payload.beginField(Wire.Package.MEMBER_FIELD_NUMBER);
    payload.putText(Wire.Demographics.NAME_FIELD_NUMBER, member.getName());
    payload.putText(Wire.Demographics.BIRTH_DATE_FIELD_NUMBER, member.getBirthDate());
    payload.putText(Wire.Demographics.SEX_FIELD_NUMBER, member.getSex());
    if (member.hasDeceasedAt()) {
      payload.putSignedVarint(
          Wire.Demographics.DECEASED_AT_FIELD_NUMBER, Times.clampTime(member.getDeceasedAt()));
    }
    payload.endField(start);
  }

  private void writeVisit(Visit visit) {
    int start = payload.beginField(Wire.Package.VISITS_FIELD_NUMBER);
    payload.putText(Wire.Visit.VISIT_ID_FIELD_NUMBER, visit.getVisitId());
    payload.putSignedVarint(Wire.Visit.START_FIELD_NUMBER, visit.getStart());
    payload.endField(start);
  }

  private void writeRecommendation(RecommendationView view) {
    int start = payload.beginField(Wire.Package.RECOMMENDATIONS_FIELD_NUMBER);
    payload.putText(Wire.Recommendation.RULE_ID_FIELD_NUMBER, view.id().ruleId());
    payload.putVarint(Wire.Recommendation.VERSION_FIELD_NUMBER, view.id().version());
    payload.putVarint(
        Wire.Recommendation.DISPOSITION_FIELD_NUMBER,
        switch (view.disposition()) {
          case OPEN -> Wire.Recommendation.Disposition.OPEN_VALUE;
          case ACCEPTED -> Wire.Recommendation.Disposition.ACCEPTED_VALUE;
          case DISMISSED -> Wire.Recommendation.Disposition.DISMISSED_VALUE;
          case DEFERRED -> Wire.Recommendation.Disposition.DEFERRED_VALUE;
        });
    writeDecision(Wire.Recommendation.DECISION_FIELD_NUMBER, view.state().decision());
    writeDecision(
        Wire.Recommendation.PREVIOUS_DECISION_FIELD_NUMBER, view.state().previousDecision());
    payload.putVarint(
        Wire.Recommendation.STALENESS_INDEX_FIELD_NUMBER, findIndex(view.staleness()));
    payload.endField(start);
  }

  private void writeDecision(int fieldNumber, @Nullable FlatDecision decision) {
    if (decision != null) {
      int start = payload.beginField(fieldNumber);
      WireMessages.writeDecision(decision, payload);
      payload.endField(start);
    }
  }

  private int findIndex(Staleness staleness) {
    Integer index = stalenessIndexes.get(staleness);
    if (index == null) {
      index = stalenessIndexes.size();
      stalenessIndexes.put(staleness, index);
      stalenesses.putBytes(
          Wire.Manifest.STALENESSES_FIELD_NUMBER,
          ByteSpan.of(WireMessages.encodeStaleness(staleness).build().toByteArray()));
    }
    return index;
  }

  private ByteSpan addWatermarks(Freshness freshness) {
    var mask = new BitSet();
    for (Source source : freshness.sources()) {
      mask.set(watermarkIndexes.computeIfAbsent(source.getSourceId(), _ -> addWatermark(source)));
    }
    return ByteSpan.of(mask.toByteArray());
  }

  private int addWatermark(Source source) {
    int start = watermarks.beginField(Wire.Manifest.CURRENT_WATERMARKS_FIELD_NUMBER);
    watermarks.putText(Wire.Manifest.Watermark.SOURCE_ID_FIELD_NUMBER, source.getSourceId());
    if (source.hasWatermark()) {
      watermarks.putSignedVarint(Wire.Manifest.Watermark.TIME_FIELD_NUMBER, source.getWatermark());
    }
    watermarks.endField(start);
    return watermarkIndexes.size();
  }
}
