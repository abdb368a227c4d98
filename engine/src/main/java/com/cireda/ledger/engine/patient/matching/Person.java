package com.cireda.ledger.engine.patient.matching;

import com.cireda.ledger.engine.patient.Placeholders;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.SourcePatient;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The fields that matching compares, without placeholders. */
public record Person(
    PersonName name,
    String birthDate,
    String sex,
    List<String> strongIds,
    boolean isMultipleBirth) {
  public static Person of(SourcePatient patient) {
    return of(patient.getCurrent(), patient.getStrongIdsList())
        .addDetails(patient.getMiddleName(), patient.getMultipleBirth());
  }

  /** Lists the patient as its source describes it, and then its hints. */
  public static List<Person> listDescriptions(SourcePatient patient) {
    return Stream.concat(
            Stream.of(of(patient)),
            patient.getHintsList().stream()
                .map(hint -> of(hint.getDemographics(), hint.getStrongIdsList())))
        .toList();
  }

  /** Adds the fields that only a source's patients have. */
  public Person addDetails(String middleName, boolean isMultipleBirth) {
    return new Person(name.addMiddleName(middleName), birthDate, sex, strongIds, isMultipleBirth);
  }

  public static Person of(Demographics stated, Collection<String> strongIds) {
    Demographics known = Placeholders.removePlaceholders(stated);
    return new Person(
        PersonName.parse(Placeholders.isPossibleName(known.getName()) ? "" : known.getName()),
        known.getBirthDate(),
        known.getSex(),
        strongIds.stream().filter(id -> !Placeholders.isStrongId(id)).distinct().toList(),
        false);
  }

  /**
   * Returns the person without the differences from the name of {@code other} that tell nothing.
   */
  public Person completeName(Person other) {
    return new Person(name.completeFrom(other.name), birthDate, sex, strongIds, isMultipleBirth);
  }

  /** Returns whether nothing could match this person. */
  public boolean isAnonymous() {
    return strongIds.isEmpty() && (birthDate.isEmpty() || name.words().isEmpty());
  }
}
