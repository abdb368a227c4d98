package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static com.cireda.ledger.core.simulation.IdentityLedger.listIdentifiers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.identity.IdentityService;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitTargetTest {
  private final IdentityLedger ledger = new IdentityLedger("a", "b", "c", "d");

  @Test
  void splitIntoAMemberOfAnotherMergeTreeIsRefused() {
    ledger.mergeMember("a", "b");
    ledger.mergeMember("b", "c");

    assertThatThrownBy(() -> ledger.splitMember("d", listIdentifiers("d"), "a"))
        .hasFieldOrPropertyWithValue("code", LedgerException.Code.MEMBER_MERGED)
        .hasMessageContaining("'c'");
    assertThat(ledger.readHolder("d")).isEqualTo("d");
  }

  @ParameterizedTest
  @CsvSource({"new, new", "a, b"})
  void visitOfAMemberWithoutOwnIdentifiersGoesToASteward(String targetId, String expectedMemberId) {
    ledger.editMember("referral", IdentityLedger.MARY);
    var visit =
        Visit.newBuilder()
            .setVisitId("visit1")
            .setClinicianId("nurse")
            .setMemberId("referral")
            .setStart(IdentityLedger.NOW + IdentityLedger.HOUR);
    ledger.ledger.getSetup().putVisits(ROOT, List.of(visit.build()));
    ledger.mergeMember("a", "referral");
    ledger.mergeMember("referral", "b");

    ledger.splitMember("b", listIdentifiers("a"), targetId);

    Snapshot snapshot = ledger.readSnapshot();
    assertThat(snapshot.catalog().getSchedule().listCaseload("nurse", snapshot.asOf()))
        .containsOnlyKeys(expectedMemberId);
    assertThat(IdentityLedger.listOpenItems(snapshot, "ehr"))
        .singleElement()
        .satisfies(item -> assertThat(item.getCause()).contains("visits of member 'referral'"));
  }

  @Test
  void splitIsRefusedAfterANewFactButNotAfterARedelivery() {
    var row = IdentityLedger.createResult("a", "result").build();
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("new")
            .addAllIdentifiers(listIdentifiers("a"))
            .build();
    IdentityService identity = ledger.ledger.getIdentity();
    var outdatedTime = OptionalLong.of(ledger.readSnapshot().asOf());
    ledger.sendRows(row);

    assertThatThrownBy(() -> identity.commitChange(ROOT, split, outdatedTime))
        .hasFieldOrPropertyWithValue("code", LedgerException.Code.PREVIEW_OUTDATED);

    var currentTime = OptionalLong.of(ledger.readSnapshot().asOf());
    ledger.sendRows(row);
    long splitTime = identity.commitChange(ROOT, split, currentTime);
    assertThat(identity.commitChange(ROOT, split, currentTime)).as("a resend").isEqualTo(splitTime);
  }
}
