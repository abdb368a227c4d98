package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.TextEnd;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.UnterminatedRecord;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;

/** Reads delimited text. The header is the first line that fits a layout with some separator. */
public final class DelimitedReader implements FeedReader {
  private static final int TITLE_LINE_COUNT_MAX = 20;
  private static final int HEADER_NAME_COUNT_MIN = 2;
  private static final int FIELD_OVERHEAD_BYTES = 48;
  private static final String TITLE_CAUSE =
      "the line above the header names a patient, but is no valid row";
  private static final String QUOTED_LINE_CAUSE =
      "a line of a quoted field names a patient, so it may be another row; if it is, replay the whole row with --file, and otherwise resolve this item";
  private static final List<Character> SEPARATORS = List.of(',', '|', '\t', ';');

  /** Blank lines that follow the text, and become part of its last field only in an open quote. */
  private static final String END_MARK = "\r\r\n\n\r";

  private final Mapping mapping;
  private final DateParser dates;
  private final boolean claimsSource;
  private final TextEnd end;

  private final LayoutCheck layoutCheck;

  /** Runs before the rows of a header are read. */
  @FunctionalInterface
  public interface LayoutCheck {
    void checkLayout(Mapping.Layout layout) throws IOException;
  }

  private record Table(
      Mapping.Layout layout,
      char separator,
      List<String> names,
      Header header,
      RowTranslator translator,
      RowDetector detector) {}

  /** The start of a text, through its first header. */
  private record Preamble(List<String> titleLines, Table table) {}

  /**
   * Creates a reader for a source in {@code zone}.
   *
   * @param dateFormat overrides the mapping's
   */
  public DelimitedReader(
      Mapping mapping,
      @Nullable String dateFormat,
      @Nullable ZoneId zone,
      boolean claimsSource,
      TextEnd end) {
    this(mapping, dateFormat, zone, claimsSource, end, _ -> {});
  }

  public DelimitedReader(
      Mapping mapping,
      @Nullable String dateFormat,
      @Nullable ZoneId zone,
      boolean claimsSource,
      TextEnd end,
      LayoutCheck layoutCheck) {
    this.layoutCheck = layoutCheck;
    this.mapping = mapping;
    this.claimsSource = claimsSource;
    this.end = end;
    dates = new DateParser(dateFormat != null ? dateFormat : mapping.dateFormat(), zone);
  }

  @Override
  public void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    readRows(text, readPreamble(text), consumer);
  }

  @Override
  public void readPatients(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    Preamble preamble = readPreamble(text);
    // Any later header may start a table of patients.
    if (mapping.layouts().stream()
        .anyMatch(layout -> layout.facts() == null || layout.facts().isEmpty())) {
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
        Optional<Table> table = findTable(separator, names);
        if (table.isPresent()) {
          return new Preamble(titleLines, table.get());
        }
        for (Mapping.Layout layout : mapping.layouts()) {
          Header header = bindLayout(layout, separator, names).header();
          if (!header.getProblems().isEmpty() && header.getMatchCount() > closestMatchCount) {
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
    // A translator remembers the rows that it has read, so the detector uses new ones.
    var detector =
        new RowDetector(
            separator,
            names,
            new Header(names).bindCell(layout.patientId()).index(),
            cells ->
                FeedRecord.of(1, "", createTranslator(layout, new Header(names)).bindRow(cells))
                    .translate());
    return new Table(layout, separator, names, header, createTranslator(layout, header), detector);
  }

  private RowTranslator createTranslator(Mapping.Layout layout, Header header) {
    return new RowTranslator(mapping, layout, header, dates, claimsSource);
  }

  /** Returns the first layout that has its columns, unless another fits {@code names} better. */
  private Optional<Table> findTable(char separator, List<String> names) {
    List<Table> tables =
        mapping.layouts().stream().map(layout -> bindLayout(layout, separator, names)).toList();
    return tables.stream()
        .filter(table -> table.header().getProblems().isEmpty())
        .filter(
            table -> tables.stream().noneMatch(other -> other.header().fitsBetter(table.header())))
        .findFirst();
  }

  /**
   * Returns the table that {@code fields} start, or nothing if they are a row.
   *
   * @throws IOException if they are a header without a layout, whose rows {@code current} misreads
   */
  private Optional<Table> findLaterTable(Table current, List<String> fields, long line)
      throws IOException {
    Optional<Table> table = findTable(current.separator(), fields);
    if (table.isPresent()) {
      return table;
    }
    Table closest =
        mapping.layouts().stream()
            .map(layout -> bindLayout(layout, current.separator(), fields))
            .filter(other -> !other.header().getProblems().isEmpty())
            .max(Comparator.comparingInt(other -> other.header().getBoundCount()))
            .orElse(current);
    if (Math.max(closest.header().getBoundCount(), current.header().countNames(fields))
        < HEADER_NAME_COUNT_MIN) {
      return Optional.empty();
    }
    throw new IOException(
        "line %d is a header that matches no layout of the mapping; it is closest to layout %s, but has %s"
            .formatted(
                line, closest.layout().name(), String.join(", ", closest.header().getProblems())));
  }

  private void readRows(Reader text, Preamble preamble, Consumer<FeedRecord> consumer)
      throws IOException {
    Table table = preamble.table();
    layoutCheck.checkLayout(table.layout());
    char separator = table.separator();
    long line = 1;
    // Sorting a file moves rows above its header.
    for (String title : preamble.titleLines()) {
      readTitleLine(table, line++, title).forEach(consumer);
    }
    long headerLine = line;
    try (CsvReader<CsvRecord> rows =
        createBuilder(separator)
            .ofCsvRecord(new SequenceReader(text, new StringReader(END_MARK)))) {
      for (Iterator<CsvRecord> iterator = rows.iterator(); iterator.hasNext(); ) {
        CsvRecord row = iterator.next();
        boolean isUnterminated = end != TextEnd.COMPLETE && !iterator.hasNext();
        line = headerLine + row.getStartingLineNumber();
        boolean isUnclosed = row.getFields().getLast().endsWith(END_MARK);
        List<String> fields =
            isUnclosed
                ? row.getFields().stream().map(field -> field.replace(END_MARK, "")).toList()
                : row.getFields();
        List<RowDetector.QuotedLine> quotedLines = table.detector().listQuotedLines(fields, line);
        if (isBlank(fields) || fields.equals(table.names())) {
          continue;
        }
        // Concatenated files may order their columns differently.
        Optional<Table> nextTable =
            mayBeHeader(table, fields) ? findLaterTable(table, fields, line) : Optional.empty();
        if (nextTable.isPresent()) {
          table = nextTable.get();
          layoutCheck.checkLayout(table.layout());
          continue;
        }
        FeedRecord record = createRecord(table, line, fields);
        if (isUnclosed) {
          record = record.markTruncated("the last field has no closing quote, so it");
        } else if (isUnterminated) {
          record = checkEnd(table, record, fields);
        }
        for (RowDetector.QuotedLine quoted : quotedLines) {
          List<String> enclosingIds = table.detector().listPatientIds(fields);
          createSkippedLines(
                  table,
                  line,
                  quoted.cells(),
                  quoted.patientIds(),
                  id -> new Instruction.SkippedLine(id, enclosingIds, QUOTED_LINE_CAUSE))
              .forEach(consumer);
        }
        consumer.accept(record);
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

  private FeedRecord checkEnd(Table table, FeedRecord record, List<String> fields) {
    if (fields.size() >= table.names().size() && !table.header().isLastColumnBound()) {
      return record;
    }
    Translation stated = table.detector().translator().apply(fields);
    if (!stated.getErrors().isEmpty()) {
      return end == TextEnd.DECLARED ? record : UnterminatedRecord.refuseRecord(record);
    }
    var longer = new ArrayList<>(fields);
    longer.add(longer.removeLast() + "1");
    return new UnterminatedRecord(
            record, stated, table.detector().translator().apply(longer), Stream::empty)
        .selectRecord(end);
  }

  private static List<FeedRecord> readTitleLine(Table table, long line, String title)
      throws IOException {
    RowDetector detector = table.detector();
    List<String> fields = splitLine(title, table.separator());
    if (detector.isRow(fields)) {
      return List.of(createRecord(table, line, fields));
    }
    boolean hasStrayQuote = fields.isEmpty() || CharMatcher.is('"').countIn(title) % 2 != 0;
    List<String> cells = hasStrayQuote ? detector.splitCells(title) : fields;
    String cause =
        String.join(
            ": ",
            Iterables.concat(List.of(TITLE_CAUSE), detector.translator().apply(cells).getErrors()));
    return createSkippedLines(
        table,
        line,
        cells,
        detector.listPatientIds(cells),
        id -> new Instruction.SkippedLine(id, List.of(), cause));
  }

  private static List<FeedRecord> createSkippedLines(
      Table table,
      long line,
      List<String> cells,
      List<String> patientIds,
      Function<String, Instruction.SkippedLine> instructionFactory) {
    return patientIds.stream()
        .map(patientId ->
            FeedRecord.of(
                line,
                formatRows(table.separator(), table.names(), cells),
                translation -> translation.addInstruction(instructionFactory.apply(patientId))))
        .toList();
  }

  private static FeedRecord createRecord(Table table, long line, List<String> fields) {
    return new FeedRecord(
        line,
        fields.stream().mapToInt(field -> field.length() + FIELD_OVERHEAD_BYTES).sum(),
        () -> formatRows(table.separator(), table.names(), fields),
        table.translator().bindRow(fields),
        table.translator().hasOnlyPatients());
  }

  /** A quick test that excludes each row with a number or a date. */
  private static boolean mayBeHeader(Table table, List<String> fields) {
    for (String field : fields) {
      if (!field.isEmpty()
          && Character.isDigit(field.charAt(0))
          && (Character.isDigit(field.charAt(field.length() - 1)) || field.endsWith("Z"))
          && !table.names().contains(field)) {
        return false;
      }
    }
    return true;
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
