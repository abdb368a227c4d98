package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A roster that still lists the members that were merged since its first import. */
class MergedRosterTest {
  private final VisitScenario visits = new VisitScenario("a", "b", "c");

  @Test
  void aRosterRepeatsTheIdentifiersOfMergedMembers() {
    visits.mergeMembers("a", "b");
    visits.mergeMembers("b", "c");
    List<Member> before = readMembers();

    enrollMembers(
        createMember("a", "a"),
        createMember("b", "a", "b"),
        createMember("c", "a", "c"),
        createMember("new", "new"));

    assertThat(readMembers()).isEqualTo(before);
    assertThat(visits.scenario.readAdvice("new").member().getIdentifiersCount()).isOne();
  }

  @Test
  void aMergedMemberGainsNoIdentifier() {
    visits.mergeMembers("a", "b");

    assertRefusal(createMember("a", "a", "new"), Code.MEMBER_MERGED);
    assertRefusal(createMember("a", "b"), Code.IDENTIFIER_TAKEN);
  }

  @Test
  void anIdentifierThatLeftTheSurvivorIsTaken() {
    visits.mergeMembers("a", "b");
    visits.mergeMembers("b", "c");
    visits.splitMember("c", "a");

    assertRefusal(createMember("b", "a", "b"), Code.IDENTIFIER_TAKEN);
  }

  private void assertRefusal(Member member, Code expectedCode) {
    assertThatThrownBy(() -> enrollMembers(member))
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }

  private void enrollMembers(Member... members) {
    visits.scenario.ledger.getSetup().enrollMembers(ROOT, List.of(members));
  }

  private List<Member> readMembers() {
    return Stream.of("a", "b", "c").map(id -> visits.scenario.readAdvice(id).member()).toList();
  }

  private static Member createMember(String memberId, String... patientIds) {
    var member = Member.newBuilder().setMemberId(memberId);
    member.getDemographicsBuilder().setBirthDate("1966-06-15");
    Stream.of(patientIds).map(MatchLedger::toIdentifier).forEach(member::addIdentifiers);
    return member.build();
  }
}
