package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The verified packages that a device holds, one per member, and the keys that verify them. */
final class PackageStore {
  /** A package in the form that is stored and the form that is shown. */
  record Verified(SignedPackage signed, MemberPackage payload) {}

  private final Map<String, Verified> packagesByMember = new LinkedHashMap<>();
  private final KeySet keys;
  private final Instant keysFetchedAt;

  /** Loads the stored packages that still verify. */
  PackageStore(String deviceId, TabletState state) {
    keys = state.keys();
    keysFetchedAt = state.keysFetchedAt();
    for (SignedPackage signed : state.packages()) {
      try {
        addPackage(signed, PackageVerifier.verifyOrigin(signed, keys, deviceId));
      } catch (InvalidPackageException _) {
        // An altered package is not shown; the next sync replaces it.
      }
    }
  }

  /** Holds every package of {@code reply}, or throws {@link InvalidPackageException}. */
  PackageStore(String deviceId, SyncReply reply, KeySet keys, Instant keysFetchedAt) {
    this.keys = keys;
    this.keysFetchedAt = keysFetchedAt;
    for (SignedPackage signed : reply.packages()) {
      addPackage(signed, PackageVerifier.verifyPackage(signed, keys, deviceId, reply.systemTime()));
    }
  }

  KeySet getKeys() {
    return keys;
  }

  Instant getKeysFetchedAt() {
    return keysFetchedAt;
  }

  List<Verified> getPackages() {
    return List.copyOf(packagesByMember.values());
  }

  Optional<MemberPackage> findPackage(String memberId) {
    return Optional.ofNullable(packagesByMember.get(memberId)).map(Verified::payload);
  }

  List<SyncRequest.Held> getHeld() {
    return packagesByMember.values().stream()
        .map(held -> new SyncRequest.Held(held.payload().memberId(), held.payload().packageId()))
        .toList();
  }

  void removeRecalled(List<SyncReply.Recall> recalls) {
    for (SyncReply.Recall recall : recalls) {
      packagesByMember
          .values()
          .removeIf(held ->
              held.payload().packageId().equals(recall.packageId())
                  && held.payload().memberId().equals(recall.memberId()));
    }
  }

  private void addPackage(SignedPackage signed, MemberPackage payload) {
    packagesByMember.put(payload.memberId(), new Verified(signed, payload));
  }
}
