package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.client.api.PatientStatement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The demographics of a layout, bound to the columns of a file. */
final class PatientBinding {
  private static final Map<String, String> SEXES =
      Map.of(
          "1", "male", "m", "male", "male", "male", "2", "female", "f", "female", "female",
          "female", "o", "other", "other", "other");

  private final DateParser dates;
  private final List<Cell> name;
  private final Cell birthDate;
  private final Cell sex;
  private final Cell deceasedAt;
  private final Cell medicareNumber;
  private final Cell socialSecurityNumber;

  PatientBinding(Mapping.PatientColumns columns, Header header, DateParser dates) {
    this.dates = dates;
    name = columns.name().stream().map(header::bindCell).toList();
    birthDate = header.bindCell(columns.birthDate());
    sex = header.bindCell(columns.sex());
    deceasedAt = header.bindCell(columns.deceasedAt());
    medicareNumber = header.bindCell(columns.medicareNumber());
    socialSecurityNumber = header.bindCell(columns.socialSecurityNumber());
  }

  PatientStatement readStatement(
      List<String> row, String patientId, boolean updates, Cell revisedAt) {
    String deathTime = dates.findTime(deceasedAt, row);
    return new PatientStatement(
        patientId,
        null,
        null,
        updates ? "update" : "reference",
        name.stream()
            .map(cell -> cell.readValue(row))
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining(" ")),
        dates.findDate(birthDate, row),
        SEXES.get(sex.readValue(row).toLowerCase(Locale.ROOT)),
        updates && deathTime == null && deceasedAt.index() >= 0 ? "unknown" : null,
        deathTime,
        updates || deathTime != null ? dates.findTime(revisedAt, row) : null,
        medicareNumber.readValue(row),
        socialSecurityNumber.readValue(row));
  }
}
