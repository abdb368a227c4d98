package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.access.ProviderAccounts;
import com.cireda.ledger.service.access.ProviderAccounts.Person;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation applies to a person, under each name that they had or get. */
class AccountRevocationTest {
  private static final List<String> SUBJECTS = List.of("s1", "s2", "s3");
  private static final List<String> USERNAMES = List.of("n1", "n2", "n3", "n4");

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final AccessService access = scenario.ledger.getAccess();
  private final ProviderAccounts accounts = scenario.ledger.getAccounts();
  private final Transactions transactions =
      new Transactions(scenario.cluster.connectGateway(_ -> {}), null);

  // The model.
  private final Map<String, String> ownersByName = new HashMap<>();
  private final Map<String, Boolean> isSamePersonByReleasedName = new HashMap<>();
  private final Set<String> revokedSubjects = new HashSet<>();
  private final Map<Principal, String> namesByValidToken = new HashMap<>();
  private final List<Principal> tokens = new ArrayList<>();
  private final List<String> history = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void signInsAndTokensFollowTheModel(int seed) {
    var random = new Random(seed);
    for (String username : USERNAMES.subList(0, random.nextInt(4))) {
      String subject = SUBJECTS.get(random.nextInt(2));
      history.add(subject + " signed in as " + username + " under 0.4.0");
      ownersByName.put(username, subject);
      issueToken(subject, username, random.nextBoolean());
    }
    accounts.bindEarlierAccounts();
    for (int step = 0; step < 40; step++) {
      String username = USERNAMES.get(random.nextInt(USERNAMES.size()));
      int choice = ownersByName.containsKey(username) ? random.nextInt(10) : 0;
      switch (choice) {
        case 5 -> revokeAccount(username);
        case 6 -> releaseAccount(username, /* isSamePerson= */ false);
        case 7, 8 -> releaseAccount(username, /* isSamePerson= */ true);
        case 9 -> {
          history.add("8 days pass");
          scenario.advanceClock(8);
          isSamePersonByReleasedName.values().removeIf(isSamePerson -> isSamePerson);
        }
        default -> signIn(SUBJECTS.get(random.nextInt(3)), username, random.nextBoolean());
      }
      Snapshot latest = readLatest();
      assertThat(tokens)
          .filteredOn(token -> token.findValidCredential(latest) != null)
          .as("the valid tokens after %s", history)
          .hasSameElementsAs(namesByValidToken.keySet());
    }
  }

  @Test
  void aReleaseToASuccessorKeepsTheFormerOwnerRevoked() {
    bindAccount("former", "nurse");
    accounts.revokeAccount(ROOT, "nurse", null);

    accounts.releaseAccount(ROOT, "nurse", /* isSamePerson= */ false, null);

    assertThatThrownBy(() -> bindAccount("former", "nurse")).hasMessageContaining("is revoked");
    bindAccount("successor", "nurse");
    assertThatThrownBy(() -> bindAccount("former", "renamed")).hasMessageContaining("is revoked");
    accounts.releaseAccount(ROOT, "renamed", /* isSamePerson= */ true, null);
    bindAccount("former", "renamed");
  }

  @Test
  void aReleaseToASuccessorKeepsTheFormerOwnerOutOfTheConsole() {
    bindAccount("former", "nurse");
    issueToken("former", "nurse", /* isTablet= */ false);
    access.revokeCredential(ROOT, Credential.Kind.USER, "sso:nurse");

    accounts.releaseAccount(ROOT, "nurse", /* isSamePerson= */ false, null);
    access.putUser(ROOT, "sso:nurse", Credential.Role.ADMIN);
    accounts.bindAccount(new Person("issuer", "successor", "nurse"), Credential.Kind.USER);

    var former = new Person("issuer", "former", "renamed");
    accounts.bindAccount(former, Credential.Kind.DEVICE);
    assertThatThrownBy(() -> accounts.bindAccount(former, Credential.Kind.USER))
        .hasMessageContaining("is revoked");
    accounts.releaseAccount(ROOT, "renamed", /* isSamePerson= */ true, null);
    accounts.bindAccount(former, Credential.Kind.USER);
  }

  /** Release 0.4.0 left only the audit record of each sign-in. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationBeforeTheUpgradesScanReachesEveryName(boolean triesSignIn) {
    issueToken("subject", "nurse", /* isTablet= */ true);
    Principal later = issueToken("subject", "renamed", /* isTablet= */ true);

    accounts.revokeAccount(ROOT, "nurse", null);
    for (String username :
        triesSignIn ? List.of("nurse", "renamed", "unused") : List.<String>of()) {
      assertThatThrownBy(() -> bindAccount("subject", username)).hasMessageContaining("is revoked");
    }
    accounts.bindEarlierAccounts();

    assertThat(later.findValidCredential(readLatest())).isNull();
  }

  @Test
  void aResentRevocationUndoesNoReadmission() {
    bindAccount("subject", "nurse");
    accounts.revokeAccount(ROOT, "nurse", "request");
    accounts.releaseAccount(ROOT, "nurse", /* isSamePerson= */ true, null);
    Principal device = issueToken("subject", "nurse", /* isTablet= */ true);
    accounts.releaseAccount(ROOT, "nurse", /* isSamePerson= */ true, null);

    accounts.revokeAccount(ROOT, "nurse", "request");

    bindAccount("recreated", "nurse");
    assertThat(device.findValidCredential(readLatest())).isNotNull();
  }

  private void signIn(String subject, String username, boolean isTablet) {
    history.add(subject + " signs in as " + username);
    boolean isExpected = admitInModel(subject, username);
    LedgerException refusal =
        catchThrowableOfType(
            LedgerException.class,
            () ->
                accounts.bindAccount(
                    new Person("issuer", subject, username),
                    isTablet ? Credential.Kind.DEVICE : Credential.Kind.USER));
    assertThat(refusal == null)
        .as("the admission after %s: %s", history, refusal)
        .isEqualTo(isExpected);
    if (isExpected) {
      issueToken(subject, username, isTablet);
    }
  }

  private boolean admitInModel(String subject, String username) {
    String owner = ownersByName.computeIfAbsent(username, _ -> subject);
    Boolean isSamePerson = isSamePersonByReleasedName.get(username);
    boolean isRevoked = revokedSubjects.contains(subject);
    if (owner.equals(subject)) {
      if (isRevoked) {
        return false;
      }
    } else if (isSamePerson == null) {
      return false;
    } else if (!isSamePerson) {
      ownersByName.put(username, subject);
    } else if (isRevoked || revokedSubjects.contains(owner)) {
      return false;
    } else {
      ownersByName.replaceAll((_, previous) -> previous.equals(owner) ? subject : previous);
    }
    isSamePersonByReleasedName.remove(username);
    return !isRevoked;
  }

  private void revokeAccount(String username) {
    history.add("revoke " + username);
    accounts.revokeAccount(ROOT, username, null);
    revokedSubjects.add(ownersByName.get(username));
    isSamePersonByReleasedName.remove(username);
    namesByValidToken.values().removeIf(name -> revokedSubjects.contains(ownersByName.get(name)));
  }

  private void releaseAccount(String username, boolean isSamePerson) {
    history.add("release " + username + (isSamePerson ? " to the same person" : ""));
    accounts.releaseAccount(ROOT, username, isSamePerson, null);
    if (!isSamePerson) {
      namesByValidToken.values().removeIf(username::equals);
    }
    if (!isSamePerson || !revokedSubjects.remove(ownersByName.get(username))) {
      isSamePersonByReleasedName.put(username, isSamePerson);
    }
  }

  private Principal issueToken(String subject, String username, boolean isTablet) {
    Principal token =
        (isTablet
                ? access.putProviderDevice("sso:" + tokens.size(), username)
                : access.putProviderUser("sso:" + username, Credential.Role.ADMIN))
            .principal();
    scenario.ledger.getSignIn().recordProviderSignIn(token, subject);
    tokens.add(token);
    namesByValidToken.put(token, username);
    return token;
  }

  private void bindAccount(String subject, String username) {
    accounts.bindAccount(new Person("issuer", subject, username), Credential.Kind.DEVICE);
  }

  private Snapshot readLatest() {
    return transactions.beginRead(ROOT, OptionalLong.empty());
  }
}
