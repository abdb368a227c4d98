package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.HOUR;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A source unlinks two patients one hour after a link that engine version 1 (0.1.0) stored. */
class UnlinkAfterUpgradeTest {
  private static final long LINK_TIME = FactNotation.NOW - 48 * HOUR;

  @Test
  void unlinkFollowsALinkThatWasStoredUnderItsOwnTime() throws IOException {
    assertThat(applyUnlink(LINK_TIME)).isTrue();
  }

  /** Release 0.1.0 read a UTC message of a source in Chicago as six hours later. */
  @Test
  void unlinkThatMayFollowALinkInAnotherZoneGoesToASteward() {
    assertThatThrownBy(() -> applyUnlink(LINK_TIME + 6 * HOUR))
        .isInstanceOf(LedgerException.class)
        .hasMessageContaining("a steward must decide");
  }

  @Test
  void unlinkThatPrecedesTheLinkInEveryZoneIsIgnored() throws IOException {
    assertThat(applyUnlink(LINK_TIME + 16 * HOUR)).isFalse();
  }

  /** Returns whether the unlink changed the ledger. */
  private static boolean applyUnlink(long storedLinkTime) throws IOException {
    var scenario = new ScenarioLedger(1, BundleUpgradeTest.readRules("0.1.0"));
    Ledger ledger = scenario.ledger;
    var source = Source.newBuilder().setSourceId("ehr").setKind(Source.Kind.CLINIC).build();
    Principal principal = ledger.getAccess().putSource(ROOT, source).principal();
    for (String id : List.of("a", "b")) {
      var identifier = Identifier.newBuilder().setSourceId("ehr").setPatientId(id);
      var member = Member.newBuilder().setMemberId(id).addIdentifiers(identifier).build();
      ledger.getSetup().enrollMembers(ROOT, List.of(member));
    }
    String changeId =
        "feed-%s-%012d-LINK"
            .formatted(
                Keys.computeDigest("ehr\na\nb"), TimeUnit.MICROSECONDS.toSeconds(storedLinkTime));
    var link = IdentityChange.newBuilder().setChangeId(changeId);
    ledger.getIdentity().commitChange(ROOT, link.setFromMemberId("b").setIntoMemberId("a").build());
    BundleUpgradeTest.upgradeCluster(scenario);

    var unlink = new IdentityEvent(IdentityEvent.Kind.UNLINK, "a", "b", LINK_TIME + HOUR, "unlink");
    return ledger.getPatients().applyEvent(principal, "ehr", unlink, false).value();
  }
}
