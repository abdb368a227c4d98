package com.cireda.ledger.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.KnownIssue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source registers a twin, who is no member, with the number of the sibling, who is. */
class UnenrolledTwinTest {
  private static final String SHARED_FIELDS = "; 1941-11-23; female; 4HX2KM7WP19";

  @ParameterizedTest
  @CsvSource({"John Ray, Jack Ray", "Mary Ann Fox, Mary Fox", "Mary Fox, ''"})
  @KnownIssue("PM5")
  void theTwinIsNotLinkedToTheSibling(String memberName, String twinName) {
    var match = new MatchLedger(new ScenarioLedger());
    match.putMember("m", memberName + SHARED_FIELDS);
    match.sendPatient("p", twinName + SHARED_FIELDS);
    match.runMatcher();

    assertThat(match.findMemberId("p")).isEmpty();
  }
}
