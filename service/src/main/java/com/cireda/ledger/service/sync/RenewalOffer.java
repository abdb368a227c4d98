package com.cireda.ledger.service.sync;

import java.util.Map;

/**
 * The held packages that a sync may renew instead of issuing them again.
 *
 * @param isIncremental whether the reply's packages need the digests for their {@link ContentTag}
 * @param discardedTime the time of a sync that this one repeats without releasing its reply, or
 *     zero
 */
public record RenewalOffer(
    boolean isIncremental, Map<String, TaggedPackage> packagesByMember, long discardedTime) {
  public static final RenewalOffer NONE = new RenewalOffer(false, Map.of(), 0);

  /** A held package with the {@link ContentTag} that it was issued with. */
  public record TaggedPackage(String packageId, long contentTag) {}

  public RenewalOffer(Map<String, TaggedPackage> packagesByMember, long discardedTime) {
    this(true, packagesByMember, discardedTime);
  }
}
