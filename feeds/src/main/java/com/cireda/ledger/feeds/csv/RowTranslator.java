package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.csv.Mapping.RowAction;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A layout bound to the header of one file. Not thread-safe. */
final class RowTranslator {
  private static final Map<String, String> SEXES =
      Map.of(
          "1", "male", "m", "male", "male", "male", "2", "female", "f", "female", "female",
          "female", "o", "other", "other", "other");

  private record ActionColumn(Cell cell, Map<String, RowAction> actionsByValue) {}

  private record RecordVersion(String patientId, String recordId, long revision) {}

  private record PatientCells(List<Cell> name, Cell birthDate, Cell sex, Cell deceasedAt) {}

  private final DateParser dates;
  private final ZoneId zone;
  private final int columnCount;
  private final Cell patientId;
  private final List<Cell> recordIdParts;
  private final Cell lineId;
  private final Cell revision;
  private final Cell revisedAt;
  private final List<ActionColumn> actionColumns = new ArrayList<>();
  private final List<FactBinding> facts = new ArrayList<>();
  private final @Nullable PatientCells patient;

  /** Whether a record has one fact, whose id is then the record's own. */
  private final boolean singleFact;

  private @Nullable RecordVersion previousVersion;

  RowTranslator(
      Mapping mapping, Mapping.Layout layout, Header header, DateParser dates, ZoneId zone) {
    this.dates = dates;
    this.zone = zone;
    columnCount = header.getColumnCount();
    patientId = header.bindCell(layout.patientId());
    recordIdParts =
        Objects.requireNonNullElse(layout.recordId(), List.<String>of()).stream()
            .map(header::bindCell)
            .toList();
    lineId = header.bindCell(layout.lineId());
    revision = header.bindCell(layout.revision());
    revisedAt = header.bindCell(layout.revisedAt());
    if (layout.actions() != null) {
      layout
          .actions()
          .forEach((column, actions) -> {
            Map<String, RowAction> actionsByValue = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            actionsByValue.putAll(actions);
            Cell cell = header.bindCell(column);
            if (cell.index() >= 0) {
              actionColumns.add(new ActionColumn(cell, actionsByValue));
            }
          });
    }
    List<Mapping.FactColumns> factColumns = Objects.requireNonNullElse(layout.facts(), List.of());
    for (Mapping.FactColumns columns : factColumns) {
      for (String number :
          columns.code().contains("#") ? header.listNumbers(columns.code()) : List.of("")) {
        facts.add(new FactBinding(mapping, columns, number, header, dates));
      }
    }
    if (facts.isEmpty() && !factColumns.isEmpty()) {
      header.getProblems().add("no column " + factColumns.getFirst().code());
    }
    if (facts.stream().map(fact -> fact.slot).distinct().count() < facts.size()) {
      throw new IllegalArgumentException(
          "layout " + layout.name() + " has two facts with the same code");
    }
    singleFact =
        layout.lineId() == null
            && factColumns.size() == 1
            && !factColumns.getFirst().code().contains("#");
    Mapping.PatientColumns columns = layout.patient();
    patient =
        columns == null
            ? null
            : new PatientCells(
                columns.name().stream().map(header::bindCell).toList(),
                header.bindCell(columns.birthDate()),
                header.bindCell(columns.sex()),
                header.bindCell(columns.deceasedAt()));
  }

  void translateRow(List<String> row, Translation translation) {
    // An unquoted separator shifts every later value, so the count must match exactly.
    if (row.size() != columnCount) {
      throw new InvalidRecordException(
          "the row has %d fields, but the header has %d".formatted(row.size(), columnCount));
    }
    String patientKey = patientId.requireIdentifier(row);
    if (patient != null) {
      String name =
          patient.name().stream()
              .map(cell -> cell.readValue(row))
              .filter(part -> !part.isEmpty())
              .collect(Collectors.joining(" "));
      String birthTime = dates.findTime(patient.birthDate(), row);
      translation.addInstruction(
          new Instruction.Patient(
              patientKey,
              name,
              birthTime == null || Times.isPartialDate(birthTime)
                  ? birthTime
                  : LocalDate.ofInstant(Instant.parse(birthTime), zone).toString(),
              SEXES.getOrDefault(patient.sex().readValue(row).toLowerCase(Locale.ROOT), "unknown"),
              dates.findTime(patient.deceasedAt(), row)));
    }
    if (!recordIdParts.isEmpty()) {
      translateFacts(row, patientKey, translation);
    }
  }

  /**
   * Each fact has a fixed slot in its record, and an adjustment retracts the slots that it leaves
   * blank. So the result does not depend on whether the original arrives before or after it.
   */
  private void translateFacts(List<String> row, String patientKey, Translation translation) {
    RowAction action = readAction(row);
    var version = new RecordVersion(patientKey, readRecordId(row), readRevision(row, action));
    boolean multiLine = lineId.index() >= 0;
    boolean continuation = multiLine && version.equals(previousVersion);
    boolean replacing =
        action != RowAction.ORIGINAL
            || (actionColumns.isEmpty() && (revision.index() >= 0 || revisedAt.index() >= 0));
    List<Observation> observations = new ArrayList<>(1);
    for (FactBinding fact : facts) {
      if (continuation && !fact.perLine) {
        continue;
      }
      boolean present = action != RowAction.CANCELLATION && fact.isPresent(row);
      if (singleFact && !present && action != RowAction.CANCELLATION) {
        throw new InvalidRecordException("the row has no code or value for " + fact.code.name());
      }
      if (present || replacing) {
        String recordId =
            singleFact
                ? version.recordId()
                : version.recordId()
                    + "/"
                    + (fact.perLine && multiLine ? lineId.readValue(row) + "/" : "")
                    + fact.slot;
        observations.add(
            present
                ? fact.readFact(row, patientKey, recordId, version.revision())
                : Observation.ofRetraction(patientKey, recordId, version.revision()));
      }
    }
    observations.forEach(translation::addObservation);
    if (multiLine && replacing && !continuation) {
      // A row does not say which lines the earlier versions had.
      translation.addObservation(
          Observation.ofPrefixRetraction(patientKey, version.recordId() + "/", version.revision()));
    }
    previousVersion = version;
  }

  private String readRecordId(List<String> row) {
    if (recordIdParts.size() == 1) {
      return recordIdParts.getFirst().requireIdentifier(row);
    }
    return recordIdParts.stream()
        .map(cell -> cell.requireIdentifier(row))
        .collect(Collectors.joining("/"));
  }

  private RowAction readAction(List<String> row) {
    RowAction strongest = RowAction.ORIGINAL;
    for (ActionColumn column : actionColumns) {
      RowAction action = column.actionsByValue().get(column.cell().readValue(row));
      if (action == null) {
        throw column.cell().createError(row, "one of " + column.actionsByValue().keySet());
      }
      strongest = action.compareTo(strongest) > 0 ? action : strongest;
    }
    return strongest;
  }

  private long readRevision(List<String> row, RowAction action) {
    if (revision.index() >= 0) {
      try {
        return Long.parseUnsignedLong(revision.readValue(row));
      } catch (NumberFormatException e) {
        throw revision.createError(row, "a whole number");
      }
    }
    String time = dates.findTime(revisedAt, row);
    if (time == null && revisedAt.index() >= 0) {
      throw new InvalidRecordException(revisedAt.name() + " has no date");
    }
    return (time == null ? 0 : Times.toRevisionSecond(time, zone) * 4)
        + switch (action) {
          case ORIGINAL -> 1;
          case ADJUSTMENT -> 2;
          case CANCELLATION -> 3;
        };
  }
}
