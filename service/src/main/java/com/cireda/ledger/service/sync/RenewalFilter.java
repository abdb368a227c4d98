package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.base.Suppliers;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects, before a sync is logged, the offered packages that neither the catalog nor the time has
 * changed. The entry issues the others again, so it need not be repeated.
 */
final class RenewalFilter {
  /** A package that its partition may renew in an entry before {@code deadline}. */
  record Candidate(String packageId, long deadline) {}

  private final Snapshot snapshot;
  private final Map<String, RenewalOffer.TaggedPackage> offered;
  private final Supplier<PackageInputs> inputs;
  private final Supplier<Long> nextStaleTime;

  RenewalFilter(Snapshot snapshot, RenewalOffer offer, String clinicianId, boolean includesCharts) {
    this.snapshot = snapshot;
    offered =
        snapshot.getEnvironment().isEnabled(EngineFeature.RENEWAL_WITHOUT_CHART)
            ? offer.packagesByMember()
            : Map.of();
    inputs = Suppliers.memoize(() -> new PackageInputs(snapshot, clinicianId, includesCharts));
    nextStaleTime = Suppliers.memoize(() -> inputs.get().findNextStaleTime());
  }

  @Nullable Candidate findCandidate(String memberId) {
    RenewalOffer.TaggedPackage held = offered.get(memberId);
    if (held == null) {
      return null;
    }
    long deadline =
        ContentTag.decodeDeadline(held.contentTag(), PackageIds.parseSystemTime(held.packageId()));
    Member profile = deadline > snapshot.asOf() ? inputs.get().findProfile(memberId) : null;
    return profile != null
            && ContentTag.hasDigest(held.contentTag(), inputs.get().computeDigest(profile))
        ? new Candidate(held.packageId(), Math.min(deadline, nextStaleTime.get()))
        : null;
  }
}
