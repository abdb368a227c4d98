package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Fact;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the bundled rules on every prescribable product and its NDCs. A product's class comes from
 * its name and FDA's classes, neither of which the importer reads.
 */
@EnabledIf(value = "hasSamples", disabledReason = "../shared/samples is not beside the checkout")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DrugCoverageTest {
  private static final Path SAMPLES = Path.of("../../shared/samples/terminology");
  private static final Set<String> PRODUCT_TYPES = Set.of("SCD", "SBD", "GPCK", "BPCK");
  private static final Pattern TOPICAL_NAME =
      Pattern.compile(" (topical|ophthalmic|otic|medicated|vaginal|irrigation) ");

  /** FDA's classes have these, and the interaction rules exclude them on purpose. */
  private static final Set<String> EXCLUDED_INGREDIENTS = Set.of("aspirin", "loperamide");

  /** How product names spell valproate and mefenamate. */
  private static final List<String> OTHER_INGREDIENT_NAMES =
      List.of(" divalproex ", " valproic ", " mefenamic ");

  /** Every NDC takes about 40 seconds. */
  private static final int CODES_PER_PRODUCT = Integer.getInteger("coverage.codesPerProduct", 4);

  /** {@code words} is the name in lower case, with a space around each word. */
  private record Product(String words, List<Code> codes) {
    boolean hasAny(List<String> ingredientWords) {
      return ingredientWords.stream().anyMatch(words::contains);
    }
  }

  private final Map<String, Product> products = new LinkedHashMap<>();
  private final Map<String, List<String>> ingredientsByClass = new HashMap<>();

  static boolean hasSamples() {
    return Files.isDirectory(SAMPLES);
  }

  @BeforeAll
  void readSamples() throws IOException {
    readRows(
        "rxnorm/RXNCONSO.RRF.gz",
        "\\|",
        row -> {
          if (PRODUCT_TYPES.contains(row[12]) && row[17].equals("4096")) {
            var codes = new ArrayList<>(List.of(new Code(Code.RXNORM, row[0])));
            products.put(row[0], new Product(toWords(row[14]), codes));
          }
        });
    readRows(
        "rxnorm/RXNSAT.RRF.gz",
        "\\|",
        row -> {
          if (products.containsKey(row[0])) {
            products.get(row[0]).codes().add(new Code(Code.NDC, row[10]));
          }
        });
    readRows(
        "fda-epc.tsv.gz",
        "\t",
        row -> {
          if (!EXCLUDED_INGREDIENTS.contains(row[1])) {
            ingredientsByClass.computeIfAbsent(row[2], _ -> new ArrayList<>()).add(toWords(row[1]));
          }
        });
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '/',
      textBlock =
          """
          Biguanide / metformin-renal / e lab loinc:33914-3 1 value=22
          Angiotensin (Converting|2 Receptor Blocker).*|Aldosterone Antagonist / hyperkalemia-raas / k lab loinc:2823-3 1 value=6.4
          Nonsteroidal Anti-inflammatory Drug / anticoagulant-nsaid / w fill rx:11289 1
          Vitamin K Antagonist|(Factor Xa|Direct Thrombin) Inhibitor|.* Heparin / anticoagulant-nsaid / n fill rx:5640 1
          (Partial )?Opioid Agonist.* / opioid-benzodiazepine / b fill rx:3322 1
          Benzodiazepine / opioid-benzodiazepine / o fill rx:7052 1
          Serotonin.* Reuptake Inhibitor|Tricyclic .*|.* Antipsychotic|Anti-epileptic Agent / fall-risk-medication / born=1950-01-01; f claim icd:W19 9
          HMG-CoA Reductase Inhibitor / drug-allergy / a allergy rx:36567 9
          Penicillin-class Antibacterial / drug-allergy / a condition icd:Z88.0 9
          Sulfonamide Anti.* / drug-allergy / a condition icd:Z88.2 9
          """)
  void productsOfAClassTriggerItsRule(String classRegex, String ruleId, String chart) {
    List<String> ingredients =
        ingredientsByClass.entrySet().stream()
            .filter(entry -> entry.getKey().matches(classRegex))
            .flatMap(entry -> entry.getValue().stream())
            .toList();
    List<Code> codes =
        listCodes(product ->
            product.hasAny(ingredients) && !TOPICAL_NAME.matcher(product.words()).find());
    RuleInput input = FactNotation.parseInput(chart);

    List<Code> missed =
        codes.stream()
            .filter(code ->
                !(FactNotation.evaluateRule(BUNDLED, ruleId, addFill(input, code))
                    instanceof RuleOutcome.Fires))
            .toList();

    assertThat(codes).hasSizeGreaterThan(10);
    assertThat(missed).hasSizeLessThanOrEqualTo(codes.size() / 100);
  }

  @Test
  void unrelatedProductsRaiseNothing() {
    List<String> ruleIngredients =
        Pattern.compile("([a-z][a-zA-Z ]+): [0-9]+[,}]")
            .matcher(RuleBundles.readBundledSource())
            .results()
            .map(match -> toWords(match.group(1)))
            .toList();
    List<Code> codes =
        listCodes(
            product -> !product.hasAny(ruleIngredients) && !product.hasAny(OTHER_INGREDIENT_NAMES));
    RuleInput input =
        FactNotation.parseInput(
            "born=1950-01-01; e lab loinc:33914-3 1 value=22; k lab loinc:2823-3 1 value=6.4;"
                + " w fill rx:11289 1; o fill rx:7052 1; f claim icd:W19 9; a condition icd:Z88.0 9");
    var alerting = new ArrayList<Code>();
    var unknown = new ArrayList<Code>();

    for (Code code : codes) {
      List<RuleOutcome> outcomes = BUNDLED.evaluate(addFill(input, code)).outcomes();
      if (outcomes.stream().anyMatch(RuleOutcome.Fires.class::isInstance)) {
        alerting.add(code);
      } else if (outcomes.stream().anyMatch(RuleOutcome.Unknown.class::isInstance)) {
        unknown.add(code);
      }
    }

    assertThat(codes).hasSizeGreaterThan(30_000);
    assertThat(alerting).isEmpty();
    // The samples give no ingredients for 50 new products.
    assertThat(unknown).hasSizeLessThanOrEqualTo(50);
  }

  private List<Code> listCodes(Predicate<Product> filter) {
    return products.values().stream()
        .filter(filter)
        .flatMap(product -> product.codes().stream().limit(CODES_PER_PRODUCT))
        .toList();
  }

  private static RuleInput addFill(RuleInput input, Code code) {
    var facts = new ArrayList<>(input.facts());
    facts.add(
        Fact.newBuilder()
            .setType(Fact.Type.MEDICATION_DISPENSE)
            .setSystem(code.system())
            .setCode(code.code())
            .setValidFrom(input.now())
            .build());
    return new RuleInput(
        input.demographics(), facts, input.now(), input.behindKinds(), input.retainedEvidence());
  }

  private static String toWords(String name) {
    return ' ' + name.toLowerCase(Locale.ROOT).replaceAll("[^a-z]+", " ") + ' ';
  }

  private static void readRows(String fileName, String separatorRegex, Consumer<String[]> consumer)
      throws IOException {
    var input = new GZIPInputStream(Files.newInputStream(SAMPLES.resolve(fileName)));
    try (var reader = new BufferedReader(new InputStreamReader(input, UTF_8))) {
      reader.lines().forEach(line -> consumer.accept(line.split(separatorRegex, -1)));
    }
  }
}
