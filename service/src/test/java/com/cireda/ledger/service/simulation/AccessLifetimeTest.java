package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.access.ProviderAccounts.Person;
import com.cireda.ledger.service.access.ProviderGrants;
import com.cireda.ledger.service.access.SignInCode;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.devices.NewsDetector;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.sync.TabletService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.HeldPackage;
import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When access ends: at an expiry, at a provider's deadline, and with a reused user name. */
class AccessLifetimeTest {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final AccessService access = scenario.ledger.getAccess();
  private final Cluster gateway = scenario.cluster.connectGateway(_ -> {});
  private final long expiresAt = scenario.getTime() + HOUR_MICROS;
  private boolean hasPaused;

  /** Its first entry is planned before {@code expiresAt}, and reaches the log after it. */
  private final Ledger pausedLedger =
      new Ledger(
          scenario.cluster.connectGateway(
              _ -> {},
              () -> {
                if (!hasPaused) {
                  hasPaused = true;
                  passTime(2 * HOUR_MICROS);
                }
              }));

  @ParameterizedTest
  @ValueSource(strings = {"read", "write", "sync", "upload", "code"})
  void aDelayedRequestOfAnExpiredTokenIsRefused(String request) {
    scenario.enrollMember("member");
    Principal user = access.putUser(ROOT, "user", Credential.Role.ADMIN, expiresAt).principal();
    Principal device = access.putDevice(ROOT, "tablet", "nurse", expiresAt).principal();
    Principal replaced = access.putDevice(ROOT, "old", "nurse", expiresAt).principal();
    access.putDevice(ROOT, "old", "successor", expiresAt + 9 * HOUR_MICROS);
    access.putUser(ROOT, "permanent", Credential.Role.ADMIN);
    SignInCode code =
        scenario.ledger.getSignIn().issueCode(ROOT, Credential.Kind.USER, "permanent", null);
    var held = new HeldPackage("package", "member");

    assertThatThrownBy(
            () -> {
              Object _ =
                  switch (request) {
                    case "read" ->
                        pausedLedger
                            .getCandidates()
                            .previewMerge(user, "a", "b", OptionalLong.empty());
                    case "write" ->
                        pausedLedger
                            .getSetup()
                            .enrollMembers(
                                user, List.of(Member.newBuilder().setMemberId("new").build()));
                    case "sync" ->
                        pausedLedger
                            .getSync()
                            .syncDevice(
                                device, new SyncService.Request(List.of(), List.of(), true));
                    case "upload" ->
                        pausedLedger
                            .getSync()
                            .syncDevice(
                                replaced, new SyncService.Request(List.of(), List.of(held), false));
                    default -> pausedLedger.getSignIn().redeemCode(code, "attempt");
                  };
            })
        .hasMessageMatching(".*(has expired|revoked or unknown).*");
  }

  @Test
  void aDelayedRegistrationDoesNotExtendAnExpiredToken() {
    Principal expired = access.putDevice(ROOT, "tablet", "nurse", expiresAt).principal();

    pausedLedger.getAccess().confirmPrincipal(expired);

    AccessService.Registration renewed =
        pausedLedger.getAccess().putDevice(ROOT, "tablet", "nurse", expiresAt + 9 * HOUR_MICROS);

    assertThat(renewed.principal()).isNotEqualTo(expired);
  }

  @Test
  void anExpiryEndsAPoll() {
    var watch =
        new NewsDetector.Watch(
            access.putDevice(ROOT, "tablet", "nurse", expiresAt).principal(), scenario.getTime());
    var detector = new NewsDetector(gateway);
    readLatest();
    assertThat(detector.readNews()).rejects(watch);

    passTime(2 * HOUR_MICROS);

    readLatest();
    assertThat(detector.readNews()).accepts(watch);
  }

  /** Release 0.4.0 left only the audit record of each sign-in. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastSignInOfAnEarlierReleaseOwnsItsUserName(boolean isTablet) {
    for (String subject : List.of("former", "owner")) {
      Principal principal =
          isTablet
              ? access.putProviderDevice("sso:" + subject, "nurse").principal()
              : access.putProviderUser("sso:nurse", Credential.Role.ADMIN).principal();
      scenario.ledger.getSignIn().recordProviderSignIn(principal, subject);
    }

    assertThatThrownBy(() -> bindAccount("former")).hasMessageContaining("another account");
    bindAccount("owner");

    assertThat(
            scenario
                .ledger
                .getTablets()
                .confirmClinician(access.putDevice(ROOT, "new", "nurse").principal())
                .value())
        .isEqualTo(new TabletService.Clinician("nurse", "nurse", 0));
  }

  @Test
  void anEarlierReleasesTokenWithoutAGrantEndsSevenDaysAfterTheUpgrade() {
    Principal provided = access.putProviderDevice("sso:provided", "nurse").principal();
    access.putProviderDevice("sso:reassigned", "nurse");
    Principal reassigned = access.putDevice(ROOT, "sso:reassigned", "other").principal();
    var grants = new ProviderGrants(gateway);
    passTime(1000 * HOUR_MICROS);
    readLatest();
    var _ = grants.endUnconfirmedGrants();

    for (int hourCount : List.of(167, 1)) {
      assertThat(provided.findValidCredential(readLatest())).isNotNull();
      passTime(hourCount * HOUR_MICROS);
      readLatest();
      assertThat(grants.endUnconfirmedGrants()).isGreaterThan(scenario.getTime());
      assertThat(provided.findValidCredential(readLatest()) == null).isEqualTo(hourCount == 1);
    }
    assertThat(reassigned.findValidCredential(readLatest())).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnreadablePartitionDelaysNoOtherDeadline(boolean isKnownHalted) {
    var devicesByPartition = new TreeMap<Integer, Principal>();
    for (int index = 0; index < 20; index++) {
      Principal device = access.putProviderDevice("sso:" + index, "nurse").principal();
      devicesByPartition.put(readLatest().catalog().getPartition(device.id()), device);
    }
    Principal halted = devicesByPartition.remove(0);
    var grants = new ProviderGrants(haltPartition(0, isKnownHalted));
    var _ = grants.endUnconfirmedGrants();
    passTime(169 * HOUR_MICROS);
    readLatest();

    long nextDeadline = grants.endUnconfirmedGrants();

    assertThat(devicesByPartition.values())
        .isNotEmpty()
        .allSatisfy(device -> assertThat(device.findValidCredential(readLatest())).isNull());
    assertThat(halted.findValidCredential(readLatest())).isNotNull();
    assertThat(nextDeadline).isLessThan(scenario.getTime() + HOUR_MICROS / 60);
  }

  private Cluster haltPartition(int partition, boolean isKnownHalted) {
    return Reflection.newProxy(
        Cluster.class,
        (_, method, arguments) -> {
          if (method.getName().equals("isHalted")) {
            return isKnownHalted && arguments[0].equals(partition);
          }
          if (method.getName().equals("readRows")
              && ((List<?>) arguments[1])
                  .stream().anyMatch(read -> ((Read) read).partition() == partition)) {
            throw new LedgerException(LedgerException.Code.UNAVAILABLE, "injected");
          }
          return method.invoke(gateway, arguments);
        });
  }

  private void bindAccount(String subject) {
    scenario
        .ledger
        .getAccounts()
        .bindAccount(new Person("issuer", subject, "nurse"), Credential.Kind.DEVICE);
  }

  /** Unlike an advance of the simulated clock, this changes no register. */
  private void passTime(long micros) {
    scenario.cluster.getLog().appendProposal(new Proposal(), micros);
  }

  private Snapshot readLatest() {
    return new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
  }
}
