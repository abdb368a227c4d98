package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.listIdentifiers;
import static com.cireda.ledger.service.simulation.IdentityLedger.withBirthDate;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.Principal;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One statement lists {@code a^east} and {@code b^west}, and a steward links the number b. */
class NumberAliasTest {
  private static final Demographics UNSTATED = Demographics.getDefaultInstance();
  private static final Demographics STRANGER = withBirthDate("1949-11-12");

  private final IdentityLedger ledger = new IdentityLedger();

  @Test
  void aliasHoldsUntilItsNumberHasHadAnotherMember() {
    ledger.putMember("a", MARY);
    resolveNumbers(MARY, "a^east", "b^west");
    linkNumber("b", "a");
    assertThat(resolveNumbers(MARY, "b^west")).isEqualTo("a");

    ledger.putMember("c", MARY);
    ledger.mergeMember("a", "c");
    assertThat(resolveNumbers(MARY, "b^west")).isEqualTo("a");

    ledger.splitMember("c", listIdentifiers("b"), "b");
    assertThat(resolveNumbers(MARY, "b^west")).isEqualTo("b");
  }

  @Test
  void splitMovesTheRecordsThatWereSentUnderAnAlias() {
    ledger.putMember("a", MARY);
    resolveNumbers(MARY, "a^east", "b^west");
    sendResult("own", "a^east");
    sendResult("aliased", "b^west");
    linkNumber("b", "a");

    ledger.splitMember("a", listIdentifiers("b"), "b");

    assertThat(listRecordIds("b")).containsExactly("aliased");
    sendResult("aliased", "b^west");
    assertThat(listRecordIds("a")).containsExactly("own");
    assertThat(listRecordIds("b")).containsExactly("aliased");
    assertThat(IdentityLedger.listOpenItems(ledger.readSnapshot(), "lab")).isEmpty();
  }

  @Test
  void splitDisputesTheRecordsWithoutOneSentNumberAndFlagsBothMembers() {
    ledger.putMember("a", MARY);
    ledger.sendRows(IdentityLedger.createResult("a", "earlier").build());
    resolveNumbers(MARY, "a^east", "b^west");
    ledger.sendRows(IdentityLedger.createResult("a", "unnumbered").build());
    sendResult("mixed", "a^east");
    sendResult("mixed", "b^west");
    linkNumber("b", "a");

    ledger.splitMember("a", listIdentifiers("b"), "b");

    List<QuarantineItem> items = IdentityLedger.listOpenItems(ledger.readSnapshot(), "lab");
    assertThat(items)
        .flatMap(QuarantineItem::getDisputedRecordIdsList)
        .containsExactly("unnumbered", "mixed");
    assertThat(items)
        .filteredOn(item -> item.getDisputedRecordIdsCount() == 0)
        .flatMap(QuarantineItem::getPatientIdsList)
        .containsExactly("a", "b");
  }

  @Test
  void numberThatWasLinkedFirstKeepsItsRecords() {
    ledger.putMember("a", MARY);
    linkNumber("b", "a");
    resolveNumbers(MARY, "a^east", "b^west");

    assertThat(resolveNumbers(UNSTATED, "b^west")).isEqualTo("b");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void editedNameRestoresNoAliasAfterASplit(boolean isListedBeforeMerge, boolean isStatedAlone) {
    ledger.putMember("a", MARY);
    if (isListedBeforeMerge) {
      resolveNumbers(MARY, "a^east", "b^west");
    }
    ledger.putMember("b", MARY);
    ledger.mergeMember("b", "a");
    resolveNumbers(MARY, "a^east", "b^west");
    ledger.restoreMember("b");
    if (isStatedAlone) {
      resolveNumbers(MARY, "b^west");
    }
    ledger.editMember("b", MARY.toBuilder().setName("Marie Jones").build());

    assertThat(resolveNumbers(MARY, "b^west")).isEqualTo("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aliasOutranksAnotherAuthoritysNumberInAndAfterAMerge(boolean hasDemographics) {
    ledger.putMember("a", MARY);
    ledger.putMember("b", STRANGER);
    resolveNumbers(STRANGER, "b^east");
    resolveNumbers(MARY, "a^east", "b^west");
    Demographics stated = hasDemographics ? MARY : UNSTATED;

    ledger.mergeMember("b", "a");
    assertThat(resolveNumbers(stated, "b^west")).isEqualTo("a");

    ledger.restoreMember("b");
    assertThat(resolveNumbers(stated, "b^west")).isEqualTo("a");
  }

  @ParameterizedTest
  @CsvSource({"1958-03-04, b", "1949-11-12, a"})
  void unlinkedAliasYieldsWithoutDemographicsUnlessItsOwnContradict(
      String birthDate, String expectedId) {
    resolveNumbers(MARY, "a^east", "b^west");
    ledger.putMember("b", withBirthDate(birthDate));

    assertThat(resolveNumbers(UNSTATED, "b^west")).isEqualTo(expectedId);
  }

  private void sendResult(String recordId, String number) {
    ledger.sendRows(
        IdentityLedger.createResult(resolveNumbers(MARY, number), recordId)
            .setFiling(Filing.newBuilder().setSentPatientId(number))
            .build());
  }

  private List<String> listRecordIds(String memberId) {
    return IdentityLedger.listEffective(ledger.readSnapshot(), memberId).stream()
        .map(Fact::getRecordId)
        .toList();
  }

  private void linkNumber(String patientId, String memberId) {
    var member =
        Member.newBuilder()
            .setMemberId(memberId)
            .setDemographics(MARY)
            .addAllIdentifiers(listIdentifiers(patientId));
    ledger.ledger.getSetup().enrollMembers(Principal.ROOT, List.of(member.build()));
  }

  /** Returns the patient id of a reference whose {@code ids} have the form NUMBER^AUTHORITY. */
  private String resolveNumbers(Demographics stated, String... ids) {
    var statement =
        new PatientStatement(
            Stream.of(ids)
                .map(id -> id.split("\\^", -1))
                .map(parts -> new PatientStatement.Id(parts[0], parts[1]))
                .toList(),
            PatientStatement.Purpose.REFERENCE,
            stated,
            PatientStatement.VitalStatus.UNCHANGED,
            OptionalLong.empty(),
            List.of());
    return ledger.sendStatement(null, "lab", statement).value().getFirst().patientId();
  }
}
