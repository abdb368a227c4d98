package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** The versions that one device has received, which later replies may omit. Thread-safe. */
public final class KnownContent {
  private final Map<Long, ByteString> contentByDigest = new HashMap<>();
  private final Map<String, Wire.PackageBundle.Entry> entriesByPackageId = new HashMap<>();
  private List<Long> lastVersionDigests = List.of();

  /**
   * Returns the compact {@code reply} with all content in plain form. Content that was never
   * received is empty, so that its package fails its digest.
   */
  public synchronized byte[] expandReply(byte[] request, byte[] reply) {
    if (IncrementalReplies.isIncremental(reply)) {
      return expandIncremental(
          CompactCodec.parseMessage(Wire.SyncRequest.parser(), ByteString.copyFrom(request)),
          IncrementalReplies.parseMessage(reply).toBuilder());
    }
    Wire.SyncReply.Builder builder = CompactCodec.parseReply(reply).toBuilder();
    List<Long> held =
        CompactCodec.parseMessage(Wire.SyncRequest.parser(), ByteString.copyFrom(request))
            .getHeldDigestsList();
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

  /** Also adds the renewed packages, as they were issued, to the renewal's entries. */
  private byte[] expandIncremental(Wire.SyncRequest request, Wire.IncrementalReply.Builder reply) {
    if (reply.getHead().getRenewal().getEntriesCount() == 0) {
      for (int index : reply.getHead().getRenewedIndexesList()) {
        String packageId = request.getHeld(index).getPackageId();
        reply
            .getHeadBuilder()
            .getRenewalBuilder()
            .addEntries(
                Objects.requireNonNull(
                    entriesByPackageId.get(packageId),
                    () -> "the history lacks renewed package " + packageId));
      }
    }
    var heldVersions = new HashMap<List<Object>, Wire.Content>();
    for (Wire.HeldPackage held :
        reply.getPackagesCount() == 0 ? List.<Wire.HeldPackage>of() : request.getHeldList()) {
      Wire.PackageBundle.Entry entry =
          entriesByPackageId.getOrDefault(
              held.getPackageId(), Wire.PackageBundle.Entry.getDefaultInstance());
      List<List<Object>> versionIds = listVersionIds(parsePayload(entry));
      for (int index = 0; index < versionIds.size(); index++) {
        heldVersions.put(versionIds.get(index), entry.getVersions(index));
      }
    }
    for (Wire.PackageBundle.Builder part : reply.getPackagesBuilderList()) {
      Wire.PackageBundle.Entry.Builder entry = part.getEntriesBuilder(0);
      Wire.Package payload = parsePayload(entry);
      List<List<Object>> versionIds = listVersionIds(payload);
      for (int index = 0; index < versionIds.size(); index++) {
        if (entry.getVersions(index).getUnchanged()) {
          entry.setVersions(
              index,
              heldVersions.getOrDefault(versionIds.get(index), Wire.Content.getDefaultInstance()));
        }
      }
      entry
          .getVersionsBuilderList()
          .forEach(version -> resolveContent(version, request.getHeldDigestsList()));
      if (payload.hasChart()) {
        addContent(entry.getVersions(entry.getVersionsCount() - 1));
      }
      entriesByPackageId.put(payload.getPackageId(), entry.build());
    }
    return reply.build().toByteArray();
  }

  /**
   * Returns the received packages that have {@code packageIds}, for an incremental request. A
   * package that came as JSON cannot be offered.
   */
  public synchronized HeldPackages createOffer(List<String> packageIds) {
    return new HeldPackages(
        packageIds.stream().map(entriesByPackageId::get).filter(Objects::nonNull).toList());
  }

  private static Wire.Package parsePayload(Wire.PackageBundle.EntryOrBuilder entry) {
    return CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload());
  }

  private static List<List<Object>> listVersionIds(Wire.Package payload) {
    return payload.getRecommendationsList().stream()
        .map(item -> List.<Object>of(payload.getMemberId(), item.getRuleId(), item.getVersion()))
        .toList();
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
