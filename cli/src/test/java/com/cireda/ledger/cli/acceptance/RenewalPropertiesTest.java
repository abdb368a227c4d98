package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.PackageView;
import com.cireda.ledger.client.tablet.Tablet;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random changes and a node's crash, after which renewed packages must equal newly issued ones. */
@Tag("slow")
class RenewalPropertiesTest {
  private static final int SYNC_COUNT = 60;
  private static final List<String> PATIENT_IDS = List.of("p0", "p1", "p2", "p3");

  @RegisterExtension final TestLedger ledger = new TestLedger();
  private final MemoryTabletStorage storage = new MemoryTabletStorage();
  private final List<Map.Entry<String, Finding>> findings = new ArrayList<>();
  private final Map<String, String> survivorsByPatient = new TreeMap<>();
  private Random random;
  private Tablet tablet;
  private int revision = 1;

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void heldPackagesEqualAFirstDownloadAndTheirRecord(int seed, boolean hasFindings)
      throws Exception {
    if (hasFindings) {
      ledger.skipChecker(); // It does not model findings.
    }
    random = new Random(seed);
    ledger.scheduleVisits(
        ledger.toId("nurse"), PATIENT_IDS.stream().map(ledger::enrollMemberWithAlert).toList());
    DeviceClient renewing = registerDevice("renewing");
    DeviceClient reference = registerDevice("reference");
    int renewedCount = 0;
    for (int syncIndex = 0; syncIndex < SYNC_COUNT; syncIndex++) {
      if (syncIndex == SYNC_COUNT / 3) {
        ledger.getCluster().killNode(pickItem(ledger.getClusterFile().nodes()).id());
      } else if (syncIndex == SYNC_COUNT / 2) {
        ledger.getCluster().startNodes();
      }
      tablet = new Tablet(renewing, storage, InstantSource.system());
      List<String> heldIds = listPayloads(tablet).stream().map(MemberPackage::packageId).toList();

      List<MemberPackage> held = syncTablet(tablet);

      List<MemberPackage> expected =
          syncTablet(new Tablet(reference, new MemoryTabletStorage(), InstantSource.system()));
      assertThat(held)
          .as("after sync %d", syncIndex)
          .usingRecursiveComparison()
          .ignoringFields("packageId", "deviceId", "systemTime", "expiresAt")
          .isEqualTo(expected);
      for (MemberPackage shown : held) {
        boolean isRenewed = heldIds.contains(shown.packageId());
        renewedCount += isRenewed ? 1 : 0;
        assertThat(readRecord(shown, isRenewed))
            .as("the record of sync %d", syncIndex)
            .usingRecursiveComparison()
            .ignoringFieldsMatchingRegexes(".*qualifiers") // JSON omits an empty list.
            .isEqualTo(shown);
      }
      for (int count = random.nextInt(5); count > 0; count--) {
        applyRandomChange(pickItem(held), hasFindings);
      }
    }
    assertThat(renewedCount).isGreaterThan(SYNC_COUNT / 2);
  }

  private void applyRandomChange(MemberPackage shown, boolean hasFindings) {
    String patientId = pickItem(PATIENT_IDS);
    Facts facts = ledger.createFacts(patientId);
    revision++;
    switch (random.nextInt(hasFindings ? 12 : 9)) {
      case 0 -> ledger.sendFacts("lab", facts.createEgfr(revision, 15 + random.nextInt(50)));
      case 1 -> ledger.sendFacts("lab", facts.createSodium(revision));
      case 2 -> ledger.sendFacts("lab", facts.createRetraction("egfr", revision));
      case 3 ->
          ledger.advanceClock(Duration.ofHours(1 + random.nextInt(4)), pickItem(TestLedger.KINDS));
      case 4 -> ledger.sendWatermarks(TestLedger.KINDS);
      case 5 -> ledger.scheduleVisits(ledger.toId("nurse"), List.of(ledger.toId("p0")));
      case 6 -> mergeOrSplit(pickItem(PATIENT_IDS.subList(2, 4)));
      case 7, 8 -> recordDecision(shown);
      case 9, 10 -> recordFinding(shown);
      default -> retractFinding();
    }
  }

  private void mergeOrSplit(String patientId) {
    String changeId = ledger.toId("change-" + revision);
    String survivorId = survivorsByPatient.remove(patientId);
    if (survivorId == null) {
      survivorId = ledger.toId(pickItem(PATIENT_IDS.subList(0, 2)));
      survivorsByPatient.put(patientId, survivorId);
      ledger
          .getAdmin()
          .mergeMembers(new Merge(changeId, ledger.toId(patientId), survivorId, "one person"));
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

  private void recordDecision(MemberPackage shown) {
    if (!shown.recommendations().isEmpty()) {
      tablet.recordDecision(
          shown,
          pickItem(shown.recommendations()),
          random.nextBoolean()
              ? Decision.of("accept")
              : new Decision("defer", null, null, ledger.readTime().plus(Duration.ofMinutes(90))));
    }
  }

  private void recordFinding(MemberPackage shown) {
    Finding finding =
        pickItem(
            List.of(
                Finding.ofVital(
                    new Coding(Facts.LOINC, "29463-7", null), 60 + random.nextInt(20), "kg"),
                Finding.ofAllergy(new Coding(Facts.RXNORM, "6809", null)),
                Finding.ofStopped(new Coding(Facts.RXNORM, Facts.METFORMIN, null))));
    tablet.recordFinding(shown, finding);
    findings.add(Map.entry(shown.memberId(), finding));
    if (random.nextBoolean()) {
      recordDecision(shown);
    }
  }

  private void retractFinding() {
    if (!findings.isEmpty()) {
      Map.Entry<String, Finding> entry = findings.remove(random.nextInt(findings.size()));
      tablet
          .findPackage(entry.getKey())
          .ifPresent(view -> tablet.retractFinding(view.payload(), entry.getValue()));
    }
  }

  /** A hedged attempt may have renewed the package again after the reply that the tablet used. */
  private MemberPackage readRecord(MemberPackage shown, boolean isRenewed) throws IOException {
    String path = "/v1/members/" + shown.memberId() + "/packages/" + shown.packageId();
    return isRenewed
        ? Json.MAPPER.convertValue(
            ledger.getAdmin().get(path + "/renewal?asOf=" + shown.systemTime()).required("payload"),
            MemberPackage.class)
        : Json.MAPPER.readValue(
            ledger.getAdmin().get(path).required("payload").asText(), MemberPackage.class);
  }

  private DeviceClient registerDevice(String name) {
    String deviceId = ledger.toId(name);
    return new DeviceClient(
        ledger.getTransport(),
        deviceId,
        ledger.getAdmin().registerDevice(deviceId, ledger.toId("nurse")));
  }

  private static List<MemberPackage> syncTablet(Tablet synced) {
    assertThat(synced.sync().failure()).isNull();
    assertThat(synced.getPendingActions()).isEmpty();
    return listPayloads(synced);
  }

  private static List<MemberPackage> listPayloads(Tablet holder) {
    return holder.getPackages().stream()
        .map(PackageView::payload)
        .sorted(Comparator.comparing(MemberPackage::memberId))
        .toList();
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
