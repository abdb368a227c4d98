package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Catalog;
import com.cireda.ledger.simulator.checker.model.FactTimeline;
import com.cireda.ledger.simulator.checker.model.FindingStep;
import com.cireda.ledger.simulator.checker.model.Freshness;
import com.cireda.ledger.simulator.checker.model.MemberState;
import com.cireda.ledger.simulator.checker.model.Situation;
import com.cireda.ledger.simulator.checker.model.VersionRange;
import com.cireda.ledger.simulator.checker.model.VersionTracker;
import com.cireda.ledger.simulator.checker.model.Window;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One member's identity, charts and recommendation trackers, advanced through system time. */
final class MemberModel {
  private final Catalog catalog;
  private final FactTimeline facts;
  private final NavigableMap<Long, MemberState> timeline;
  private final NavigableSet<Long> chartChangeTimes;
  private final Map<Rule, VersionTracker> trackers = new EnumMap<>(Rule.class);
  private final NavigableMap<Long, Map<Rule, VersionRange>> rangesBeforeChanges = new TreeMap<>();
  private final List<Map.Entry<Rule, Window>> activations;
  private MemberState state;
  private Situation situation;

  /** Starts at the member's enrolment or the end of the load; {@code timeline} is not empty. */
  MemberModel(NavigableMap<Long, MemberState> timeline, Catalog catalog, FactTimeline facts) {
    this.catalog = catalog;
    this.facts = facts;
    this.timeline = timeline;
    activations = catalog.ruleVersions().listActivations();
    chartChangeTimes = new TreeSet<>(timeline.keySet());
    facts.listChangeTimes().forEach(chartChangeTimes::add);
    boolean isGenerated = timeline.firstKey() == Micros.MIN;
    long startTime = isGenerated ? catalog.loadedAt() : timeline.firstKey();
    state = timeline.floorEntry(startTime).getValue();
    Freshness freshness = catalog.sources().getFreshness(state, startTime);
    situation =
        new Situation(
            startTime, facts.listCharts(state, startTime), freshness.listBehindKindAlternatives());
    for (Rule rule : Rule.values()) {
      // The order of the load is not recorded, so a rule could have fired on any part of it.
      var tracker = new VersionTracker(rule, isGenerated);
      tracker.recordEvaluation(situation, false);
      trackers.put(rule, tracker);
    }
  }

  /** Passes every change of input up to {@code time}, at each of which recomputation may run. */
  void advanceTo(long time) {
    long previousTime = situation.time();
    passChanges(time);
    for (Map.Entry<Rule, Window> activation : activations) {
      Window window = activation.getValue();
      if (previousTime < time && window.isPossibleAt(time) && !window.isCertainAt(previousTime)) {
        getTracker(activation.getKey(), false).recordPossibleActivation();
      }
    }
  }

  private void passChanges(long time) {
    while (true) {
      long now = situation.time();
      long chartTime = Objects.requireNonNullElse(chartChangeTimes.higher(now), Micros.NEVER);
      long freshnessTime =
          Objects.requireNonNullElse(
              catalog.sources().getFreshnessChangeTimes().higher(now), Micros.NEVER);
      long timerTime = Micros.NEVER;
      for (VersionTracker tracker : trackers.values()) {
        timerTime = Math.min(timerTime, tracker.getNextChangeTime());
      }
      long next = Math.min(Math.min(chartTime, freshnessTime), timerTime);
      if (next > time) {
        situation =
            new Situation(
                Math.max(now, time), situation.charts(), situation.behindKindAlternatives());
        return;
      }
      int previousIdentityVersion = state.identityVersion();
      state = timeline.floorEntry(next).getValue();
      Set<Set<String>> behindKinds =
          catalog.sources().getFreshness(state, next).listBehindKindAlternatives();
      boolean isChanged =
          next == chartTime
              || next == timerTime
              || !behindKinds.equals(situation.behindKindAlternatives());
      situation =
          new Situation(
              next,
              next == chartTime ? facts.listCharts(state, next) : situation.charts(),
              behindKinds);
      if (state.identityVersion() != previousIdentityVersion) {
        applyIdentityChange();
      } else if (isChanged) {
        trackers.values().forEach(tracker -> tracker.recordEvaluation(situation, false));
      }
    }
  }

  /** Applies a finding or retraction of the current time. */
  void applyFinding(FindingStep finding) {
    if (finding.fact().isRelevant()) {
      Situation before = situation;
      situation =
          new Situation(
              before.time(),
              before.charts().stream().map(finding::applyTo).toList(),
              before.behindKindAlternatives());
      trackers.values().forEach(tracker -> tracker.recordFinding(before, situation, finding));
    }
  }

  /** Returns the tracker of {@code rule}, after an evaluation at the current time if certain. */
  VersionTracker getTracker(Rule rule, boolean isEvaluated) {
    VersionTracker tracker = Objects.requireNonNull(trackers.get(rule));
    if (isEvaluated) {
      tracker.recordEvaluation(situation, true);
    }
    return tracker;
  }

  FactTimeline getFacts() {
    return facts;
  }

  Situation getSituation() {
    return situation;
  }

  int getIdentityVersion() {
    return state.identityVersion();
  }

  /** Returns the last version number issued before the last identity change up to {@code time}. */
  VersionRange getRangeBeforeChange(Rule rule, long time) {
    var ranges = rangesBeforeChanges.floorEntry(time);
    return ranges == null
        ? new VersionRange(0, 0)
        : Objects.requireNonNull(ranges.getValue().get(rule));
  }

  private void applyIdentityChange() {
    Map<Rule, VersionRange> ranges = new EnumMap<>(Rule.class);
    trackers.forEach((rule, tracker) -> ranges.put(rule, tracker.getRange()));
    rangesBeforeChanges.put(situation.time(), ranges);
    trackers.values().forEach(tracker -> tracker.evaluateNewIdentity(situation));
  }
}
