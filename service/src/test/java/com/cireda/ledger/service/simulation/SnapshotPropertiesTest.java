package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.LongCharts;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Charts of several years on three nodes: one keeps no snapshots, one keeps all, and one loses them
 * or gets outdated ones back. Their rows, which hold every verdict and package, must be equal. More
 * seeds: {@code -Dsnapshots.seedCount}.
 */
class SnapshotPropertiesTest {
  private static final List<String> MEMBER_IDS = List.of("a", "b");
  private static final List<String> SOURCE_IDS = List.of("pharmacy", "clinic", "lab");
  private static final int STEP_COUNT = 70;

  private final VisitScenario visits = new VisitScenario(MEMBER_IDS.toArray(String[]::new));
  private final ScenarioLedger scenario = visits.scenario;
  private final List<Fact> sentFacts = new ArrayList<>();
  private final List<Runnable> savedCaches = new ArrayList<>();
  private final List<String> silentSourceIds = new ArrayList<>();
  private Random random;
  private LongCharts generator;
  private Device device;
  private int elapsedDays;
  private int changeCount;
  private boolean isMerged;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("snapshots.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rowsAreEqualWithAndWithoutSnapshots(long seed) {
    random = new Random(seed);
    generator = new LongCharts(random);
    long initialHitCount = CacheCounter.RULE_INPUTS.getHitCount();
    sendNewFacts(300);
    device = visits.addDevice("tablet");
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
      disturbCaches();
    }
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    List<String> expected = nodes.getFirst().dumpRows();
    for (SimulatedNode node : nodes.subList(1, nodes.size())) {
      List<String> rows = new ArrayList<>(node.dumpRows());
      assertThat(rows.size()).isEqualTo(expected.size());
      IntStream.range(0, rows.size())
          .forEach(index -> assertThat(rows.get(index)).isEqualTo(expected.get(index)));
    }
    assertThat(CacheCounter.RULE_INPUTS.getHitCount()).isGreaterThan(initialHitCount + 10);
  }

  private void runStep() {
    int choice = random.nextInt(100);
    if (choice < 35) {
      recordVisit();
    } else if (choice < 58) {
      sendNewFacts(1 + random.nextInt(4));
    } else if (choice < 70) {
      reviseFact();
    } else if (choice < 86) {
      advanceClock();
    } else if (choice < 89) {
      sendBulkyFacts();
    } else if (choice < 94) {
      changeIdentity();
    } else {
      changeRules();
    }
    if (random.nextBoolean()) {
      var _ = device.syncActions();
    }
  }

  private void recordVisit() {
    var _ = device.syncActions();
    String memberId = isMerged ? "a" : pickItem(MEMBER_IDS);
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      String notation =
          generator.generateFact(elapsedDays).replaceAll(" (author|recorded)=\\S+", "");
      if (notation.matches("(statement|vital|allergy) .*")) {
        Action finding = device.recordFinding(memberId, notation);
        if (random.nextInt(10) == 0) {
          Fact.Builder retracted = finding.getObservation().toBuilder();
          var _ =
              device.retractFinding(
                  memberId, retracted.setRecordId("tablet/" + finding.getSequence()).build());
        }
      } else {
        var _ =
            device.recordFinding(
                memberId,
                "vital loinc:29463-7 %d value=%d unit=kg"
                    .formatted(-elapsedDays, random.nextInt(80, 85)));
      }
      device.packages.get(memberId).advice().recommendations().stream()
          .filter(_ -> random.nextInt(8) == 0)
          .forEach(item -> device.dismissAlert(memberId, item.id().ruleId()));
    }
    var _ = device.syncActions();
  }

  private void sendNewFacts(int count) {
    String sourceId = pickItem(SOURCE_IDS);
    var facts = new ArrayList<Fact>();
    for (int index = 0; index < count; index++) {
      String recordId = "g%d/r%d".formatted(random.nextInt(60), sentFacts.size() + index);
      facts.add(generateFact(recordId, sourceId, pickItem(MEMBER_IDS)).setRevision(2).build());
    }
    sendFacts(facts);
  }

  private void reviseFact() {
    // Recent rows are the likeliest to be cited, or to be the latest of their set.
    int recentCount = random.nextBoolean() ? 10 : sentFacts.size();
    Fact earlier = sentFacts.get(sentFacts.size() - 1 - random.nextInt(recentCount));
    String recordId = earlier.getRecordId();
    Fact.Builder fact = generateFact(recordId, earlier.getSourceId(), earlier.getPatientId());
    var retraction =
        Fact.newBuilder()
            .setSourceId(earlier.getSourceId())
            .setPatientId(earlier.getPatientId())
            .setRecordId(recordId)
            .setRevision(earlier.getRevision() + 1)
            .setStatus(Fact.Status.RETRACTED);
    Fact.Builder revised =
        switch (earlier.getPrefix() ? 0 : random.nextInt(6)) {
          case 0 -> earlier.toBuilder();
          case 1 -> retraction;
          case 2 ->
              retraction
                  .setPrefix(true)
                  .setRecordId(recordId.substring(0, recordId.indexOf('/') + 1));
          default -> fact.setRevision(Math.max(1, earlier.getRevision() + random.nextInt(-1, 2)));
        };
    sendFacts(List.of(revised.build()));
  }

  /** Sends enough bytes for a compaction, which drops the redeliveries. */
  private void sendBulkyFacts() {
    Fact.Builder fact = generateFact("", pickItem(SOURCE_IDS), pickItem(MEMBER_IDS));
    fact.setRevision(1).setDirections("x".repeat(900));
    int firstNumber = sentFacts.size();
    sendFacts(
        IntStream.range(0, 90)
            .mapToObj(index -> fact.setRecordId("bulk/" + (firstNumber + index)).build())
            .toList());
  }

  private Fact.Builder generateFact(String recordId, String sourceId, String patientId) {
    return FactNotation.parseFact("r " + generator.generateFact(elapsedDays)).toBuilder()
        .setRecordId(recordId)
        .setSourceId(sourceId)
        .setPatientId(patientId)
        .clearOrigin()
        .clearSystemTime();
  }

  private void sendFacts(List<Fact> facts) {
    sentFacts.addAll(facts);
    scenario.ingestBatch(facts.getFirst().getSourceId(), facts, OptionalLong.empty());
  }

  private void advanceClock() {
    int days = pickItem(List.of(1, 2, 8, 30, 120));
    elapsedDays += days;
    if (random.nextInt(3) == 0) {
      silentSourceIds.clear();
    } else if (random.nextBoolean()) {
      silentSourceIds.add(pickItem(SOURCE_IDS));
    }
    scenario.advanceClock(days, silentSourceIds.toArray(String[]::new));
    for (String memberId : MEMBER_IDS) {
      Visit.Builder visit =
          Visit.newBuilder().setVisitId(memberId + elapsedDays).setMemberId(memberId);
      scenario
          .ledger
          .getSetup()
          .putVisits(
              ROOT, List.of(visit.setClinicianId("nurse").setStart(scenario.getTime()).build()));
    }
  }

  private void changeIdentity() {
    if (isMerged) {
      visits.splitMember("a", "b");
    } else {
      visits.mergeMembers("b", "a");
    }
    isMerged = !isMerged;
  }

  private void changeRules() {
    changeCount++;
    if (random.nextBoolean()) {
      var codeMap = CodeMap.newBuilder();
      codeMap
          .addMappingsBuilder()
          .setSystem(Code.RXNORM)
          .setCode("197361")
          .setTargetSystem(Code.RXNORM)
          .setTargetCode(pickItem(List.of("860975", "855332")));
      scenario.ledger.getTerminology(null).putCodeMap(ROOT, pickItem(SOURCE_IDS), codeMap.build());
    } else {
      String rules =
          RuleBundles.readBundledSource()
              .replace("within(180)", "within(%d)".formatted(changeCount % 2 == 0 ? 180 : 900))
              .replaceAll("    version: \\d+", "    version: " + (100 + changeCount));
      scenario.ledger.getRules().activateBundle(ROOT, rules);
    }
  }

  private void disturbCaches() {
    long lastIndex = scenario.cluster.getLastPosition().index();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      String memberId = pickItem(MEMBER_IDS);
      SimulatedReplica replica = node.getReplica(node.getCatalog().getPartition(memberId));
      replica.advanceTo(lastIndex);
      if (random.nextInt(3) == 0) {
        replica.loadHead(memberId);
      }
      if (node == scenario.cluster.getNodes().getLast()) {
        savedCaches.add(replica.getMemberCache().saveEntries());
        switch (random.nextInt(8)) {
          case 0 -> replica.getMemberCache().clear();
          case 1, 2 -> pickItem(savedCaches).run();
          default -> {}
        }
      }
    }
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
