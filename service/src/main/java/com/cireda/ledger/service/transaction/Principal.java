package com.cireda.ledger.service.transaction;

import static com.cireda.ledger.service.transaction.Principal.ROOT;

import com.cireda.ledger.engine.catalog.Credentials;
import com.cireda.ledger.model.Credential;
import org.jspecify.annotations.Nullable;

/** The bearer of a token whose signature the gateway has verified. */
public record Principal(Credential.Kind kind, String id, int generation) {
  /** The bearer of the admin token in the node's configuration. Logged generations start at 1. */
  public static final Principal ROOT = new Principal(Credential.Kind.USER, "admin", 0);

  public static final Credential ROOT_CREDENTIAL =
      Credential.newBuilder().setId(ROOT.id).setRole(Credential.Role.ADMIN).build();

  /** Ends each message about the hold of a restore. */
  public static final String HOLD_REMEDY =
      "repeat the revocations that it lost, then call POST /v1/admin/restore/confirmation with adminToken";

  public static Principal of(Credential credential) {
    return new Principal(credential.getKind(), credential.getId(), credential.getGeneration());
  }

  /** Returns the name that audit records use. */
  public String formatActor() {
    return switch (kind) {
      case USER, UNRECOGNIZED -> equals(ROOT) ? "root" : "user:" + id;
      case DEVICE -> "device:" + id;
      case SOURCE -> "source:" + id;
      case ACCOUNT, SUBJECT -> "account:" + id;
      case RESTORE -> id;
    };
  }

  /** Returns the credential as of {@code asOf}, unless it is unknown, revoked or replaced. */
  public Credential requireCredential(Credentials credentials, long asOf) {
    if (equals(ROOT)) {
      return ROOT_CREDENTIAL;
    }
    Credential credential = credentials.get(kind, id, asOf);
    // The lost interval may have issued or extended a token that the restored catalog would refuse.
    if (!isEndedBy(credential)) {
      checkTokensNotHeld(credentials, asOf);
    }
    if (credential == null || !matchesCredential(credential)) {
      throw new LedgerException(
          LedgerException.Code.UNAUTHENTICATED, "the token is revoked or unknown");
    }
    if (hasExpired(credential, asOf)) {
      throw new LedgerException(LedgerException.Code.UNAUTHENTICATED, "the token has expired");
    }
    return credential;
  }

  /** Whether {@code credential} has revoked or replaced this token, which no later entry undoes. */
  public boolean isEndedBy(@Nullable Credential credential) {
    return credential != null
        && generation <= credential.getGeneration()
        && !matchesCredential(credential);
  }

  public static void checkTokensNotHeld(Credentials credentials, long asOf) {
    if (credentials.getHold(asOf) == Credential.Hold.TOKENS) {
      throw createHoldException();
    }
  }

  /** Its status is 503, so that a tablet keeps its token, packages and actions. */
  public static LedgerException createHoldException() {
    return new LedgerException(
        LedgerException.Code.RESTORE_UNCONFIRMED,
        "the cluster was restored, and an administrator must " + HOLD_REMEDY);
  }

  /** As {@link #requireCredential}, but returns null for a token that has ended. */
  public @Nullable Credential findValidCredential(Snapshot snapshot) {
    Credential credential = snapshot.catalog().getCredentials().get(kind, id, snapshot.asOf());
    return credential != null
            && matchesCredential(credential)
            && !hasExpired(credential, snapshot.asOf())
        ? credential
        : null;
  }

  public static LedgerException createReassignedException() {
    return new LedgerException(
        LedgerException.Code.UNAUTHENTICATED,
        "the device was reassigned, and needs the token of that registration");
  }

  public static boolean hasExpired(Credential credential, long asOf) {
    return credential.getExpiresAt() != 0 && credential.getExpiresAt() <= asOf;
  }

  /** Whether this token is the valid one of {@code credential}, which has its kind and id. */
  public boolean matchesCredential(Credential credential) {
    return !credential.getRevoked() && credential.getGeneration() == generation;
  }
}
