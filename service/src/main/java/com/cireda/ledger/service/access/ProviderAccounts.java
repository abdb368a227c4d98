package com.cireda.ledger.service.access;

import static com.cireda.ledger.service.access.ProviderGrants.ID_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.ProviderAccount;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Binds each user name of the identity provider to the person who first signed in with it, because
 * a provider can give a name to someone else. It commits what {@link AccountRules} decides.
 */
public final class ProviderAccounts {
  /** A person, whom {@code issuer} and {@code subject} identify, with their current user name. */
  public record Person(String issuer, String subject, String username) {
    String computeDigest() {
      return Hashing.sha256().hashString(issuer + '\n' + subject, UTF_8).toString();
    }

    boolean owns(ProviderAccount account) {
      return account.getSubject().equals(subject)
          && (account.getIssuer().isEmpty() || account.getIssuer().equals(issuer));
    }
  }

  private final Cluster cluster;
  private final Transactions transactions;

  public ProviderAccounts(Cluster cluster) {
    this.cluster = cluster;
    transactions = new Transactions(cluster, null);
  }

  /**
   * Binds the user name unless it is bound. Throws if it is another person's, or if a revocation
   * applies to {@code person}. A revoked person's new name is bound too, so that an administrator
   * can admit them by it.
   *
   * @param kind of the token that the person asks for
   */
  public void bindAccount(Person person, Credential.Kind kind) {
    AccountRules latest = bindEarlierAccount(person.username());
    Snapshot snapshot = latest.snapshot();
    if (snapshot.catalog().getCredentials().getHold(snapshot.asOf()) != Credential.Hold.NOT_HELD) {
      throw Principal.createHoldException();
    }
    storeCredentials(latest, rules -> rules.resolveBinding(person)).checkAdmitted(person, kind);
  }

  /** Binds each name with which someone has signed in only under release 0.4.0. */
  public void bindEarlierAccounts() {
    AccountRules latest = readLatest();
    ListMultimap<String, Credential> credentialsByName =
        NameCredentials.groupByName(latest.snapshot(), name -> latest.findAccount(name) == null);
    for (String username : credentialsByName.keySet()) {
      List<Credential> credentials = credentialsByName.get(username);
      if (credentials.stream().anyMatch(credential -> credential.getId().startsWith(ID_PREFIX))) {
        var _ = bindEarlierAccount(latest, username, credentials);
      }
    }
  }

  /** Ends the tokens of the name's owner, and refuses their sign-ins, under all of their names. */
  public long revokeAccount(Principal admin, String username, @Nullable String requestId) {
    return changeAccount(
        admin,
        username,
        requestId,
        "revoke",
        rules -> rules.getOwner(username).toBuilder().setRevoked(true).build(),
        revoked -> {
          Credential account = revoked.getAccount(username);
          Credential.Builder unreleased = account.toBuilder();
          unreleased.getAccountBuilder().clearRelease().clearReleasedAt();
          endRevokedTokens(revoked, account.getAccount().getSubject());
          var _ =
              storeCredentials(
                  revoked,
                  rules -> rules.isStored(account) ? List.of(unreleased.build()) : List.of());
        });
  }

  /**
   * Gives the name to whoever next signs in with it. Its owner's revocation stays.
   *
   * @param isSamePerson whether the owner is to be admitted again or, if they are not revoked,
   *     their issuer or subject changes, so that their tokens and storage key stay valid
   */
  public long releaseAccount(
      Principal admin, String username, boolean isSamePerson, @Nullable String requestId) {
    return changeAccount(
        admin,
        username,
        requestId,
        "release",
        rules -> {
          Credential owner = rules.getOwner(username);
          if (isSamePerson && (owner.getRevoked() || owner.getIsConsoleRevoked())) {
            return owner.toBuilder().clearRevoked().clearIsConsoleRevoked().build();
          }
          Credential.Builder account = rules.getAccount(username).toBuilder();
          account
              .getAccountBuilder()
              .setReleasedAt(rules.snapshot().asOf())
              .setRelease(
                  isSamePerson
                      ? ProviderAccount.Release.TO_SAME_PERSON
                      : ProviderAccount.Release.TO_SUCCESSOR);
          return account.build();
        },
        released -> {
          if (!isSamePerson) {
            endOwnership(released, username);
          }
        });
  }

  /** The console user passes to the successor, so its restriction moves to the former owner. */
  private void endOwnership(AccountRules released, String username) {
    endTokens(released.snapshot(), List.of(username), "its user name was released");
    if (released.isConsoleRestricted(username)) {
      String subject = released.getAccount(username).getAccount().getSubject();
      var _ =
          storeCredentials(
              released,
              rules ->
                  List.of(rules.getSubject(subject).toBuilder().setIsConsoleRevoked(true).build()));
    }
  }

  /** A resend runs {@code completion} again, on the state that the request's entry left. */
  private long changeAccount(
      Principal admin,
      String username,
      @Nullable String requestId,
      String operation,
      Function<AccountRules, Credential> change,
      Consumer<AccountRules> completion) {
    var _ = bindEarlierAccount(username);
    var position =
        new Transactions(cluster, requestId)
            .commitPlan(
                admin,
                snapshot ->
                    Transactions.addAudit(
                        planPut(snapshot, change.apply(new AccountRules(snapshot)))
                            .markChanged(Registers.EPOCH),
                        snapshot,
                        admin,
                        operation,
                        "",
                        new Principal(Credential.Kind.ACCOUNT, username, 0).formatActor()));
    try {
      completion.accept(new AccountRules(transactions.awaitSnapshot(position)));
    } catch (LedgerException e) {
      throw new LedgerException(
          Code.OUTCOME_UNKNOWN, "tokens of '" + username + "' may remain: " + e.getMessage());
    }
    return position.systemTime();
  }

  /** Returns a state that has every acknowledged change. */
  private AccountRules bindEarlierAccount(String username) {
    AccountRules latest = readLatest();
    return latest.findAccount(username) != null
        ? latest
        : bindEarlierAccount(
            latest,
            username,
            NameCredentials.groupByName(latest.snapshot(), username::equals).get(username));
  }

  /** Release 0.4.0 stored no account, but its audit record of a sign-in has the subject. */
  private AccountRules bindEarlierAccount(
      AccountRules unbound, String username, List<Credential> credentials) {
    String subject =
        NameCredentials.findLastSubject(unbound.snapshot(), username, credentials).orElse(null);
    if (subject == null) {
      return unbound;
    }
    AccountRules bound =
        storeCredentials(
            unbound,
            rules ->
                rules.findAccount(username) == null
                    ? rules.resolveBinding(new Person("", subject, username))
                    : List.of());
    endRevokedTokens(bound, subject);
    return bound;
  }

  /**
   * Stores what {@code resolver} returns, in order, since an entry changes one credential. Returns
   * a state that has all of it.
   */
  private AccountRules storeCredentials(
      AccountRules start, Function<AccountRules, List<Credential>> resolver) {
    Function<AccountRules, Optional<Credential>> findNext =
        rules -> resolver.apply(rules).stream().filter(next -> !rules.isStored(next)).findFirst();
    AccountRules rules = start;
    while (findNext.apply(rules).isPresent()) {
      var position =
          transactions.commitPlan(
              Principal.ROOT,
              snapshot ->
                  findNext
                      .apply(new AccountRules(snapshot))
                      .map(next -> planPut(snapshot, next))
                      .orElseGet(Proposal::new)
                      .markPreliminary());
      rules = new AccountRules(transactions.awaitSnapshot(position));
    }
    return rules;
  }

  private void endRevokedTokens(AccountRules rules, String subject) {
    if (rules.getSubject(subject).getRevoked()) {
      endTokens(
          rules.snapshot(),
          rules.listAccounts(subject).stream().map(Credential::getId).toList(),
          "its account was revoked");
    }
  }

  /** Ends the tokens that {@code usernames} had at {@code snapshot}. */
  private void endTokens(Snapshot snapshot, List<String> usernames, String cause) {
    for (Credential held : NameCredentials.groupByName(snapshot, usernames::contains).values()) {
      if (held.getKind() == Credential.Kind.USER || usernames.contains(held.getClinicianId())) {
        var _ =
            transactions.commitExclusive(
                Principal.ROOT,
                Registers.formatCredential(held.getKind(), held.getId()),
                latest ->
                    AccessService.planExpiry(
                        latest, new Proposal().markPreliminary(), Principal.of(held), cause));
      }
    }
  }

  private AccountRules readLatest() {
    return new AccountRules(transactions.beginRead(Principal.ROOT, OptionalLong.empty()));
  }

  private static Proposal planPut(Snapshot snapshot, Credential credential) {
    String register = Registers.formatCredential(credential.getKind(), credential.getId());
    var proposal =
        new Proposal().requireUnchanged(register, snapshot.index()).markChanged(register);
    proposal.editCatalog().setCredential(credential);
    return proposal;
  }
}
