package com.cireda.ledger.engine.summary;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.DAY;
import static com.cireda.ledger.engine.rules.FactNotation.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A chart omits a current fact only for newer ones about the same subject. */
class ChartCompletenessTest {
  /** A fact in {@link FactNotation} without its time, and what it is really about. */
  private record Concept(String subject, ChartSection section, String code, String options) {}

  private static final List<Concept> CONCEPTS =
      """
      potassium | RESULTS | lab local:1001 | value=6.8 display=Potassium
      potassium | RESULTS | lab loinc:2823-3 | value=6.8
      pending potassium | RESULTS | lab loinc:2823-3 | qualifier=pending
      glucose | RESULTS | lab local:1001 | value=99 source=west
      sodium | RESULTS | lab local:1001 | value=140 source=east
      test 1.11 | RESULTS | lab local:1.11 | value=1
      test 11.1 | RESULTS | lab local:11.1 | value=1
      copper | RESULTS | lab loinc:19146-0 | value=1 display=Copper
      zinc | RESULTS | lab loinc:19146-0 | value=1 display=Zinc
      egfr | RESULTS | lab loinc:33914-3 | value=22
      weight | VITALS | lab loinc:29463-7 | value=80 unit=kg
      latex | ALLERGIES | allergy sct:419199007 | also=sct:111088007
      peanut | ALLERGIES | allergy sct:419199007 | also=sct:256349002
      penicillin | ALLERGIES | claim local:PCN | revision=1
      penicillin | ALLERGIES | condition sct:161591004 | also=icd:Z88.0
      penicillin | ALLERGIES | condition sct:91936005 | revision=1
      heart failure | CONDITIONS | claim local:CHF | revision=1
      diabetes | CONDITIONS | claim sct:44054006 | revision=1
      unknown diagnosis | CONDITIONS | claim local:X | revision=1
      insulin 24 | MEDICATIONS | order rx:311041 | value=24
      insulin 8 | MEDICATIONS | order rx:311041 | value=8
      metformin | MEDICATIONS | fill rx:860975 | supply=90
      lisinopril | MEDICATIONS | order rx:314076 | revision=1
      amoxicillin | MEDICATIONS | order rx:308191 | revision=1
      """
          .lines()
          .map(line -> line.split(" \\| ", -1))
          .map(cells -> new Concept(cells[0], ChartSection.valueOf(cells[1]), cells[2], cells[3]))
          .toList();

  private static final RuleBundle RULES =
      BUNDLED.withVocabulary(
          new Vocabulary(
              BUNDLED.getVocabulary().terminology(),
              Map.of(
                  "source",
                  new LocalCodes(
                      CodeMap.newBuilder()
                          .addMappings(createMapping("1001", "LOINC", "2823-3"))
                          .addMappings(createMapping("PCN", "I10", "Z88.0"))
                          .addMappings(createMapping("CHF", "I10", "I50.9"))
                          .build()))));

  @Test
  void everyCurrentOrCitedFactIsShownOrSuperseded() {
    int citedCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      var facts = new ArrayList<Fact>();
      var concepts = new HashMap<String, Concept>();
      for (int index = 0; index < 60; index++) {
        Concept concept = CONCEPTS.get(random.nextInt(CONCEPTS.size()));
        int daysAgo = random.nextInt(500);
        String date = LocalDate.ofEpochDay(NOW / DAY - daysAgo).toString();
        String time =
            random.nextBoolean()
                ? Integer.toString(daysAgo)
                : "@" + date.substring(0, 4 + 3 * random.nextInt(3));
        concepts.put("r" + index, concept);
        facts.add(
            FactNotation.parseFact(
                String.join(" ", "r" + index, concept.code(), time, concept.options())));
      }
      ChartSummary chart = summarizeFacts(facts);
      var input =
          new RuleInput(
              Demographics.newBuilder().setBirthDate("1966-06-15").build(),
              facts.stream().filter(RULES::isRelevant).toList(),
              NOW,
              Set.of(),
              _ -> List.of());
      List<Fact> cited =
          RULES.evaluate(input).outcomes().stream()
              .flatMap(outcome ->
                  outcome instanceof RuleOutcome.Fires fires
                          && !fires.summary().startsWith("Refills")
                      ? fires.supporting().stream()
                      : Stream.empty())
              .toList();
      citedCount += cited.size();

      for (Fact fact : facts) {
        Concept concept = concepts.get(fact.getRecordId());
        // An item has a date in place of its start.
        List<Fact> shown =
            listFacts(chart, concept.section()).stream()
                .map(item -> facts.get(Integer.parseInt(item.getRecordId().substring(1))))
                .toList();
        if ((mayBeCurrent(fact, concept) || cited.contains(fact))
            && shown.stream().noneMatch(other -> other.getRecordId().equals(fact.getRecordId()))) {
          assertThat(shown)
              .as("seed %d: the facts that hide %s", seed, fact)
              .filteredOn(other ->
                  concepts.get(other.getRecordId()).subject().equals(concept.subject())
                      && other.getValidFrom() > getLastStart(fact))
              .hasSizeGreaterThanOrEqualTo(fact.getType() == Fact.Type.LAB ? 3 : 1);
        }
      }
    }
    assertThat(citedCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a allergy sct:419199007 9 also=sct:111088007; b allergy sct:419199007 5 also=sct:256349002 | ALLERGIES | b0 a1
          a lab local:1001 9 value=6.8; b lab loinc:2823-3 5 value=4; c lab local:1001 1 value=9 source=west | RESULTS | c0 b1 a1
          a claim icd:B2111ZZ 9 also=I10P:B2111ZZ; b claim icd:I25.10 9; c claim cpt:90935 9 | CONDITIONS | b0
          a condition local:7 9 display=CHF; b condition local:7 5 display=Heart_failure negated | CONDITIONS | b0 a1
          a order local:7 9 display=Lasix; b order local:7 8 to=5 display=Furosemide qualifier=stopped | MEDICATIONS | b0 a1
          a allergy sct:419199007 9 display=Latex; b allergy sct:419199007 5 display=Peanut negated | ALLERGIES | b0 a1
          a allergy sct:300916003 5 display=Latex; b allergy sct:300916003 9 display=Rubber negated | ALLERGIES | a0
          a allergy local:UNK 9 display=Latex; b allergy local:UNK 5 display=Peanut negated | ALLERGIES | a0
          a vital loinc:2823-3 9 value=6.8; b lab loinc:2823-3 5 value=4; c vital loinc:8280-0 1 value=9 | RESULTS | b0 a0
          a fill ndc:00000000000 9 display=Eliquis; b fill ndc:00000-0000-00 5 display=Advil | MEDICATIONS | b0 a1
          a fill ndc:99999999999 9 display=Eliquis; b fill ndc:99999999999 5 display=Advil | MEDICATIONS | b0 a1
          a order rx:0 9 display=Eliquis; b order rx:0 5 display=Advil negated | MEDICATIONS | a0
          a claim rx:308191 9 | ALLERGIES | ''
          a order rx:860975 1; b statement rx:860975 @2027-01-06 negated | MEDICATIONS | a0 b0
          a fill rx:860975 60 supply=90 to=45 qualifier=stopped | MEDICATIONS | ''
          a fill rx:860975 129 | MEDICATIONS | a0
          a fill rx:860975 130 | MEDICATIONS | ''
          a order rx:860975 -1; n statement rx:860975 0 negated | MEDICATIONS | a0 n0
          a order rx:860975 -1; n statement rx:860975 1 negated | MEDICATIONS | a0
          a condition icd:J18.9 364 qualifier=encounterDiagnosis | CONDITIONS | a0
          a condition icd:J18.9 365 qualifier=encounterDiagnosis | CONDITIONS | ''
          a condition icd:E11.9 900 qualifier=encounterDiagnosis qualifier=active | CONDITIONS | a0
          a condition icd:Z88.0 900 qualifier=encounterDiagnosis | ALLERGIES | a0
          """)
  void groupsFacts(String facts, ChartSection section, String expectedItems) {
    ChartSummary chart =
        summarizeFacts(Stream.of(facts.split("; ", -1)).map(FactNotation::parseFact).toList());

    assertThat(
            chart.sections().get(section).items().stream()
                .map(item -> parseItem(item).getRecordId() + item.group())
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedItems);
  }

  @ParameterizedTest
  @CsvSource({"condition, ALLERGIES", "claim, ALLERGIES", "lab, VITALS"})
  void aQuarantinedRecordFlagsEverySectionThatMayListIt(String type, ChartSection section) {
    ChartSummary chart =
        summarizeFacts(List.of(FactNotation.parseFact("q " + type + " a:b 1 quarantined")));

    assertThat(chart.sections().get(section).isIncomplete()).isTrue();
    assertThat(chart.sections().get(ChartSection.MEDICATIONS).isIncomplete()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"OBX/1/P/630-4/#", "OBX/1/P/630-4/", "OBX/1/P/630-4/1."})
  void keepsTheOrderOfTheLinesOfAReport(String prefix) {
    List<String> recordIds = IntStream.range(1, 13).mapToObj(line -> prefix + line).toList();
    ChartSummary chart =
        summarizeFacts(
            recordIds.reversed().stream()
                .map(id -> FactNotation.parseFact(id + " lab loinc:630-4 1 text=line"))
                .toList());

    assertThat(listFacts(chart, ChartSection.RESULTS)).map(Fact::getRecordId).isEqualTo(recordIds);
  }

  @Test
  void showsARefutationWhoseDisplayIsASynonym() {
    ChartSummary chart =
        summarizeFacts(
            List.of(
                FactNotation.parseFact("a allergy sct:300916003 50 display=Latex_allergy"),
                FactNotation.parseFact(
                    "b allergy sct:300916003 5 display=Allergy_to_latex negated source=west")));

    assertThat(listFacts(chart, ChartSection.ALLERGIES))
        .map(Fact::getRecordId)
        .as("the allergy and its refutation")
        .containsExactly("b", "a");
  }

  @Test
  void showsARevisionOnceWithTheDetailsOfEachCopy() {
    Fact result = FactNotation.parseFact("k lab loinc:2823-3 1 value=6.8");
    ChartSummary chart =
        summarizeFacts(
            Stream.of("High; Pending", "High; Called")
                .map(details -> result.toBuilder().setDetails(details).build())
                .toList());

    assertThat(chart.sections().get(ChartSection.RESULTS).items())
        .singleElement()
        .matches(item -> !item.isDisputed())
        .extracting(item -> parseItem(item).getDetails())
        .isEqualTo("High; Called; Pending");
  }

  @Test
  void commentsDisplaceNoResult() {
    ChartSummary chart =
        summarizeFacts(
            IntStream.range(0, 90)
                .mapToObj(index -> "r%d lab local:T%1$d 1 value=1".formatted(index))
                .map(FactNotation::parseFact)
                .map(result -> result.toBuilder().setDetails("x".repeat(500)).build())
                .toList());

    assertThat(listFacts(chart, ChartSection.RESULTS)).hasSize(90);
  }

  private static boolean mayBeCurrent(Fact fact, Concept concept) {
    long age =
        NOW - (fact.getValidFromDate().length() == 10 ? fact.getValidFrom() : getLastStart(fact));
    return switch (fact.getType()) {
      case LAB, CLAIM -> age < 365 * DAY || concept.section() == ChartSection.ALLERGIES;
      case MEDICATION_DISPENSE -> age < 120 * DAY;
      default -> true;
    };
  }

  private static long getLastStart(Fact fact) {
    return fact.getValidFromDate().isEmpty()
        ? fact.getValidFrom()
        : FactNotation.parseFact("r lab a:b 0 to=@" + fact.getValidFromDate()).getValidTo() - 1;
  }

  private static ChartSummary summarizeFacts(List<Fact> facts) {
    int version = EngineFeature.LATEST_VERSION;
    var block = ChartBlock.newBuilder().setSystemTime(NOW).addAllFacts(facts).build();
    return ChartSummarizer.summarizeRecords(
            Timeline.ofBlocks(List.of(block), _ -> true, version).getRecords().values(),
            List.of(),
            RecordFilter.EMPTY,
            new Environment(new TreeMap<>(), RULES, 1, version),
            NOW)
        .getChart()
        .decodeSummary();
  }

  private static List<Fact> listFacts(ChartSummary chart, ChartSection section) {
    return chart.sections().get(section).items().stream()
        .map(ChartCompletenessTest::parseItem)
        .toList();
  }

  private static Fact parseItem(ChartSummary.Item item) {
    return item.decodeFact();
  }

  private static CodeMap.Mapping.Builder createMapping(
      String code, String targetSystem, String targetCode) {
    return CodeMap.Mapping.newBuilder()
        .setSystem("local")
        .setCode(code)
        .setTargetSystem(targetSystem)
        .setTargetCode(targetCode);
  }
}
