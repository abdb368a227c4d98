package com.cireda.ledger.service.transaction;

import com.cireda.ledger.model.Identifier;

/**
 * The keys through which concurrent entries that touch the same item void each other. They are
 * hashes, so a collision costs only a retry. All nodes of a cluster must compute the same ones.
 */
public final class ClaimKeys {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private ClaimKeys() {}

  /** Exclusive for a change to the member, and shared for a visit that depends on its merges. */
  public static long hashMember(String memberId) {
    return addText('m', memberId);
  }

  /** Exclusive for first linking the identifier, and for changing what its source says about it. */
  public static long hashIdentifier(Identifier identifier) {
    return addText(addText('i', identifier.getSourceId()), identifier.getPatientId());
  }

  /** Shared by the changes of who has the number, and exclusive for a link that rests on it. */
  public static long hashStrongId(String strongId) {
    return addText('n', strongId);
  }

  /** Shared by batches that append to an unlinked holder, and exclusive for linking it. */
  public static long hashUnlinkedChart(String holder) {
    return addText('u', holder);
  }

  /** See {@link SplitGuard}. */
  static long hashFacts(String holder) {
    return addText('f', holder);
  }

  /** See {@link SplitGuard}. */
  static long hashActions(String memberId) {
    return addText('d', memberId);
  }

  public static long hashRecord(String sourceId, String recordId) {
    return addText(addText('r', sourceId), recordId);
  }

  public static long hashVisit(String visitId) {
    return addText('v', visitId);
  }

  /** See {@code VisitLimit}. */
  public static long hashVisitSlot(String memberId, int slot) {
    return mixBits(addText('s', memberId) + slot);
  }

  /** Claimed by the resolution of a review item or a quarantine item. */
  public static long hashResolution(String itemId) {
    return addText('z', itemId);
  }

  public static long hashRecentAccesses(String clinicianId) {
    return addText('a', clinicianId);
  }

  public static long hashChange(String changeId) {
    return addText('c', changeId);
  }

  static long hashRequest(String requestId) {
    return addText('q', requestId);
  }

  private static long addText(long seed, String text) {
    long hash = mixBits(seed);
    for (int index = 0; index < text.length(); index++) {
      hash = mixBits(hash ^ text.charAt(index));
    }
    return mixBits(hash);
  }

  private static long mixBits(long value) {
    long product = value * MULTIPLIER;
    return product ^ (product >>> 29);
  }
}
