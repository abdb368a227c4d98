package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The demographics of a layout, bound to the columns of a file. */
final class PatientBinding {

  private final DateParser dates;
  private final List<Cell> name;
  private final Cell birthDate;
  private final Cell sex;
  private final Cell deceasedAt;
  private final Cell medicareNumber;
  private final Cell socialSecurityNumber;
  private final Cell multipleBirth;

  PatientBinding(Mapping.PatientColumns columns, Header header, DateParser dates) {
    this.dates = dates;
    name = columns.name().stream().map(header::bindCell).toList();
    birthDate = header.bindCell(columns.birthDate());
    sex = header.bindCell(columns.sex());
    deceasedAt = header.bindCell(columns.deceasedAt());
    medicareNumber = header.bindCell(columns.medicareNumber());
    socialSecurityNumber = header.bindCell(columns.socialSecurityNumber());
    multipleBirth = header.bindCell(columns.multipleBirth());
  }

  PatientStatement readStatement(
      List<String> row, String patientId, boolean updates, Cell revisedAt) {
    String deathTime = dates.findTime(deceasedAt, row);
    String statedAt = updates || deathTime != null ? dates.findTime(revisedAt, row) : null;
    return new PatientStatement(
        patientId,
        null,
        null,
        updates ? "update" : "reference",
        readName(row),
        dates.findBirthDate(birthDate, row),
        readSex(row),
        updates && deathTime == null && deceasedAt.index() >= 0 ? "unknown" : null,
        deathTime,
        statedAt,
        medicareNumber.readValue(row),
        socialSecurityNumber.readValue(row),
        statedAt != null && !Times.isPartialDate(statedAt) && dates.isLocal(revisedAt, row),
        null,
        null,
        isMultipleBirth(row) ? true : null,
        updates ? listNumberTypes() : null,
        null);
  }

  /** A patient's own row states each mapped number, or that there is none. */
  private @Nullable List<String> listNumberTypes() {
    List<String> types =
        Stream.of(
                Map.entry(PatientStatement.MEDICARE_NUMBER, medicareNumber),
                Map.entry(PatientStatement.SOCIAL_SECURITY_NUMBER, socialSecurityNumber))
            .filter(column -> column.getValue().index() >= 0)
            .map(Map.Entry::getKey)
            .toList();
    return types.isEmpty() ? null : types;
  }

  /** Returns what matching can use of a row whose statement is unreadable. */
  PatientStatement readHint(List<String> row, String patientId) {
    String validBirthDate;
    try {
      validBirthDate = dates.findBirthDate(birthDate, row);
    } catch (InvalidRecordException _) {
      validBirthDate = null;
    }
    return new PatientStatement(
        patientId,
        null,
        null,
        "hint",
        readName(row),
        validBirthDate,
        null,
        null,
        null,
        null,
        medicareNumber.readValue(row),
        socialSecurityNumber.readValue(row));
  }

  private String readName(List<String> row) {
    return name.stream()
        .map(cell -> cell.readValue(row))
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining(" "));
  }

  private boolean isMultipleBirth(List<String> row) {
    return switch (readCode(multipleBirth, row)) {
      case "y", "yes", "t", "true", "1", "1.0" -> true;
      case "", "n", "no", "f", "false", "0", "0.0", "u", "unk", "unknown", "n/a" -> false;
      default -> throw multipleBirth.createError(row, "yes or no, true or false, or Y, N, 1 or 0");
    };
  }

  private static String readCode(Cell cell, List<String> row) {
    return Normalizer.normalize(cell.readValue(row), Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
  }

  /** A value that is read as unknown would switch off the check against the member's sex. */
  private @Nullable String readSex(List<String> row) {
    return switch (readCode(sex, row)) {
      case "1", "1.0", "m", "male", "man" -> "male";
      case "2", "2.0", "f", "female", "woman" -> "female";
      case "o", "x", "other", "nonbinary", "non-binary" -> "other";
      case "", "0", "9", "u", "unk", "unknown", "n/a" -> null;
      default ->
          throw sex.createError(row, "female, male, other or unknown, or F, M, O, U, 1 or 2");
    };
  }
}
