package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.Split;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded interleavings of facts, silence, time, identity changes, syncs and reads, judged by the
 * checker. Run more of them with {@code -DseedCount=N}.
 */
@Tag("slow")
class RandomHistoryTest {
  private static final int STEP_COUNT = 400;
  private static final List<String> PATIENT_IDS = List.of("a", "b", "c", "d", "e", "f");

  @RegisterExtension final TestLedger ledger = new TestLedger();
  private final Map<String, String> survivorsByPatientId = new TreeMap<>();
  private SplittableRandom random;
  private RandomFacts facts;
  private List<TestDevice> devices;
  private Instant now;
  private int actionCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void clusterAgreesWithModel(int seed) {
    random = new SplittableRandom(seed);
    facts = new RandomFacts(random);
    now = ledger.readTime();
    List<String> memberIds = PATIENT_IDS.stream().map(ledger::enrollMember).toList();
    devices =
        Stream.of("x", "y", "z")
            .map(name -> ledger.createDevice(name, memberIds.toArray(String[]::new)))
            .toList();

    for (int step = 0; step < STEP_COUNT; step++) {
      int draw = random.nextInt(100);
      if (draw < 45) {
        sendBatch();
      } else if (draw < 65) {
        facts.selectItem(devices).downloadPackages();
      } else if (draw < 80) {
        uploadActions(facts.selectItem(devices));
      } else if (draw < 92) {
        ledger.readList(
            facts.selectItem(memberIds),
            facts.selectItem(List.of("recommendations", "recommendations", "facts", "actions")),
            null);
      } else if (draw < 98) {
        ledger.advanceClock(
            Duration.ofHours(facts.selectItem(List.of(1, 13, 30, 200))),
            facts.selectItem(List.of("pharmacy", "lab", "home", "none", "none", "none")));
        now = ledger.readTime();
        devices.forEach(device -> ledger.scheduleVisits(device.getDeviceId(), memberIds));
      } else {
        changeIdentity(ledger.toId("change" + step));
      }
    }

    assertThat(actionCount).as("actions for the checker to judge").isGreaterThan(50);
  }

  private void sendBatch() {
    ledger.sendFacts(
        facts.selectItem(TestLedger.KINDS),
        Stream.generate(() -> facts.generateFact(facts.selectItem(PATIENT_IDS), now))
            .limit(random.nextInt(1, 8))
            .toArray(Observation[]::new));
  }

  private void uploadActions(TestDevice device) {
    List<Action> actions = new ArrayList<>();
    for (MemberPackage shown : device.getPackages()) {
      for (Recommendation recommendation : shown.recommendations()) {
        if (random.nextBoolean()) {
          actions.add(
              device.createAction(
                  shown,
                  recommendation,
                  facts.selectItem(List.of("accept", "dismiss", "defer")),
                  shown.systemTime()));
        }
      }
    }
    actionCount += device.uploadActions(actions.toArray(Action[]::new)).results().size();
  }

  /** Merges one of the last three patients into one of the first three, or undoes that. */
  private void changeIdentity(String changeId) {
    String patientId = facts.selectItem(PATIENT_IDS.subList(3, 6));
    String survivorId = survivorsByPatientId.remove(patientId);
    if (survivorId == null) {
      survivorId = ledger.toId(facts.selectItem(PATIENT_IDS.subList(0, 3)));
      ledger
          .getAdmin()
          .mergeMembers(new Merge(changeId, ledger.toId(patientId), survivorId, "one person"));
      survivorsByPatientId.put(patientId, survivorId);
    } else {
      ledger
          .getAdmin()
          .splitMember(
              new Split(
                  changeId,
                  survivorId,
                  ledger.listIdentifiers(patientId),
                  ledger.toId(patientId),
                  "two people"));
    }
  }
}
