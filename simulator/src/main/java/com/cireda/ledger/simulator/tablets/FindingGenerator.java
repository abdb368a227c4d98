package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.simulator.population.Concept;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Generates what one device's clinician measures and learns at a visit. */
final class FindingGenerator {
  private static final Duration STATEMENT_VALIDITY = Duration.ofDays(30);

  private record VitalSign(Coding coding, String unit, int minValue, int maxValue) {
    VitalSign(String code, String display, String unit, int minValue, int maxValue) {
      this(new Coding("http://loinc.org", code, display), unit, minValue, maxValue);
    }
  }

  private static final List<VitalSign> VITAL_SIGNS =
      List.of(
          new VitalSign("8480-6", "Systolic blood pressure", "mm[Hg]", 100, 165),
          new VitalSign("8462-4", "Diastolic blood pressure", "mm[Hg]", 58, 98),
          new VitalSign("8867-4", "Heart rate", "/min", 52, 104),
          new VitalSign("59408-5", "Oxygen saturation", "%", 90, 99),
          new VitalSign("29463-7", "Weight", "[lb_av]", 178, 181));

  private final Population population;
  private final Scenario.Visit settings;
  private final RandomGenerator random;
  private final Map<String, List<Coding>> drugsByMemberId = new HashMap<>();

  FindingGenerator(Population population, Scenario.Visit settings, RandomGenerator random) {
    this.population = population;
    this.settings = settings;
    this.random = random;
  }

  /** Returns the vital signs, followed by statements about different drugs of the member. */
  List<Finding> generateFindings(String memberId, Instant occurredAt) {
    List<Finding> findings = new ArrayList<>();
    for (int index = 0; index < settings.vitalCount(); index++) {
      VitalSign sign = VITAL_SIGNS.get(index % VITAL_SIGNS.size());
      findings.add(
          Finding.ofVital(
              sign.coding(), random.nextInt(sign.minValue(), sign.maxValue() + 1), sign.unit()));
    }
    List<Coding> drugs = drugsByMemberId.computeIfAbsent(memberId, this::listDrugs);
    int statementCount = Math.min(settings.statementCount(), drugs.size());
    for (Coding drug : ActionGenerator.selectSample(drugs, statementCount, random)) {
      findings.add(
          random.nextDouble() < settings.notTakingShare()
              ? Finding.ofStopped(drug)
              : Finding.ofTaking(drug, occurredAt.plus(STATEMENT_VALIDITY)));
    }
    return findings;
  }

  private List<Coding> listDrugs(String memberId) {
    List<Concept> drugs =
        population.findMemberIndex(memberId).stream()
            .mapToObj(population::listDrugs)
            .flatMap(List::stream)
            .toList();
    return drugs.stream()
        .map(drug -> new Coding(drug.system(), drug.code(), drug.display()))
        .toList();
  }
}
