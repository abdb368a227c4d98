package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.MatchLedger.toIdentifier;
import static com.cireda.ledger.service.simulation.MatchLedger.toLink;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.matching.MemberQuery;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchCounts;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.matching.CandidateFilter;
import com.cireda.ledger.service.view.LinkOutcome;
import com.cireda.ledger.service.view.LinkOutcome.Status;
import com.cireda.ledger.service.view.MatchPreview;
import com.cireda.ledger.service.view.RuleChange;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CandidateTest {
  private static final String RUTH = "Ruth Ann Okafor; 1941-11-03; female";

  private final MatchLedger match = new MatchLedger(new ScenarioLedger());

  @Test
  void pagesAndCountsKeepTheirAnswersAfterDecisions() {
    match.sendPatient("married", "Ruth Miller; 1941-11-03; female");
    match.sendPatient("swapped", "Ruth Okafor; 1941-03-11; female");
    match.sendPatient("stranger", "Al Bauer; 1950-02-03; male");
    match.putMember("a", RUTH + "; 4HX2KM7WP19");
    match.putMember("b", "Ruthie Okafor; 1941-11-03; female; 4HX2KM7WP19");
    long before = match.runMatcher();
    List<String> expected =
        List.of(
            "PROBABLE a swapped",
            "PROBABLE b swapped",
            "PROBABLE a b",
            "POSSIBLE a married",
            "POSSIBLE b married");
    MatchCounts counts =
        MatchCounts.newBuilder()
            .setUnlinkedCount(3)
            .setProbableCount(1)
            .setPossibleCount(1)
            .build();
    assertThat(match.listCandidates()).isEqualTo(expected);
    assertThat(match.listCandidates(new CandidateFilter("lab", "", MatchGrade.PROBABLE), before, 1))
        .containsExactly("PROBABLE a swapped", "PROBABLE b swapped");
    assertThat(match.listCandidates(new CandidateFilter("", "b", null), before, 2))
        .containsExactly("PROBABLE a b", "PROBABLE b swapped", "POSSIBLE b married");

    match.ledger.getMatches(null).distinguishPatient(ROOT, "a", toIdentifier("swapped"), "Called");
    match.ledger.getMatches(null).distinguishMembers(ROOT, "b", "a", "Called");
    linkPatients(false, toLink("a", "married"));

    assertThat(match.listCandidates()).containsExactly("PROBABLE b swapped");
    assertThat(match.getCounts(match.runMatcher()))
        .isEqualTo(MatchCounts.newBuilder().setUnlinkedCount(2).setProbableCount(1).build());
    assertThat(match.getCounts(before)).isEqualTo(counts);
    for (int limit = 1; limit <= expected.size(); limit++) {
      assertThat(match.listCandidates(CandidateFilter.ALL, before, limit)).isEqualTo(expected);
    }
  }

  @Test
  void anEditOfTheMemberEndsItsCandidate() {
    match.putMember("m", RUTH);
    match.sendPatient("p", RUTH);
    assertThat(match.getCounts(match.runMatcher()).getProbableCount()).isEqualTo(1);

    match.putMember("m", "Al Bauer; 1950-02-03; male");
    assertThat(match.getCounts(match.runMatcher()).getProbableCount()).isZero();
  }

  @Test
  void aCrosswalkLinksItsValidRows() {
    match.putMember("m", RUTH);
    match.putMember("other", "Al Bauer; 1950-02-03; male");
    String swapped = "Ruth Okafor; 1941-03-11; female";
    match.sendPatient("swapped", swapped);
    Link misspelled =
        toLink("m", "q").toBuilder()
            .setIdentifier(toIdentifier("q").toBuilder().setSourceId("lba"))
            .build();

    assertThat(
            linkPatients(
                false,
                toLink("m", "p"),
                toLink("m", "p"),
                toLink("other", "p"),
                toLink("nobody", "q"),
                misspelled,
                toLink("m", "swapped")))
        .extracting(LinkOutcome::status, LinkOutcome::cause)
        .containsExactly(
            tuple(Status.LINKED, "the source has sent no such patient yet"),
            tuple(Status.ALREADY_LINKED, ""),
            tuple(Status.REFUSED, "the patient belongs to member 'm'"),
            tuple(Status.REFUSED, "member 'nobody' is not enrolled"),
            tuple(Status.REFUSED, "source 'lba' is not registered"),
            tuple(
                Status.REFUSED, "the patient's demographics (birth date) contradict the member's"));
    assertThat(match.findMemberId("p")).isEqualTo("m");

    linkPatients(true, toLink("m", "swapped"));
    assertThat(match.sendPatient("swapped", swapped)).isEqualTo(PatientOutcome.Status.LINKED);
    assertThat(searchMembers("", "1941-11-03", match.runMatcher())).containsExactly("m");
  }

  @Test
  void aCrosswalkRowThatHasLostLeadingZerosIsRefused() {
    match.putMember("m", RUTH);
    match.scenario.ingestFacts("00417", "r lab loinc:33914-3 1 value=24 source=lab");

    assertThat(linkPatients(false, toLink("m", "417"), toLink("m", "418")))
        .map(LinkOutcome::status)
        .containsExactly(Status.REFUSED, Status.LINKED);
  }

  @Test
  void aPreviewHasTheAlertThatTheLinkOrMergeThenIssues() {
    for (String memberId : List.of("m", "duplicate")) {
      match.scenario.enrollMember(memberId);
    }
    match.scenario.ingestFacts("m", "d order rx:860975 9");
    match.scenario.ingestFacts("p", "r lab loinc:33914-3 1 value=24 source=lab");
    var candidates = match.ledger.getCandidates();
    MatchPreview link =
        candidates.previewLink(ROOT, "m", toIdentifier("p"), OptionalLong.empty()).value();
    linkPatients(false, toLink("duplicate", "p"));
    MatchPreview merge =
        candidates.previewMerge(ROOT, "duplicate", "m", OptionalLong.empty()).value();

    for (MatchPreview preview : List.of(link, merge)) {
      assertThat(preview.factCount()).isEqualTo(1);
      assertThat(preview.changes())
          .filteredOn(change -> change.ruleId().equals("metformin-renal"))
          .map(RuleChange::getEffect)
          .containsExactly(RuleChange.Effect.ISSUED);
    }
    assertThat(match.scenario.formatStanding("m", "metformin-renal")).isEqualTo("none");
  }

  @ParameterizedTest
  @CsvSource({
    "okafor, '', a b d",
    "Oka, 1941, a b",
    "Ruth Okafor, '', a d",
    "'OKAFOR, Rú', '', a d",
    "Ann Okafor, '', a",
    "R Okafor, '', a b d",
    "ruth, '', a c d",
    "Garcia Lopez, '', c",
    "'', 1941-11-03, a b e",
    "Ru Ok, 1941-11-03, a",
    "Miller, '', ''"
  })
  void aSearchFindsTheSameMembersWithAndWithoutTheIndex(
      String name, String birthDate, String expectedIds) {
    match.putMember("a", "Ruth Miller; 1941-11-03");
    match.putMember("a", RUTH);
    match.putMember("b", "Rose Okafor; 1941-11-03");
    match.putMember("c", "Ruth García-López; 1941-03-11");
    match.putMember("d", "Okafor, Ruth; 1969");
    match.putMember("e", "; 1941-11-03");
    long unindexedAt = match.scenario.getTime();
    long indexedAt = match.runMatcher();
    match.putMember("f", RUTH);
    match.putMember("b", "Ruth Okafor Miller; 1941-11-03");

    for (long asOf : List.of(unindexedAt, indexedAt)) {
      assertThat(String.join(" ", searchMembers(name, birthDate, asOf))).isEqualTo(expectedIds);
    }
  }

  @Test
  void aSearchFindsAnIncompleteWordOfALongName() {
    match.putMember("m", "Odile Tarrow Quennell; 1941-11-03");
    match.putMember("other", "Odile Tarrant; 1950-02-03");
    long asOf = match.runMatcher();

    assertThat(searchMembers("Odile Tarr", "", asOf)).containsExactly("m", "other");
    assertThat(searchMembers("Tarrow Quen", "", asOf)).containsExactly("m");
  }

  @Test
  void aCrosswalkRowThatASpreadsheetRoundedIsRefused() {
    match.putMember("m", RUTH);
    match.sendPatient("4000123456789120", RUTH);

    assertThat(
            linkPatients(
                false,
                toLink("m", "4000123456789010"),
                toLink("m", "4.00012E+15"),
                toLink("m", "4000123456789120")))
        .map(LinkOutcome::status)
        .containsExactly(Status.REFUSED, Status.REFUSED, Status.LINKED);
  }

  private List<String> searchMembers(String name, String birthDate, long asOf) {
    var query = MemberQuery.of(name, birthDate);
    return MatchLedger.readPages(
            asOf, 1, page -> match.ledger.getCandidates().searchMembers(ROOT, query, "", page))
        .stream()
        .map(Member::getMemberId)
        .sorted()
        .toList();
  }

  private List<LinkOutcome> linkPatients(boolean confirm, Link... links) {
    return match
        .ledger
        .getMatches(null)
        .linkPatients(ROOT, List.of(links), confirm, "Crosswalk")
        .value();
  }
}
