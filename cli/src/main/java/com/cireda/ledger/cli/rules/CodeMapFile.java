package com.cireda.ledger.cli.rules;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Reads a code map from CSV into the API's mappings. */
final class CodeMapFile {
  private static final List<String> COLUMNS =
      List.of("system", "code", "targetSystem", "targetCode");

  private CodeMapFile() {}

  static List<Map<String, Object>> readMappings(Path file) throws IOException {
    for (char separator : ",;\t|".toCharArray()) {
      try (CsvReader<CsvRecord> reader =
          CsvReader.builder()
              .fieldSeparator(separator)
              .detectBomHeader(true)
              .allowMissingFields(true)
              .ofCsvRecord(file)) {
        Iterator<CsvRecord> rows =
            reader.stream().filter(row -> !String.join("", row.getFields()).isBlank()).iterator();
        List<String> header = readHeader(rows);
        if (COLUMNS.stream()
            .allMatch(column -> Collections.frequency(header, toKey(column)) == 1)) {
          var mappings = new ArrayList<Map<String, Object>>();
          rows.forEachRemaining(row -> mappings.add(readMapping(file, header, row)));
          if (mappings.isEmpty()) {
            throw new IOException(file + " has no mappings");
          }
          return mappings;
        }
      } catch (CsvParseException e) {
        throw new IOException(
            file + ": " + Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
      }
    }
    throw new IllegalArgumentException(
        file + ": the first line must name each of the columns " + COLUMNS + " once");
  }

  /** A quoted header cannot be parsed with another separator than its own. */
  private static List<String> readHeader(Iterator<CsvRecord> rows) {
    try {
      return rows.hasNext()
          ? rows.next().getFields().stream().map(CodeMapFile::toKey).toList()
          : List.of();
    } catch (CsvParseException _) {
      return List.of();
    }
  }

  private static String toKey(String column) {
    return column.replaceAll("\\P{L}", "").toLowerCase(Locale.ROOT);
  }

  private static Map<String, Object> readMapping(Path file, List<String> header, CsvRecord row) {
    var mapping = new LinkedHashMap<String, Object>();
    int typeIndex = header.indexOf(toKey("factType"));
    if (typeIndex >= 0 && typeIndex < row.getFieldCount() && !row.getField(typeIndex).isBlank()) {
      mapping.put("factType", row.getField(typeIndex).strip());
    }
    for (String column : COLUMNS) {
      int index = header.indexOf(toKey(column));
      String value =
          index < row.getFieldCount()
              ? row.getField(index).replaceAll("\\p{Zs}", " ").replaceAll("\\p{Cf}", "").strip()
              : "";
      if (value.contains("\uFFFD")) {
        throw new IllegalArgumentException(
            file + ":" + row.getStartingLineNumber() + ": " + column + " is not UTF-8 text");
      }
      if (value.isEmpty()) {
        throw new IllegalArgumentException(
            file + ":" + row.getStartingLineNumber() + ": " + column + " is empty");
      }
      if (column.equals("targetSystem") && value.equalsIgnoreCase("ignore")) {
        mapping.put("ignore", true);
        break;
      }
      mapping.put(column, value);
    }
    return mapping;
  }
}
