package com.cireda.ledger.service.sync;

import java.util.Map;

/**
 * The held packages that a sync may renew instead of issuing them again.
 *
 * @param discardedTime the time of a sync that this one repeats without releasing its reply, or
 *     zero
 */
public record RenewalOffer(Map<String, String> packageIdsByMember, long discardedTime) {
  public static final RenewalOffer NONE = new RenewalOffer(Map.of(), 0);
}
