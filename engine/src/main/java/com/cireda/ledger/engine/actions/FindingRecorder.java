package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.event.FlatCitation;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.Verdicts;
import com.cireda.ledger.engine.reviews.ReviewCollector;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.EffectiveFindings;
import com.cireda.ledger.engine.timeline.FindingMarkers;
import com.cireda.ledger.engine.timeline.FindingRetraction;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Verdict;
import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns one sync's findings and retractions into facts and markers of one member's chart. */
final class FindingRecorder {
  private static final Verdict IN_DOUBT =
      Verdict.newBuilder().setReason(Verdict.Reason.OBSERVATION_IN_DOUBT).build();

  private final DeviceAuthors authors;
  private final ApplyContext context;
  private final String deviceId;
  private final FlatMemberSync sync;
  private final String memberId;
  private final LongSupplier lastSequence;

  /** The chart's findings and markers after the actions so far. */
  private final EffectiveFindings effective;

  private final FindingCodes codes;

  /** Not yet returned by {@link #drainFacts}. */
  private final List<Fact> addedFacts = new ArrayList<>();

  /** Whether a fact or a verdict has depended on more than its action and the member's state. */
  private boolean hasNeededChart;

  FindingRecorder(
      DeviceAuthors authors,
      ApplyContext context,
      String deviceId,
      FlatMemberSync sync,
      Iterable<RecordHistory> records) {
    this.authors = authors;
    this.context = context;
    this.deviceId = deviceId;
    this.sync = sync;
    memberId = Keys.decodeId(sync.memberKey());
    lastSequence = Suppliers.memoize(sync::findLastFindingSequence)::get;
    effective = new EffectiveFindings(Findings.listEffective(records));
    codes =
        new FindingCodes(
            context.environment(),
            () -> {
              hasNeededChart = true;
              return records;
            });
  }

  /**
   * Decides the findings from the member's state alone. Returns null if that needs the chart or the
   * profile.
   */
  static @Nullable BlindFindings decideWithoutChart(
      DeviceAuthors authors,
      ApplyContext context,
      String deviceId,
      FlatMemberSync sync,
      Revalidation revalidation,
      Evaluation evaluation) {
    if (!context.environment().isEnabled(EngineFeature.BLIND_FINDINGS)
        || Triggers.needsAllRecords(evaluation, context.environment())
        || !sync.referredFindings().isEmpty()
        || sync.citations().stream().anyMatch(cited -> cited.kind() == Action.Kind.RETRACT_VALUE)) {
      return null;
    }
    var recorder = new FindingRecorder(authors, context, deviceId, sync, List.of());
    DecidedFindings findings = recorder.decideFindings(revalidation, 0, false);
    return recorder.hasNeededChart
        ? null
        : new BlindFindings(
            findings, findings.encodeFacts(recorder.memberId, context.environment()));
  }

  /**
   * @param identityVersion that of the member's state
   * @param isMerged whether the member has a survivor, to which the gateway refers its findings
   */
  DecidedFindings decideFindings(Revalidation revalidation, int identityVersion, boolean isMerged) {
    List<FlatCitation> citations = sync.citations().reversed();
    var verdicts = new Verdict[citations.size()];
    var factsByIndex = new TreeMap<Integer, List<Fact>>();
    Iterator<DecidedAction> findings =
        sync.unpackFindings(Collections.nCopies(verdicts.length, Verdict.getDefaultInstance()))
            .iterator();
    var referred = new ArrayDeque<>(sync.referredFindings());
    for (int index = 0; index < citations.size(); index++) {
      if (!citations.get(index).isFinding()) {
        continue;
      }
      Action action = findings.next().getAction();
      while (!referred.isEmpty() && referred.getFirst().getSequence() < action.getSequence()) {
        markAction(referred.removeFirst());
      }
      // The gateway refers a retraction to its own member if its finding was filed under another.
      boolean isMoved =
          !referred.isEmpty() && referred.getFirst().getSequence() == action.getSequence();
      if (isMoved) {
        referred.removeFirst();
      }
      verdicts[index] = revalidation.decideVerdict(citations.get(index));
      if (verdicts[index].getReason() == Verdict.Reason.APPLIED) {
        verdicts[index] = isMoved ? IN_DOUBT : applyAction(action, identityVersion);
      }
      if (awaitsReview(action, verdicts[index]) && !isMerged) {
        markAction(action);
      }
      factsByIndex.put(index, drainFacts());
    }
    referred.forEach(this::markAction);
    factsByIndex.put(citations.size(), drainFacts());
    factsByIndex.values().removeIf(List::isEmpty);
    return new DecidedFindings(citations, verdicts, factsByIndex);
  }

  /** Returns the facts that were added since the last call. */
  List<Fact> drainFacts() {
    List<Fact> drained = List.copyOf(addedFacts);
    addedFacts.clear();
    return drained;
  }

  /** Whether an action with {@code verdict} flags the chart until its review is resolved. */
  boolean awaitsReview(Action action, Verdict verdict) {
    return context.environment().isEnabled(EngineFeature.REFERRED_FINDINGS)
        && (Verdicts.isConflict(verdict)
            || (ReviewCollector.isUnknownPackage(verdict) && hasLostPackage(action)));
  }

  /** Applies an action that has passed revalidation, and returns its final verdict. */
  private Verdict applyAction(Action action, int identityVersion) {
    if (action.getKind() == Action.Kind.OBSERVE) {
      addFact(createFinding(action));
      return Verdict.getDefaultInstance();
    }
    var retraction = new FindingRetraction(action, deviceId, findAuthor(action));
    List<Fact> candidates = effective.listCandidates(action.getObservation());
    List<Fact> carriers =
        context.environment().isEnabled(EngineFeature.REFERRED_FINDINGS)
            ? retraction.listCarriers(candidates)
            : retraction.findLegacyMatch(candidates).stream().toList();
    if (carriers.isEmpty()) {
      return Verdict.newBuilder().setReason(Verdict.Reason.UNKNOWN_OBSERVATION).build();
    }
    Fact retracted = carriers.getFirst();
    if (effective.isDisputed(retracted.getRecordId())) {
      // A reviewer may be moving it to another chart at this moment.
      return Verdict.newBuilder()
          .setReason(Verdict.Reason.IDENTITY_CHANGED)
          .setIdentityVersion(identityVersion)
          .build();
    }
    if (carriers.size() > 1
        || retracted.hasPossibleFinding()
        || !retraction.hasSameAuthor(retracted)) {
      return IN_DOUBT;
    }
    for (Fact fact : effective.removeFinding(retracted.getRecordId())) {
      addedFacts.add(
          Findings.createRetraction(fact)
              .setAuthor(retraction.author())
              .setSystemTime(context.systemTime())
              .build());
    }
    return Verdict.getDefaultInstance();
  }

  /** Adds the markers of an action that awaits review. */
  void markAction(Action action) {
    hasNeededChart = true;
    if (action.getKind() == Action.Kind.OBSERVE) {
      addFact(FindingMarkers.markPossible(createFinding(action), memberId, context.systemTime()));
      return;
    }
    var retraction = new FindingRetraction(action, deviceId, findAuthor(action));
    List<Fact> carriers =
        retraction.listCarriers(effective.listCandidates(action.getObservation()));
    carriers.stream()
        .map(carrier ->
            FindingMarkers.markRetractable(
                carrier, retraction.formatDisputeId(), context.systemTime()))
        .distinct()
        .forEach(this::addFact);
    // A suspended member's chart is not read, and another device may resend the finding later.
    if (carriers.isEmpty() && (context.isSuspended(memberId) || hasLostPackage(action))) {
      markUnmatched(retraction);
    }
  }

  private void markUnmatched(FindingRetraction retraction) {
    Fact stated = retraction.action().getObservation();
    Fact marker =
        FindingMarkers.markUnmatched(
            stated.getType(), retraction.formatDisputeId(), memberId, context.systemTime());
    if (!addedFacts.isEmpty() && addedFacts.getLast().equals(marker)) {
      return;
    }
    if (!stated.getRecordId().isEmpty()) {
      addFact(FindingMarkers.addDisputedId(marker.toBuilder(), stated.getRecordId()));
    }
    addFact(marker);
  }

  private boolean hasLostPackage(Action action) {
    return authors.lostIntervals().findInterval(getIssueTime(action), context.systemTime()) != null;
  }

  private void addFact(Fact fact) {
    effective.addFact(fact);
    addedFacts.add(fact);
  }

  private Fact createFinding(Action action) {
    int engineVersion = context.environment().engineVersion();
    return codes
        .addCodeSource(
            Findings.createFact(
                action,
                deviceId,
                findAuthor(action),
                getIssueTime(action),
                Findings.computeLatestStart(
                    action, context.systemTime(), lastSequence, engineVersion),
                engineVersion))
        .setPatientId(action.getMemberId().isEmpty() ? memberId : action.getMemberId())
        .setSystemTime(context.systemTime())
        .build();
  }

  private String findAuthor(Action action) {
    return authors.findAuthor(action, getIssueTime(action), context.systemTime());
  }

  private static long getIssueTime(Action action) {
    return PackageIds.parseSystemTime(action.getPackageId());
  }
}
