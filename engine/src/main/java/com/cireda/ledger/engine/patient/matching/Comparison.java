package com.cireda.ledger.engine.patient.matching;

import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.DemographicMatch.Agreement;
import com.cireda.ledger.engine.patient.PatientStatement;
import java.util.List;

/**
 * How two people compare, field by field.
 *
 * @param sameIdTypes the types of strong identifier in which they agree
 * @param differentIdTypes those that both have, with different values
 * @param isNameExact whether {@code name} is {@code SAME}, with nothing omitted or abbreviated
 * @param isMultipleBirth whether either is known to be a twin or a triplet
 */
public record Comparison(
    NameAgreement name,
    DateAgreement birthDate,
    Agreement sex,
    List<String> sameIdTypes,
    List<String> differentIdTypes,
    boolean isNameExact,
    boolean isMultipleBirth) {

  public static Comparison of(Person first, Person second) {
    List<String> sameIdTypes =
        listTypes(first.strongIds().stream().filter(second.strongIds()::contains).toList());
    List<String> secondTypes = listTypes(second.strongIds());
    NameAgreement name = NameAgreement.compareNames(first.name(), second.name());
    return new Comparison(
        name,
        DateAgreement.compareDates(first.birthDate(), second.birthDate()),
        DemographicMatch.compareSexes(first.sex(), second.sex()),
        sameIdTypes,
        listTypes(first.strongIds()).stream()
            .filter(type -> secondTypes.contains(type) && !sameIdTypes.contains(type))
            .toList(),
        name == NameAgreement.SAME && first.name().hasSameWords(second.name()),
        first.isMultipleBirth() || second.isMultipleBirth());
  }

  private static List<String> listTypes(List<String> strongIds) {
    return strongIds.isEmpty()
        ? List.of()
        : strongIds.stream().map(PatientStatement::getStrongIdType).distinct().sorted().toList();
  }
}
