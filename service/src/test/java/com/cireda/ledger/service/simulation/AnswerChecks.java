package com.cireda.ledger.service.simulation;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Verdict.Reason;
import com.cireda.ledger.model.Watermark;
import com.cireda.ledger.service.query.ReadService.FactFilter;
import com.cireda.ledger.service.simulation.MemberModel.IssuedPackage;
import com.cireda.ledger.service.simulation.MemberModel.SavedAction;
import com.cireda.ledger.service.simulation.MemberModel.Version;
import com.cireda.ledger.service.simulation.ReferenceModel.SyncRecord;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.FactView;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.Recall;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.RecommendationView.Disposition;
import com.cireda.ledger.service.view.ReviewView;
import com.cireda.ledger.service.view.SyncReply;
import com.cireda.ledger.service.view.Trace;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;

/** Compares the core's answers with the reference model at the same system time. */
record AnswerChecks(Coverage coverage) {
  private static final Set<Reason> CONFLICTS =
      EnumSet.range(Reason.IDENTITY_CHANGED, Reason.ALREADY_DECIDED);

  void checkAdvice(ReferenceModel model, Advice advice, long time) {
    assertThat(advice.member().getIdentifiersList())
        .containsExactlyInAnyOrderElementsOf(
            model.members.get(advice.member().getMemberId()).identifiers);
    checkContent(model, advice, time);
  }

  /** A package's member has only the identifiers that select its sources. */
  private void checkPackage(ReferenceModel model, Advice advice, long time) {
    assertThat(advice.member().getIdentifiersList())
        .containsExactlyInAnyOrderElementsOf(
            model.members.get(advice.member().getMemberId()).identifiers.stream()
                .filter(model.facts::hasLinkedScope)
                .toList());
    checkContent(model, advice, time);
  }

  private void checkContent(ReferenceModel model, Advice advice, long time) {
    MemberModel member = model.members.get(advice.member().getMemberId());
    assertThat(advice.member().getIdentityVersion()).isEqualTo(member.identityVersion);
    assertThat(advice.member().getMergedInto()).isEqualTo(member.mergedInto);
    if (member.mergedInto.isEmpty()) {
      assertThat(advice.member().getDemographics())
          .as("demographics of %s at %d", member.memberId, time)
          .isEqualTo(member.computeDemographics());
    }
    boolean isDeathDisputed =
        model.facts.disputes.streamMarkers(member.identifiers).anyMatch(Fact::getDisputesDeath);
    if (model.patients.isDeceased(member.identifiers) && !isDeathDisputed) {
      coverage.recordSituation("deceased member");
      assertThat(advice.recommendations()).isEmpty();
    }
    assertThat(advice.recommendations())
        .as("recommendations of %s at %d", member.memberId, time)
        .map(view -> convertVersion(view.version()))
        .containsExactlyInAnyOrderElementsOf(member.standing.values());
    advice.recommendations().forEach(view -> checkDecisions(member, view, time));
    checkPendingFlag(model, member, advice, time);
    Set<Source.Kind> behindKinds = model.facts.listBehindKinds(member.identifiers, time);
    assertThat(advice.staleness().isSourceBehind()).isEqualTo(!behindKinds.isEmpty());
    for (Rule rule : model.bundle.getRules()) {
      boolean isBehind = !Collections.disjoint(behindKinds, rule.neededKinds());
      assertThat(
              advice.cannotAssess().stream()
                  .anyMatch(
                      item -> item.ruleId().equals(rule.id()) && item.staleness().isSourceBehind()))
          .as("cannotAssess of %s", rule.id())
          .isEqualTo(isBehind);
      for (RecommendationView view : advice.recommendations()) {
        if (view.version().getRuleId().equals(rule.id())) {
          coverage.recordSituation(isBehind ? "stale recommendation" : "fresh recommendation");
          assertThat(view.staleness().isStale())
              .isEqualTo(isBehind || advice.staleness().pendingRecompute());
          if (!isBehind) {
            assertThat(view.staleness().staleAt())
                .isEqualTo(
                    model
                        .facts
                        .listWatermarks(rule.neededKinds(), member.identifiers)
                        .keySet()
                        .stream()
                        .mapToLong(model.facts::getStaleAt)
                        .min()
                        .orElseThrow());
          }
          assertThat(view.staleness().behindSources())
              .map(Source::getSourceId)
              .isEqualTo(
                  model.facts.listBehindSources(rule.neededKinds(), member.identifiers, time));
        }
      }
    }
  }

  /** The flag needs a changed input, and an answer without it must equal a new evaluation. */
  private void checkPendingFlag(
      ReferenceModel model, MemberModel member, Advice advice, long time) {
    if (advice.staleness().pendingRecompute()) {
      coverage.recordSituation("pendingRecompute");
      assertThat(
              member.hasInputChanged(model.bundle, model.rulesActivatedAt, time)
                  || advice.reassessAt().orElse(Long.MAX_VALUE) <= time
                  || member.mayNeedReview(model.bundle, model.actions))
          .as("%s is pending at %d and has a changed input", member.memberId, time)
          .isTrue();
      return;
    }
    assertThat(member.isOutdated(model.bundle, time))
        .as("%s is outdated at %d without pendingRecompute", member.memberId, time)
        .isFalse();
    Set<Source.Kind> behindKinds = model.facts.listBehindKinds(member.identifiers, time);
    List<RuleOutcome> outcomes = member.evaluateRules(model.bundle, time);
    var expected = new ArrayList<Tuple>();
    for (int index = 0; index < outcomes.size() && member.mergedInto.isEmpty(); index++) {
      Rule rule = model.bundle.getRules().get(index);
      RuleOutcome outcome = outcomes.get(index);
      if (Collections.disjoint(behindKinds, rule.neededKinds())
          && (outcome instanceof RuleOutcome.Unknown
              || (outcome instanceof RuleOutcome.Fires fires && fires.indeterminate())
              || !outcome.unknownRecords().isEmpty())) {
        coverage.recordSituation("unknown record");
        expected.add(tuple(rule.id(), outcome.unknownRecords().size()));
      }
    }
    assertThat(advice.cannotAssess())
        .filteredOn(item -> !item.staleness().isSourceBehind())
        .map(item -> tuple(item.ruleId(), item.records().recordCount()))
        .as("cannotAssess of %s at %d", member.memberId, time)
        .isEqualTo(expected);
  }

  /** A read derives the name from the terminology, which the model lacks. */
  private static Fact removeCodeName(Fact fact) {
    return fact.toBuilder().clearCodeName().build();
  }

  void checkFacts(ReferenceModel model, String memberId, FactFilter filter, List<FactView> views) {
    var identifiers = model.members.get(memberId).identifiers;
    List<Fact> facts =
        filter.history()
            ? model.facts.listRevisions(identifiers)
            : model.facts.listEffective(identifiers);
    assertThat(views)
        .filteredOn(view -> isFromSource(view.fact()))
        .map(view -> new FactView(removeCodeName(view.fact()), view.contradicted()))
        .containsExactlyInAnyOrderElementsOf(
            facts.stream()
                .filter(fact ->
                    filter.validAt().stream()
                        .allMatch(time ->
                            fact.getValidFrom() <= time
                                && (!fact.hasValidTo() || time < fact.getValidTo())))
                .map(fact -> new FactView(fact, model.facts.isContradicted(fact)))
                .toList());
    for (Fact fact : facts) {
      if (fact.hasDerivation()) {
        coverage.recordSituation("restored record");
      } else if (fact.getRecordId().contains("^")) {
        coverage.recordSituation("second namespace");
      } else if (fact.getRecordId().startsWith("tied") && fact.getRevision() == 4) {
        coverage.recordSituation("broken tie");
      }
    }
    views.stream()
        .filter(FactView::contradicted)
        .forEach(_ -> coverage.recordSituation("contradicted revision"));
  }

  void checkSources(ReferenceModel model, List<Source> sources) {
    for (Source source : sources) {
      assertThat(source.hasWatermark() ? source.getWatermark() : -1)
          .isEqualTo(model.facts.getWatermark(source.getSourceId()));
      assertThat(source.getQuarantinedCount() > 0)
          .isEqualTo(
              model.facts.hasOpenQuarantine(source.getSourceId())
                  || model.facts.disputes.hasOpenItem(source.getSourceId()));
      if (source.getWatermark() < source.getStatedWatermark()) {
        coverage.recordSituation("held watermark");
      }
    }
  }

  void checkSync(
      ReferenceModel model, String deviceId, SyncService.Request request, SyncReply reply) {
    List<SavedAction> saved = model.listDeviceActions(deviceId);
    assertThat(reply.acknowledgedThrough()).isEqualTo(saved.size());
    checkActions(
        reply.results(),
        request.actions().stream()
            .map(action -> saved.get((int) action.getSequence() - 1))
            .toList());
    reply
        .results()
        .forEach(result -> coverage.recordSituation("verdict " + result.verdict().getReason()));
    assertThat(reply.packages())
        .map(view -> view.advice().member().getMemberId())
        .containsExactlyInAnyOrderElementsOf(
            request.includePackages()
                ? model.listCaseload(deviceId, reply.systemTime())
                : Set.of());
    reply.packages().forEach(view -> checkPackage(model, view.advice(), reply.systemTime()));
    for (PackageView view : reply.packages()) {
      assertThat(view.chart() != null).isEqualTo(request.includeCharts());
      if (request.includeCharts()) {
        checkChart(
            model,
            view.advice().member().getMemberId(),
            view.chart().chart().decodeSummary(),
            reply.systemTime());
      }
    }
    assertThat(reply.recalls())
        .map(Recall::held)
        .containsExactlyInAnyOrderElementsOf(
            request.held().stream()
                .filter(held ->
                    model.findPackage(deviceId, held.memberId(), held.packageId()).identityVersion()
                        != model.members.get(held.memberId()).identityVersion)
                .toList());
    reply.recalls().forEach(_ -> coverage.recordSituation("recall"));
  }

  /** Only findings are vital signs here. */
  private void checkChart(ReferenceModel model, String memberId, ChartSummary chart, long time) {
    new ChartModel(model.bundle, time)
        .checkChart(
            chart,
            model.facts.listEffective(model.members.get(memberId).identifiers),
            EnumSet.complementOf(EnumSet.of(ChartSection.VITALS)));
    List<SavedAction> findings = model.findings.listFindings(memberId);
    assertThat(chart.sections().get(ChartSection.VITALS).items())
        .as("findings of %s at %d", memberId, time)
        .map(item -> {
          Fact fact = ChartModel.parseItem(item);
          return tuple(fact.getCode(), fact.getAuthor(), fact.getSystemTime(), item.isDisputed());
        })
        .containsExactlyInAnyOrderElementsOf(
            findings.stream()
                .map(saved ->
                    tuple(
                        saved.action().getObservation().getCode(),
                        model.cliniciansByDevice.get(saved.deviceId()),
                        saved.time(),
                        model.findings.disputed.contains(saved)
                            || model.findings.retractable.contains(
                                saved.action().getObservation())))
                .toList());
    if (model.findings.streamMarkers(memberId).findAny().isPresent()) {
      coverage.recordSituation("disputed finding");
      assertThat(chart.sections().get(ChartSection.VITALS).isIncomplete()).isTrue();
    }
    findings.forEach(saved ->
        coverage.recordSituation(
            saved.action().getMemberId().equals(memberId) ? "finding" : "merged finding"));
  }

  /** The model has findings apart from the sources' facts. */
  private static boolean isFromSource(Fact fact) {
    return fact.getStatus() != Fact.Status.REASSIGNED
        && !fact.getSourceId().equals(Findings.SOURCE_ID);
  }

  void checkActions(List<ActionView> actual, List<SavedAction> expected) {
    assertThat(actual)
        .map(AnswerChecks::convertAction)
        .isEqualTo(expected.stream().map(AnswerChecks::convertAction).toList());
  }

  void checkTrace(ReferenceModel model, Trace trace) {
    ReferenceModel.LinkChange change = model.changes.get(trace.change().getChangeId());
    assertThat(trace.change().getSystemTime()).isEqualTo(change.time());
    assertThat(trace.facts())
        .filteredOn(AnswerChecks::isFromSource)
        .map(AnswerChecks::removeCodeName)
        .containsExactlyInAnyOrderElementsOf(change.facts());
    assertThat(change.versionsByMember().keySet())
        .containsAll(trace.versions().stream().map(RecommendationVersion::getMemberId).toList());
    change
        .versionsByMember()
        .forEach((memberId, versions) ->
            assertThat(
                    trace.versions().stream()
                        .filter(version -> version.getMemberId().equals(memberId))
                        .map(AnswerChecks::convertVersion))
                .containsExactlyInAnyOrderElementsOf(versions));
    assertThat(trace.packages())
        .map(traced ->
            tuple(
                traced.memberId(),
                traced.deviceId(),
                PackageIds.parseSystemTime(traced.packageId()),
                traced.recalledAt(),
                traced.confirmedAt()))
        .containsExactlyInAnyOrderElementsOf(
            change.packages().stream()
                .map(issued -> describeRecall(model, issued, change.time()))
                .toList());
    assertThat(trace.actions())
        .map(AnswerChecks::convertAction)
        .containsExactlyInAnyOrderElementsOf(
            model.actions.stream()
                .filter(saved -> change.packages().contains(saved.cited()))
                .map(AnswerChecks::convertAction)
                .toList());
    trace.actions().forEach(_ -> coverage.recordSituation("traced action"));
  }

  /** Retractions are noticed by evaluation, so all are required only when none is outstanding. */
  void checkReviews(ReferenceModel model, List<ReviewView> reviews, boolean isRecomputed) {
    reviews.forEach(review -> coverage.recordSituation("review " + review.cause()));
    assertThat(listReviewed(reviews, ReviewItem.Cause.CONFLICT))
        .containsExactlyInAnyOrderElementsOf(
            listActions(model, saved -> CONFLICTS.contains(saved.reason())));
    assertThat(listReviewed(reviews, ReviewItem.Cause.SPLIT))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(model.actionsUnderminedBySplit.stream(), model.findings.disputed.stream())
                .map(AnswerChecks::convertAction)
                .distinct()
                .toList());
    assertThat(reviews)
        .map(review -> tuple(review.action().eventMemberId(), convertAction(review.action())))
        .as("open reviews by member")
        .doesNotHaveDuplicates();
    assertThat(listActions(model, saved -> isAppliedOn(saved, model.facts::isReplaced)))
        .containsAll(listReviewed(reviews, ReviewItem.Cause.RETRACTION));
    List<Tuple> retractionReviews = listReviewed(reviews, ReviewItem.Cause.RETRACTION);
    for (SavedAction saved : model.actions) {
      if (isAppliedOn(saved, model.facts::isCovered)) {
        coverage.recordSituation("action on a fact under a prefix retraction");
      }
      if (isAppliedOn(saved, model.facts::isReplaced)) {
        assertThat((long) Collections.frequency(retractionReviews, convertAction(saved)))
            .as("retraction reviews of %s", saved.action())
            .isLessThanOrEqualTo(
                saved.version().content().supporting().stream()
                    .mapToLong(model.facts::countReplacedRevisions)
                    .sum());
      }
    }
    if (isRecomputed) {
      assertThat(reviews)
          .map(review -> convertAction(review.action()))
          .as("reviews after retractions")
          .containsAll(listActions(model, saved -> isAppliedOn(saved, model.facts::isWithdrawn)));
    }
  }

  private static boolean isAppliedOn(SavedAction saved, Predicate<Fact> supportingFilter) {
    return saved.reason() == Reason.APPLIED
        && !saved.action().hasObservation()
        && saved.version().content().supporting().stream().anyMatch(supportingFilter);
  }

  private static List<Tuple> listActions(ReferenceModel model, Predicate<SavedAction> filter) {
    return model.actions.stream().filter(filter).map(AnswerChecks::convertAction).toList();
  }

  private static List<Tuple> listReviewed(List<ReviewView> reviews, ReviewItem.Cause cause) {
    return reviews.stream()
        .filter(review -> review.cause() == cause)
        .map(review -> convertAction(review.action()))
        .toList();
  }

  private static Tuple describeRecall(ReferenceModel model, IssuedPackage issued, long changeTime) {
    List<SyncRecord> syncs =
        model.syncs.stream()
            .filter(sync -> sync.deviceId().equals(issued.deviceId()) && sync.time() > changeTime)
            .toList();
    Predicate<SyncRecord> holdsPackage =
        sync ->
            sync.request().held().stream()
                .anyMatch(held ->
                    issued.equals(
                        model.findPackage(sync.deviceId(), held.memberId(), held.packageId())));
    Predicate<SyncRecord> followsRecall =
        sync ->
            Streams.findLast(
                    syncs.stream()
                        .filter(holdsPackage)
                        .filter(recall -> recall.time() < sync.time()))
                .filter(recall -> listHeldIds(recall).containsAll(listHeldIds(sync)))
                .isPresent();
    Stream<SyncRecord> confirmations =
        syncs.stream()
            .filter(holdsPackage.negate())
            .filter(sync ->
                followsRecall.test(sync)
                    || model.actions.stream().anyMatch(saved -> saved.time() == sync.time())
                    || sync.request().held().stream()
                        .anyMatch(
                            held -> PackageIds.parseSystemTime(held.packageId()) >= issued.time()));
    return tuple(
        issued.memberId(),
        issued.deviceId(),
        issued.time(),
        findFirstTime(syncs.stream()),
        findFirstTime(confirmations));
  }

  private static List<String> listHeldIds(SyncRecord sync) {
    return sync.request().held().stream().map(HeldPackage::packageId).toList();
  }

  private static OptionalLong findFirstTime(Stream<SyncRecord> syncs) {
    return syncs.mapToLong(SyncRecord::time).findFirst();
  }

  private void checkDecisions(MemberModel member, RecommendationView view, long time) {
    Version version = member.standing.get(view.version().getRuleId());
    List<SavedAction> applied = member.listApplied(version);
    assertThat(view.disposition())
        .isEqualTo(
            applied.isEmpty() ? Disposition.OPEN : computeDisposition(applied.getLast(), time));
    coverage.recordSituation("disposition " + view.disposition());
    long previousDecisionTime =
        member.versions.stream()
            .filter(earlier ->
                earlier.ruleId().equals(version.ruleId()) && earlier.number() < version.number())
            .flatMap(earlier -> member.listApplied(earlier).stream())
            .mapToLong(SavedAction::time)
            .max()
            .orElse(0);
    assertThat(view.state().toMessage().getPreviousDecision().getSystemTime())
        .isEqualTo(previousDecisionTime);
  }

  private static Disposition computeDisposition(SavedAction saved, long time) {
    Action action = saved.action();
    long deferralEnd =
        action.hasDeferUntil() ? action.getDeferUntil() : saved.time() + TimeUnit.DAYS.toMicros(7);
    return switch (action.getKind()) {
      case ACCEPT -> Disposition.ACCEPTED;
      case DISMISS -> Disposition.DISMISSED;
      default -> time < deferralEnd ? Disposition.DEFERRED : Disposition.OPEN;
    };
  }

  private static Version convertVersion(RecommendationVersion version) {
    return new Version(
        version.getRuleId(),
        version.getVersion(),
        version.getSystemTime(),
        new MemberModel.Content(
            version.getRuleVersion(),
            version.getIdentityVersion(),
            version.getSeverity(),
            version.getSummary(),
            Set.copyOf(version.getSupportingList()),
            Set.copyOf(version.getContradictingList())),
        version.getWatermarksList().stream()
            .collect(
                toMap(
                    Watermark::getSourceId,
                    watermark -> watermark.hasTime() ? watermark.getTime() : -1)));
  }

  private static Tuple convertAction(ActionView view) {
    Action.Builder action = view.action().toBuilder().setMemberId(view.getMemberId());
    if (action.hasObservation()) {
      // The review of a split shows the stored fact.
      Fact fact = action.getObservation();
      action.setObservation(
          Fact.newBuilder()
              .setType(fact.getType())
              .setSystem(fact.getSystem())
              .setCode(fact.getCode())
              .setValue(fact.getValue()));
    }
    return tuple(view.deviceId(), view.systemTime(), action.build(), view.verdict().getReason());
  }

  private static Tuple convertAction(SavedAction saved) {
    return tuple(saved.deviceId(), saved.time(), saved.action(), saved.reason());
  }
}
