package com.cireda.ledger.service.access;

import static com.cireda.ledger.service.access.ProviderGrants.ID_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.ProviderAccount;
import com.cireda.ledger.service.access.ProviderAccounts.Person;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who owns a user name, and who is revoked, at one snapshot. An ACCOUNT credential has the owner of
 * a name. A SUBJECT credential has a person's revocation, and every name that they have owned.
 */
record AccountRules(Snapshot snapshot) {
  /** After this time, a name's next holder at the provider may be someone else. */
  private static final long SAME_PERSON_RELEASE_MICROS = TimeUnit.DAYS.toMicros(7);

  @Nullable Credential findAccount(String username) {
    return findCredential(Credential.Kind.ACCOUNT, username);
  }

  Credential getAccount(String username) {
    Credential account = findAccount(username);
    if (account == null) {
      throw new LedgerException(Code.NOT_FOUND, "nobody has signed in as '" + username + "'");
    }
    return account;
  }

  /** Omits the issuer, which release 0.4.0 did not record, and whose change ends no revocation. */
  Credential getSubject(String subject) {
    String id = Hashing.sha256().hashString(subject, UTF_8).toString();
    return Objects.requireNonNullElseGet(
        findCredential(Credential.Kind.SUBJECT, id),
        () -> Credential.newBuilder().setKind(Credential.Kind.SUBJECT).setId(id).build());
  }

  Credential getOwner(String username) {
    return getSubject(getAccount(username).getAccount().getSubject());
  }

  List<Credential> listAccounts(String subject) {
    return getSubject(subject).getUsernamesList().stream()
        .flatMap(username -> Stream.ofNullable(findAccount(username)))
        .filter(account -> account.getAccount().getSubject().equals(subject))
        .toList();
  }

  /**
   * Returns the credentials that give {@code person} their user name, in the order in which they
   * must be stored. Throws if the name is another person's.
   */
  List<Credential> resolveBinding(Person person) {
    Credential stored = findAccount(person.username());
    Credential.Builder target =
        stored == null
            ? Credential.newBuilder().setKind(Credential.Kind.ACCOUNT).setId(person.username())
            : stored.toBuilder();
    ProviderAccount previous = target.getAccount();
    Credential.Builder subject = getSubject(person.subject()).toBuilder();
    var accounts = new ArrayList<Credential.Builder>();
    if (person.owns(previous)) {
      if (subject.getRevoked()) {
        // A refused sign-in must not end the name's release.
        return List.of();
      }
    } else if (previous.getRelease() == ProviderAccount.Release.TO_SUCCESSOR) {
      target.getAccountBuilder().setSuccessorDigest(person.computeDigest());
    } else if (stored != null) {
      Credential owner = getSubject(previous.getSubject());
      if (previous.getRelease() != ProviderAccount.Release.TO_SAME_PERSON
          || snapshot.asOf() >= previous.getReleasedAt() + SAME_PERSON_RELEASE_MICROS
          || owner.getRevoked()
          || subject.getRevoked()) {
        throw new LedgerException(
            Code.UNAUTHENTICATED,
            "user name '%s' belongs to another account of the identity provider, until an administrator releases it"
                .formatted(person.username()));
      }
      subject.setIsConsoleRevoked(subject.getIsConsoleRevoked() || owner.getIsConsoleRevoked());
      listAccounts(previous.getSubject()).stream()
          .filter(account -> !account.getId().equals(person.username()))
          .forEach(account -> accounts.add(account.toBuilder()));
    }
    target.getAccountBuilder().clearRelease().clearReleasedAt();
    accounts.add(target);
    for (Credential.Builder account : accounts) {
      account.getAccountBuilder().setIssuer(person.issuer()).setSubject(person.subject());
      if (!subject.getUsernamesList().contains(account.getId())) {
        subject.addUsernames(account.getId());
      }
    }
    return Stream.concat(Stream.of(subject), accounts.stream())
        .map(Credential.Builder::build)
        .toList();
  }

  /** Throws if a revocation or an expiry applies to {@code person}, under any of their names. */
  void checkAdmitted(Person person, Credential.Kind kind) {
    Credential subject = getSubject(person.subject());
    if (subject.getRevoked() || (kind == Credential.Kind.USER && subject.getIsConsoleRevoked())) {
      throw new LedgerException(
          Code.UNAUTHENTICATED,
          "account '%s' is revoked; an administrator must release its user name with isSamePerson"
              .formatted(person.username()));
    }
    if (kind == Credential.Kind.USER) {
      for (Credential account : listAccounts(person.subject())) {
        AccessService.checkProviderUser(snapshot, ID_PREFIX + account.getId());
      }
    }
  }

  /** Whether an administrator has revoked the console user of a name, or given it an expiry. */
  boolean isConsoleRestricted(String username) {
    Credential user = findCredential(Credential.Kind.USER, ID_PREFIX + username);
    return user != null && !user.getSignedOut() && (user.getRevoked() || user.getExpiresAt() != 0);
  }

  boolean isStored(Credential credential) {
    return credential.equals(findCredential(credential.getKind(), credential.getId()));
  }

  private @Nullable Credential findCredential(Credential.Kind kind, String id) {
    return snapshot.catalog().getCredentials().get(kind, id, snapshot.asOf());
  }
}
