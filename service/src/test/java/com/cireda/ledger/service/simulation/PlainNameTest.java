package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.matching.MemberQuery;
import com.cireda.ledger.model.Member;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Letters without a decomposition equal their plain forms. */
class PlainNameTest {
  private static final String BIRTH_DATE = "; 1966-06-15";

  private MatchLedger match = new MatchLedger(new ScenarioLedger());

  @ParameterizedTest
  @CsvSource({
    "Łucja Sørensen, Lucja Sorensen",
    "Lucja Sorensen, Łucja Sørensen",
    "Łucja Sørensen, ŁUCJA SØRENSEN",
    "Þóra Weiß, Thora Weiss",
    "Dorde Isik, Đorđe Işık"
  })
  void eitherSpellingFindsAndFlagsTheMember(String memberName, String otherName) {
    match.scenario.enrollMember("m");
    match.putMember("m", memberName + BIRTH_DATE);
    match.sendPatient("p", otherName + BIRTH_DATE);
    match.scenario.ingestFacts("p", "r lab loinc:33914-3 1 value=24 source=lab");

    assertThat(searchMembers(otherName, match.runMatcher())).containsExactly("m");
    assertThat(match.listCandidates()).containsExactly("PROBABLE m p");
    assertThat(match.scenario.readAdvice("m").cannotAssess()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Łucja Sørensen", "Lucja Sorensen"})
  void membersOfEitherSpellingAreCandidates(String name) {
    for (int year = 1950; year < 1954; year++) {
      match.putMember("a" + year, name + "; " + year + "-06-15");
      match.putMember("b" + year, "Łucja Sørensen; " + year + "-06-15");
    }

    assertThat(match.listCandidates()).hasSize(4);
  }

  @Test
  void aRenamedMemberLosesItsPlainName() {
    match.putMember("m", "Łucja Sørensen" + BIRTH_DATE);
    match.putMember("m", "Lucja Brandt" + BIRTH_DATE);

    assertThat(searchMembers("Sorensen", match.runMatcher())).isEmpty();
  }

  @Test
  void aMemberOfAnEarlierReleaseIsFoundFromTheUpgradeOn() throws IOException {
    match = new MatchLedger(new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0")));
    match.putMember("m", "Łucja Sørensen" + BIRTH_DATE);
    long asOf = match.runMatcher();

    BundleUpgradeTest.upgradeCluster(match.scenario);

    assertThat(searchMembers("Sorensen", match.runMatcher())).containsExactly("m");
    assertThat(searchMembers("Sorensen", asOf)).isEmpty();
    assertThat(searchMembers("Sørensen", asOf)).containsExactly("m");
  }

  private List<String> searchMembers(String name, long asOf) {
    return MatchLedger.readPages(
            asOf,
            1,
            page ->
                match
                    .ledger
                    .getCandidates()
                    .searchMembers(ROOT, MemberQuery.of(name, ""), "", page))
        .stream()
        .map(Member::getMemberId)
        .toList();
  }
}
