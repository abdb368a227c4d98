package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.SplitLease;
import com.cireda.ledger.model.SplitLease.PackageHolders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The leases of the splits that are being planned again. They only let a split commit sooner, so a
 * restart may drop them. Thread-safe.
 */
public final class SplitLeases {
  private record Lease(SplitLease content, long expiresAt) {}

  private final Map<String, Lease> leasesByChangeId = new ConcurrentHashMap<>();

  /** Returns the members of the leases that have not expired at {@code systemTime}. */
  public List<String> listMemberIds(long systemTime) {
    return leasesByChangeId.isEmpty()
        ? List.of()
        : leasesByChangeId.values().stream()
            .filter(lease -> lease.expiresAt() > systemTime)
            .flatMap(lease -> lease.content().getMemberIdsList().stream())
            .toList();
  }

  /**
   * Returns the members of which a lease says that {@code deviceId} was issued a package of the
   * identity version that passes {@code isCurrent}.
   */
  public List<String> listHeldMemberIds(String deviceId, Predicate<PackageHolders> isCurrent) {
    return leasesByChangeId.values().stream()
        .flatMap(lease -> lease.content().getPackageHoldersList().stream())
        .filter(holders -> holders.getDeviceIdsList().contains(deviceId) && isCurrent.test(holders))
        .map(PackageHolders::getMemberId)
        .toList();
  }

  void applyChange(CatalogChange change, long systemTime) {
    if (change.hasSplitLease()) {
      SplitLease lease = change.getSplitLease();
      leasesByChangeId.values().removeIf(earlier -> earlier.expiresAt() <= systemTime);
      leasesByChangeId.put(
          lease.getChangeId(), new Lease(lease, systemTime + lease.getDurationMicros()));
    }
    if (change.hasIdentityChange()) {
      leasesByChangeId.remove(change.getIdentityChange().getChangeId());
    }
  }
}
