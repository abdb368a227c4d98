package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;

/** A steward's decisions about probable matches. */
public final class MatchService {
  private final Transactions transactions;

  public MatchService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Records that an unlinked patient is not the member, and returns the system time. */
  public long distinguishPatient(
      Principal user, String memberId, Identifier identifier, String reason) {
    String detail = IdentityPlan.describeIdentifier(identifier) + ": " + reason;
    return transactions
        .commitPlan(
            user,
            snapshot -> {
              checkPair(snapshot, snapshot.getMember(memberId), identifier);
              var proposal = new Proposal();
              proposal.claimShared(ClaimKeys.hashMember(memberId));
              proposal.claimShared(ClaimKeys.hashIdentifier(identifier));
              proposal
                  .editCatalog()
                  .getDistinctPatientBuilder()
                  .setMemberId(memberId)
                  .setIdentifier(identifier);
              return Transactions.addAudit(
                  proposal, snapshot, user, "distinguishPatient", memberId, detail);
            })
        .systemTime();
  }

  /** A decision about a mistyped id would hide a later match. */
  private static void checkPair(Snapshot snapshot, Member member, Identifier identifier) {
    var matches = snapshot.catalog().getProbableMatches();
    if (!matches.isDistinct(member.getMemberId(), identifier, snapshot.asOf())
        && matches.listMatches(member, snapshot.asOf()).stream()
            .noneMatch(match -> match.identifier().equals(identifier))) {
      throw new LedgerException(
          Code.NOT_FOUND,
          "%s is not an unlinked probable match of member '%s'"
              .formatted(IdentityPlan.describeIdentifier(identifier), member.getMemberId()));
    }
  }
}
