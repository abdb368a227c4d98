package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The packages and versions that one device has received, which later replies may omit.
 * Thread-safe.
 */
public final class KnownContent {
  /** An expanded entry, with the digest of its chart if it has one. */
  private record KnownPackage(
      Wire.PackageBundle.Entry entry, Wire.Package payload, @Nullable Long chartDigest) {}

  private final Map<Long, ByteString> contentByDigest = new HashMap<>();
  private final Map<String, KnownPackage> packagesById = new HashMap<>();
  private List<Long> lastVersionDigests = List.of();

  /**
   * Returns the compact {@code reply} with all content in plain form. Content that was never
   * received is empty, so that its package fails its digest.
   */
  public synchronized byte[] expandReply(byte[] request, byte[] reply) {
    if (IncrementalReplies.isIncremental(reply)) {
      return expandIncremental(request, IncrementalReplies.parseMessage(reply)).toByteArray();
    }
    Wire.SyncReply.Builder builder = CompactCodec.parseReply(reply).toBuilder();
    List<Long> held = parseRequest(request).getHeldDigestsList();
    Wire.PackageBundle.Builder bundle = builder.getBundleBuilder();
    bundle
        .getEntriesBuilderList()
        .forEach(entry ->
            entry.getVersionsBuilderList().forEach(version -> resolveContent(version, held)));
    lastVersionDigests =
        bundle.getEntriesList().stream()
            .flatMap(entry -> entry.getVersionsList().stream())
            .map(this::addContent)
            .toList();
    return builder.build().toByteArray();
  }

  /** Lists the digests of the last reply's versions that {@code filter} accepts. */
  public synchronized List<Long> listLastDigests(Predicate<Long> filter) {
    return lastVersionDigests.stream().filter(filter).toList();
  }

  /** Returns a copy with only the packages of {@code packageIds} and the last reply's versions. */
  public synchronized KnownContent selectPackages(List<String> packageIds) {
    var selected = new KnownContent();
    selected.lastVersionDigests = lastVersionDigests;
    List<Long> digests = new ArrayList<>(lastVersionDigests);
    for (String packageId : packageIds) {
      KnownPackage known = packagesById.get(packageId);
      if (known != null) {
        selected.packagesById.put(packageId, known);
        Optional.ofNullable(known.chartDigest).ifPresent(digests::add);
      }
    }
    digests.forEach(digest ->
        selected.contentByDigest.put(digest, Objects.requireNonNull(contentByDigest.get(digest))));
    return selected;
  }

  /**
   * As {@link #expandReply}. It also adds the renewed packages, as they were issued, to the
   * renewal's entries.
   */
  public synchronized Wire.IncrementalReply expandIncremental(
      byte[] requestBytes, Wire.IncrementalReply received) {
    Wire.SyncRequest request = parseRequest(requestBytes);
    Wire.IncrementalReply.Builder reply = received.toBuilder();
    List<Wire.PackageBundle.Entry> renewed = received.getHead().getRenewal().getEntriesList();
    renewed.forEach(entry -> addPackage(entry, parsePayload(entry)));
    if (renewed.isEmpty()) {
      for (int index : received.getHead().getRenewedIndexesList()) {
        String packageId = request.getHeld(index).getPackageId();
        KnownPackage known =
            Objects.requireNonNull(
                packagesById.get(packageId),
                () -> "the history lacks renewed package " + packageId);
        reply.getHeadBuilder().getRenewalBuilder().addEntries(known.entry);
      }
    }
    Map<String, KnownPackage> heldByMember = new HashMap<>();
    for (Wire.HeldPackage held : request.getHeldList()) {
      heldByMember.compute(held.getMemberId(), (_, _) -> packagesById.get(held.getPackageId()));
    }
    for (Wire.PackageBundle.Builder part : reply.getPackagesBuilderList()) {
      Wire.PackageBundle.Entry.Builder entry = part.getEntriesBuilder(0);
      Wire.Package payload = parsePayload(entry);
      for (int index = 0; index < payload.getRecommendationsCount(); index++) {
        if (entry.getVersions(index).getUnchanged()) {
          entry.setVersions(
              index,
              findVersion(
                  heldByMember.get(payload.getMemberId()), payload.getRecommendations(index)));
        }
      }
      entry
          .getVersionsBuilderList()
          .forEach(version -> resolveContent(version, request.getHeldDigestsList()));
      addPackage(entry.build(), payload);
    }
    return reply.build();
  }

  /**
   * Returns the fields of an incremental request that list {@code held}, and offer those of them
   * that {@code isOffered} accepts by id. A package that came as JSON cannot be offered.
   */
  public synchronized Wire.SyncRequest.Builder createOffer(
      Collection<PackageSummary> held, Predicate<String> isOffered) {
    Wire.SyncRequest.Builder request = Wire.SyncRequest.newBuilder();
    Set<Long> chartDigests = new LinkedHashSet<>();
    for (PackageSummary summary : held) {
      var item =
          Wire.HeldPackage.newBuilder()
              .setMemberId(summary.memberId())
              .setPackageId(summary.packageId());
      KnownPackage known = packagesById.get(summary.packageId());
      if (known != null && isOffered.test(summary.packageId())) {
        item.setContentTag(known.payload.getContentTag());
        Optional.ofNullable(known.chartDigest).ifPresent(chartDigests::add);
      }
      request.addHeld(item);
    }
    return request.addAllHeldDigests(chartDigests);
  }

  private void addPackage(Wire.PackageBundle.Entry entry, Wire.Package payload) {
    packagesById.put(
        payload.getPackageId(),
        new KnownPackage(
            entry,
            payload,
            payload.hasChart() ? addContent(entry.getVersionsList().getLast()) : null));
  }

  private static Wire.Content findVersion(@Nullable KnownPackage held, Wire.Recommendation item) {
    for (int index = 0; held != null && index < held.payload.getRecommendationsCount(); index++) {
      Wire.Recommendation other = held.payload.getRecommendations(index);
      if (other.getRuleId().equals(item.getRuleId()) && other.getVersion() == item.getVersion()) {
        return held.entry.getVersions(index);
      }
    }
    return Wire.Content.getDefaultInstance();
  }

  private static Wire.SyncRequest parseRequest(byte[] request) {
    return CompactCodec.parseMessage(
        Wire.SyncRequest.parser(), UnsafeByteOperations.unsafeWrap(request));
  }

  private static Wire.Package parsePayload(Wire.PackageBundle.EntryOrBuilder entry) {
    return CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload());
  }

  private void resolveContent(Wire.Content.Builder content, List<Long> held) {
    if (content.hasHeldIndex()) {
      content.setPlain(
          contentByDigest.getOrDefault(held.get(content.getHeldIndex()), ByteString.EMPTY));
    }
  }

  private long addContent(Wire.Content content) {
    long digest =
        CompactFormat.truncateDigest(
            CompactFormat.createDigest().digest(content.getPlain().toByteArray()));
    contentByDigest.putIfAbsent(digest, content.getPlain());
    return digest;
  }
}
