package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads delimited text. The header is the first line that fits a layout with some separator. */
public final class DelimitedReader implements FeedReader {
  private static final int TITLE_LINE_COUNT_MAX = 20;
  private static final int FIELD_OVERHEAD_BYTES = 48;
  private static final List<Character> SEPARATORS = List.of(',', '|', '\t', ';');

  private final Mapping mapping;
  private final DateParser dates;
  private final boolean claimsSource;
  private final boolean mayBeTruncated;

  private record Table(
      char separator, List<String> names, Header header, RowTranslator translator) {}

  /** The start of a text, through its first header. */
  private record Preamble(List<String> titleLines, Table table) {}

  /**
   * Creates a reader for a source in {@code zone}.
   *
   * @param dateFormat overrides the mapping's
   * @param mayBeTruncated whether the last field of the text must not be trusted
   */
  public DelimitedReader(
      Mapping mapping,
      @Nullable String dateFormat,
      @Nullable ZoneId zone,
      boolean claimsSource,
      boolean mayBeTruncated) {
    this.mapping = mapping;
    this.claimsSource = claimsSource;
    this.mayBeTruncated = mayBeTruncated;
    dates = new DateParser(dateFormat != null ? dateFormat : mapping.dateFormat(), zone);
  }

  @Override
  public void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    readRows(text, readPreamble(text), consumer);
  }

  @Override
  public void readPatients(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    Preamble preamble = readPreamble(text);
    if (preamble.table().translator().hasOnlyPatients()) {
      readRows(
          text,
          preamble,
          record -> {
            if (record.describesPatient()) {
              consumer.accept(record);
            }
          });
    }
  }

  private Preamble readPreamble(BufferedReader text) throws IOException {
    List<String> titleLines = new ArrayList<>();
    String closestMiss = "";
    int closestMatchCount = 0;
    for (int lineNumber = 1; lineNumber <= TITLE_LINE_COUNT_MAX + 1; lineNumber++) {
      String line = text.readLine();
      if (line == null && lineNumber == 1) {
        throw new IOException("the file is empty");
      }
      if (line == null) {
        break;
      }
      for (char separator : SEPARATORS) {
        List<String> names = splitLine(line, separator);
        for (Mapping.Layout layout : mapping.layouts()) {
          Table table = bindLayout(layout, separator, names);
          Header header = table.header();
          if (header.getProblems().isEmpty()) {
            return new Preamble(titleLines, table);
          }
          if (header.getMatchCount() > closestMatchCount) {
            closestMatchCount = header.getMatchCount();
            closestMiss =
                "; line %d is closest to layout %s, but has %s"
                    .formatted(lineNumber, layout.name(), String.join(", ", header.getProblems()));
          }
        }
      }
      titleLines.add(line);
    }
    throw new IOException(
        "no header matches a layout of the mapping (%s)%s. Describe the columns with --mapping; fixed-width files such as CCLF are not supported"
            .formatted(
                mapping.layouts().stream()
                    .map(Mapping.Layout::name)
                    .collect(Collectors.joining(", ")),
                closestMiss));
  }

  private Table bindLayout(Mapping.Layout layout, char separator, List<String> names) {
    var header = new Header(names);
    return new Table(
        separator, names, header, new RowTranslator(mapping, layout, header, dates, claimsSource));
  }

  private Optional<Table> findTable(char separator, List<String> names) {
    return mapping.layouts().stream()
        .map(layout -> bindLayout(layout, separator, names))
        .filter(table -> table.header().getProblems().isEmpty())
        .findFirst();
  }

  private void readRows(Reader text, Preamble preamble, Consumer<FeedRecord> consumer)
      throws IOException {
    Table table = preamble.table();
    char separator = table.separator();
    long line = 1;
    // Sorting a file moves rows above its header.
    for (String title : preamble.titleLines()) {
      List<String> fields = splitLine(title, separator);
      if (isValidRow(table, fields)) {
        consumer.accept(createRecord(table, line, fields));
      }
      line++;
    }
    long headerLine = line;
    try (CsvReader<CsvRecord> rows = createBuilder(separator).ofCsvRecord(text)) {
      for (Iterator<CsvRecord> iterator = rows.iterator(); iterator.hasNext(); ) {
        CsvRecord row = iterator.next();
        boolean suspect =
            mayBeTruncated && table.header().isLastColumnBound() && !iterator.hasNext();
        line = headerLine + row.getStartingLineNumber();
        List<String> fields = row.getFields();
        if (hasSwallowedRow(table, fields)) {
          throw new IOException(
              "line " + line + ": a quote is not closed, so a field includes the rows after it");
        }
        if (isBlank(fields) || fields.equals(table.names())) {
          continue;
        }
        // Concatenated files may order their columns differently.
        Optional<Table> nextTable =
            mayBeHeader(table, fields) ? findTable(separator, fields) : Optional.empty();
        if (nextTable.isPresent()) {
          table = nextTable.get();
          continue;
        }
        FeedRecord record = createRecord(table, line, fields);
        consumer.accept(
            suspect
                ? record.markTruncated("the last row has no line break, so its last field")
                : record);
      }
    } catch (CsvParseException e) {
      throw new IOException(
          "malformed quoting in the row after line "
              + line
              + ": "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
  }

  private static FeedRecord createRecord(Table table, long line, List<String> fields) {
    return new FeedRecord(
        line,
        fields.stream().mapToInt(field -> field.length() + FIELD_OVERHEAD_BYTES).sum(),
        () -> formatRows(table.separator(), table.names(), fields),
        translation -> table.translator().translateRow(fields, translation),
        table.translator().hasOnlyPatients());
  }

  /** A quick test that excludes each row with a number or a date. */
  private static boolean mayBeHeader(Table table, List<String> fields) {
    for (String field : fields) {
      if (!field.isEmpty()
          && Character.isDigit(field.charAt(0))
          && !table.names().contains(field)) {
        return false;
      }
    }
    return true;
  }

  /** Uses a new translator, because a translator remembers the rows that it has read. */
  private boolean isValidRow(Table table, List<String> fields) {
    if (fields.size() != table.names().size()) {
      return false;
    }
    Table copy = findTable(table.separator(), table.names()).orElseThrow();
    Translation translation = createRecord(copy, 1, fields).translate();
    // A title that a spreadsheet padded with separators reads as a patient without demographics.
    return !translation.getObservations().isEmpty()
        || translation.getInstructions().stream()
            .anyMatch(instruction ->
                instruction instanceof Instruction.Patient(var patient)
                    && patient.birthDate() != null);
  }

  /**
   * An unclosed quote that a later quote or the end of the text closes is valid syntax, so only the
   * content of the field tells it from text of several lines.
   */
  private boolean hasSwallowedRow(Table table, List<String> fields) {
    int columnCount = table.names().size();
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index);
      if (field.length() >= columnCount
          && (field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)
          && CharMatcher.is(table.separator()).countIn(field) >= columnCount - 1
          && (fields.size() != columnCount || containsRow(table, fields, index))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a line that starts inside the field at {@code fieldIndex} is a valid row, or has all
   * columns and repeats a value of {@code fields} in its column.
   */
  private boolean containsRow(Table table, List<String> fields, int fieldIndex) {
    List<String> lines = Splitter.onPattern("\r\n?|\n").splitToList(fields.get(fieldIndex));
    // The last line of a first field is the enclosing row itself, so its first line is checked.
    int startIndex = fieldIndex == 0 ? 0 : 1;
    for (int lineIndex = startIndex; lineIndex < startIndex + lines.size() - 1; lineIndex++) {
      List<String> cells = Splitter.on(table.separator()).splitToList(lines.get(lineIndex));
      List<String> quoted =
          cells.subList(
              lineIndex == 0 ? Math.max(0, cells.size() - fields.size()) : 0, cells.size());
      List<String> row = new ArrayList<>(quoted);
      if (lineIndex == lines.size() - 1) {
        row.addAll(fields.subList(fieldIndex + 1, fields.size()));
      }
      boolean repeatsValue =
          IntStream.range(0, Math.min(quoted.size(), fields.size()))
              .anyMatch(index ->
                  !fields.get(index).isBlank() && fields.get(index).equals(quoted.get(index)));
      if ((row.size() >= fields.size() && repeatsValue) || isValidRow(table, row)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isBlank(List<String> fields) {
    for (String field : fields) {
      if (!field.isBlank()) {
        return false;
      }
    }
    return true;
  }

  private static List<String> splitLine(String line, char separator) throws IOException {
    try (CsvReader<CsvRecord> rows = createBuilder(separator).ofCsvRecord(line)) {
      return rows.stream().findFirst().map(CsvRecord::getFields).orElse(List.of());
    } catch (CsvParseException _) {
      return List.of(); // Quotes around fields are malformed under the wrong separator.
    }
  }

  private static CsvReader.CsvReaderBuilder createBuilder(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .allowExtraFields(true)
        .allowMissingFields(true);
  }

  private static String formatRows(char separator, List<String> names, List<String> fields) {
    var text = new StringWriter();
    try (CsvWriter writer = CsvWriter.builder().fieldSeparator(separator).build(text)) {
      writer.writeRecord(names).writeRecord(fields);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }
}
