package com.cireda.ledger.engine.patient.matching;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.PlainNames;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.PatientDescription;
import com.cireda.ledger.model.SourcePatient;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.stream.Stream;

/** The descriptions that can make a patient a candidate, and link nobody. */
public final class Hints {
  private static final int MAX_HINT_COUNT = 12;

  private Hints() {}

  /** Lists the statement's aliases, and its name in plain letters. */
  public static List<PatientDescription> listAliases(PatientStatement statement) {
    return Stream.concat(
            statement.aliases().stream(),
            PlainNames.findPlainName(statement.demographics().getName()).stream()
                .map(name ->
                    PatientDescription.newBuilder()
                        .setDemographics(Demographics.newBuilder().setName(name))
                        .build()))
        .toList();
  }

  /**
   * Returns {@code known} with a hint for each alias, and with {@code includesSelf}, for this
   * description. It omits those that it has.
   */
  public static SourcePatient addHints(
      PatientStatement statement, SourcePatient known, boolean includesSelf) {
    SourcePatient.Builder hinted = known.toBuilder();
    for (PatientDescription alias :
        Iterables.concat(
            includesSelf ? List.of(PatientDescription.getDefaultInstance()) : List.of(),
            listAliases(statement))) {
      Demographics described =
          statement.demographics().toBuilder()
              .clearDeceasedAt()
              .mergeFrom(alias.getDemographics())
              .build();
      List<String> numbers =
          PatientStatement.mergeStrongIds(alias.getStrongIdsList(), statement.strongIds());
      Person person = Person.of(described, numbers);
      if (!person.isAnonymous() && !Person.listDescriptions(hinted.build()).contains(person)) {
        hinted.addHintsBuilder().setDemographics(described).addAllStrongIds(numbers);
      }
      if (hinted.getHintsCount() > MAX_HINT_COUNT) {
        hinted.removeHints(0);
      }
    }
    return hinted.build();
  }
}
