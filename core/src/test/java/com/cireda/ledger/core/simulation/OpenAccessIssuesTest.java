package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.service.access.ProviderAccounts;
import com.cireda.ledger.core.service.access.ProviderAccounts.Person;
import com.cireda.ledger.core.service.access.ProviderGrants;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The open bugs of accounts' revocations and of providers' deadlines. */
class OpenAccessIssuesTest {
  private final ScenarioLedger scenario = new ScenarioLedger();
  private final ProviderAccounts accounts = scenario.ledger.getAccounts();
  private final Cluster gateway = scenario.cluster.connectGateway(_ -> {});

  @Test
  @KnownIssue(value = "VX1", failure = "the refusal after the release")
  void aReleaseToASuccessorKeepsTheFormerOwnerRevoked() {
    bindAccount("former", "nurse");
    accounts.revokeAccount(ROOT, "nurse", null);
    assertRevoked("former", "renamed", "the refusal before the release");

    accounts.releaseAccount(ROOT, "nurse", /* isSamePerson= */ false, null);
    bindAccount("successor", "nurse");

    assertRevoked("former", "renamed", "the refusal after the release");
  }

  @Test
  @KnownIssue(value = "VX2", failure = "the later name's token")
  void aRevocationEndsTheTokensOfLaterNames() {
    bindAccount("subject", "nurse");
    bindAccount("subject", "renamed");
    Principal device = registerDevice("sso:tablet", "renamed");

    accounts.revokeAccount(ROOT, "nurse", null);

    assertRevoked("subject", "renamed", "the refusal of a sign-in");
    assertThat(device.findValidCredential(readLatest())).as("the later name's token").isNull();
  }

  /** Release 0.4.0 left only the audit record of each sign-in. */
  @Test
  @KnownIssue(value = "VX3", failure = "the refusal after the rename")
  void aRenameKeepsAnEarlierReleasesUserRevoked() {
    scenario
        .ledger
        .getSignIn()
        .recordProviderSignIn(registerDevice("sso:tablet", "nurse"), "subject");

    accounts.revokeAccount(ROOT, "nurse", null);

    assertRevoked("subject", "nurse", "the refusal before the rename");
    assertRevoked("subject", "renamed", "the refusal after the rename");
  }

  @Test
  @KnownIssue(value = "VX5", failure = "the token beside a halted partition")
  void aHaltedPartitionDelaysNoOtherDeadline() {
    String deviceId =
        IntStream.range(0, 100)
            .mapToObj(index -> "sso:" + index)
            .filter(id -> readLatest().catalog().getPartition(id) != 0)
            .findFirst()
            .orElseThrow();
    Principal device = registerDevice(deviceId, "nurse");
    readLatest();
    new ProviderGrants(gateway).addMissingGrants();
    scenario.advanceClock(8);
    readLatest();

    var _ = catchThrowable(new ProviderGrants(haltPartition(0))::endUnconfirmedGrants);
    Credential besideHalt = device.findValidCredential(readLatest());
    var _ = new ProviderGrants(gateway).endUnconfirmedGrants();

    assertThat(device.findValidCredential(readLatest())).as("the token without a halt").isNull();
    assertThat(besideHalt).as("the token beside a halted partition").isNull();
  }

  private Cluster haltPartition(int partition) {
    return Reflection.newProxy(
        Cluster.class,
        (_, method, arguments) -> {
          if (method.getName().equals("isHalted")) {
            return arguments[0].equals(partition);
          }
          if (method.getName().equals("readRows")
              && ((List<?>) arguments[1])
                  .stream().anyMatch(read -> ((Read) read).partition() == partition)) {
            throw new LedgerException(LedgerException.Code.UNAVAILABLE, "injected");
          }
          return method.invoke(gateway, arguments);
        });
  }

  private void assertRevoked(String subject, String username, String description) {
    assertThat(catchThrowable(() -> bindAccount(subject, username)))
        .as(description)
        .hasMessageContaining("is revoked");
  }

  private void bindAccount(String subject, String username) {
    accounts.bindAccount(new Person("issuer", subject, username), Credential.Kind.DEVICE);
  }

  private Principal registerDevice(String deviceId, String username) {
    return scenario.ledger.getAccess().putProviderDevice(deviceId, username).principal();
  }

  private Snapshot readLatest() {
    return new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
  }
}
