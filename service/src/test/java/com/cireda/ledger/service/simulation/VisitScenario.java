package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.FactView;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.ReviewView;
import com.cireda.ledger.service.view.SyncReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Tablets with outboxes, a steward and a reviewer, on a cluster that can be restored. */
final class VisitScenario {
  /** A device that cites the packages of its last download. */
  final class Device {
    final String deviceId;
    final List<Action> actions = new ArrayList<>();
    final List<ActionView> results = new ArrayList<>();
    final Map<String, PackageView> packages = new TreeMap<>();
    Principal principal;
    List<ExplainedReview> notices = List.of();

    Device(String deviceId) {
      this.deviceId = deviceId;
      assignClinician("nurse");
    }

    void assignClinician(String clinicianId) {
      principal = scenario.ledger.getAccess().putDevice(ROOT, deviceId, clinicianId).principal();
    }

    /** Queues the finding of {@code notation}, which lacks the record id. */
    Action recordFinding(String memberId, String notation) {
      return queueAction(
          memberId,
          Action.newBuilder().setKind(Action.Kind.OBSERVE).setObservation(parseFinding(notation)));
    }

    Action retractFinding(String memberId, Fact observation) {
      return queueAction(
          memberId, Action.newBuilder().setKind(Action.Kind.RETRACT).setObservation(observation));
    }

    Action dismissAlert(String memberId, String ruleId) {
      return queueAction(
          memberId,
          Action.newBuilder()
              .setKind(Action.Kind.DISMISS)
              .setRecommendationId(memberId + ":" + ruleId)
              .setRecommendationVersion(findAlert(memberId, ruleId).orElseThrow().id().version()));
    }

    Action queueAction(String memberId, Action.Builder action) {
      actions.add(
          action
              .setSequence(actions.size() + 1)
              .setMemberId(memberId)
              .setPackageId(packages.get(memberId).issued().getPackageId())
              .setOccurredAt(action.hasOccurredAt() ? action.getOccurredAt() : scenario.getTime())
              .build());
      return actions.getLast();
    }

    /** Uploads in one request, downloads, and returns the names of the new verdicts. */
    List<String> syncActions() {
      return syncActions(Integer.MAX_VALUE);
    }

    List<String> syncActions(int batchSize) {
      int firstIndex = results.size();
      do {
        int endIndex = (int) Math.min(actions.size(), (long) results.size() + batchSize);
        var request =
            new SyncService.Request(
                    List.copyOf(actions.subList(results.size(), endIndex)),
                    List.of(),
                    endIndex == actions.size(),
                    0)
                .withCharts(true)
                .withInbox(new SyncService.Inbox(true, List.of()));
        SyncReply reply = scenario.ledger.getSync().syncDevice(principal, request);
        results.addAll(reply.results());
        notices = reply.notices();
        packages.clear();
        reply.packages().forEach(view -> packages.put(view.advice().member().getMemberId(), view));
      } while (results.size() < actions.size());
      return results.stream()
          .skip(firstIndex)
          .map(view -> view.verdict().getReason().name())
          .toList();
    }

    Optional<RecommendationView> findAlert(String memberId, String ruleId) {
      return packages.get(memberId).advice().recommendations().stream()
          .filter(item -> item.id().ruleId().equals(ruleId))
          .findAny();
    }

    List<String> listUnassessedRules(String memberId) {
      return packages.get(memberId).advice().cannotAssess().stream()
          .map(Advice.CannotAssess::ruleId)
          .toList();
    }

    List<ChartSection> listIncompleteSections(String memberId) {
      return Stream.of(ChartSection.values())
          .filter(section ->
              packages
                  .get(memberId)
                  .chart()
                  .chart()
                  .decodeSummary()
                  .sections()
                  .get(section)
                  .isIncomplete())
          .toList();
    }

    private void rewindOutbox(long backupTime) {
      while (!results.isEmpty() && results.getLast().systemTime() > backupTime) {
        Verdict.Reason reason = results.removeLast().verdict().getReason();
        int index = results.size();
        actions.set(
            index, actions.get(index).toBuilder().setWasConflict(isConflict(reason)).build());
      }
    }
  }

  ScenarioLedger scenario;

  private final List<Device> devices = new ArrayList<>();
  private SimulatedLog.Backup backup;

  VisitScenario(String... memberIds) {
    this(new ScenarioLedger(), memberIds);
  }

  VisitScenario(ScenarioLedger scenario, String... memberIds) {
    this.scenario = scenario;
    Stream.of(memberIds).forEach(scenario::enrollMember);
  }

  static Fact parseFinding(String notation) {
    return FactNotation.parseFact("f " + notation).toBuilder()
        .clearSourceId()
        .clearPatientId()
        .clearRecordId()
        .clearSystemTime()
        .build();
  }

  private static boolean isConflict(Verdict.Reason reason) {
    return reason != Verdict.Reason.APPLIED && !reason.name().startsWith("UNKNOWN_");
  }

  /** Registers a device of the members' clinician, and downloads. */
  Device addDevice(String deviceId) {
    devices.add(new Device(deviceId));
    var _ = devices.getLast().syncActions();
    return devices.getLast();
  }

  void takeBackup() {
    backup = scenario.cluster.getLog().createBackup();
  }

  /** The devices' next syncs resend the lost actions. */
  void restoreBackup() {
    scenario = new ScenarioLedger(scenario, backup);
    long backupTime = backup.entries().getLast().position().systemTime();
    devices.forEach(device -> device.rewindOutbox(backupTime));
  }

  void mergeMembers(String fromId, String intoId) {
    commitChange(IdentityChange.newBuilder().setFromMemberId(fromId).setIntoMemberId(intoId));
  }

  /** Gives {@code intoId} the identifiers with which it was enrolled. */
  void splitMember(String fromId, String intoId) {
    var split =
        IdentityChange.newBuilder()
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId(fromId)
            .setIntoMemberId(intoId);
    scenario.readAdvice(fromId).member().getIdentifiersList().stream()
        .filter(id -> id.getPatientId().equals(intoId))
        .forEach(split::addIdentifiers);
    commitChange(split);
  }

  /** Lists the open reviews of findings and retractions, by device and sequence. */
  List<ReviewView> listFindingReviews() {
    return scenario.listOpenReviews().stream()
        .map(ExplainedReview::review)
        .filter(review -> review.action().action().hasObservation())
        .sorted(
            Comparator.comparing((ReviewView review) -> review.action().deviceId())
                .thenComparingLong(review -> review.action().action().getSequence()))
        .toList();
  }

  void fileReview(ReviewView review, String memberId) {
    resolveReview(review, ReviewResolution.newBuilder().setFileUnder(memberId));
  }

  /** Also resends the request. */
  void resolveReview(ReviewView review, ReviewResolution.Builder choice) {
    for (int attempt = 0; attempt < 2; attempt++) {
      scenario
          .ledger
          .getReviews()
          .resolveReview(
              ROOT, review.reviewId(), choice.setNote("asked").build(), OptionalLong.empty());
    }
  }

  List<Fact> listFindings(String memberId) {
    var effective = new ReadService.FactFilter(false, OptionalLong.empty());
    return scenario
        .ledger
        .getReads()
        .listFacts(ROOT, memberId, effective, ScenarioLedger.FIRST_PAGE)
        .items()
        .stream()
        .map(FactView::fact)
        .filter(Fact::hasOrigin)
        .toList();
  }

  private void commitChange(IdentityChange.Builder change) {
    scenario
        .ledger
        .getIdentity()
        .commitChange(ROOT, change.setChangeId("c" + scenario.getTime()).build());
  }
}
