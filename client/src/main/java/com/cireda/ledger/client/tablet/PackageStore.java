package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.client.compact.DecodedReply;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The verified packages that a device holds, one per member, and the keys that verify them. */
final class PackageStore {
  private final Map<String, MemberPackage> payloadsByMember = new LinkedHashMap<>();
  private final Map<String, Wire.PackageBundle.Entry> entriesByMember = new LinkedHashMap<>();

  /** What release 0.1.0 stored, until the next download. */
  private final Map<String, SignedPackage> jwsByMember = new LinkedHashMap<>();

  private final Wire.PackageBundle header;
  private final KeySet keys;
  private final Instant keysFetchedAt;

  private PackageStore(Wire.PackageBundle bundle, KeySet keys, Instant keysFetchedAt) {
    header = bundle.toBuilder().clearEntries().build();
    this.keys = keys;
    this.keysFetchedAt = keysFetchedAt;
  }

  /** Loads the stored packages that still verify. The next sync replaces the others. */
  static PackageStore loadStored(String deviceId, TabletState state) {
    var store =
        new PackageStore(
            Wire.PackageBundle.getDefaultInstance(), state.keys(), state.keysFetchedAt());
    for (SignedPackage signed : state.packages()) {
      try {
        MemberPackage payload = PackageVerifier.verifyOrigin(signed, state.keys(), deviceId);
        store.payloadsByMember.put(payload.memberId(), payload);
        store.jwsByMember.put(payload.memberId(), signed);
      } catch (InvalidPackageException _) {
        // Not shown.
      }
    }
    try {
      var bundle = Wire.PackageBundle.parseFrom(Base64.getDecoder().decode(state.bundle()));
      return bundle.getEntriesCount() == 0
          ? store
          : new PackageStore(bundle, state.keys(), state.keysFetchedAt())
              .addListed(bundle, deviceId);
    } catch (InvalidProtocolBufferException
        | IllegalArgumentException
        | InvalidPackageException _) {
      return store;
    }
  }

  /**
   * Returns a store of every package of {@code reply}, or throws {@link InvalidPackageException}.
   */
  static PackageStore verifyDownload(
      String deviceId, DecodedReply reply, KeySet newKeys, Instant fetchedAt) {
    Wire.PackageBundle bundle = reply.bundle();
    var store = new PackageStore(bundle, newKeys, fetchedAt);
    if (bundle.getEntriesCount() > 0
        && store.addListed(bundle, deviceId).entriesByMember.size() < bundle.getEntriesCount()) {
      throw new InvalidPackageException("the signature does not match a package");
    }
    store
        .getPackages()
        .forEach(payload -> PackageVerifier.checkExpiry(payload, reply.body().systemTime()));
    return store;
  }

  KeySet getKeys() {
    return keys;
  }

  Instant getKeysFetchedAt() {
    return keysFetchedAt;
  }

  List<MemberPackage> getPackages() {
    return List.copyOf(payloadsByMember.values());
  }

  Optional<MemberPackage> findPackage(String memberId) {
    return Optional.ofNullable(payloadsByMember.get(memberId));
  }

  Wire.PackageBundle getBundle() {
    return header.toBuilder().addAllEntries(entriesByMember.values()).build();
  }

  List<SignedPackage> getJwsPackages() {
    return List.copyOf(jwsByMember.values());
  }

  List<SyncRequest.Held> getHeld() {
    return getPackages().stream()
        .map(held -> new SyncRequest.Held(held.memberId(), held.packageId()))
        .toList();
  }

  void removeAll() {
    payloadsByMember.clear();
    entriesByMember.clear();
    jwsByMember.clear();
  }

  void removeRecalled(List<SyncReply.Recall> recalls) {
    for (SyncReply.Recall recall : recalls) {
      payloadsByMember.computeIfPresent(
          recall.memberId(),
          (_, held) -> held.packageId().equals(recall.packageId()) ? null : held);
    }
    entriesByMember.keySet().retainAll(payloadsByMember.keySet());
    jwsByMember.keySet().retainAll(payloadsByMember.keySet());
  }

  private PackageStore addListed(Wire.PackageBundle bundle, String deviceId) {
    Wire.Manifest manifest = PackageVerifier.verifyManifest(bundle, keys, deviceId);
    for (Wire.PackageBundle.Entry entry : bundle.getEntriesList()) {
      if (PackageVerifier.isListed(entry, manifest)) {
        MemberPackage payload =
            Json.MAPPER.convertValue(
                CompactJson.convertPackage(manifest, entry), MemberPackage.class);
        payloadsByMember.put(payload.memberId(), payload);
        entriesByMember.put(payload.memberId(), entry);
      }
    }
    return this;
  }
}
