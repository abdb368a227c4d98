package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.listIdentifiers;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.Principal;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A split of an alias from a patient whose old readings are archived. */
class ArchivedAliasTest {
  private static final int READING_COUNT = 9000;
  private final IdentityLedger ledger = new IdentityLedger("a");

  @Test
  void archivedReadingsOfAnAliasFlagBothMembers() {
    addAlias();
    sendReadings("b^west", 0, 1000);
    sendReadings("a^east", 1000, READING_COUNT);

    assertThat(splitAlias()).flatMap(QuarantineItem::getPatientIdsList).containsExactly("a", "b");
  }

  @Test
  void archivedReadingsThatPrecedeTheAliasOpenNoItem() {
    sendReadings("a^east", 0, READING_COUNT);
    addAlias();

    assertThat(splitAlias()).isEmpty();
  }

  private void addAlias() {
    ledger.sendStatement(
        null,
        "lab",
        new PatientStatement(
            List.of(new PatientStatement.Id("a", "east"), new PatientStatement.Id("b", "west")),
            PatientStatement.Purpose.REFERENCE,
            MARY,
            PatientStatement.VitalStatus.UNCHANGED,
            OptionalLong.empty(),
            List.of()));
  }

  private void sendReadings(String number, int fromIndex, int toIndex) {
    for (int first = fromIndex; first < toIndex; first += 1000) {
      ledger.sendRows(
          IntStream.range(first, first + 1000)
              .mapToObj(index ->
                  IdentityLedger.createResult("a", "r" + index)
                      .setValidFrom(
                          IdentityLedger.NOW - (READING_COUNT - index) * IdentityLedger.HOUR)
                      .setDisplay("x".repeat(2000))
                      .setFiling(Filing.newBuilder().setSentPatientId(number))
                      .build())
              .toArray(Fact[]::new));
    }
  }

  private List<QuarantineItem> splitAlias() {
    var member = Member.newBuilder().setMemberId("a").setDemographics(MARY);
    member.addAllIdentifiers(listIdentifiers("b"));
    ledger.ledger.getSetup().enrollMembers(Principal.ROOT, List.of(member.build()));
    ledger.splitMember("a", listIdentifiers("b"), "b");
    return IdentityLedger.listOpenItems(ledger.readSnapshot(), "lab");
  }
}
