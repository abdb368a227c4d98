package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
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
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
      int headerLine,
      char separator,
      List<String> names,
      Header header,
      RowTranslator translator) {}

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
    readRows(text, findTable(text), consumer);
  }

  @Override
  public void readPatients(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    Table table = findTable(text);
    if (table.translator().hasOnlyPatients()) {
      readRows(text, table, consumer);
    }
  }

  private Table findTable(BufferedReader text) throws IOException {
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
          var header = new Header(names);
          var translator = new RowTranslator(mapping, layout, header, dates, claimsSource);
          if (header.getProblems().isEmpty()) {
            return new Table(lineNumber, separator, names, header, translator);
          }
          if (header.getMatchCount() > closestMatchCount) {
            closestMatchCount = header.getMatchCount();
            closestMiss =
                "; line %d is closest to layout %s, but has %s"
                    .formatted(lineNumber, layout.name(), String.join(", ", header.getProblems()));
          }
        }
      }
    }
    throw new IOException(
        "no header matches a layout of the mapping (%s)%s. Describe the columns with --mapping; fixed-width files such as CCLF are not supported"
            .formatted(
                mapping.layouts().stream()
                    .map(Mapping.Layout::name)
                    .collect(Collectors.joining(", ")),
                closestMiss));
  }

  private void readRows(Reader text, Table table, Consumer<FeedRecord> consumer)
      throws IOException {
    char separator = table.separator();
    List<String> names = table.names();
    long line = table.headerLine();
    try (CsvReader<CsvRecord> rows = createBuilder(separator).ofCsvRecord(text)) {
      for (Iterator<CsvRecord> iterator = rows.iterator(); iterator.hasNext(); ) {
        CsvRecord row = iterator.next();
        boolean suspect =
            mayBeTruncated && table.header().isLastColumnBound() && !iterator.hasNext();
        line = table.headerLine() + row.getStartingLineNumber();
        List<String> fields = row.getFields();
        if (hasSwallowedRow(fields, separator, names.size())) {
          throw new IOException(
              "line " + line + ": a quote is not closed, so a field includes the rows after it");
        }
        if (!isBlank(fields) && !fields.equals(names)) {
          var record =
              new FeedRecord(
                  line,
                  fields.stream().mapToInt(field -> field.length() + FIELD_OVERHEAD_BYTES).sum(),
                  () -> formatRows(separator, names, fields),
                  translation -> table.translator().translateRow(fields, translation),
                  table.translator().hasOnlyPatients());
          consumer.accept(
              suspect
                  ? record.markTruncated("the last row has no line break, so its last field")
                  : record);
        }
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

  private static boolean hasSwallowedRow(List<String> fields, char separator, int columnCount) {
    for (String field : fields) {
      if (field.length() >= columnCount
          && (field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)
          && field.chars().filter(character -> character == separator).count() >= columnCount - 1) {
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
