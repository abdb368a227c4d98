package com.cireda.ledger.cli.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodeMapFileTest {
  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t"})
  void readsAFileAsASpreadsheetSavesIt(String separator, @TempDir Path directory)
      throws IOException {
    String text = "\"System\",Code,Target System,target_code\r\nL,GFR\u00a0,LOINC,33914-3\r\n";

    assertThat(
            CodeMapFile.readMappings(
                Files.writeString(directory.resolve("map.csv"), text.replace(",", separator))))
        .containsExactly(
            Map.of("system", "L", "code", "GFR", "targetSystem", "LOINC", "targetCode", "33914-3"));
  }
}
