package com.cireda.ledger.engine.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Fact;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the bundled value sets with public code lists. */
@EnabledIf(value = "hasSamples", disabledReason = "../shared/samples is not beside the checkout")
class CodeListTest {
  private static final Path SAMPLES = Path.of("../../shared/samples/value-sets");
  private static final String CCSR_FILE = "dxccsr_v2023_1_cleaned_map.csv.gz";
  private static final RuleBundle BUNDLE = RuleBundles.compile(RuleBundles.readBundledSource());

  static boolean hasSamples() {
    return Files.isDirectory(SAMPLES);
  }

  /** The omitted codes are other concepts: devices, anaesthesia, no bleed, and red cells. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          statin-gap;           CONDITION; ICD-10; cms_chronic_conditions_hierarchy.csv.gz; Diabetes,.*ICD-10-CM,(\\w+); none
          heart-failure-weight; CONDITION; ICD-10; dxccsr_v2023_1_cleaned_map.csv.gz; ^(\\w+),.*CIR019; O29.*|Z95.*
          anticoagulant-nsaid;  CONDITION; ICD-10; dxccsr_v2023_1_cleaned_map.csv.gz; ^(\\w+),.*DIG021; none
          anticoagulant-nsaid;  CONDITION; ICD-10; dxccsr_v2023_1_cleaned_map.csv.gz; ^((?:I6|S06)\\w+),"?[ ,\\p{Alpha}]*hemorrhage; none
          anticoagulant-nsaid;  CONDITION; SCT;    valueset-Hx-UGIB-snomed.xml; <code value="(\\d{6,}); 84568007|196731005|235853006
          hyperkalemia-raas;    LAB;       LOINC;  valueset-potassium-LOINC.xml; <code value="(\\d+-\\d); 2824-1
          """)
  void ruleReadsThePublicList(
      String ruleId,
      Fact.Type type,
      String system,
      String fileName,
      String codeRegex,
      String omittedRegex)
      throws IOException {
    assertThat(readCodes(fileName, codeRegex))
        .hasSizeGreaterThan(10)
        .allMatch(code ->
            BUNDLE.isReadBy(ruleId, createFact(type, system, code)) != code.matches(omittedRegex));
  }

  @Test
  void noDiagnosisCodeRaisesAFlag() throws IOException {
    assertThat(readCodes(CCSR_FILE, "^([A-Z]\\w+),"))
        .hasSizeGreaterThan(70_000)
        .noneMatch(
            code -> BUNDLE.isUnclassified(createFact(Fact.Type.CONDITION, Code.ICD_10, code)));
  }

  /** Without a display, every unlisted SNOMED CT code would be read. */
  private static Fact createFact(Fact.Type type, String system, String code) {
    return Fact.newBuilder()
        .setType(type)
        .setSystem(system)
        .setCode(code)
        .setDisplay("Concept")
        .build();
  }

  private static List<String> readCodes(String fileName, String regex) throws IOException {
    try (InputStream file = Files.newInputStream(SAMPLES.resolve(fileName));
        InputStream input = fileName.endsWith(".gz") ? new GZIPInputStream(file) : file) {
      return Pattern.compile(regex, Pattern.MULTILINE)
          .matcher(new String(input.readAllBytes(), UTF_8))
          .results()
          .map(match -> match.group(1))
          .toList();
    }
  }
}
