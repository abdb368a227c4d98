package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source writes {@code '0123}, and a member may be linked under either form. */
class WrappedIdTest {
  private static final String MAPPING =
      """
      layouts:
        - name: lines
          patientId: $Member
          recordId: $Claim
          lineId: $Line
          revisedAt: $Day
          facts: [{type: claim, system: L, code: $Line, validFrom: $Day, perLine: true}]
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @ParameterizedTest
  @ValueSource(strings = {"'0123", "0123"})
  void theRowsAndTheirReplacementReachTheLinkedForm(String linkedId) throws IOException {
    feed.createSource("claims");
    linkPatient(linkedId);

    importRows("'0123,1,2026-03-01,a\n'0123,1,2026-03-01,b\n");
    importRows("'0123,1,2026-03-02,c\n");

    assertThat(feed.readFactField("@", "code")).containsExactly("c");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      value = {"'0123, 0, 1", "0123, 2, 0"},
      quoteCharacter = '"')
  void aLaterLinkGetsTheRowsOrAnItem(String linkedId, int factCount, int itemCount)
      throws IOException {
    feed.createSource("claims");
    importRows("'0123,1,2026-03-01,a\n'0123,1,2026-03-01,b\n");
    assertThat(feed.readQuarantine()).isEmpty();

    linkPatient(linkedId);

    assertThat(feed.readFacts("@")).hasSize(factCount);
    assertThat(feed.readQuarantine()).hasSize(itemCount);
  }

  private void linkPatient(String patientId) {
    var identifiers = List.of(new Identifier(feed.sourceId, patientId));
    feed.admin.enrollMembers(
        List.of(new Member(feed.sourceId, "Jo Lee", "1950-02-03", "female", null, identifiers)));
  }

  private void importRows(String rows) throws IOException {
    feed.runCommand(
            "import",
            "--mapping",
            feed.writeFile("mapping.yaml", MAPPING),
            feed.writeFile("a.csv", "Member,Claim,Day,Line\n" + rows))
        .requireSuccess();
  }
}
