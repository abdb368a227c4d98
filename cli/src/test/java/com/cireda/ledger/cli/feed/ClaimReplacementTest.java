package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A prior claim that the input does not clearly replace stays effective, and is disputed. */
class ClaimReplacementTest {
  private static final String NUMBER = "{'system':'urn:claims','value':'%'}";
  private static final String IDENTIFIED = ",'identifier':[" + NUMBER + "]";
  private static final String BY_NUMBER = formatPrior("'reference':" + NUMBER);
  private static final String BY_ID =
      formatPrior("'claim':{'reference':'ExplanationOfBenefit/%1'}");

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @BeforeEach
  void createSource() {
    feed.createSource("claims");
  }

  @Test
  void aPriorClaimOfAnotherPatientIsDisputed() throws IOException {
    importRecords(feed, formatClaim("a", 1, 2, ""), formatClaim("b", 2, 3, BY_ID));

    assertThat(feed.readFactField("@a", "code")).containsExactly("c1");
    assertThat(feed.readQuarantine()).singleElement().asString().contains("prior claim");
  }

  @Test
  void aPriorClaimThatIsUpdatedAfterItsReplacementIsDisputed() throws IOException {
    importRecords(feed, formatClaim("a", 2, 3, BY_ID), formatClaim("a", 1, 4, ""));

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("c1", "c2");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"urn:claims, 0", "urn:other, 1"})
  void anUnknownPriorDisputesOnlyAClaimThatCouldHaveItsNumber(String system, int expectedItemCount)
      throws IOException {
    String identifier = ",'identifier':[{'system':'" + system + "','value':'other'}]";
    importRecords(feed, formatClaim("a", 1, 2, identifier), formatClaim("a", 2, 3, BY_NUMBER));

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("c1", "c2");
    assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"123", "321", "231"})
  void theLatestOfTheClaimsThatShareANumberStays(String arrivalOrder) throws IOException {
    for (int number : arrivalOrder.chars().map(Character::getNumericValue).toArray()) {
      importRecords(
          feed, formatClaim("a", number, number, IDENTIFIED + (number > 1 ? BY_NUMBER : "")));
    }

    assertThat(feed.readFactField("@a", "code")).containsExactly("c3");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"123", "213", "231"})
  void aNumberThatSeveralOriginalsShareDisputesThem(String arrivalOrder) throws IOException {
    for (int number : arrivalOrder.chars().map(Character::getNumericValue).toArray()) {
      importRecords(feed, formatClaim("a", number, number, number < 3 ? IDENTIFIED : BY_NUMBER));
    }

    assertThat(feed.readFactField("@a", "code")).contains("c1", "c3");
    assertThat(feed.readQuarantine()).isNotEmpty();
  }

  private static String formatPrior(String target) {
    return ",'related':[{'relationship':{'coding':[{'code':'prior'}]}," + target + "}]";
  }

  private static String formatClaim(String patient, int number, int day, String elements) {
    return "ExplanationOfBenefit %s 'id':'%%%d','meta':{'lastUpdated':'2026-03-0%dT00:00:00Z'},'item':[{'productOrService':{'text':'c%2$d'}}]%s"
        .formatted(patient, number, day, elements);
  }
}
