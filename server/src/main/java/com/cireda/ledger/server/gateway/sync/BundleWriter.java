package com.cireda.ledger.server.gateway.sync;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.view.Advice;
import com.cireda.ledger.core.view.PackageView;
import com.cireda.ledger.core.view.RecommendationView;
import com.cireda.ledger.core.view.Staleness;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Encodes, digests and signs the packages of one reply. */
final class BundleWriter {
  private final CompactVersions versions;
  private final Map<VersionId, byte[]> foundVersions = HashMap.newHashMap(96);
  private final Map<Long, Integer> heldIndexes;
  private final MessageDigest partDigest = CompactFormat.createDigest();
  private final MessageDigest packageDigest = CompactFormat.createDigest();
  private final Wire.Manifest.Builder manifest = Wire.Manifest.newBuilder();

  // The members of a sync share these objects.
  private final IdentityHashMap<Staleness, Integer> stalenessIndexes = new IdentityHashMap<>();
  private final IdentityHashMap<Freshness, ByteString> watermarkMasks = new IdentityHashMap<>();

  private final Map<String, Integer> watermarkIndexes = HashMap.newHashMap(48);

  BundleWriter(CompactVersions versions, List<Long> heldDigests) {
    this.versions = versions;
    heldIndexes = HashMap.newHashMap(heldDigests.size());
    for (int index = 0; index < heldDigests.size(); index++) {
      heldIndexes.put(heldDigests.get(index), index);
    }
  }

  boolean needsContent(VersionId id) {
    return foundVersions.computeIfAbsent(id, versions::findEntry) == null;
  }

  Wire.PackageBundle.Builder encodeBundle(List<PackageView> packages, SigningKey key) {
    PackageView first = packages.getFirst();
    manifest
        .setDeviceId(first.deviceId())
        .setSystemTime(first.getSystemTime())
        .setExpiresAt(first.getExpiresAt());
    WireMessages.setIfNotEmpty(first.clinicianId(), manifest::setClinicianId);
    Wire.PackageBundle.Builder bundle = Wire.PackageBundle.newBuilder();
    for (PackageView view : packages) {
      bundle.addEntries(encodeEntry(view));
    }
    ByteString manifestBytes = manifest.build().toByteString();
    return bundle
        .setManifest(manifestBytes)
        .setKeyId(key.getKeyId())
        .setSignature(unsafeWrap(key.signManifest(manifestBytes)));
  }

  private Wire.PackageBundle.Entry.Builder encodeEntry(PackageView view) {
    byte[] payload = encodePackage(view).toByteArray();
    var entry = Wire.PackageBundle.Entry.newBuilder().setPayload(unsafeWrap(payload));
    packageDigest.update(partDigest.digest(payload));
    for (RecommendationView recommendation : view.advice().recommendations()) {
      byte[] version = foundVersions.get(recommendation.id());
      if (version == null) {
        version = versions.addEntry(recommendation.version());
      }
      packageDigest.update(version, 0, CompactFormat.DIGEST_BYTES);
      entry.addVersions(encodeContent(version));
    }
    manifest.addPackageDigests(unsafeWrap(packageDigest.digest()));
    return entry;
  }

  private Wire.Content.Builder encodeContent(byte[] version) {
    Integer heldIndex = heldIndexes.get(CompactFormat.truncateDigest(version));
    return heldIndex == null
        ? Wire.Content.newBuilder().setPlain(unsafeWrap(versions.expandEntry(version)))
        : Wire.Content.newBuilder().setHeldIndex(heldIndex);
  }

  private Wire.Package encodePackage(PackageView view) {
    Advice advice = view.advice();
    Wire.Package.Builder wire =
        Wire.Package.newBuilder()
            .setPackageId(view.issued().getPackageId())
            .setMemberId(advice.member().getMemberId())
            .setIdentityVersion(advice.member().getIdentityVersion())
            .setMember(WireMessages.encodeDemographics(advice.member().getDemographics()))
            .setWatermarkMask(
                watermarkMasks.computeIfAbsent(advice.freshness(), this::addWatermarks))
            .setStalenessIndex(
                stalenessIndexes.computeIfAbsent(advice.staleness(), this::addStaleness));
    for (Visit visit : view.issued().getVisitsList()) {
      wire.addVisits(
          Wire.Visit.newBuilder().setVisitId(visit.getVisitId()).setStart(visit.getStart()));
    }
    advice.reassessAt().ifPresent(time -> wire.setReassessAt(Times.clampTime(time)));
    for (Advice.CannotAssess item : advice.cannotAssess()) {
      wire.addCannotAssess(WireMessages.encodeCannotAssess(item));
    }
    for (RecommendationView recommendation : advice.recommendations()) {
      wire.addRecommendations(encodeRecommendation(recommendation));
    }
    return wire.build();
  }

  private Wire.Recommendation.Builder encodeRecommendation(RecommendationView view) {
    Wire.Recommendation.Builder wire =
        Wire.Recommendation.newBuilder()
            .setRuleId(view.id().ruleId())
            .setVersion(view.id().version())
            .setDisposition(
                switch (view.disposition()) {
                  case OPEN -> Wire.Recommendation.Disposition.OPEN;
                  case ACCEPTED -> Wire.Recommendation.Disposition.ACCEPTED;
                  case DISMISSED -> Wire.Recommendation.Disposition.DISMISSED;
                  case DEFERRED -> Wire.Recommendation.Disposition.DEFERRED;
                })
            .setStalenessIndex(
                stalenessIndexes.computeIfAbsent(view.staleness(), this::addStaleness));
    if (view.state().hasDecision()) {
      wire.setDecision(WireMessages.encodeDecision(view.state().getDecision()));
    }
    if (view.state().hasPreviousDecision()) {
      wire.setPreviousDecision(WireMessages.encodeDecision(view.state().getPreviousDecision()));
    }
    return wire;
  }

  private int addStaleness(Staleness staleness) {
    return manifest.addStalenesses(WireMessages.encodeStaleness(staleness)).getStalenessesCount()
        - 1;
  }

  private ByteString addWatermarks(Freshness freshness) {
    var mask = new BitSet();
    for (Source source : freshness.sources()) {
      mask.set(watermarkIndexes.computeIfAbsent(source.getSourceId(), _ -> addWatermark(source)));
    }
    return unsafeWrap(mask.toByteArray());
  }

  private int addWatermark(Source source) {
    var watermark = Wire.Manifest.Watermark.newBuilder().setSourceId(source.getSourceId());
    if (source.hasWatermark()) {
      watermark.setTime(source.getWatermark());
    }
    return manifest.addCurrentWatermarks(watermark).getCurrentWatermarksCount() - 1;
  }
}
