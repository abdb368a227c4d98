package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.RecommendationView.Disposition;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random visits, merges, splits, filings and restores, against a model that knows only which person
 * each finding is about, and what each clinician saw.
 */
class FindingPropertiesTest {
  private static final List<String> PERSON_IDS = List.of("a", "b", "c");
  private static final int STEP_COUNT = 90;

  private static final List<String> FINDINGS =
      List.of(
          "allergy rx:723 0",
          "allergy rx:29046 0",
          "statement rx:723 0",
          "statement rx:5640 0",
          "statement rx:5640 0 negated",
          "statement rx:1191 0",
          "statement rx:8640 0",
          "vital loinc:29463-7 0 value=75 unit=kg",
          "vital loinc:29463-7 0 value=75 unit=[lb_av]");

  /** A finding, and the retraction that its author has queued for it. */
  private static final class Recorded {
    final Device device;
    final Action action;
    final String personId;
    Action retraction;
    boolean isDiscarded;
    boolean isRetractionDiscarded;

    Recorded(Device device, Action action, String personId) {
      this.device = device;
      this.action = action;
      this.personId = personId;
    }

    String getRecordId() {
      return device.deviceId + "/" + action.getSequence();
    }

    boolean isAcknowledged(Action sent) {
      return sent != null && sent.getSequence() <= device.results.size();
    }

    boolean isWithdrawn() {
      return isDiscarded || (isAcknowledged(retraction) && !isRetractionDiscarded);
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("findings.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void findingsAndDecisionsHoldInAnyBatching(long seed) {
    assertThat(new History(seed, Integer.MAX_VALUE).runSteps())
        .containsExactlyElementsOf(new History(seed, 1).runSteps());
  }

  private static final class History {
    private final Random random;
    private final int batchSize;
    private final VisitScenario visits = new VisitScenario(PERSON_IDS.toArray(String[]::new));
    private final List<Device> devices;
    private final Device observer;
    private final Map<String, String> survivorIds = new TreeMap<>();
    private final Map<Device, Map<String, String>> downloadedSurvivorIds = new HashMap<>();
    private final List<Recorded> findings = new ArrayList<>();
    private final Map<Action, Set<List<Object>>> seenSubjects = new HashMap<>();

    /** The verdicts and dispositions. */
    private final List<String> trace = new ArrayList<>();

    History(long seed, int batchSize) {
      random = new Random(seed);
      this.batchSize = batchSize;
      for (String personId : PERSON_IDS) {
        survivorIds.put(personId, personId);
        // Amoxicillin, lisinopril, warfarin, ibuprofen, and heart failure with a weight.
        visits.scenario.ingestFacts(
            personId,
            ("%1$s1 order rx:723 9; %1$s2 order rx:29046 9; %1$s3 order rx:11289 9; "
                    + "%1$s4 order rx:5640 9; %1$s5 condition icd:I50.9 9; "
                    + "%1$s6 vital loinc:29463-7 1 value=70 unit=kg")
                .formatted(personId));
        Visit.Builder visit = Visit.newBuilder().setVisitId(personId).setMemberId(personId);
        visits
            .scenario
            .ledger
            .getSetup()
            .putVisits(
                Principal.ROOT,
                List.of(visit.setClinicianId("aide").setStart(visits.scenario.getTime()).build()));
      }
      devices = Stream.of("first", "second", "aide").map(visits::addDevice).toList();
      devices.getLast().assignClinician("aide");
      observer = visits.addDevice("observer");
      devices.forEach(this::syncDevice);
      visits.takeBackup();
    }

    List<String> runSteps() {
      for (int step = 0; step < STEP_COUNT; step++) {
        Device device = pickElement(devices);
        String personId = pickElement(PERSON_IDS);
        String memberId = downloadedSurvivorIds.get(device).get(personId);
        int choice = random.nextInt(100);
        if (choice < 28) {
          // The text tells equal findings apart.
          String notation = pickElement(FINDINGS) + " display=f" + step;
          findings.add(new Recorded(device, device.recordFinding(memberId, notation), personId));
        } else if (choice < 40) {
          retractFinding(device);
        } else if (choice < 62) {
          dismissAlert(device, memberId);
        } else if (choice < 78) {
          syncDevice(device);
          checkCharts();
        } else if (choice < 88) {
          changeIdentity(personId);
          checkCharts();
        } else if (choice < 97) {
          fileRandomReview();
          checkCharts();
        } else {
          visits.restoreBackup();
          devices.forEach(this::syncDevice);
          visits.takeBackup();
          checkCharts();
        }
      }
      devices.forEach(this::syncDevice);
      while (fileRandomReview()) {
        checkCharts();
      }
      checkFinalCharts();
      return trace;
    }

    private void syncDevice(Device device) {
      trace.addAll(device.syncActions(batchSize));
      downloadedSurvivorIds.put(device, Map.copyOf(survivorIds));
    }

    private void retractFinding(Device device) {
      List<Recorded> own =
          findings.stream()
              .filter(item -> item.device == device && item.retraction == null)
              .toList();
      if (!own.isEmpty()) {
        Recorded finding = pickElement(own);
        Fact.Builder reference = finding.action.getObservation().toBuilder();
        if (random.nextBoolean()) {
          reference.setRecordId(finding.getRecordId()).clearDisplay();
        }
        finding.retraction =
            device.retractFinding(
                downloadedSurvivorIds.get(device).get(finding.personId), reference.build());
      }
    }

    private void dismissAlert(Device device, String memberId) {
      List<RecommendationView> shown =
          device.packages.get(memberId).advice().recommendations().stream()
              .sorted(Comparator.comparing(item -> item.id().ruleId()))
              .toList();
      if (!shown.isEmpty()) {
        RecommendationView alert = pickElement(shown);
        Action action = device.dismissAlert(memberId, alert.id().ruleId());
        seenSubjects.put(action, collectSubjects(alert.version()));
      }
    }

    /** The model repeats no lost change, so a backup follows each. */
    private void changeIdentity(String personId) {
      String survivorId = survivorIds.get(personId);
      String otherId = survivorIds.get(pickElement(PERSON_IDS));
      if (!survivorId.equals(personId)) {
        visits.splitMember(survivorId, personId);
        survivorIds.put(personId, personId);
      } else if (!otherId.equals(personId)
          && Collections.frequency(survivorIds.values(), personId) == 1) {
        visits.mergeMembers(personId, otherId);
        survivorIds.put(personId, otherId);
      }
      visits.takeBackup();
    }

    private boolean fileRandomReview() {
      List<ReviewView> reviews = visits.listFindingReviews();
      if (reviews.isEmpty()) {
        return false;
      }
      ReviewView review = pickElement(reviews);
      long sequence = review.action().action().getSequence();
      Recorded finding =
          Iterables.find(
              findings,
              item ->
                  item.device.deviceId.equals(review.action().deviceId())
                      && (item.action.getSequence() == sequence
                          || (item.retraction != null
                              && item.retraction.getSequence() == sequence)));
      assertThat(review.action().clinicianId())
          .isEqualTo(finding.device.deviceId.equals("aide") ? "aide" : "nurse");
      String memberId = survivorIds.get(finding.personId);
      boolean isRetraction = review.action().action().getKind() == Action.Kind.RETRACT;
      // A discarded finding may leave nothing for its retraction to withdraw.
      if (random.nextInt(5) == 0 || (isRetraction && finding.isDiscarded)) {
        visits.resolveReview(review, ReviewResolution.newBuilder().setDiscard(true));
        finding.isRetractionDiscarded |= isRetraction;
        finding.isDiscarded |= !isRetraction;
        visits.takeBackup();
        return true;
      }
      visits.fileReview(review, memberId);
      assertThat(isCharted(finding, memberId))
          .as("%s after its filing", finding.getRecordId())
          .isEqualTo(!finding.isWithdrawn() || isRetractionInReview(finding));
      return true;
    }

    private boolean isRetractionInReview(Recorded finding) {
      return visits.listFindingReviews().stream()
          .map(ReviewView::action)
          .anyMatch(view ->
              view.deviceId().equals(finding.device.deviceId)
                  && view.action().getSequence() == finding.retraction.getSequence());
    }

    private void checkCharts() {
      var _ = observer.syncActions();
      for (String memberId : new TreeSet<>(survivorIds.values())) {
        Set<String> chartedIds = collectChartedIds(memberId);
        for (Recorded finding : findings) {
          boolean belongs = belongsTo(finding, memberId);
          if (belongs != chartedIds.contains(finding.getRecordId())) {
            assertThat(observer.listIncompleteSections(memberId))
                .as("flags of %s for %s", memberId, finding.getRecordId())
                .contains(getSection(finding));
          }
          if (belongs
              && getSection(finding) == ChartSection.ALLERGIES
              && !chartedIds.contains(finding.getRecordId())) {
            assertThat(observer.listUnassessedRules(memberId)).contains("drug-allergy");
          }
        }
        observer.packages.get(memberId).advice().recommendations().stream()
            .sorted(Comparator.comparing(item -> item.id().ruleId()))
            .forEach(this::checkDecision);
      }
    }

    private void checkDecision(RecommendationView alert) {
      trace.add(alert.id().memberId() + " " + alert.id().ruleId() + " " + alert.disposition());
      if (alert.disposition() != Disposition.OPEN) {
        Action last =
            devices.stream()
                .flatMap(device -> device.results.stream())
                .filter(result ->
                    result.verdict().getReason() == Verdict.Reason.APPLIED
                        && result
                            .action()
                            .getRecommendationId()
                            .equals(alert.id().memberId() + ":" + alert.id().ruleId()))
                .reduce((first, next) -> first.systemTime() > next.systemTime() ? first : next)
                .orElseThrow()
                .action();
        assertThat(seenSubjects.get(last.toBuilder().clearWasConflict().build()))
            .as("what the author of %s saw", last)
            .containsAll(collectSubjects(alert.version()));
      }
    }

    private void checkFinalCharts() {
      var _ = observer.syncActions();
      for (String memberId : new TreeSet<>(survivorIds.values())) {
        assertThat(collectChartedIds(memberId))
            .containsExactlyInAnyOrderElementsOf(
                findings.stream()
                    .filter(finding -> belongsTo(finding, memberId))
                    .map(Recorded::getRecordId)
                    .toList());
        assertThat(observer.listIncompleteSections(memberId)).isEmpty();
        assertThat(observer.listUnassessedRules(memberId)).isEmpty();
      }
    }

    private boolean belongsTo(Recorded finding, String memberId) {
      return finding.isAcknowledged(finding.action)
          && !finding.isWithdrawn()
          && survivorIds.get(finding.personId).equals(memberId);
    }

    private boolean isCharted(Recorded finding, String memberId) {
      return collectChartedIds(memberId).contains(finding.getRecordId());
    }

    private Set<String> collectChartedIds(String memberId) {
      return visits.listFindings(memberId).stream()
          .map(Fact::getRecordId)
          .collect(Collectors.toSet());
    }

    private <T> T pickElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }

  /** Every drug and allergen here has its ingredient's code. */
  private static Set<List<Object>> collectSubjects(RecommendationVersion version) {
    return Stream.concat(
            version.getSupportingList().stream(), version.getContradictingList().stream())
        .map(fact ->
            List.<Object>of(
                fact.getType() == Fact.Type.ALLERGY,
                fact.getCode(),
                fact.getNegated(),
                fact.hasValue() ? fact.getRecordId() : ""))
        .collect(Collectors.toSet());
  }

  private static ChartSection getSection(Recorded finding) {
    return switch (finding.action.getObservation().getType()) {
      case ALLERGY -> ChartSection.ALLERGIES;
      case VITAL -> ChartSection.VITALS;
      default -> ChartSection.MEDICATIONS;
    };
  }
}
