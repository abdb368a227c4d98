package com.cireda.ledger.service.findings;

import com.cireda.ledger.engine.event.FlatAction;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.HeldPackage;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the other members that a sync's findings may belong to. The partition of the cited member
 * can flag only that member's chart.
 */
public final class FindingReferrals {
  private FindingReferrals() {}

  /**
   * Returns by member the findings of {@code actions} that cite another member, whose facts have
   * reached it since their package. Voids {@code proposal} if one of those identities changes.
   */
  public static ListMultimap<String, Action> planReferrals(
      Snapshot snapshot, List<FlatAction> actions, Proposal proposal) {
    ListMultimap<String, Action> referrals = ImmutableListMultimap.of();
    Map<HeldPackage, Set<String>> holdersByPackage = new HashMap<>();
    for (FlatAction action : actions) {
      if (action.original().hasObservation() && action.original().getInvalidCause().isEmpty()) {
        Set<String> holderIds =
            holdersByPackage.computeIfAbsent(
                new HeldPackage(action.memberId(), action.packageId()),
                cited -> claimHolders(snapshot, cited, proposal));
        for (String holderId : Sets.difference(holderIds, Set.of(action.memberId()))) {
          referrals = referrals.isEmpty() ? LinkedListMultimap.create() : referrals;
          referrals.put(holderId, action.toMessage());
        }
      }
    }
    return referrals;
  }

  /** Removes the findings that are rejected without a review. Reads partitions. */
  public static void removeUnissued(
      Snapshot snapshot, String deviceId, ListMultimap<String, Action> referrals) {
    var isIssuedByPackage = new HashMap<HeldPackage, Boolean>();
    referrals
        .values()
        .removeIf(action ->
            !isIssuedByPackage.computeIfAbsent(
                new HeldPackage(action.getMemberId(), action.getPackageId()),
                cited -> mayBeIssued(snapshot, deviceId, cited)));
  }

  private static Set<String> claimHolders(Snapshot snapshot, HeldPackage cited, Proposal proposal) {
    long issuedAt = PackageIds.parseSystemTime(cited.packageId());
    Set<String> holderIds =
        FactHolders.listSurvivors(snapshot, cited.memberId(), issuedAt, snapshot.asOf());
    proposal.claimShared(ClaimKeys.hashMember(cited.memberId()));
    holderIds.forEach(holderId -> proposal.claimShared(ClaimKeys.hashMember(holderId)));
    return holderIds;
  }

  private static boolean mayBeIssued(Snapshot snapshot, String deviceId, HeldPackage cited) {
    long issuedAt = PackageIds.parseSystemTime(cited.packageId());
    if (snapshot.isLost(issuedAt)) {
      return true;
    }
    MemberEvent event =
        issuedAt <= 0 || issuedAt > snapshot.asOf()
            ? null
            : FlatEvent.parseFirst(
                snapshot.readRows(snapshot.planEventRead(cited.memberId(), issuedAt)));
    return event != null && PackageIds.isIssued(event, cited.packageId(), deviceId);
  }
}
