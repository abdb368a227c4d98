package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Finds what may be rows where the syntax has text: above the header, and inside a quoted field.
 *
 * @param patientIndex the patient's column, or a negative number without one
 * @param translator has no side effects
 */
record RowDetector(
    char separator,
    List<String> names,
    int patientIndex,
    Function<List<String>, Translation> translator) {
  private static final Splitter LINE_SPLITTER = Splitter.onPattern("\r\n?|\n");
  private static final Pattern NUMBER_START = Pattern.compile("^\\s*+\\d");
  private static final int FILLED_COUNT_MIN = 5;

  /** A line of a quoted field, with the texts in it that may be a patient id. */
  record QuotedLine(List<String> cells, List<String> patientIds) {}

  /** Ignores quotes. */
  List<String> splitCells(String line) {
    return Splitter.on(separator).splitToList(line);
  }

  /** Whether {@code cells} are a valid row, or a filled one that has no usable patient id. */
  boolean isRow(List<String> cells) {
    if (cells.size() != names.size()) {
      return false;
    }
    Translation translation = translator.apply(cells);
    if (translation.listPatientIds().isEmpty()) {
      return cells.stream().filter(cell -> !cell.isBlank()).count()
          >= Math.min(FILLED_COUNT_MIN, names.size() - 1);
    }
    // A title that a spreadsheet padded with separators reads as a patient without demographics.
    return !translation.getObservations().isEmpty()
        || translation.getInstructions().stream()
            .anyMatch(instruction ->
                instruction instanceof Instruction.Patient(var patient)
                    && patient.birthDate() != null
                    && !"hint".equals(patient.purpose()));
  }

  /** In a nearly complete row, a missing or an extra separator may have shifted the column. */
  List<String> listPatientIds(List<String> cells) {
    List<String> texts =
        cells.size() != names.size() && cells.size() >= names.size() - 1
            ? translator.apply(cells).listPatientIds()
            : cells.stream().skip(patientIndex < 0 ? cells.size() : patientIndex).limit(1).toList();
    return texts.stream()
        .map(text -> text.replace("\"", "").strip())
        .filter(text -> !text.isEmpty())
        .limit(names.size())
        .toList();
  }

  /**
   * Returns the lines of the multi-line {@code fields} as they would read without their quotes. An
   * unclosed quote that a later one closes is valid syntax, so each may be a row.
   *
   * @throws IOException if the content of a field shows that its quote is unclosed
   */
  List<QuotedLine> listQuotedLines(List<String> fields, long lineNumber) throws IOException {
    List<QuotedLine> quoted = new ArrayList<>();
    for (int column = 0; column < fields.size(); column++) {
      String field = fields.get(column);
      if (field.indexOf('\n') < 0 && field.indexOf('\r') < 0) {
        continue;
      }
      List<String> lines = LINE_SPLITTER.splitToList(field);
      if (CharMatcher.is(separator).countIn(field) >= names.size() - 1
          && (fields.size() != names.size() || includesRow(lines, column))) {
        throw new IOException(
            "line "
                + lineNumber
                + ": a quote is not closed, so a field includes the rows after it");
      }
      for (int index = 0; index < lines.size(); index++) {
        if (lines.get(index).indexOf(separator) >= 0 && (index > 0 || column <= patientIndex)) {
          var cells = new ArrayList<>(fields.subList(0, index == 0 ? column : 0));
          cells.addAll(splitCells(lines.get(index)));
          // Keeping every phrase of every note would let a file's notes fill the catalog.
          quoted.add(
              new QuotedLine(
                  cells,
                  listPatientIds(cells).stream().filter(id -> id.indexOf(' ') < 0).toList()));
        }
      }
    }
    return quoted;
  }

  /**
   * Between two stray quotes are the end of one row and the start of another, whose later columns
   * the first would take. Unlike those, text has no date or number, or a space after most
   * separators.
   */
  private boolean includesRow(List<String> lines, int column) {
    List<String> joined = splitCells(lines.getLast() + lines.getFirst());
    return isRow(joined)
        || lines.stream().skip(1).map(this::splitCells).anyMatch(this::isRow)
        || (column < names.size() - 1
            && splitCells(lines.getFirst()).size() >= names.size() - column
            && splitCells(lines.getLast()).size() > column
            && joined.stream().anyMatch(NUMBER_START.asPredicate())
            && 2 * joined.stream().filter(cell -> cell.startsWith(" ")).count() < joined.size());
  }
}
