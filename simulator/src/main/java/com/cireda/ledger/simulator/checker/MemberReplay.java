package com.cireda.ledger.simulator.checker;

import static com.cireda.ledger.simulator.checker.SentAction.APPLIED;

import com.cireda.ledger.simulator.checker.model.FindingStep;
import com.cireda.ledger.simulator.checker.model.Members;
import com.cireda.ledger.simulator.checker.model.Situation;
import com.cireda.ledger.simulator.checker.model.VersionTracker;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.rules.Truth;
import com.cireda.ledger.simulator.checker.rules.UnclassifiedReadings;
import com.cireda.ledger.simulator.checker.wire.Action;
import com.cireda.ledger.simulator.checker.wire.Identifier;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Trace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replays one member's actions, packages and recommendation reads against its model. */
final class MemberReplay {

  private static final String ALREADY_DECIDED = "conflict/alreadyDecided";

  private final String memberId;
  private final MemberModel model;
  private final MemberFindings memberFindings;
  private final Members members;
  private final Findings findings;
  private final UnclassifiedReadings unclassifiedReadings = new UnclassifiedReadings();
  private final Decisions decisions = new Decisions();
  private final Map<Set<Identifier>, ChartCheck> chartChecks = new HashMap<>();

  /** By device, the time of its last applied finding. */
  private final Map<String, Long> findingTimes = new HashMap<>();

  private final Map<String, ShownState> packagesById = new HashMap<>();
  private final Map<Trace.Version, ObservedVersion> observedVersions = new HashMap<>();

  /** From this time on, an action with no known verdict may have decided a recommendation. */
  private long unresolvedTime = Micros.NEVER;

  private @Nullable ShownState previousShown;

  /** The first appearance of a version in a reply, preferring one with content. */
  record ObservedVersion(int identityVersion, ShownState.@Nullable Content content) {}

  private record Step(long time, int phase, long sequence, Runnable check) {}

  MemberReplay(
      String memberId,
      MemberModel model,
      MemberFindings memberFindings,
      Members members,
      Findings findings) {
    this.memberFindings = memberFindings;
    this.memberId = memberId;
    this.model = model;
    this.members = members;
    this.findings = findings;
  }

  /** Checks well-formed {@code actions} and {@code shownStates}, all of this member. */
  void replayMember(List<SentAction> actions, List<ShownState> shownStates) {
    List<Step> steps = new ArrayList<>();
    for (SentAction sent : actions) {
      if (sent.verdict() == null) {
        unresolvedTime = Math.min(unresolvedTime, sent.time());
      } else {
        steps.add(new Step(sent.time(), 0, sent.action().sequence(), () -> checkAction(sent)));
      }
    }
    for (ShownState shown : shownStates) {
      steps.add(new Step(shown.time(), shown.isPackage() ? 1 : 2, 0, () -> checkShown(shown)));
    }
    steps.sort(
        Comparator.comparingLong(Step::time)
            .thenComparingInt(Step::phase)
            .thenComparingLong(Step::sequence));
    long decidedTime = Micros.MIN;
    for (Step step : steps) {
      if (step.time > memberFindings.getUndecidedTime()
          || (step.time == memberFindings.getUndecidedTime() && step.phase > 0)) {
        findings.countUndecided();
        continue;
      }
      model.advanceTo(step.time);
      if (step.time == decidedTime || members.findState(memberId, step.time).isPresent()) {
        decidedTime = step.time;
        step.check.run();
      } else {
        findings.countUndecided();
        unresolvedTime = Math.min(unresolvedTime, step.time);
        shownStates.stream()
            .filter(shown -> shown.time() == step.time)
            .forEach(shown -> packagesById.put(shown.packageId(), shown));
      }
    }
    model.advanceTo(members.getTimeline(memberId).lastKey());
  }

  MemberModel getModel() {
    return model;
  }

  Map<Trace.Version, ObservedVersion> getObservedVersions() {
    return observedVersions;
  }

  private void checkAction(SentAction sent) {
    findings.addCount("verdicts", 1);
    Action action = sent.action();
    ShownState cited = packagesById.get(action.packageId());
    if (cited == null || !cited.deviceId().equals(sent.deviceId())) {
      expectVerdict(sent, "rejected/unknownPackage");
      return;
    }
    if (action.isFinding()) {
      checkFinding(sent, cited);
      return;
    }
    Optional<Rule> rule =
        cited.versions().stream()
            .filter(version ->
                version.number() == action.getVersion()
                    && toId(version.rule()).equals(action.recommendationId()))
            .map(ShownState.Version::rule)
            .findFirst();
    if (rule.isEmpty()) {
      expectVerdict(sent, "rejected/unknownRecommendation");
    } else if (cited.identityVersion() != model.getIdentityVersion()) {
      expectVerdict(sent, "conflict/identityChanged");
    } else {
      checkRevalidation(sent, cited, model.getTracker(rule.get(), true));
    }
    if (APPLIED.equals(sent.verdict())) {
      decisions.addAction(sent);
      rule.ifPresent(decided -> model.getTracker(decided, false).recordDecision());
    }
  }

  private void checkFinding(SentAction sent, ShownState cited) {
    findings.addCount(sent.action().isRetraction() ? "retractions" : "findings", 1);
    expectVerdict(
        sent,
        cited.identityVersion() == model.getIdentityVersion()
            ? memberFindings.getExpectedVerdict(sent)
            : "conflict/identityChanged");
    Fact fact = memberFindings.findFact(sent);
    if (fact != null) {
      findingTimes.put(sent.deviceId(), sent.time());
      model.applyFinding(
          new FindingStep(
              sent.deviceId(), fact, sent.action().isRetraction(), model.getFacts()::getFact));
    }
  }

  /**
   * Without a finding of {@code deviceId} after {@code time}, no version since can be its
   * confirmation.
   */
  private boolean hasFindingAfter(String deviceId, long time) {
    return findingTimes.getOrDefault(deviceId, Micros.MIN) > time;
  }

  private void checkRevalidation(SentAction sent, ShownState cited, VersionTracker tracker) {
    Object states = tracker.getStates();
    int version = sent.action().getVersion();
    boolean isPossible =
        switch (Objects.requireNonNull(sent.verdict())) {
          case "conflict/withdrawn" -> tracker.observeInactive();
          case "conflict/superseded" -> tracker.observeSuperseded(sent.deviceId(), version);
          case APPLIED, ALREADY_DECIDED ->
              hasFindingAfter(sent.deviceId(), cited.time())
                  ? tracker.observeDecidable(sent.deviceId(), version)
                  : tracker.observeActive(version, _ -> true);
          default -> false;
        };

    if (!isPossible) {
      expectVerdict(sent, "a verdict for one of " + states);
    } else if (sent.time() >= unresolvedTime) {
      findings.countUndecided();
    } else if (APPLIED.equals(sent.verdict()) || ALREADY_DECIDED.equals(sent.verdict())) {
      expectVerdict(
          sent, decisions.isDecidedByOtherDevice(sent, cited.time()) ? ALREADY_DECIDED : APPLIED);
    }
  }

  private void expectVerdict(SentAction sent, String expected) {
    String verdict = Objects.requireNonNull(sent.verdict());
    Violation.Kind kind =
        verdict.equals(APPLIED)
            ? Violation.Kind.SILENT_WIN
            : verdict.startsWith("conflict")
                ? Violation.Kind.UNEXPLAINED_CONFLICT
                : Violation.Kind.WRONG_VERDICT;
    findings.expectEqual(kind, sent::toString, verdict, expected);
  }

  private void checkShown(ShownState shown) {
    findings.addCount(shown.isPackage() ? "packages" : "recommendationReads", 1);
    if (shown.isPackage()) {
      packagesById.put(shown.packageId(), shown);
    }
    if (shown.versions().stream().map(ShownState.Version::rule).distinct().count()
        < shown.versions().size()) {
      findings.reportViolation(
          Violation.Kind.RECOMMENDATION_CONTENT, shown + " has two recommendations for one rule");
    }
    if (shown.chart() != null || shown.chartSummary() != null) {
      members
          .findState(memberId, shown.time())
          .ifPresent(member ->
              chartChecks
                  .computeIfAbsent(
                      member.identifiers(),
                      identifiers ->
                          new ChartCheck(
                              model.getFacts().listRecords(identifiers), shown.time(), findings))
                  .checkChart(shown));
    }
    if (model.getSituation().charts().isEmpty()) {
      findings.countUndecided();
    }
    for (Rule rule : Rule.values()) {
      // A reply that is not flagged pendingRecompute claims to equal a fresh evaluation.
      VersionTracker tracker = model.getTracker(rule, !shown.isPending());
      Object states = tracker.getStates();
      boolean isUnknown = tracker.getPossibleTruths().equals(Set.of(Truth.UNKNOWN));
      ShownState.Version version = shown.findVersion(rule).orElse(null);
      if (!(version == null
          ? tracker.observeInactive()
          : observeVersion(shown, version, tracker))) {
        findings.reportViolation(
            isUnknown && !shown.isPending()
                ? Violation.Kind.CONCLUSION_FROM_ABSENCE
                : Violation.Kind.RECOMMENDATION_CONTENT,
            "%s shows %s for %s, expected one of %s"
                .formatted(shown, Objects.toString(version, "nothing"), rule.getId(), states));
      }
      if (shown.isPending()) {
        tracker.recordEvaluation(model.getSituation(), false); // Recomputation may follow the read.
      }
      // FreshnessCheck covers the rules that are behind; what remains is an indeterminate value.
      if (shown.isComplete()
          && !shown.isPending()
          && model.getSituation().behindKindAlternatives().stream().noneMatch(rule::isBehind)) {
        checkUnassessed(shown, rule, tracker.getPossibleTruths());
      }
    }
    previousShown = shown;
  }

  private void checkUnassessed(ShownState shown, Rule rule, Set<Truth> truths) {
    Situation situation = model.getSituation();
    boolean isAllowed = truths.contains(Truth.UNKNOWN);
    boolean isRequired = isAllowed && truths.size() == 1;
    if (isAllowed
        && !isRequired
        && !situation.charts().isEmpty()
        && unclassifiedReadings.requiresFlag(rule, situation.charts(), situation.time())) {
      findings.addCount("requiredFlags", 1);
      isRequired = true;
    }
    if (isRequired || !isAllowed) {
      findings.expectEqual(
          Violation.Kind.FRESHNESS,
          () -> shown + ": cannotAssess of " + rule.getId(),
          shown.unassessedRuleIds().contains(rule.getId()),
          isRequired);
    }
  }

  /** A version that the previous reply lacked was issued after it, with no older watermarks. */
  private void checkPinnedTime(ShownState shown, ShownState.Version version, long pinnedUntil) {
    if (previousShown != null
        && pinnedUntil <= previousShown.time()
        && previousShown
            .findVersion(version.rule())
            .filter(earlier -> earlier.number() == version.number())
            .isEmpty()) {
      findings.reportViolation(
          Violation.Kind.FRESHNESS,
          "%s pins %s to a watermark that its source had passed before %s"
              .formatted(shown, version.rule().getId(), previousShown));
    }
  }

  private boolean observeVersion(
      ShownState shown, ShownState.Version version, VersionTracker tracker) {
    var key = new Trace.Version(toId(version.rule()), version.number());
    ShownState.Content content = version.content();
    boolean isPossible =
        tracker.observeActive(
            version.number(), expected -> content == null || content.matches(expected));
    ObservedVersion first =
        observedVersions.merge(
            key,
            new ObservedVersion(model.getIdentityVersion(), content),
            (previous, next) -> previous.content == null ? next : previous);
    if (content != null && first.content != null) {
      if (!content.isShortened()) {
        tracker.adoptConclusion(content.conclusion());
      }
      if (!model.getFacts().containsAllContent(content.evidenceHashes())) {
        findings.reportViolation(
            Violation.Kind.RECOMMENDATION_CONTENT,
            shown + " cites content that no source sent in " + key);
      }
      checkPinnedTime(shown, version, content.pinnedUntil());
      if (first.content.watermarksOmitted() == content.watermarksOmitted()
          && first.content.watermarksHash() != content.watermarksHash()) {
        findings.reportViolation(
            Violation.Kind.RECOMMENDATION_CONTENT,
            shown + " changed the pinned watermarks of " + key);
      }
    }
    if (!version.disposition().isEmpty() && shown.time() < unresolvedTime) {
      List<String> expected =
          decisions.listDispositions(
              key,
              shown.time(),
              decision ->
                  hasFindingAfter(decision.deviceId(), Micros.MIN)
                      ? tracker.keepsDecision(decision.deviceId(), decision.action().getVersion())
                      : Truth.FALSE);
      if (!expected.contains(version.disposition())) {
        findings.reportViolation(
            Violation.Kind.DISPOSITION,
            "%s: disposition of %s is %s, expected %s"
                .formatted(shown, key, version.disposition(), expected));
      }
    }
    return isPossible;
  }

  private String toId(Rule rule) {
    return memberId + ":" + rule.getId();
  }
}
