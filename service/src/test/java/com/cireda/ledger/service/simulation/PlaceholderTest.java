package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.catalog.StrongIdIndex;
import com.cireda.ledger.engine.patient.DemographicField;
import com.cireda.ledger.engine.patient.PatientOutcome.Status;
import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.StrongIdHolders;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.Principal;
import java.util.ArrayList;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlaceholderTest {
  private final IdentityLedger ledger = new IdentityLedger("a");

  @ParameterizedTest
  @CsvSource({
    "BIRTH_DATE, 1900-01-01",
    "BIRTH_DATE, 1900",
    "BIRTH_DATE, 1899-12-30",
    "BIRTH_DATE, 1901-01-01",
    "BIRTH_DATE, 0001-01-01",
    "BIRTH_DATE, 9999-12-31",
    "NAME, UNKNOWN UNKNOWN",
    "NAME, Unidentified Patient",
    "NAME, N/A",
    "NAME, Mary UNK",
    "NAME, null null",
    "SEX, UNK",
    "SEX, not specified",
    "SEX, ?"
  })
  void placeholderKeepsTheKnownValue(DemographicField field, String value) {
    ledger.sendUpdate("ehr", "a", MARY);

    assertThat(ledger.sendUpdate("ehr", "a", replaceField(field, value))).isEqualTo(Status.LINKED);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);

    ledger.editMember("a", replaceField(field, value));
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @ParameterizedTest
  @CsvSource({"BIRTH_DATE, 1970-01-01", "NAME, Jane Doe", "NAME, Trauma Alpha"})
  void possiblePlaceholderGoesToASteward(DemographicField field, String value) {
    ledger.sendUpdate("ehr", "a", MARY);

    assertThat(ledger.sendUpdate("ehr", "a", replaceField(field, value)))
        .isEqualTo(Status.CONTRADICTED);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);

    ledger.putMember("b", replaceField(field, value));
    assertThat(ledger.sendUpdate("ehr", "b", replaceField(field, value))).isEqualTo(Status.LINKED);
  }

  @ParameterizedTest
  @CsvSource({"BIRTH_DATE, 1900-01-01", "NAME, Unknown Patient", "SEX, UNK"})
  void anySourceReplacesAStoredPlaceholder(DemographicField field, String value) {
    ledger.putMember("b", replaceField(field, value));
    ledger.sendUpdate("ehr", "b", replaceField(field, value));

    assertThat(ledger.sendUpdate("lab", "b", MARY)).isEqualTo(Status.LINKED);
    assertThat(ledger.readDemographics("b")).isEqualTo(MARY);
  }

  @ParameterizedTest
  @CsvSource({"BIRTH_DATE, 1958-01-01", "NAME, Mary Null", "NAME, Na Li", "SEX, other"})
  void similarRealValueCorrectsTheMember(DemographicField field, String value) {
    ledger.sendUpdate("ehr", "a", MARY);
    ledger.sendUpdate("ehr", "a", replaceField(field, value));

    assertThat(ledger.readDemographics("a")).isEqualTo(replaceField(field, value));
  }

  @Test
  void duplicatesCountTheHoldersPastTheLimit() {
    for (int index = 0; index < 51; index++) {
      ledger.putMember("m" + index, MARY);
      ledger.sendStatement(
          null, "ehr", IdentityLedger.createUpdate("m" + index, MARY, "medicareNumber:shared"));
    }
    ledger.sendStatement(
        null, "ehr", IdentityLedger.createUpdate("m50", MARY, "medicareNumber:own"));

    assertThat(
            ledger
                .ledger
                .getPatients()
                .listDuplicates(Principal.ROOT, new PageRequest(OptionalLong.empty(), "", 10))
                .items())
        .singleElement()
        .satisfies(duplicates -> {
          assertThat(duplicates.members()).hasSize(48);
          assertThat(duplicates.omittedCount()).isEqualTo(2);
        });
  }

  @Test
  void rowsOfASharedNumberStayBoundedAndKeepTheirHistory() {
    var systemTimes = new ArrayList<Long>();
    for (int index = 0; index < 200; index++) {
      ledger.putMember("m" + index, MARY);
      ledger.sendStatement(
          null, "ehr", IdentityLedger.createUpdate("m" + index, MARY, "medicareNumber:shared"));
      systemTimes.add(ledger.cluster.getLastPosition().systemTime());
    }
    SimulatedNode node = ledger.cluster.getNodes().getFirst();
    node.advanceCatalog(ledger.cluster.getLastPosition().index());

    assertThat(node.dumpRows())
        .filteredOn(row -> row.startsWith("STRONG_IDS") || row.startsWith("SHARED_STRONG_IDS"))
        .extracting(hexRow -> hexRow.length() / 2)
        // The members share the number and their namesake key.
        .hasSize(4)
        .allSatisfy(byteCount -> assertThat(byteCount).isLessThan(32 << 10));
    StrongIdIndex strongIds = node.getCatalog().getDirectory().getStrongIds();
    for (int index = 1; index < systemTimes.size(); index++) {
      StrongIdHolders holders =
          strongIds.getHolders("medicareNumber:shared", systemTimes.get(index));
      assertThat(holders.getIdentifiersCount() + holders.getOmittedCount()).isEqualTo(index + 1);
      assertThat(strongIds.scanShared("", systemTimes.get(index)))
          .hasSize(2)
          .filteredOn(shared -> !BlockingKeys.isNamesakeKey(shared.getStrongId()))
          .containsExactly(holders);
    }
  }

  private static Demographics replaceField(DemographicField field, String value) {
    Demographics.Builder demographics = MARY.toBuilder();
    field.setValue(demographics, value);
    return demographics.build();
  }
}
