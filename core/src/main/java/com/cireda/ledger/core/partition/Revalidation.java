package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.ActionBatch;
import com.cireda.ledger.core.model.Citation;
import com.cireda.ledger.core.model.Decision;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides one device's actions on one member, in order, against the member's current state. */
final class Revalidation {
  private static final long DEFAULT_DEFERRAL_MICROS = TimeUnit.DAYS.toMicros(7);
  private static final Verdict APPLIED = Verdict.getDefaultInstance();

  private final MemberStore store;
  private final String memberId;
  private final String deviceId;
  private final long systemTime;
  private final MemberState.Builder state;

  /** The event of the last package cited; at first the latest event, which most often is that. */
  private MemberEvent cited;

  Revalidation(
      MemberStore store,
      String memberId,
      String deviceId,
      long systemTime,
      MemberState state,
      MemberEvent latest) {
    cited = latest;
    this.store = store;
    this.memberId = memberId;
    this.deviceId = deviceId;
    this.systemTime = systemTime;
    this.state = state.toBuilder();
  }

  static boolean isConflict(Verdict verdict) {
    return switch (verdict.getReason()) {
      case IDENTITY_CHANGED, WITHDRAWN, SUPERSEDED, ALREADY_DECIDED -> true;
      case APPLIED, UNKNOWN_PACKAGE, UNKNOWN_RECOMMENDATION, INVALID, UNRECOGNIZED -> false;
    };
  }

  MemberState getState() {
    return state.build();
  }

  /** Returns a verdict per citation. The decision of the latest action on a version stands. */
  List<Verdict> decideAll(ActionBatch batch) {
    var verdicts = new ArrayList<Verdict>(batch.getCitationsCount());
    for (Citation citation : batch.getCitationsList().reversed()) {
      verdicts.add(decideVerdict(citation));
    }
    return verdicts.reversed();
  }

  private Verdict decideVerdict(Citation citation) {
    if (citation.getLastKind() == Action.Kind.KIND_UNSPECIFIED) {
      return createRefusal(Verdict.Reason.INVALID).build();
    }
    if (!loadPackage(citation.getPackageId())) {
      return createRefusal(Verdict.Reason.UNKNOWN_PACKAGE).build();
    }
    String ruleId = Recommendations.parseRuleId(memberId, citation.getRecommendationId());
    RecommendationState shown = Recommendations.findStanding(cited.getState(), ruleId);
    if (shown == null || shown.getVersion() != citation.getVersion()) {
      return createRefusal(Verdict.Reason.UNKNOWN_RECOMMENDATION).build();
    }
    if (cited.getState().getIdentityVersion() != state.getIdentityVersion()) {
      return createRefusal(Verdict.Reason.IDENTITY_CHANGED)
          .setIdentityVersion(state.getIdentityVersion())
          .build();
    }
    int index = Recommendations.findIndex(state, ruleId);
    RecommendationState current = state.getRecommendations(index);
    if (current.hasWithdrawal()) {
      return createRefusal(Verdict.Reason.WITHDRAWN).setWithdrawal(current.getWithdrawal()).build();
    }
    if (current.getVersion() != shown.getVersion()) {
      return createRefusal(Verdict.Reason.SUPERSEDED).setVersion(current.getVersion()).build();
    }
    boolean decidedByThisDevice = current.getDecision().getDeviceId().equals(deviceId);
    Decision other = decidedByThisDevice ? current.getOtherDecision() : current.getDecision();
    if (other.getSystemTime() > cited.getSystemTime()) {
      return createRefusal(Verdict.Reason.ALREADY_DECIDED).setDecision(other).build();
    }
    var decided = current.toBuilder().setDecision(createDecision(citation));
    if (other.getSystemTime() != 0) {
      decided.setOtherDecision(other);
    }
    state.setRecommendations(index, decided.build());
    return APPLIED;
  }

  private boolean loadPackage(String packageId) {
    if (PackageIds.isIssued(cited, packageId, deviceId)) {
      return true;
    }
    MemberEvent event = store.getEvent(memberId, PackageIds.parseSystemTime(packageId));
    if (event == null || !PackageIds.isIssued(event, packageId, deviceId)) {
      return false;
    }
    cited = event;
    return true;
  }

  private Decision createDecision(Citation citation) {
    var decision =
        Decision.newBuilder()
            .setKind(citation.getLastKind())
            .setDeviceId(deviceId)
            .setSystemTime(systemTime)
            .setVersion(citation.getVersion());
    if (citation.hasLastOccurredAt()) {
      decision.setOccurredAt(citation.getLastOccurredAt());
    }
    if (citation.getLastKind() == Action.Kind.DEFER) {
      // A deferral with no end would be a dismissal.
      decision.setDeferUntil(
          citation.hasLastDeferUntil()
              ? citation.getLastDeferUntil()
              : systemTime + DEFAULT_DEFERRAL_MICROS);
    }
    return decision.build();
  }

  private static Verdict.Builder createRefusal(Verdict.Reason reason) {
    return Verdict.newBuilder().setReason(reason);
  }
}
