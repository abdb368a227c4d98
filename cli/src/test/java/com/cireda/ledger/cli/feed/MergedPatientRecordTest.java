package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Merge;
import com.google.common.collect.Collections2;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes under a surviving patient id to records that were sent under the merged one. */
class MergedPatientRecordTest {
  private static final String MERGE =
      "{'resourceType':'Patient','id':'%b','link':[{'type':'replaced-by','other':{'reference':'Patient/%a'}}]}";
  private static final String CLAIMS_MAPPING =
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          01 ADT^A60 b IAM 3=pen 6=A 7=1 | 03 ADT^A60 a IAM 3=sulfa 6=U 7=1 | code | [sulfa]
          01 ADT^A08 b AL1 3=pen | 03 ADT^A08 a AL1 3=NKDA | code | []
          01 ADT^A08 b AL1 3=pen | 011100 ADT^A08 a AL1 3=NKDA | code | [pen]
          01 ADT^A01 b PV1 2=I 44=20260301 | 03 ADT^A03 a PV1 2=I 44=20260301 45=20260303 | validTo | [2026-03-03]
          01 ADT^A01 b PV1 2=I 44=20260301 | 03 ADT^A11 a PV1 2=I 44=20260301 | code | []
          """)
  void aMessageChangesTheRecordOfAnIdThatWasMergedBeforeIt(
      String original, String change, String field, String expected) throws IOException {
    for (int repeat = 0; repeat < 2; repeat++) {
      importRecords(feed, original, "02 ADT^A40 a MRG 1=%b", change);

      assertThat(feed.readFactField("@a", field)).hasToString(expected);
      assertThat(feed.readQuarantine()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, a, [drug]", "2, a, []"})
  void aCancellationReachesAMergedIdOnlyThroughAVersionOfItsClaim(
      int survivorVersion, String cancelledId, String expected) throws IOException {
    feed.createSource("claims");
    for (int mergeIndex = 0; mergeIndex < 4; mergeIndex++) {
      var records =
          new ArrayList<>(
              List.of(
                  "ExplanationOfBenefit b 'meta':{'versionId':'1'}",
                  "ExplanationOfBenefit a 'meta':{'versionId':'" + survivorVersion + "'}",
                  "ExplanationOfBenefit "
                      + cancelledId
                      + " 'meta':{'versionId':'3'},'status':'cancelled'"));
      records.add(mergeIndex, MERGE);
      String caseId = "@" + mergeIndex;
      for (String record : records) {
        feed.importText("record.ndjson", RecordHistoryCase.formatRecord(record, caseId));
      }

      assertThat(feed.readFactField(caseId + "a", "code")).as("%s", records).hasToString(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"cancelled, []", "active, [drug]"})
  void aVersionReplacesTheClaimOfAMergedIdInAnyOrder(String status, String expected)
      throws IOException {
    feed.createSource("claims");
    int caseNumber = 0;
    for (List<String> records :
        Collections2.permutations(
            List.of(
                MERGE,
                "ExplanationOfBenefit b 'meta':{'versionId':'1'}",
                "ExplanationOfBenefit a 'meta':{'versionId':'2'},'status':'" + status + "'"))) {
      String caseId = "@" + caseNumber++;
      for (String record : records) {
        feed.importText("record.ndjson", RecordHistoryCase.formatRecord(record, caseId));
      }

      assertThat(feed.readFactField(caseId + "a", "code")).as("%s", records).hasToString(expected);
      assertThat(feed.readQuarantine()).as("%s", records).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @b,1,2026-03-02,O,x @a,1,2026-03-03,C,x                     | []
          @b,1,2026-03-02,O,x @a,1,2026-03-03,A,x                     | [x]
          @b,1,2026-03-02,O,x @a,1,2026-03-03,O,y                     | [x, y]
          @b,1,2026-03-04,O,x @a,1,2026-03-03,C,x                     | [x]
          @b,1,2026-03-02,O,x @c,1,2026-03-02,O,z @a,1,2026-03-03,A,y | [x, y]
          @b,1,2026-03-02,O,x @a,1,2026-03-03,A,x @a,1,2026-03-04,C,x | []
          @b,1,2026-03-02,O,x @b,1,2026-03-04,C,x @a,1,2026-03-04,O,x | [x]
          @b,1,2026-03-02,O,x @a,1,2026-03-03,O,x @b,1,2026-03-04,C,x | [x]
          @a,1,2026-03-02,O,x @b,1,2026-03-03,O,x @b,1,2026-03-04,C,x | [x]
          """)
  void aMergeComparesTheStoredClaimsOfItsPatients(String rows, String expected) throws IOException {
    feed.createSource("claims");
    importClaims(rows);
    for (int repeat = 0; repeat < 2; repeat++) {
      importRecords(feed, MERGE);

      assertThat(feed.readFactField("@a", "code").stream().sorted().toList()).hasToString(expected);
      assertThat(feed.readQuarantine()).isEmpty();
    }
  }

  @Test
  void aStewardsEarlierMergeDoesNotMakeADuplicateBillAResend() throws IOException {
    feed.createSource("claims");
    importClaims("@a,1,2026-03-02,O,x @b,2,2026-03-02,O,z");
    feed.admin.mergeMembers(
        new Merge(feed.sourceId, feed.sourceId + "b", feed.sourceId + "a", "duplicate"));
    importClaims("@b,1,2026-03-03,O,x");
    importClaims("@b,1,2026-03-04,C,x");
    importRecords(feed, MERGE);

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("x", "z");
  }

  @Test
  void aReversalOfADuplicateBillAfterAMergeKeepsTheValidClaim() throws IOException {
    feed.createSource("claims");
    importClaims("@a,1,2026-03-02,O,x @b,2,2026-03-02,O,z");
    importRecords(feed, MERGE);
    importClaims("@b,1,2026-03-03,O,x");
    importClaims("@b,1,2026-03-04,C,x");

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("x", "z");
  }

  private void importClaims(String rows) throws IOException {
    feed.runCommand(
        "import",
        "--enroll",
        "--mapping",
        feed.writeFile("mapping.yaml", CLAIMS_MAPPING),
        feed.writeFile(
            "claims.csv", "Member,Claim,Processed,Action,Code\n" + rows.replace(' ', '\n') + "\n"));
  }
}
