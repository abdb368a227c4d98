package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import com.cireda.ledger.simulator.checker.wire.Trace;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates one device's decisions and findings, with consecutive sequence numbers. */
final class ActionGenerator {
  private static final Duration SHIFT_LENGTH = Duration.ofHours(8);
  private static final double ACCEPT_SHARE = 0.6;
  private static final double DISMISS_SHARE = 0.25;
  private static final int MIN_NOTE_LENGTH = 20;
  private static final int MAX_NOTE_LENGTH = 180;
  private static final List<String> NOTE_WORDS =
      List.of(
"""
patient daughter caregiver prescriber pharmacy reports denies called agreed declined
reviewed dose refill dizziness swelling pain weight pressure glucose pillbox labs drawn
today tomorrow next week visit since last with no and will follow up left message
"""
              .split("\\s"));

  private final Set<String> sharedMemberIds;
  private final Scenario.Syncs settings;
  private final double invalidActionShare;
  private final RandomGenerator random;
  private final Population population;
  private final String deviceId;
  private final FindingGenerator findingGenerator;
  private long lastSequence;
  private List<Action> lastActions = List.of();
  private String sizeSeries = "size.0";

  ActionGenerator(
      Population population,
      String deviceId,
      Set<String> sharedMemberIds,
      Scenario.Syncs settings,
      double invalidActionShare,
      RandomGenerator random) {
    this.sharedMemberIds = sharedMemberIds;
    this.settings = settings;
    this.invalidActionShare = invalidActionShare;
    this.random = random;
    this.population = population;
    this.deviceId = deviceId;
    findingGenerator = new FindingGenerator(population, settings.visit(), random);
  }

  /** Returns the actions of one sync. A visit sync ignores {@code actionCount}, unless it is 0. */
  List<Action> generateActions(Collection<PackageSummary> packages, int actionCount) {
    lastActions =
        settings.visit().isEnabled() && actionCount > 0
            ? generateVisits(List.copyOf(packages))
            : generateDecisions(packages, actionCount);
    return lastActions;
  }

  /** Whether {@code sequence}, which the last call generated, is a finding or a retraction. */
  boolean isFinding(long sequence) {
    long index = lastActions.size() - 1 - (lastSequence - sequence);
    return index >= 0
        && index < lastActions.size()
        && lastActions.get((int) index).observation() != null;
  }

  /** Returns the series of the waits of visit syncs that are as large as the last one. */
  String getSizeSeries() {
    return sizeSeries;
  }

  /** Returns {@code count} of {@code items}, in random order. */
  static <T> List<T> selectSample(List<T> items, int count, RandomGenerator random) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }

  private List<Action> generateVisits(List<PackageSummary> packages) {
    Scenario.Visit visit = settings.visit();
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    List<Action> actions = new ArrayList<>();
    List<PackageSummary> visited = selectSample(packages, visit.drawMemberCount(random), random);
    boolean hasLongChart =
        visited.stream()
            .flatMapToInt(held -> population.findMemberIndex(held.memberId()).stream())
            .anyMatch(population::hasLongChart);
    sizeSeries = "size." + visited.size() + (hasLongChart ? "WithLongChart" : "");
    for (PackageSummary held : visited) {
      for (Finding finding : findingGenerator.generateFindings(held.memberId(), now)) {
        actions.add(createFindingAction(held, "observe", now, finding));
      }
      List<Trace.Version> versions =
          selectSample(listDecidable(held), visit.decisionCount(), random);
      for (int index = 0; index < visit.decisionCount() && !versions.isEmpty(); index++) {
        actions.add(generateDecision(held, versions.get(index % versions.size()), now));
      }
    }
    if (random.nextDouble() < visit.retractionShare()) {
      generateRetraction(packages, actions, now).ifPresent(actions::add);
    }
    return actions;
  }

  /** Omits the weight alert, which the weight of this visit supersedes. */
  private static List<Trace.Version> listDecidable(PackageSummary held) {
    return held.versions().stream()
        .filter(version -> !version.recommendationId().endsWith(":heart-failure-weight"))
        .toList();
  }

  /** Retracts the last vital sign of the previous sync, or else the first one of this sync. */
  private Optional<Action> generateRetraction(
      List<PackageSummary> packages, List<Action> actions, Instant now) {
    List<Action> previous =
        lastActions.isEmpty() || lastActions.getLast().kind().equals("retract")
            ? List.of()
            : lastActions.reversed();
    for (Action action : Stream.concat(previous.stream(), actions.stream()).toList()) {
      Finding finding = action.observation();
      for (PackageSummary held : packages) {
        if (finding != null
            && finding.type().equals("vital")
            && held.memberId().equals(action.memberId())) {
          var retracted =
              new Finding(
                  finding.type(),
                  finding.system(),
                  finding.code(),
                  finding.display(),
                  finding.value(),
                  finding.unit(),
                  false,
                  null,
                  null,
                  deviceId + "/" + action.sequence());
          return Optional.of(createFindingAction(held, "retract", now, retracted));
        }
      }
    }
    return Optional.empty();
  }

  private Action createFindingAction(
      PackageSummary held, String kind, Instant occurredAt, Finding finding) {
    return new Action(
        ++lastSequence,
        held.memberId(),
        held.packageId(),
        "",
        0,
        kind,
        occurredAt,
        null,
        null,
        null,
        null,
        finding);
  }

  /** Returns {@code actionCount} decisions, or none if no package has a recommendation. */
  private List<Action> generateDecisions(Collection<PackageSummary> packages, int actionCount) {
    List<PackageSummary> candidates =
        packages.stream().filter(held -> !held.versions().isEmpty()).toList();
    List<Action> actions = new ArrayList<>(actionCount);
    Instant shiftStart = Instant.now().minus(SHIFT_LENGTH).truncatedTo(ChronoUnit.SECONDS);
    while (actions.size() < actionCount && !candidates.isEmpty()) {
      PackageSummary held = candidates.get(random.nextInt(candidates.size()));
      if (!sharedMemberIds.contains(held.memberId())
          || random.nextDouble() < settings.sharedMemberWeight()) {
        long offsetSeconds = SHIFT_LENGTH.toSeconds() * actions.size() / actionCount;
        Trace.Version recommendation = held.versions().get(random.nextInt(held.versions().size()));
        actions.add(generateDecision(held, recommendation, shiftStart.plusSeconds(offsetSeconds)));
      }
    }
    return actions;
  }

  private Action generateDecision(
      PackageSummary held, Trace.Version recommendation, Instant occurredAt) {
    double draw = random.nextDouble();
    String kind =
        draw < ACCEPT_SHARE ? "accept" : draw < ACCEPT_SHARE + DISMISS_SHARE ? "dismiss" : "defer";
    String packageId = held.packageId();
    int version = recommendation.version();
    if (random.nextDouble() < invalidActionShare) {
      switch (random.nextInt(3)) {
        case 0 -> packageId = "never-issued";
        case 1 -> version += 1000;
        default -> kind = "unsupported";
      }
    }
    return new Action(
        ++lastSequence,
        held.memberId(),
        packageId,
        recommendation.recommendationId(),
        version,
        kind,
        occurredAt,
        kind.equals("dismiss") ? "Discussed with the prescriber" : null,
        random.nextDouble() < settings.noteShare() ? generateNote() : null,
        null);
  }

  private String generateNote() {
    var note = new StringBuilder().append(random.nextInt(1000));
    for (int length = random.nextInt(MIN_NOTE_LENGTH, MAX_NOTE_LENGTH); note.length() < length; ) {
      note.append(' ').append(NOTE_WORDS.get(random.nextInt(NOTE_WORDS.size())));
    }
    return note.toString();
  }
}
