package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.Continuation;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.model.Withdrawal;
import com.cireda.ledger.core.storage.ByteSpan;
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
  private final FixedHead state;
  private @Nullable FlatState mirror;
  private final LongFunction<@Nullable FixedHead> eventFinder;

  /** The event of the last package cited; at first the latest event, which most often is that. */
  private FixedHead cited;

  /**
   * @param state receives the decisions, and must have {@code deviceId}
   * @param eventFinder returns the member's event of a system time, or null
   */
  Revalidation(
      ByteSpan deviceId,
      long systemTime,
      FixedHead state,
      FixedHead latest,
      LongFunction<@Nullable FixedHead> eventFinder) {
    cited = latest;
    this.deviceId = deviceId;
    this.systemTime = systemTime;
    this.state = state;
    this.eventFinder = eventFinder;
  }

  /** Copies each decision to {@code state}. */
  Revalidation(
      ByteSpan deviceId,
      long systemTime,
      FlatState state,
      FlatEvent latest,
      LongFunction<@Nullable FlatEvent> eventFinder) {
    this(
        deviceId,
        systemTime,
        new FixedHead(
            new FlatEvent(
                systemTime, deviceId, FlatEvent.NO_PACKAGE, ByteSpan.EMPTY, state, ByteSpan.EMPTY)),
        new FixedHead(latest),
        time -> {
          FlatEvent event = eventFinder.apply(time);
          return event == null ? null : new FixedHead(event);
        });
    mirror = state;
  }

  static boolean isConflict(Verdict verdict) {
    return switch (verdict.getReason()) {
      case IDENTITY_CHANGED, WITHDRAWN, SUPERSEDED, ALREADY_DECIDED, CONFLICT_BEFORE_RESTORE ->
          true;
      case APPLIED,
          UNKNOWN_PACKAGE,
          UNKNOWN_RECOMMENDATION,
          UNKNOWN_OBSERVATION,
          INVALID,
          UNRECOGNIZED ->
          false;
    };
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
    if (!state.hasState() || !loadPackage(citation)) {
      return createRefusal(Verdict.Reason.UNKNOWN_PACKAGE).build();
    }
    int shown = cited.findSlot(citation.ruleId());
    if (!citation.isFinding()
        && (shown == 0
            || cited.getWithdrawal(shown) != null
            || cited.getVersion(shown) != citation.version())) {
      return createRefusal(Verdict.Reason.UNKNOWN_RECOMMENDATION).build();
    }
    if (cited.getIdentityVersion() != state.getIdentityVersion()) {
      return createRefusal(Verdict.Reason.IDENTITY_CHANGED)
          .setIdentityVersion(state.getIdentityVersion())
          .build();
    }
    if (citation.isFinding()) {
      return citation.kind() == FlatCitation.FORMER_CONFLICT_FINDING_KIND
          ? createRefusal(Verdict.Reason.CONFLICT_BEFORE_RESTORE).build()
          : APPLIED;
    }
    int slot = state.findSlot(citation.ruleId());
    ByteSpan withdrawal = state.getWithdrawal(slot);
    if (withdrawal != null) {
      return createRefusal(Verdict.Reason.WITHDRAWN)
          .setWithdrawal(withdrawal.parseMessage(Withdrawal.parser()))
          .build();
    }
    boolean isContinued = state.getVersion(slot) != citation.version();
    if (isContinued
        && !continuesCitation(
            Objects.requireNonNull(state.toEvent().state()),
            state.getRecommendation(slot),
            citation)) {
      return createRefusal(Verdict.Reason.SUPERSEDED).setVersion(state.getVersion(slot)).build();
    }
    int other = state.findOtherDecision(slot);
    int rival = other == 0 && isContinued ? state.findPreviousDecision(slot) : other;
    if (state.getDecisionTime(rival) > cited.getSystemTime() && !state.isOwn(rival)) {
      return createRefusal(Verdict.Reason.ALREADY_DECIDED)
          .setDecision(Objects.requireNonNull(state.getDecision(rival)).toMessage())
          .build();
    }
    if (citation.kind() == FlatCitation.FORMER_CONFLICT_KIND) {
      return createRefusal(Verdict.Reason.CONFLICT_BEFORE_RESTORE).build();
    }
    state.addDecision(slot, createDecision(citation));
    if (mirror != null) {
      mirror
          .recommendations()
          .set(mirror.findIndex(citation.ruleId()), state.getRecommendation(slot));
    }
    return APPLIED;
  }

  private boolean continuesCitation(
      FlatState current, FlatRecommendation standing, FlatCitation citation) {
    Continuation continuation =
        Recommendations.findContinuation(
            current.toMessage(), standing.ruleId(), standing.version());
    return continuation != null
        && continuation.getFirstVersion() <= citation.version()
        && continuation.getDeviceId().equals(deviceId.decodeText());
  }

  private boolean loadPackage(FlatCitation citation) {
    if (citation.packageNumber() == FlatEvent.NO_PACKAGE) {
      return false;
    }
    FixedHead event =
        cited.getSystemTime() == citation.packageTime()
            ? cited
            : eventFinder.apply(citation.packageTime());
    if (event == null
        || event.getPackageNumber() != citation.packageNumber()
        || !event.hasDevice(deviceId)) {
      return false;
    }
    cited = event;
    return true;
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
