package com.cireda.ledger.service.access;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Refusals;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import org.jspecify.annotations.Nullable;

/** The one-time codes of sign-in links (journal/sign-in-links.md). */
public final class SignInService {
  static final String PROVIDER_OPERATION = "signInWithProvider";

  private final Cluster cluster;

  public SignInService(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns a code for the current token of a user or device. */
  public SignInCode issueCode(
      Principal admin, Credential.Kind kind, String id, @Nullable String requestId) {
    var transactions = new Transactions(cluster, requestId);
    Position position =
        transactions.commitPlan(
            admin,
            snapshot -> {
              String actor = getPrincipal(snapshot, kind, id).formatActor();
              return Transactions.addAudit(
                  new Proposal(), snapshot, admin, "issueSignInCode", "", actor);
            });
    return new SignInCode(
        getPrincipal(transactions.awaitSnapshot(position), kind, id), position.systemTime());
  }

  /**
   * Marks {@code code} as used, and returns the system time of that. A later call succeeds only
   * with the same {@code attemptKey}, so that a browser can recover a lost reply.
   */
  public long redeemCode(SignInCode code, String attemptKey) {
    return new Transactions(cluster, code.formatRequestId(attemptKey))
        .commitPlan(code.principal(), snapshot -> planRedemption(snapshot, code))
        .systemTime();
  }

  /** Audits that the identity provider has authenticated {@code subject} as {@code principal}. */
  public long recordProviderSignIn(Principal principal, String subject) {
    return new Transactions(cluster, null)
        .commitPlan(
            principal,
            snapshot ->
                Transactions.addAudit(
                    new Proposal(), snapshot, principal, PROVIDER_OPERATION, "", subject))
        .systemTime();
  }

  /** The entry stores the refusal that every later redemption gets. */
  private static Proposal planRedemption(Snapshot snapshot, SignInCode code) {
    Refusals.checkNotRefused(snapshot.catalog(), code.formatId());
    // A restore may have lost the redemption of an earlier code.
    if (snapshot.asOf() > code.getExpiryTime()
        || snapshot.catalog().getLostIntervals().findLastRestoreTime(snapshot.asOf())
            > code.issuedAt()) {
      throw new LedgerException(Code.UNAUTHENTICATED, "the sign-in code has expired");
    }
    var refusal = new LedgerException(Code.UNAUTHENTICATED, "the sign-in code was already used");
    var proposal = new Proposal().requireBefore(code.getExpiryTime() + 1);
    proposal.editCatalog().setRefusal(Refusals.encodeRefusal(code.formatId(), refusal));
    proposal.claimExclusive(ClaimKeys.hashResolution(code.formatId()));
    return Transactions.addAudit(proposal, snapshot, code.principal(), "redeemSignInCode", "", "");
  }

  private static Principal getPrincipal(Snapshot snapshot, Credential.Kind kind, String id) {
    Credential credential = snapshot.catalog().getCredentials().get(kind, id, snapshot.asOf());
    if (credential == null
        || credential.getRevoked()
        || Principal.hasExpired(credential, snapshot.asOf())) {
      throw new LedgerException(
          Code.NOT_FOUND,
          new Principal(kind, id, 1).formatActor()
              + " is not registered, or its token is revoked or has expired");
    }
    return Principal.of(credential);
  }
}
