package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("c1", "c2", "c3");
    assertThat(feed.readQuarantine()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"urn:uuid:7, 1", "urn:uuid:7, 2", "resource:0, 1", "resource:0, 2"})
  void aReplacementNamesItsPriorClaimByAFullUrl(String fullUrl, int priorPosition)
      throws IOException {
    String prior =
        "{\"fullUrl\":\"%s\",\"resource\":%s}"
            .formatted(fullUrl, RecordHistoryCase.formatRecord(formatClaim("a", 1, 2, ""), "@"));
    String replacement =
        "{\"resource\":%s}"
            .formatted(
                RecordHistoryCase.formatRecord(
                    formatClaim("a", 2, 3, formatPrior("'claim':{'reference':'" + fullUrl + "'}")),
                    "@"));
    feed.importText(
            "claims.json",
            "{\"resourceType\":\"Bundle\",\"entry\":[%s]}"
                .formatted(
                    priorPosition == 1 ? prior + "," + replacement : replacement + "," + prior))
        .requireSuccess();

    assertThat(feed.readFactField("@a", "code")).containsExactly("c2");
  }

  @ParameterizedTest
  @CsvSource({"%1, 1, 0", "other, 2, 1"})
  void theUuidOfAnEarlierImportWithdrawsItsClaimOrDisputesThoseOfItsDate(
      String uuid, int expectedFactCount, int expectedItemCount) throws IOException {
    importRecords(
        feed,
        formatClaim("a", 1, 2, ""),
        formatClaim("a", 2, 3, formatPrior("'claim':{'reference':'urn:uuid:" + uuid + "'}")));

    assertThat(feed.readFactField("@a", "code")).contains("c2").hasSize(expectedFactCount);
    assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
  }

  @ParameterizedTest
  @CsvSource({"2026-03-02, 1, 0", "2026-02-01, 2, 1"})
  void anIdentifierWithdrawsOnlyAClaimOfAboutTheSameDate(
      String date, int expectedFactCount, int expectedItemCount) throws IOException {
    importRecords(
        feed,
        formatClaim("a", 1, 2, IDENTIFIED + ",'billablePeriod':{'start':'" + date + "'}"),
        formatClaim("a", 2, 3, BY_NUMBER));

    assertThat(feed.readFactField("@a", "code")).contains("c2").hasSize(expectedFactCount);
    assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aReplacementThatIsEnteredInErrorLeavesItsPriorClaimDisputed(
      boolean isNamedById, boolean isOneFile) throws IOException {
    String prior = isNamedById ? BY_ID : BY_NUMBER;
    List<String> claims =
        List.of(
            formatClaim("a", 1, 2, IDENTIFIED),
            formatClaim("a", 2, 3, prior),
            formatClaim("a", 2, 4, prior + ",'status':'entered-in-error'"));
    int orderCount = 0;
    for (List<String> order : Collections2.permutations(claims)) {
      String caseId = "@" + orderCount++;
      var lines = new ArrayList<String>();
      for (String claim : order) {
        lines.add(RecordHistoryCase.formatRecord(claim, caseId));
      }
      for (List<String> file : Lists.partition(lines, isOneFile ? lines.size() : 1)) {
        feed.importText("claims.ndjson", String.join("", file));
      }

      assertThat(feed.readFactField(caseId + "a", "code")).as("%s", order).containsExactly("c1");
      assertThat(feed.readQuarantine()).as("%s", order).hasSize(orderCount);
    }
  }

  @Test
  void aComponentThatALaterVersionOmitsIsDisputed() throws IOException {
    String result =
        "Observation a 'status':'final','valueInteger':4,'issued':'2026-03-0%dT00:00:00Z'";
    importRecords(
        feed, result.formatted(2) + ",'component':[{'code':{'text':'Na'}}]", result.formatted(3));

    assertThat(feed.readQuarantine()).singleElement().asString().contains("components");
  }

  private static String formatPrior(String target) {
    return ",'related':[{'relationship':{'coding':[{'code':'prior'}]}," + target + "}]";
  }

  private static String formatClaim(String patient, int number, int day, String elements) {
    return "ExplanationOfBenefit %s 'id':'%%%d','meta':{'lastUpdated':'2026-03-0%dT00:00:00Z'},'item':[{'productOrService':{'text':'c%2$d'}}]%s"
        .formatted(patient, number, day, elements);
  }
}
