package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.RecordVersion;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.csv.Mapping.RowAction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A layout bound to the header of one file. Not thread-safe. */
final class RowTranslator {
  private final int columnCount;
  private final Cell patientId;
  private final List<Cell> recordIdParts;
  private final Cell lineId;
  private final RowOrder order;
  private final boolean remapped;
  private final List<FactBinding> facts = new ArrayList<>();
  private final @Nullable PatientBinding patient;

  /** Whether a record has one fact, whose id is then the record's own. */
  private final boolean singleFact;

  private RowOrder.@Nullable Version previousVersion;

  /** The lines of {@link #previousVersion} so far. */
  private final Set<String> previousLineIds = new HashSet<>();

  private List<String> previousRow = List.of();

  /** What earlier rows contributed to the first successful translation of a row. */
  private static final class RowContext {
    RowOrder.@Nullable Version version;
    boolean isContinuation;

    /** The facts of the whole record that an earlier line of its version has stated alike. */
    Set<FactBinding> repeatedFacts = Set.of();
  }

  RowTranslator(
      Mapping mapping,
      Mapping.Layout layout,
      Header header,
      DateParser dates,
      boolean claimsSource) {
    columnCount = header.getColumnCount();
    patientId = header.bindCell(layout.patientId());
    recordIdParts =
        Objects.requireNonNullElse(layout.recordId(), List.<String>of()).stream()
            .map(header::bindCell)
            .toList();
    header.requireColumn("patientId", List.of(layout.patientId()));
    header.requireColumn("recordId", Objects.requireNonNullElse(layout.recordId(), List.of()));
    lineId = header.bindCell(layout.lineId());
    order = new RowOrder(mapping, layout, header, dates, claimsSource);
    remapped = mapping.version() > 1;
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
    patient = columns == null ? null : new PatientBinding(columns, header, dates);
  }

  boolean hasOnlyPatients() {
    return facts.isEmpty();
  }

  /** The result may run again, at any later time, and then gives the same translation. */
  Consumer<Translation> bindRow(List<String> row) {
    var context = new RowContext();
    return translation -> translateRow(row, context, translation);
  }

  private void translateRow(List<String> row, RowContext context, Translation translation) {
    // An unquoted separator shifts every later value, so the count must match exactly.
    if (row.size() != columnCount) {
      addPossiblePatients(row, translation);
      throw new InvalidRecordException(
          "the row has %d fields, but the header has %d".formatted(row.size(), columnCount));
    }
    String patientKey =
        translation.choosePatientId(patientId.readValue(row), patientId.requirePatientId(row));
    translation.setSubjectId(patientKey);
    try {
      if (patient != null) {
        translation.addInstruction(
            new Instruction.Patient(
                patient.readStatement(row, patientKey, hasOnlyPatients(), order.revisedAt)));
      }
      if (hasOnlyPatients()) {
        translation.setPartTypes(List.of("encounter"));
      } else {
        translateFacts(row, patientKey, context, translation);
      }
    } catch (InvalidRecordException e) {
      if (patient != null && translation.getInstructions().isEmpty()) {
        translation.addInstruction(new Instruction.Patient(patient.readHint(row, patientKey)));
      }
      List<String> types =
          hasOnlyPatients()
              ? List.of("encounter")
              : facts.stream()
                  .flatMap(fact -> Optional.ofNullable(fact.findType(row)).stream())
                  .toList();
      translation.setPartTypes(types);
      throw e;
    }
  }

  /**
   * Each fact has a fixed slot in its record, and an adjustment retracts the slots that it leaves
   * blank. So the result does not depend on whether the original arrives before or after it.
   */
  private void translateFacts(
      List<String> row, String patientKey, RowContext context, Translation translation) {
    String recordKey = readRecordId(row);
    String tieKey = order.findTieKey(row, patientKey, recordKey, lineId.readValue(row));
    if (tieKey != null) {
      translation.setVersion(new RecordVersion(tieKey, "", false, false));
    }
    addCorrectedRecords(row, recordKey, translation);
    boolean isRepeat = context.version != null;
    RowOrder.Version version =
        context.version != null
            ? context.version.withPatientId(patientKey)
            : order.readVersion(row, patientKey, recordKey, translation);
    RowAction action = version.action();
    boolean multiLine = lineId.index() >= 0;
    boolean continuation =
        isRepeat
            ? context.isContinuation
            : (multiLine
                && version.equals(previousVersion)
                && (lineId.readValue(row).isEmpty()
                    || !previousLineIds.contains(lineId.readValue(row))));
    if (!isRepeat) {
      context.repeatedFacts =
          facts.stream()
              .filter(fact ->
                  continuation
                      && !fact.perLine
                      && (!fact.isPresent(row)
                          || fact.readCells(row).equals(fact.readCells(previousRow))))
              .collect(Collectors.toSet());
    }
    if (multiLine && !isRepeat) {
      checkAction(version, lineId.readValue(row));
    }
    boolean usesPrefix = multiLine || (remapped && !singleFact);
    boolean replacing = order.isReplacement(version);
    List<Observation> observations = new ArrayList<>(1);
    for (FactBinding fact : facts) {
      if (context.repeatedFacts.contains(fact)) {
        continue;
      }
      boolean present = action != RowAction.CANCELLATION && fact.isPresent(row);
      if (singleFact && !present && action != RowAction.CANCELLATION) {
        throw new InvalidRecordException("the row has no code or value for " + fact.code.name());
      }
      if (present || replacing) {
        String recordId = formatFactId(row, recordKey, fact);
        observations.add(
            order.buildObservation(
                present
                    ? fact.readFact(row, patientKey, recordId, version.revision())
                    : Observation.builder(patientKey, recordId, version.revision())
                        .status("retracted"),
                version,
                usesPrefix,
                action == RowAction.CANCELLATION ? fact.findCode(row) : ""));
      }
    }
    observations.forEach(translation::addObservation);
    if (usesPrefix && replacing && !continuation) {
      // A row does not say which lines the earlier versions had.
      translation.addObservation(order.buildPrefixRetraction(version));
    }
    if (!isRepeat) {
      if (!continuation) {
        previousLineIds.clear();
      }
      previousLineIds.add(lineId.readValue(row));
      previousVersion = version;
      previousRow = row;
      context.version = version;
      context.isContinuation = continuation;
    }
  }

  /** An action applies to a whole version, whose other lines it would withdraw. */
  private void checkAction(RowOrder.Version version, String line) {
    if (previousVersion != null
        && version.time() != null
        && version.time().equals(previousVersion.time())
        && version.patientId().equals(previousVersion.patientId())
        && version.recordId().equals(previousVersion.recordId())
        && version.action() != previousVersion.action()
        && !line.isEmpty()
        && !previousLineIds.contains("")
        && !previousLineIds.contains(line)) {
      throw new InvalidRecordException(
          "%s '%s' has another action than the record's other lines with its %s; send all lines of a version with one action"
              .formatted(lineId.name(), line, order.revisedAt.name()));
    }
  }

  private void addCorrectedRecords(List<String> row, String recordKey, Translation translation) {
    if (order.mayMoveRecord(row)) {
      for (FactBinding fact : facts) {
        if (singleFact || fact.isPresent(row)) {
          translation.addCorrectedRecord(formatFactId(row, recordKey, fact), null);
        }
      }
    }
  }

  private String formatFactId(List<String> row, String recordKey, FactBinding fact) {
    String line = fact.perLine && lineId.index() >= 0 ? lineId.readValue(row) + "/" : "";
    return singleFact ? recordKey : recordKey + "/" + line + fact.slot;
  }

  /** A missing or an extra separator may have shifted the patient's column. */
  private void addPossiblePatients(List<String> row, Translation translation) {
    int shift = patientId.index() == 0 ? 0 : row.size() - columnCount;
    IntStream.rangeClosed(
            patientId.index() + Math.min(0, shift), patientId.index() + Math.max(0, shift))
        .filter(index -> index >= 0 && index < row.size())
        .forEach(index ->
            translation.addPossiblePatient(new Cell(patientId.name(), index, "").readValue(row)));
    translation.markUnknownPatients();
  }

  private String readRecordId(List<String> row) {
    if (recordIdParts.size() == 1) {
      return recordIdParts.getFirst().requireIdentifier(row);
    }
    return recordIdParts.stream()
        .map(cell -> cell.requireIdentifier(row))
        .collect(Collectors.joining("/"));
  }
}
