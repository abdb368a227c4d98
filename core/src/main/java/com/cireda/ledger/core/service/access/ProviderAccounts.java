package com.cireda.ledger.core.service.access;

import static com.cireda.ledger.core.service.access.ProviderGrants.ID_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.model.AuditRecord;
import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.model.ProviderAccount;
import com.cireda.ledger.core.partition.ListIndex;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.OrderedRows;
import com.cireda.ledger.core.service.PageRequest;
import com.cireda.ledger.core.service.Pager;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.TimeRange;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.Page;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds each user name of the identity provider to the person who first signed in with it, because
 * a provider can give a name to someone else.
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
   * applies to {@code person} under this or an earlier name.
   *
   * @param kind of the token that the person asks for
   */
  public void bindAccount(Person person, Credential.Kind kind) {
    Snapshot latest = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    checkEarlierNames(latest, person, kind);
    for (Function<Snapshot, Credential> resolver :
        List.<Function<Snapshot, Credential>>of(
            snapshot -> resolveAccount(snapshot, person),
            snapshot -> resolveNames(snapshot, person))) {
      Credential next = resolver.apply(latest);
      if (!next.equals(findCredential(latest, next.getKind(), next.getId()))) {
        var _ =
            transactions.commitExclusive(
                Principal.ROOT,
                Registers.formatCredential(next.getKind(), next.getId()),
                snapshot -> planPut(resolver.apply(snapshot)));
      }
    }
  }

  /** Ends the tokens of the name's owner, and refuses their sign-ins until it is released. */
  public long revokeAccount(Principal admin, String username, @Nullable String requestId) {
    Position position =
        changeAccount(
            admin,
            username,
            requestId,
            "revoke",
            account -> {
              account.getAccountBuilder().clearRelease();
              return account.setRevoked(true);
            });
    endTokens(username, position, "its account was revoked");
    return position.systemTime();
  }

  /**
   * Gives the name to whoever next signs in with it.
   *
   * @param isSamePerson whether only the owner's issuer or subject changes, so that their tokens
   *     and storage key stay valid
   */
  public long releaseAccount(
      Principal admin, String username, boolean isSamePerson, @Nullable String requestId) {
    Position position =
        changeAccount(
            admin,
            username,
            requestId,
            "release",
            account -> {
              account
                  .getAccountBuilder()
                  .setRelease(
                      isSamePerson
                          ? ProviderAccount.Release.TO_SAME_PERSON
                          : ProviderAccount.Release.TO_SUCCESSOR);
              return account.setRevoked(false);
            });
    if (!isSamePerson) {
      endTokens(username, position, "its user name was released");
    }
    return position.systemTime();
  }

  private static Credential resolveAccount(Snapshot snapshot, Person person) {
    Credential.Builder credential =
        findAccount(snapshot, person.username())
            .orElseGet(() -> createAccount(person.username(), person.subject()));
    ProviderAccount.Builder account = credential.getAccountBuilder();
    if (!person.owns(account.build())) {
      if (account.getRelease() == ProviderAccount.Release.NOT_RELEASED) {
        throw new LedgerException(
            Code.UNAUTHENTICATED,
            "user name '%s' belongs to another account of the identity provider, until an administrator releases it"
                .formatted(person.username()));
      }
      if (account.getRelease() == ProviderAccount.Release.TO_SUCCESSOR) {
        account.setSuccessorDigest(person.computeDigest());
      }
    } else if (credential.getRevoked()) {
      throw createRevokedException(person.username());
    }
    account.setIssuer(person.issuer()).setSubject(person.subject()).clearRelease();
    return credential.build();
  }

  private static Credential resolveNames(Snapshot snapshot, Person person) {
    return Credential.newBuilder()
        .setKind(Credential.Kind.SUBJECT)
        .setId(person.computeDigest())
        .addAllUsernames(
            Stream.concat(listNames(snapshot, person).stream(), Stream.of(person.username()))
                .distinct()
                .toList())
        .build();
  }

  private static List<String> listNames(Snapshot snapshot, Person person) {
    Credential subject = findCredential(snapshot, Credential.Kind.SUBJECT, person.computeDigest());
    return subject == null ? List.of() : subject.getUsernamesList();
  }

  /** A rename at the provider must not undo a revocation or an expiry. */
  private static void checkEarlierNames(Snapshot snapshot, Person person, Credential.Kind kind) {
    for (String username : listNames(snapshot, person)) {
      Credential account = findCredential(snapshot, Credential.Kind.ACCOUNT, username);
      if (account == null || !person.owns(account.getAccount())) {
        continue;
      }
      if (account.getRevoked()) {
        throw createRevokedException(username);
      }
      if (kind == Credential.Kind.USER) {
        AccessService.checkProviderUser(snapshot, ID_PREFIX + username);
      }
    }
  }

  private static LedgerException createRevokedException(String username) {
    return new LedgerException(
        Code.UNAUTHENTICATED,
        "account '" + username + "' is revoked; an administrator must release its user name");
  }

  private Position changeAccount(
      Principal admin,
      String username,
      @Nullable String requestId,
      String operation,
      UnaryOperator<Credential.Builder> change) {
    return new Transactions(cluster, requestId)
        .commitExclusive(
            admin,
            Registers.formatCredential(Credential.Kind.ACCOUNT, username),
            snapshot -> {
              Credential account =
                  findAccount(snapshot, username)
                      .map(change)
                      .orElseThrow(() ->
                          new LedgerException(
                              Code.NOT_FOUND, "nobody has signed in as '" + username + "'"))
                      .build();
              String detail = Principal.of(account).formatActor();
              return Transactions.addAudit(
                  planPut(account), snapshot, admin, operation, "", detail);
            });
  }

  /** Ends the tokens that {@code username} had at {@code position}. A resend continues with it. */
  private void endTokens(String username, Position position, String cause) {
    try {
      Snapshot snapshot = transactions.awaitSnapshot(position);
      for (Credential held : listCredentials(snapshot, username)) {
        if (held.getKind() == Credential.Kind.USER || held.getClinicianId().equals(username)) {
          var _ =
              transactions.commitExclusive(
                  Principal.ROOT,
                  Registers.formatCredential(held.getKind(), held.getId()),
                  latest ->
                      AccessService.planExpiry(latest, new Proposal(), Principal.of(held), cause));
        }
      }
    } catch (LedgerException e) {
      throw new LedgerException(
          Code.OUTCOME_UNKNOWN, "tokens of '" + username + "' may remain: " + e.getMessage());
    }
  }

  /** Lists the console user of {@code username}, and each device that it has ever had. */
  private static List<Credential> listCredentials(Snapshot snapshot, String username) {
    return snapshot
        .catalog()
        .getCredentials()
        .listCredentials(
            "",
            credential ->
                credential.getKind() == Credential.Kind.DEVICE
                    ? snapshot.getAssignments(credential.getId()).hasHad(username)
                    : credential.getKind() == Credential.Kind.USER
                        && credential.getId().equals(ID_PREFIX + username),
            "",
            snapshot.asOf(),
            Integer.MAX_VALUE);
  }

  /** Release 0.4.0 stored no account, but its audit record of a sign-in has the subject. */
  private static Optional<Credential.Builder> findAccount(Snapshot snapshot, String username) {
    Credential stored = findCredential(snapshot, Credential.Kind.ACCOUNT, username);
    if (stored != null) {
      return Optional.of(stored.toBuilder());
    }
    return listCredentials(snapshot, username).stream()
        .flatMap(credential -> findLastSignIn(snapshot, credential, username).stream())
        .max(Comparator.comparingLong(AuditRecord::getSystemTime))
        .map(signIn -> createAccount(username, signIn.getDetail()));
  }

  private static Optional<AuditRecord> findLastSignIn(
      Snapshot snapshot, Credential credential, String username) {
    String actor = Principal.of(credential).formatActor();
    Predicate<AuditRecord> isSignIn =
        audit ->
            audit.getActor().equals(actor)
                && audit.getOperation().equals(SignInService.PROVIDER_OPERATION)
                && (credential.getKind() == Credential.Kind.USER
                    || snapshot
                        .getAssignments(credential.getId())
                        .getClinicianId(audit.getSystemTime())
                        .equals(username));
    for (String cursor = ""; cursor != null; ) {
      Page<AuditRecord> page =
          OrderedRows.ofAudit(
                  Pager.ofTimeOrderedTable(snapshot, Table.AUDIT),
                  ListIndex.AUDIT_BY_ACTOR,
                  List.of(actor))
              .readPage(
                  new PageRequest(OptionalLong.empty(), cursor, 1),
                  new TimeRange(0, Long.MAX_VALUE, /* isNewestFirst= */ true),
                  rows ->
                      Messages.parseAll(AuditRecord.parser(), rows).stream()
                          .map(audit -> Stream.of(audit).filter(isSignIn).toList())
                          .toList());
      if (!page.items().isEmpty()) {
        return Optional.of(page.items().getFirst());
      }
      cursor = page.nextCursor();
    }
    return Optional.empty();
  }

  private static Credential.Builder createAccount(String username, String subject) {
    return Credential.newBuilder()
        .setKind(Credential.Kind.ACCOUNT)
        .setId(username)
        .setAccount(ProviderAccount.newBuilder().setSubject(subject));
  }

  private static @Nullable Credential findCredential(
      Snapshot snapshot, Credential.Kind kind, String id) {
    return snapshot.catalog().getCredentials().get(kind, id, snapshot.asOf());
  }

  private static Proposal planPut(Credential credential) {
    var proposal = new Proposal();
    proposal.editCatalog().setCredential(credential);
    return proposal;
  }
}
