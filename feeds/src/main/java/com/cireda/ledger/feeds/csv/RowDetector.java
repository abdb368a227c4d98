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
 * Finds rows where the syntax has text: above the header, and inside a quoted field.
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
  private static final Pattern IDENTIFIER = Pattern.compile("[^\\s\\d]*+\\d\\S*+");
  private static final Pattern NUMBER_START = Pattern.compile("\\s*+\\d");

  /** How many cells of a row are filled at least, with and without a digit in its patient id. */
  private static final int IDENTIFIED_FILLED_COUNT_MIN = 3;

  private static final int FILLED_COUNT_MIN = 5;
  private static final int TITLE_FILLED_COUNT_MAX = 3;

  /** Ignores quotes. */
  List<String> splitCells(String line) {
    return Splitter.on(separator).splitToList(line);
  }

  /** Whether {@code cells}, from above the header, are a valid row or have the shape of one. */
  boolean mayBeRow(List<String> cells) {
    // A control record or a padded title has few cells, or text in the patient's column.
    String patientId = getPatientId(cells);
    boolean mayBeTitle =
        countFilledCells(cells) < Math.min(TITLE_FILLED_COUNT_MAX + 1, names.size())
            || (patientId.isEmpty()
                ? cells.size() < names.size()
                : !IDENTIFIER.matcher(patientId).matches());
    return mayBeTitle ? isValidRow(cells) : mayBeRow(cells, names);
  }

  /** Prose has a space after its separators, unlike {@code referenceRow} of most files. */
  private boolean mayBeRow(List<String> cells, List<String> referenceRow) {
    return (hasRowShape(cells) && (!isSpaced(cells) || isSpaced(referenceRow)))
        || isValidRow(cells);
  }

  /**
   * Returns the translations of the quoted lines in {@code fields} that may be text or damaged
   * rows. An unclosed quote that a later quote or the end of the text closes is valid syntax, so
   * only the content of a field tells it from text of several lines.
   *
   * @throws IOException if the quote of a field is unclosed
   */
  List<Translation> findQuotedRows(List<String> fields, long lineNumber) throws IOException {
    List<Translation> rows = new ArrayList<>();
    for (String field : fields) {
      if (field.indexOf('\n') < 0 && field.indexOf('\r') < 0) {
        continue;
      }
      List<String> lines = LINE_SPLITTER.splitToList(field);
      List<List<String>> candidates = new ArrayList<>();
      // Between two stray quotes are the end of the first row and the start of the last.
      candidates.add(splitCells(lines.getLast() + lines.getFirst()));
      lines.subList(1, lines.size() - 1).forEach(line -> candidates.add(splitCells(line)));
      if (CharMatcher.is(separator).countIn(field) >= names.size() - 1
          && (fields.size() != names.size()
              || mayBeQuotedRow(candidates.getFirst(), fields)
              || candidates.stream().anyMatch(this::isValidRow))) {
        throw new IOException(
            "line "
                + lineNumber
                + ": a quote is not closed, so a field includes the rows after it");
      }
      candidates.stream()
          .filter(cells -> mayBeQuotedRow(cells, fields))
          .map(translator)
          .forEach(rows::add);
    }
    return rows;
  }

  private boolean mayBeQuotedRow(List<String> cells, List<String> enclosingRow) {
    return cells.size() >= names.size() - 1 && mayBeRow(cells, enclosingRow);
  }

  private boolean hasRowShape(List<String> cells) {
    long filledCount = countFilledCells(cells);
    if (IDENTIFIER.matcher(getPatientId(cells)).matches()) {
      return 2 * cells.size() > names.size() && filledCount >= IDENTIFIED_FILLED_COUNT_MIN;
    }
    return cells.size() >= names.size() - 1
        && filledCount >= Math.min(FILLED_COUNT_MIN, names.size() - 1)
        && cells.stream().anyMatch(cell -> NUMBER_START.matcher(cell).lookingAt());
  }

  String getPatientId(List<String> cells) {
    return patientIndex >= 0 && patientIndex < cells.size() ? cells.get(patientIndex).strip() : "";
  }

  private static long countFilledCells(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isBlank()).count();
  }

  private static boolean isSpaced(List<String> cells) {
    return 2 * cells.stream().filter(cell -> cell.startsWith(" ")).count() >= cells.size();
  }

  private boolean isValidRow(List<String> cells) {
    if (cells.size() != names.size()) {
      return false;
    }
    Translation translation = translator.apply(cells);
    // A title that a spreadsheet padded with separators reads as a patient without demographics.
    return !translation.getObservations().isEmpty()
        || translation.getInstructions().stream()
            .anyMatch(instruction ->
                instruction instanceof Instruction.Patient(var patient)
                    && patient.birthDate() != null);
  }
}
