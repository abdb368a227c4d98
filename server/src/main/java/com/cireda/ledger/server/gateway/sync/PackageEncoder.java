package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.ChartView;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.Staleness;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Serializes the packages of one reply, and then the manifest of what they share. */
final class PackageEncoder {
  /** The current watermarks of an incremental reply, unless more sources are behind. */
  private static final int ABRIDGED_WATERMARK_COUNT = 8;

  static final int EXPECTED_PACKAGE_BYTES = 448;

  private final WireWriter payload = new WireWriter(2 * EXPECTED_PACKAGE_BYTES);
  private final WireWriter watermarks = new WireWriter(1280);
  private final WireWriter stalenesses = new WireWriter(128);

  // The members of a sync share these objects.
  private final IdentityHashMap<Staleness, Integer> stalenessIndexes = new IdentityHashMap<>();
  private final IdentityHashMap<Freshness, ByteSpan> watermarkMasks = new IdentityHashMap<>();
  private final Map<String, Integer> watermarkIndexes = HashMap.newHashMap(48);

  private final Map<Wire.Staleness, Integer> indexesByMessage = new HashMap<>();
  private final Predicate<Source> listsWatermark;

  PackageEncoder(Predicate<Source> listsWatermark) {
    this.listsWatermark = listsWatermark;
  }

  /**
   * Lists the watermarks of only those sources of {@code packages} that are behind, or are the next
   * to be.
   */
  static PackageEncoder createAbridging(List<PackageView> packages) {
    Set<Freshness> distinct = Sets.newIdentityHashSet();
    Set<Source> sources = Sets.newIdentityHashSet();
    packages.forEach(view -> distinct.add(view.advice().freshness()));
    distinct.forEach(freshness -> sources.addAll(freshness.sources()));
    Set<Source> soonest = Sets.newIdentityHashSet();
    soonest.addAll(
        sources.stream()
            .collect(
                Comparators.least(
                    ABRIDGED_WATERMARK_COUNT,
                    Comparator.comparingLong(Freshness::getStaleAt)
                        .thenComparing(Source::getSourceId))));
    long systemTime = packages.getFirst().getSystemTime();
    return new PackageEncoder(
        source -> soonest.contains(source) || Freshness.isBehind(source, systemTime));
  }

  /** Returns a {@link Wire.Package}, which the next call overwrites. */
  ByteSpan encodePackage(PackageView view) {
    return writePayload(view, view.issued().getPackageId(), findMask(view), this::findIndex);
  }

  Wire.Renewal encodeRenewal(PackageView view) {
    var renewal =
        Wire.Renewal.newBuilder()
            .setWatermarkMask(findMask(view).toByteString())
            .addStalenessIndexes(findIndex(view.advice().staleness()));
    view.advice()
        .recommendations()
        .forEach(item -> renewal.addStalenessIndexes(findIndex(item.staleness())));
    if (view.chart() != null) {
      view.chart()
          .stalenesses()
          .values()
          .forEach(staleness -> renewal.addStalenessIndexes(findIndex(staleness)));
    }
    return renewal.build();
  }

  /**
   * Adds the payload and its stale flags to {@code digest}, without its id, times and watermarks.
   */
  void digestContent(PackageView view, MessageDigest digest) {
    ByteSpan content =
        writePayload(
            view,
            "",
            ByteSpan.EMPTY,
            staleness -> {
              if (!staleness.isStale()) {
                return 0;
              }
              byte[] reasons =
                  WireMessages.encodeStaleness(staleness).clearStaleAt().build().toByteArray();
              digest.update(reasons);
              return reasons.length;
            });
    digest.update(content.data(), content.start(), content.getLength());
  }

  private ByteSpan findMask(PackageView view) {
    return watermarkMasks.computeIfAbsent(view.advice().freshness(), this::addWatermarks);
  }

  private ByteSpan writePayload(
      PackageView view, String packageId, ByteSpan mask, ToIntFunction<Staleness> indexer) {
    Advice advice = view.advice();
    payload.clear();
    payload.putText(Wire.Package.PACKAGE_ID_FIELD_NUMBER, packageId);
    payload.putText(Wire.Package.MEMBER_ID_FIELD_NUMBER, advice.member().getMemberId());
    payload.putVarint(
        Wire.Package.IDENTITY_VERSION_FIELD_NUMBER, advice.member().getIdentityVersion());
    writeDemographics(advice.member().getDemographics());
    for (int index = 0; index < view.issued().getVisitsCount(); index++) {
      writeVisit(view.issued().getVisits(index));
    }

    if (mask.getLength() > 0) {
      payload.putBytes(Wire.Package.WATERMARK_MASK_FIELD_NUMBER, mask);
    }
    payload.putVarint(
        Wire.Package.STALENESS_INDEX_FIELD_NUMBER, indexer.applyAsInt(advice.staleness()));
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
      writeRecommendation(recommendation, indexer.applyAsInt(recommendation.staleness()));
    }
    if (view.chart() != null) {
      writeChartFlags(view.chart(), indexer);
    }
    return payload.toSpan();
  }

  private void writeChartFlags(ChartView chart, ToIntFunction<Staleness> indexer) {
    int start = payload.beginField(Wire.Package.CHART_FIELD_NUMBER);
    int indexesStart = payload.beginField(Wire.ChartFlags.STALENESS_INDEXES_FIELD_NUMBER);
    for (Staleness staleness : chart.stalenesses().values()) {
      payload.appendVarint(indexer.applyAsInt(staleness));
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

  private void writeRecommendation(RecommendationView view, int stalenessIndex) {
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
    payload.putVarint(Wire.Recommendation.STALENESS_INDEX_FIELD_NUMBER, stalenessIndex);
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
    return stalenessIndexes.computeIfAbsent(
        staleness,
        _ ->
            indexesByMessage.computeIfAbsent(
                WireMessages.encodeStaleness(staleness).build(), this::addStaleness));
  }

  private int addStaleness(Wire.Staleness message) {
    stalenesses.putBytes(
        Wire.Manifest.STALENESSES_FIELD_NUMBER, ByteSpan.of(message.toByteArray()));
    return indexesByMessage.size();
  }

  private ByteSpan addWatermarks(Freshness freshness) {
    var mask = new BitSet();
    for (Source source : freshness.sources()) {
      if (listsWatermark.test(source)) {
        mask.set(watermarkIndexes.computeIfAbsent(source.getSourceId(), _ -> addWatermark(source)));
      }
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
