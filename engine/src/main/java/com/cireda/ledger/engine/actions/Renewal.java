package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.writes.WriteContext;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Evaluation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a slice's offered packages show their members' current states and charts. The
 * gateway has compared what the catalog contributes to a package.
 */
final class Renewal {
  enum Outcome {
    CURRENT,
    CHANGED,
    /** Only the stored chart can tell. */
    NEEDS_READ
  }

  private final MemberStore store;
  private final SyncSlice slice;
  private final WriteContext context;

  Renewal(MemberStore store, SyncSlice slice, WriteContext context) {
    this.store = store;
    this.slice = slice;
    this.context = context;
  }

  /**
   * @param offered the member's event at the offered package's time, if any
   * @param latest the latest event of a member that is up to date
   */
  Outcome checkOffer(
      FlatMemberSync sync, @Nullable FlatEvent offered, FlatEvent latest, boolean mayRead) {
    if (offered == null
        || !offered.hasPackage()
        || offered.packageNumber() != PackageIds.parseNumber(sync.offeredPackageId())
        || !offered.deviceId().equals(slice.deviceId)
        || !offered.visits().equals(sync.visits())) {
      return Outcome.CHANGED;
    }
    FlatState state = Objects.requireNonNull(offered.state());
    long issuedAt = offered.systemTime();
    if (issuedAt != latest.systemTime()
        && !hasSameAdvice(state, Objects.requireNonNull(latest.state()))) {
      return Outcome.CHANGED;
    }
    if (!isComplete()) {
      return Outcome.CURRENT;
    }
    if (context.systemTime() >= slice.renewableUntil || hasEndedDeferral(state, issuedAt)) {
      return Outcome.CHANGED;
    }
    return slice.reportsChartChanges ? checkChart(sync, issuedAt, mayRead) : Outcome.CURRENT;
  }

  /** Otherwise the gateway compared the rest after the commit, and then repeated the sync. */
  private boolean isComplete() {
    return context.environment().isEnabled(EngineFeature.RENEWAL_WITHOUT_CHART);
  }

  /** Replicas differ in what they have cached, so only the stored chart may decide a doubt. */
  private Outcome checkChart(FlatMemberSync sync, long issuedAt, boolean mayRead) {
    if (store.getHeads().findLastAppendTime(sync.memberKey()) <= issuedAt) {
      return Outcome.CURRENT;
    }
    if (store.getHeads().hasBlockAfter(sync.memberKey(), issuedAt)) {
      return Outcome.CHANGED;
    }
    if (!mayRead) {
      return Outcome.NEEDS_READ;
    }
    return store.readLastAppendTime(sync.memberKey(), context.systemTime() - 1) <= issuedAt
        ? Outcome.CURRENT
        : Outcome.CHANGED;
  }

  private boolean hasEndedDeferral(FlatState state, long issuedAt) {
    for (FlatRecommendation item : state.recommendations()) {
      FlatDecision decision = item.decision();
      if (item.withdrawal() == null
          && decision != null
          && decision.kind() == Action.Kind.DEFER_VALUE
          && issuedAt < decision.deferUntil()
          && decision.deferUntil() <= context.systemTime()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasSameAdvice(FlatState offered, FlatState latest) {
    if (offered.getIdentityVersion() != latest.getIdentityVersion()
        || !offered.recommendations().equals(latest.recommendations())) {
      return false;
    }
    Evaluation before = offered.parseEvaluation();
    Evaluation after = latest.parseEvaluation();
    return before.getDueAt() == after.getDueAt()
        && (!isComplete()
            || (before.getUnknown().equals(after.getUnknown())
                && before
                    .getIndeterminateRuleIdsList()
                    .equals(after.getIndeterminateRuleIdsList())));
  }
}
