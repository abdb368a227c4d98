package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Stored;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The verified packages that a device holds, one per member, their last renewal, and the keys that
 * verify them.
 */
final class PackageStore {
  private final String deviceId;
  private final Map<String, VerifiedPackage> packagesByMember = new LinkedHashMap<>();
  private final Map<String, MemberPackage> renewedById = new HashMap<>();
  private final KeySet keys;

  /** Without bundles. */
  private Stored.Download download;

  private PackageStore(String deviceId, KeySet keys, Stored.Download download) {
    this.deviceId = deviceId;
    this.keys = keys;
    this.download = download;
  }

  /** Loads the stored packages that still verify. The next sync replaces the others. */
  static PackageStore loadStored(String deviceId, TabletState state) {
    Stored.Download stored = parseDownload(state.bundle());
    var store = new PackageStore(deviceId, state.keys(), stored.toBuilder().clearBundles().build());
    for (SignedPackage signed : state.packages()) {
      ignoreIfInvalid(() ->
          store.putPackage(
              new VerifiedPackage(
                  PackageVerifier.verifyOrigin(signed, state.keys(), deviceId),
                  Wire.PackageBundle.getDefaultInstance(),
                  signed)));
    }
    for (Wire.PackageBundle bundle : stored.getBundlesList()) {
      ignoreIfInvalid(() -> {
        Wire.Manifest manifest = PackageVerifier.verifyManifest(bundle, state.keys(), deviceId);
        bundle
            .getEntriesList()
            .forEach(entry ->
                ignoreIfInvalid(
                    () -> store.putPackage(VerifiedPackage.verifyEntry(bundle, manifest, entry))));
      });
    }
    ignoreIfInvalid(store::applyRenewal);
    return store;
  }

  /**
   * Returns the store after the head of a reply with packages. A package that it does not renew is
   * outdated, until the reply replaces it or ends.
   *
   * @throws InvalidPackageException if the renewal is invalid
   */
  PackageStore beginDownload(Wire.IncrementalReply.Head head, List<Wire.HeldPackage> renewed) {
    boolean hasKeys = head.getKeysCount() > 0;
    var store =
        new PackageStore(
            deviceId,
            hasKeys
                ? new KeySet(
                    head.getKeysList().stream()
                        .map(key -> new KeySet.Key(key.getKid(), key.getX()))
                        .toList())
                : keys,
            Stored.Download.newBuilder()
                .setRenewal(head.getRenewal())
                .addAllRenewed(renewed)
                .setSystemTime(head.getReply().getSystemTime())
                .setCompleteTime(CompactCodec.toMicros(getCompleteDownloadTime()))
                .setKeySetTag(hasKeys ? head.getKeySetTag() : getKeySetTag())
                .build());
    packagesByMember.values().stream()
        .filter(held -> store.keys.findKey(held.bundle().getKeyId()).isPresent())
        .forEach(store::putPackage);
    store.applyRenewal();
    return store;
  }

  /** Verifies a manifest of the last reply. */
  Wire.Manifest verifyManifest(Wire.PackageBundle signed) {
    Wire.Manifest manifest = PackageVerifier.verifyManifest(signed, keys, deviceId);
    if (manifest.getSystemTime() != download.getSystemTime()) {
      throw new InvalidPackageException("the manifest is that of another reply");
    }
    return manifest;
  }

  void putPackage(VerifiedPackage verified) {
    packagesByMember.put(verified.issued().memberId(), verified);
  }

  void markComplete() {
    download = download.toBuilder().clearCompleteTime().build();
  }

  KeySet getKeys() {
    return keys;
  }

  long getKeySetTag() {
    return download.getKeySetTag();
  }

  /** Returns the system time of the last reply with packages. */
  Instant getDownloadTime() {
    return CompactJson.toInstant(download.getSystemTime());
  }

  /** Returns the system time of the last reply whose packages have all arrived. */
  Instant getCompleteDownloadTime() {
    return download.hasCompleteTime()
        ? CompactJson.toInstant(download.getCompleteTime())
        : getDownloadTime();
  }

  boolean isOutdated(MemberPackage payload) {
    return download.getSystemTime() != 0 && payload.systemTime().isBefore(getDownloadTime());
  }

  /** Returns the packages by soonest visit. */
  List<MemberPackage> getPackages() {
    return packagesByMember.values().stream()
        .map(this::getPayload)
        .sorted(
            Comparator.comparing(payload ->
                payload.visits().isEmpty() ? Instant.MAX : payload.visits().getFirst().start()))
        .toList();
  }

  Optional<MemberPackage> findPackage(String memberId) {
    return Optional.ofNullable(packagesByMember.get(memberId)).map(this::getPayload);
  }

  HeldPackages createOffer() {
    return new HeldPackages(
        packagesByMember.values().stream()
            .flatMap(held -> held.bundle().getEntriesList().stream())
            .toList());
  }

  /** Returns {@link TabletState#bundle}. */
  String encodeDownload() {
    var bundlesBySignature = new LinkedHashMap<ByteString, Wire.PackageBundle.Builder>();
    for (VerifiedPackage held : packagesByMember.values()) {
      bundlesBySignature
          .computeIfAbsent(
              held.bundle().getSignature(), _ -> held.bundle().toBuilder().clearEntries())
          .addAllEntries(held.bundle().getEntriesList());
    }
    Stored.Download.Builder stored = download.toBuilder();
    bundlesBySignature.values().forEach(stored::addBundles);
    return Base64.getEncoder().encodeToString(stored.build().toByteArray());
  }

  List<SignedPackage> getJwsPackages() {
    return packagesByMember.values().stream()
        .flatMap(held -> Stream.ofNullable(held.jws()))
        .toList();
  }

  List<SyncRequest.Held> getHeld() {
    return getPackages().stream().map(PackageStore::toHeld).toList();
  }

  /** Returns the packages that it removed. */
  List<SyncRequest.Held> removePackages(Predicate<MemberPackage> filter) {
    List<SyncRequest.Held> removed =
        getPackages().stream().filter(filter).map(PackageStore::toHeld).toList();
    removed.forEach(held -> packagesByMember.remove(held.memberId()));
    return removed;
  }

  private static SyncRequest.Held toHeld(MemberPackage payload) {
    return new SyncRequest.Held(payload.memberId(), payload.packageId());
  }

  private MemberPackage getPayload(VerifiedPackage held) {
    return renewedById.getOrDefault(held.issued().packageId(), held.issued());
  }

  private void applyRenewal() {
    if (download.getRenewedCount() == 0) {
      return;
    }
    Wire.Manifest manifest = verifyManifest(download.getRenewal());
    if (!manifest
        .getRenewedDigest()
        .equals(CompactFormat.digestRenewed(download.getRenewedList()))) {
      throw new InvalidPackageException("the renewal is for other packages");
    }
    for (int index = 0; index < download.getRenewedCount(); index++) {
      VerifiedPackage held = packagesByMember.get(download.getRenewed(index).getMemberId());
      if (held != null && held.matches(download.getRenewed(index))) {
        renewedById.put(
            held.issued().packageId(), held.applyRenewal(manifest, manifest.getRenewals(index)));
      }
    }
  }

  private static Stored.Download parseDownload(String base64) {
    try {
      byte[] bytes = Base64.getDecoder().decode(base64);
      Stored.Download stored = Stored.Download.parseFrom(bytes);
      return stored.getUnknownFields().hasField(Wire.PackageBundle.MANIFEST_FIELD_NUMBER)
          ? Stored.Download.newBuilder().addBundles(Wire.PackageBundle.parseFrom(bytes)).build()
          : stored;
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      return Stored.Download.getDefaultInstance();
    }
  }

  private static void ignoreIfInvalid(Runnable verification) {
    try {
      verification.run();
    } catch (InvalidPackageException _) {
      // What does not verify is not shown.
    }
  }
}
