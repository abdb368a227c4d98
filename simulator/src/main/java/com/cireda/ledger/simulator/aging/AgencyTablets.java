package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.PackageView;
import com.cireda.ledger.client.tablet.SyncReport;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.measure.TaskGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Schedules the visits, and runs their clinicians' tablets on the Java client. */
final class AgencyTablets {
  private static final int SCHEDULE_AHEAD_DAYS = 4;
  private static final int SYNC_CONCURRENCY = 16;

  private final Agency agency;
  private final AdminClient admin;
  private final AnswerAudit audit;
  private final Random random;
  private final List<Tablet> tablets = new ArrayList<>();
  private final int[] offlineUntilDay;
  private final Map<Integer, List<Visit>> visitsByDay = new HashMap<>();
  private final Set<String> conflictMemberIds = ConcurrentHashMap.newKeySet();
  private long visitCount;

  /** Registers {@code deviceCount} devices. The id of a clinician is the index of their tablet. */
  AgencyTablets(
      Agency agency,
      int deviceCount,
      Transport transport,
      AdminClient admin,
      AnswerAudit audit,
      Random random) {
    this.agency = agency;
    this.admin = admin;
    this.audit = audit;
    this.random = random;
    offlineUntilDay = new int[deviceCount];
    for (int index = 0; index < deviceCount; index++) {
      String token = admin.registerDevice("d" + index, Integer.toString(index));
      tablets.add(
          new Tablet(
              new DeviceClient(transport, "d" + index, token),
              new MemoryTabletStorage(),
              agency::getTime));
    }
  }

  /**
   * Also reassigns 6% of tomorrow's visits, cancels 2%, and takes a few tablets offline for three
   * days.
   */
  void scheduleVisits() {
    var visits = new ArrayList<Visit>();
    for (Agency.Episode episode : agency.listEpisodes()) {
      if (agency.isVisitedDaily(episode.patient().index()) || random.nextDouble() < 0.243) {
        int clinicianIndex =
            episode.clinicianIndex() + (random.nextDouble() < 0.8 ? 0 : random.nextInt(1, 4));
        visits.add(
            new Visit(
                "v" + visitCount++,
                Integer.toString(clinicianIndex % tablets.size()),
                episode.patient().getMemberId(),
                agency
                    .getDayStart()
                    .plus(Duration.ofDays(SCHEDULE_AHEAD_DAYS).plusHours(random.nextInt(8, 17))),
                false));
      }
    }
    visitsByDay.put(agency.getDay() + SCHEDULE_AHEAD_DAYS, new ArrayList<>(visits));
    visitsByDay
        .getOrDefault(agency.getDay() + 1, new ArrayList<>())
        .replaceAll(visit -> {
          int percentile = random.nextInt(100);
          if (percentile >= 8) {
            return visit;
          }
          visits.add(
              new Visit(
                  visit.visitId(),
                  Integer.toString(random.nextInt(tablets.size())),
                  visit.memberId(),
                  visit.start(),
                  percentile < 2));
          return visits.getLast();
        });
    admin.scheduleVisits(visits);
    Arrays.setAll(
        offlineUntilDay,
        index -> random.nextDouble() < 0.007 ? agency.getDay() + 3 : offlineUntilDay[index]);
  }

  /** Decides every open recommendation of today's visits, and half of the others. */
  void recordDecisions() {
    for (Visit visit :
        Objects.requireNonNullElse(visitsByDay.remove(agency.getDay()), List.<Visit>of())) {
      Tablet tablet = tablets.get(Integer.parseInt(visit.clinicianId()));
      tablet
          .findPackage(visit.memberId())
          .filter(_ -> !visit.cancelled())
          .map(PackageView::payload)
          .ifPresent(shown -> {
            for (Recommendation recommendation : shown.recommendations()) {
              if (recommendation.disposition().equals("open") || random.nextBoolean()) {
                String kind = agency.drawItem(List.of("accept", "dismiss", "defer"));
                String note =
                    random.nextInt(5) == 0
                        ? "Discussed with the caregiver; reference " + random.nextLong()
                        : null;
                tablet.recordDecision(shown, recommendation, new Decision(kind, null, note, null));
              }
            }
          });
    }
  }

  /** Syncs the tablets that are online, and returns their number. */
  int syncTablets() throws IOException, InterruptedException {
    List<Integer> online =
        IntStream.range(0, tablets.size())
            .filter(index -> offlineUntilDay[index] <= agency.getDay())
            .boxed()
            .toList();
    TaskGroup.runForEach(online, SYNC_CONCURRENCY, this::syncTablet);
    return online.size();
  }

  List<String> drainConflictMemberIds() {
    List<String> drained = List.copyOf(conflictMemberIds);
    conflictMemberIds.clear();
    return drained;
  }

  private void syncTablet(int index) throws IOException {
    Tablet tablet = tablets.get(index);
    List<Action> actions = tablet.getPendingActions();
    SyncReport report = tablet.sync();
    if (!report.isComplete() || report.results().size() != actions.size()) {
      throw new IOException(
          "the sync of device d%d on day %d got %d verdicts for %d actions; failure: %s"
              .formatted(
                  index,
                  agency.getDay(),
                  report.results().size(),
                  actions.size(),
                  report.failure()),
          report.failure());
    }
    for (int offset = 0; offset < actions.size(); offset++) {
      SyncReply.Result result = report.results().get(offset);
      audit.recordVerdict(actions.get(offset).memberId(), "d" + index, result);
      if (result.outcome().equals("conflict")) {
        conflictMemberIds.add(actions.get(offset).memberId());
      }
    }
    tablet.getUnreadNotices().forEach(tablet::markNoticeRead);
    tablet.getUnreadConflicts().forEach(tablet::markNoticeRead);
  }
}
