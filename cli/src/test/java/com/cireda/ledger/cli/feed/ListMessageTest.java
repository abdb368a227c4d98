package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the type and the times of an HL7 message affect its allergy list. */
class ListMessageTest {
  private static final String DENIAL = "01 ADT^A08 a AL1 3=NKDA";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @ParameterizedTest
  @ValueSource(strings = {"19000101", "19691231180000", "19700101000100"})
  void theMessageTimeReplacesAPlaceholderEventTime(String eventTime) throws IOException {
    importRecords(feed, DENIAL, "02 ADT^A08 a EVN 2=" + eventTime + " / AL1 3=pen");

    assertThat(feed.readFactField("@a", "code")).containsExactly("pen");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aListWithAPlaceholderMessageTimeIsQuarantined() throws IOException {
    importRecords(feed, DENIAL, "19700101000100+0000 ADT^A08 a AL1 3=pen");

    assertThat(feed.readQuarantine()).singleElement().asString().contains("MSH-7", "placeholder");
  }

  @Test
  void theAllergiesOfAnOrderMessageAreNoCompleteList() throws IOException {
    importRecords(
        feed,
        "01 ADT^A08 a AL1 3=pen / AL1 3=mor",
        "02 RDE a AL1 3=mor / ORC 1=NW 2=% / RXE 2=met");

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("pen", "mor", "met");
    assertThat(feed.readQuarantine()).isEmpty();

    importRecords(feed, "03 ADT^A08 a AL1 3=pen");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"012", "021", "210", "102"})
  void onlyAnotherAdmittingDiagnosisReplacesOne(String arrivalOrder) throws IOException {
    String[] messages = {
      "01 ADT^A31 a PV1 19=1 / DG1 3=E11 6=A",
      "02 ADT^A31 a PV1 19=1 / DG1 3=I50 6=A",
      "03 ADT^A31 a PV1 19=1 / DG1 3=W19 6=F"
    };
    for (char index : arrivalOrder.repeat(2).toCharArray()) {
      importRecords(feed, messages[index - '0']);
    }

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("I50", "W19");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aDenialInAnOrderMessageIsNeitherAnAllergyNorAList() throws IOException {
    importRecords(feed, "01 ADT^A08 a AL1 3=pen", "02 RDE a AL1 3=NKDA / ORC 1=NW 2=% / RXE 2=met");

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("pen", "met");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "AL1 3=pen 5=Rash / AL1 3=pen 5=Shock, AL1 3=pen 5=Shock / AL1 3=pen 5=Rash, Rash Shock",
    "AL1 3=pen, AL1 3=pen 5=Shock, Shock",
    "AL1 3=pen 5=Shock, AL1 3=pen, Shock",
    "AL1 3=pen 5=Rash, AL1 3=pen 5=Shock, Shock"
  })
  void aRepeatedListKeepsOrCorrectsTheReactions(String first, String second, String expected)
      throws IOException {
    importRecords(feed, "01 ADT^A08 a " + first, "02 ADT^A08 a " + second);

    assertThat(feed.readFactField("@a", "details")).containsExactlyInAnyOrder(expected.split(" "));
    assertThat(feed.readQuarantine()).isEmpty();
  }
}
