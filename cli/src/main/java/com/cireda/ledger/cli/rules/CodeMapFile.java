package com.cireda.ledger.cli.rules;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads a code map from CSV into the API's mappings. */
final class CodeMapFile {
  private static final List<String> COLUMNS =
      List.of("system", "code", "targetSystem", "targetCode");

  private CodeMapFile() {}

  static List<Map<String, Object>> readMappings(Path file) throws IOException {
    try (CsvReader<NamedCsvRecord> rows =
        CsvReader.builder().detectBomHeader(true).allowMissingFields(true).ofNamedCsvRecord(file)) {
      List<Map<String, Object>> mappings =
          rows.stream()
              .filter(row -> !String.join("", row.getFields()).isBlank())
              .map(row -> readMapping(file, row))
              .toList();
      if (mappings.isEmpty()) {
        throw new IOException(file + " has no mappings");
      }
      return mappings;
    } catch (CsvParseException e) {
      throw new IOException(
          file + ": " + Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  private static Map<String, Object> readMapping(Path file, NamedCsvRecord row) {
    if (!row.getHeader().containsAll(COLUMNS)) {
      throw new IllegalArgumentException(
          file
              + ": expected the comma-separated columns "
              + COLUMNS
              + ", found "
              + row.getHeader());
    }
    var mapping = new LinkedHashMap<String, Object>();
    for (String column : COLUMNS) {
      String value = row.findField(column).orElse("").strip();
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
