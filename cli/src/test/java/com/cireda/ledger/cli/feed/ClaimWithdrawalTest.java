package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a claim's change does to the claim with the same id under another patient id. */
class ClaimWithdrawalTest {
  private static final String MERGE =
      "{'resourceType':'Patient','id':'%b','link':[{'type':'replaced-by','other':{'reference':'Patient/%a'}}]}";
  private static final String MAPPING =
      """
      layouts:
        - name: claims
          patientId: $Member
          recordId: $Claim
          revisedAt: $Processed
          actions: {$Action: {O: original, A: adjustment, C: cancellation}}
          facts:
            - {type: claim, system: L, code: $Code, validFrom: "2026-03-01"}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  /** A step is a merge of b into a, or a row's patient, day, action and code. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          merge b,2,O,x a,3,O,y a,4,C,y | [x]    | 0
          merge b,2,O,x a,3,O,y a,4,C,  | [x]    | 0
          merge a,2,O,x b,3,O,y b,4,C,y | [x]    | 0
          merge b,2,O,x a,4,C,x         | []     | 0
          merge b,2,O,x a,4,A,x         | [x]    | 0
          merge b,2,O,x a,4,C,y         | [x]    | 1
          merge b,2,O,x a,4,A,y         | [x, y] | 1
          """)
  void everyOrderOfAMergeAndItsClaimsGivesOneResult(
      String steps, String expectedCodes, int expectedItemCount) throws IOException {
    feed.createSource("claims");
    int caseCount = 0;
    for (List<String> order : Collections2.permutations(List.of(steps.split(" ")))) {
      String caseId = "@" + caseCount++;
      importSteps(caseId, order);

      assertThat(feed.readFactField(caseId + "a", "code").stream().sorted().toList())
          .as("%s", order)
          .hasToString(expectedCodes);
      assertThat(feed.readQuarantine()).as("%s", order).hasSize(caseCount * expectedItemCount);
    }
  }

  @Test
  void aWithdrawalAcrossMergedIdsNamesItsCausingRow() throws IOException {
    feed.createSource("claims");
    importSteps("@", List.of("b,2,O,x", "merge", "a,4,C,x"));

    assertThat(feed.readJson("/v1/members/@a/facts?history=true").findValues("derivation"))
        .singleElement()
        .satisfies(derivation -> {
          assertThat(derivation.path("kind").asText()).isEqualTo("merge");
          assertThat(derivation.path("patientId").asText()).isEqualTo(feed.sourceId + "a");
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          b,4,A,y | [x, y] | 1
          b,4,C,x | [x]    | 1
          b,6,C,x | []     | 0
          b,2,O,x | [x]    | 0
          """)
  void aRestoredClaimHidesNoChangeOfItsOwnPatient(
      String step, String expectedCodes, int expectedItemCount) throws IOException {
    feed.createSource("claims");
    importSteps("@", List.of("b,2,O,x", "merge", "a,6,C,", "a,3,O,z", step));

    assertThat(feed.readFactField("@a", "code").stream().sorted().toList())
        .hasToString(expectedCodes);
    assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
  }

  @Test
  void anEqualClaimIsDisputedUntilItsOwnReversal() throws IOException {
    feed.createSource("claims");
    importSteps("@", List.of("b,2,O,x", "merge", "a,3,O,x", "a,4,C,x"));
    assertThat(feed.readFactField("@a", "code")).containsExactly("x");
    assertThat(feed.readQuarantine()).hasSize(1);

    importSteps("@", List.of("b,5,C,x"));
    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          c,1,O,y d,1,O,z a,2,O,x b,3,A,x         | 1
          c,1,O,y d,1,O,z b,3,A,x a,2,O,x         | 1
          a,2,O,x c,1,O,y d,1,O,z b,3,A,x         | 1
          c,1,O,x d,1,O,z a,2,O,x b,3,A,x         | 2
          c,1,O,y d,1,O,z a,2,O,x b,2,O,x b,3,A,x | 0
          """)
  void anAdjustmentWithoutAnOriginalDisputesEachEqualClaimOfAReusedId(
      String steps, int expectedItemCount) throws IOException {
    feed.createSource("claims");
    importSteps("@", List.of(steps.split(" ")));

    assertThat(feed.readFactField("@a", "code")).containsExactly("x");
    assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
  }

  private void importSteps(String caseId, List<String> steps) throws IOException {
    for (String step : steps) {
      if (step.equals("merge")) {
        feed.importText("merge.ndjson", RecordHistoryCase.formatRecord(MERGE, caseId));
      } else {
        String row = caseId + "," + caseId + step.replaceFirst(",", ",2026-03-0");
        feed.runCommand(
            "import",
            "--enroll",
            "--mapping",
            feed.writeFile("mapping.yaml", MAPPING),
            feed.writeFile("claims.csv", "Claim,Member,Processed,Action,Code\n" + row + "\n"));
      }
    }
  }
}
