package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes under a surviving patient id to records that were sent under the merged one. */
class MergedPatientRecordTest {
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
  @CsvSource({"cancelled, false, []", "cancelled, true, []", "active, false, [other]"})
  void aVersionReplacesTheClaimOfAMergedId(String status, boolean isReversed, String expected)
      throws IOException {
    feed.createSource("claims");
    importRecords(
        feed,
        "{'resourceType':'Patient','id':'%b','link':[{'type':'replaced-by','other':{'reference':'Patient/%a'}}]}");
    List<String> versions =
        List.of(
            "ExplanationOfBenefit b 'meta':{'versionId':'1'}",
            "ExplanationOfBenefit a 'meta':{'versionId':'2'},'item':[{'productOrService':{'text':'other'}}],'status':'"
                + status
                + "'");
    importRecords(feed, (isReversed ? versions.reversed() : versions).toArray(String[]::new));

    assertThat(feed.readFactField("@a", "code")).hasToString(expected);
    assertThat(feed.readQuarantine()).isEmpty();
  }
}
