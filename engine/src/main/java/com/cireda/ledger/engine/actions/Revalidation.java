package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.event.FlatCitation;
import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Continuation;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.model.Withdrawal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Decides one device's actions on one member, in order, against the member's current state. */
final class Revalidation {
  private static final long DEFAULT_DEFERRAL_MICROS = TimeUnit.DAYS.toMicros(7);
  private static final Verdict APPLIED = Verdict.getDefaultInstance();

  private final ByteSpan deviceId;
  private final long systemTime;
  private final int engineVersion;
  private final LongFunction<String> clinicianFinder;
  private final @Nullable FlatState state;
  private final LongFunction<@Nullable FlatEvent> eventFinder;

  /** The event of the last package cited; at first the latest event, which most often is that. */
  private FlatEvent cited;

  /** Whether {@link #cited} shows another identity than the state; null until it is compared. */
  private @Nullable Boolean isIdentityChanged;

  /**
   * @param state receives the decisions; null for a member that is not enrolled
   * @param eventFinder returns the member's event of a system time, or null
   * @param clinicianFinder returns the device's clinician at a system time
   */
  Revalidation(
      ByteSpan deviceId,
      ApplyContext context,
      @Nullable FlatState state,
      FlatEvent latest,
      LongFunction<@Nullable FlatEvent> eventFinder,
      LongFunction<String> clinicianFinder) {
    cited = latest;
    this.deviceId = deviceId;
    systemTime = context.systemTime();
    engineVersion = context.environment().engineVersion();
    this.clinicianFinder = clinicianFinder;
    this.state = state;
    this.eventFinder = eventFinder;
  }

  /** A suspended member has no standing recommendation, so only a finding can be applied. */
  static Verdict refuseApplied(Verdict verdict) {
    return verdict.getReason() == Verdict.Reason.APPLIED
        ? createRefusal(Verdict.Reason.MEMBER_SUSPENDED).build()
        : verdict;
  }

  /** Returns a verdict per citation. The decision of the latest action on a version stands. */
  List<Verdict> decideAll(List<FlatCitation> latestFirst) {
    var verdicts = new Verdict[latestFirst.size()];
    for (int index = verdicts.length - 1; index >= 0; index--) {
      verdicts[index] = decideVerdict(latestFirst.get(index));
    }
    return Arrays.asList(verdicts);
  }

  Verdict decideVerdict(FlatCitation citation) {
    if (citation.kind() == Action.Kind.KIND_UNSPECIFIED_VALUE) {
      return createRefusal(Verdict.Reason.INVALID).build();
    }
    if (state == null || !loadPackage(citation)) {
      return createRefusal(Verdict.Reason.UNKNOWN_PACKAGE).build();
    }
    FlatState citedState = Objects.requireNonNull(cited.state());
    int shownIndex = citedState.findIndex(citation.ruleId());
    FlatRecommendation shown = shownIndex < 0 ? null : citedState.recommendations().get(shownIndex);
    if (!citation.isFinding()
        && (shown == null || shown.withdrawal() != null || shown.version() != citation.version())) {
      return createRefusal(Verdict.Reason.UNKNOWN_RECOMMENDATION).build();
    }
    if (isIdentityChanged == null) {
      isIdentityChanged = citedState.getIdentityVersion() != state.getIdentityVersion();
    }
    if (isIdentityChanged) {
      return createRefusal(Verdict.Reason.IDENTITY_CHANGED)
          .setIdentityVersion(state.getIdentityVersion())
          .build();
    }
    if (citation.isFinding()) {
      return citation.kind() == FlatCitation.FORMER_CONFLICT_FINDING_KIND
          ? createRefusal(Verdict.Reason.CONFLICT_BEFORE_RESTORE).build()
          : APPLIED;
    }
    int index = state.findIndex(citation.ruleId());
    FlatRecommendation current = state.recommendations().get(index);
    if (current.withdrawal() != null) {
      Withdrawal withdrawal = current.withdrawal().parseMessage(Withdrawal.parser());
      return createRefusal(Verdict.Reason.WITHDRAWN).setWithdrawal(withdrawal).build();
    }
    boolean isContinued = current.version() != citation.version();
    if (isContinued && !continuesCitation(state, current, citation)) {
      return createRefusal(Verdict.Reason.SUPERSEDED).setVersion(current.version()).build();
    }
    boolean decidedByThisDevice =
        current.decision() != null && current.decision().deviceId().equals(deviceId);
    FlatDecision other = decidedByThisDevice ? current.otherDecision() : current.decision();
    FlatDecision rival = other == null && isContinued ? current.previousDecision() : other;
    if (rival != null
        && rival.systemTime() > cited.systemTime()
        && !rival.deviceId().equals(deviceId)) {
      return createRefusal(Verdict.Reason.ALREADY_DECIDED).setDecision(rival.toMessage()).build();
    }
    if (citation.kind() == FlatCitation.FORMER_CONFLICT_KIND) {
      return createRefusal(Verdict.Reason.CONFLICT_BEFORE_RESTORE).build();
    }
    state.recommendations().set(index, current.withDecisions(createDecision(citation), other));
    return APPLIED;
  }

  private boolean continuesCitation(
      FlatState current, FlatRecommendation standing, FlatCitation citation) {
    Continuation continuation = current.findContinuation(standing);
    return continuation != null
        && continuation.getFirstVersion() <= citation.version()
        && continuation.getDeviceId().equals(deviceId.decodeText())
        && (!EngineFeature.CONTINUATION_BY_CLINICIAN.isEnabledIn(engineVersion)
            || continuation.getClinicianId().equals(clinicianFinder.apply(citation.packageTime())));
  }

  private boolean loadPackage(FlatCitation citation) {
    if (citation.packageNumber() == FlatEvent.NO_PACKAGE) {
      return false;
    }
    if (cited.systemTime() == citation.packageTime()) {
      return isCitedPackage(cited, citation);
    }
    FlatEvent event = eventFinder.apply(citation.packageTime());
    if (event == null || !isCitedPackage(event, citation)) {
      return false;
    }
    cited = event;
    isIdentityChanged = null;
    return true;
  }

  private boolean isCitedPackage(FlatEvent event, FlatCitation citation) {
    return event.packageNumber() == citation.packageNumber() && event.deviceId().equals(deviceId);
  }

  private FlatDecision createDecision(FlatCitation citation) {
    // A deferral with no end would be a dismissal.
    long deferUntil =
        citation.deferUntil() == FlatDecision.NO_TIME
            ? systemTime + DEFAULT_DEFERRAL_MICROS
            : citation.deferUntil();
    return new FlatDecision(
        citation.kind(),
        deviceId,
        systemTime,
        citation.version(),
        citation.kind() == Action.Kind.DEFER_VALUE ? deferUntil : FlatDecision.NO_TIME,
        citation.occurredAt());
  }

  private static Verdict.Builder createRefusal(Verdict.Reason reason) {
    return Verdict.newBuilder().setReason(reason);
  }
}
