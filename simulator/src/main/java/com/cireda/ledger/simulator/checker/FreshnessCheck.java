package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Catalog;
import com.cireda.ledger.simulator.checker.model.Freshness;
import com.cireda.ledger.simulator.checker.model.MemberState;
import com.cireda.ledger.simulator.checker.model.SourceState;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.wire.MemberView;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the watermarks and stale flags of a package or a recommendations reply.
 *
 * @param initialSources the sources that covered all members before this one had any version
 */
record FreshnessCheck(
    ShownState subject, Freshness freshness, Freshness initialSources, Findings findings) {
  static FreshnessCheck of(
      ShownState subject, MemberState member, Catalog catalog, Findings findings) {
    long startTime = catalog.members().getTimeline(subject.memberId()).firstKey();
    long initialTime = startTime == Micros.MIN ? catalog.loadedAt() : startTime;
    return new FreshnessCheck(
        subject,
        catalog.sources().getFreshness(member, subject.time()),
        new Freshness(
            initialTime,
            catalog.sources().getStates(initialTime).stream()
                .filter(SourceState::coversAll)
                .toList()),
        findings);
  }

  void checkView(MemberView view) {
    checkView(view, false);
  }

  /** If {@code isAbridged}, a package may omit the watermark of a source that is not behind. */
  void checkView(MemberView view, boolean isAbridged) {
    view.recommendations().forEach(this::checkPinnedWatermarks);
    if (subject.isPackage()) {
      expectEqual("pendingRecompute", view.isPendingRecompute(), false);
      for (SourceState source : freshness.sources()) {
        if (!isAbridged
            || source.isCertainlyBehind(subject.time())
            || view.currentWatermarks().containsKey(source.sourceId())) {
          checkWatermark(
              findings, subject, source, view.currentWatermarks().get(source.sourceId()));
        }
      }
    }
    if (!freshness.isDecided()) {
      findings.countUndecided();
      return;
    }
    Set<String> behindKinds = freshness.getBehindKinds();
    expectEqual("stale", view.stale(), !behindKinds.isEmpty() || view.isPendingRecompute());
    checkStaleAt("staleAt", view.staleAt(), freshness.sources());
    for (Rule rule : Rule.values()) {
      if (rule.isBehind(behindKinds)) {
        expectEqual(
            "cannotAssess of " + rule.getId(),
            view.cannotAssess().stream()
                .filter(item -> item.ruleId().equals(rule.getId()))
                .map(item -> Set.copyOf(item.sources()))
                .toList(),
            List.of(freshness.getBehindSourceIds(rule)));
      }
    }
    for (MemberView.Recommendation item : view.recommendations()) {
      Rule rule = Rule.parseRecommendationId(item.recommendationId());
      expectEqual(
          "stale of " + rule.getId(),
          item.stale(),
          rule.isBehind(behindKinds) || view.isPendingRecompute());
      expectEqual(
          "staleReasons of " + rule.getId(),
          item.staleReasons().stream()
              .map(MemberView.StaleReason::sourceId)
              .filter(Objects::nonNull)
              .collect(Collectors.toSet()),
          freshness.getBehindSourceIds(rule));
      checkStaleAt("staleAt of " + rule.getId(), item.staleAt(), freshness.getNeededSources(rule));
    }
  }

  static void checkWatermark(
      Findings findings, Object subject, SourceState source, @Nullable Long watermark) {
    if (!source.allowsWatermark(watermark)) {
      findings.reportViolation(
          watermark == null || watermark < source.lowWatermark()
              ? Violation.Kind.LOST_WRITE
              : Violation.Kind.FRESHNESS,
          "%s shows watermark %s for %s".formatted(subject, watermark, source));
    }
  }

  private void checkPinnedWatermarks(MemberView.Recommendation item) {
    int unlistedCount = 0;
    for (SourceState source :
        initialSources.getNeededSources(Rule.parseRecommendationId(item.recommendationId()))) {
      if (!item.watermarks().containsKey(source.sourceId())
          && ++unlistedCount > item.watermarksOmitted()) {
        findings.reportViolation(
            Violation.Kind.FRESHNESS,
            "%s pins %s to no watermark of %s"
                .formatted(subject, item.recommendationId(), source.sourceId()));
      }
    }
    for (SourceState source : freshness.sources()) {
      Long pinned = item.watermarks().get(source.sourceId());
      if (pinned != null && pinned > source.highWatermark()) {
        findings.reportViolation(
            Violation.Kind.FRESHNESS,
            "%s pins %s to a watermark that %s had not stated"
                .formatted(subject, item.recommendationId(), source.sourceId()));
      }
    }
  }

  private void checkStaleAt(String property, @Nullable Long staleAt, List<SourceState> sources) {
    if (!sources.isEmpty()
        && sources.stream()
            .allMatch(source ->
                source.lowWatermark() != Micros.MIN
                    && source.lowWatermark() == source.highWatermark())) {
      expectEqual(
          property,
          staleAt,
          sources.stream()
              .mapToLong(source -> source.lowWatermark() + source.maxLag())
              .min()
              .orElseThrow());
    }
  }

  private void expectEqual(String property, @Nullable Object actual, Object expected) {
    findings.expectEqual(
        Violation.Kind.FRESHNESS, () -> subject + ": " + property, actual, expected);
  }
}
