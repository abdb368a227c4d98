package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.ActionBatch;
import com.cireda.ledger.core.model.Citation;
import com.cireda.ledger.core.model.Decision;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.model.Withdrawal;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.WireReader;
import com.cireda.ledger.core.storage.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Decides one device's actions on one member, in order, against the member's current state. */
final class Revalidation {
  private static final long DEFAULT_DEFERRAL_MICROS = TimeUnit.DAYS.toMicros(7);
  private static final Verdict APPLIED = Verdict.getDefaultInstance();

  private final ByteSpan memberId;
  private final ByteSpan deviceId;
  private final long systemTime;
  private final @Nullable FlatState state;
  private final LongFunction<FlatEvent> eventFinder;

  /** The event of the last package cited; at first the latest event, which most often is that. */
  private FlatEvent cited;

  /**
   * @param state receives the decisions; null for a member that is not enrolled
   * @param eventFinder returns the member's event of a system time, or an empty one
   */
  Revalidation(
      ByteSpan memberId,
      ByteSpan deviceId,
      long systemTime,
      @Nullable FlatState state,
      FlatEvent latest,
      LongFunction<FlatEvent> eventFinder) {
    cited = latest;
    this.memberId = memberId;
    this.deviceId = deviceId;
    this.systemTime = systemTime;
    this.state = state;
    this.eventFinder = eventFinder;
  }

  static boolean isConflict(Verdict verdict) {
    return switch (verdict.getReason()) {
      case IDENTITY_CHANGED, WITHDRAWN, SUPERSEDED, ALREADY_DECIDED -> true;
      case APPLIED, UNKNOWN_PACKAGE, UNKNOWN_RECOMMENDATION, INVALID, UNRECOGNIZED -> false;
    };
  }

  /**
   * Returns a verdict per citation of a serialized {@link ActionBatch}. The decision of the latest
   * action on a version stands.
   */
  List<Verdict> decideAll(ByteSpan batch) {
    var citations = new ArrayList<FlatCitation>();
    for (var fields = new WireReader(batch);
        fields.seekField(ActionBatch.CITATIONS_FIELD_NUMBER); ) {
      citations.add(new FlatCitation(fields.getBytes()));
    }
    var verdicts = new Verdict[citations.size()];
    for (int index = verdicts.length - 1; index >= 0; index--) {
      verdicts[index] = decideVerdict(citations.get(index));
    }
    return Arrays.asList(verdicts);
  }

  private Verdict decideVerdict(FlatCitation citation) {
    if (citation.kind == Action.Kind.KIND_UNSPECIFIED_VALUE) {
      return createRefusal(Verdict.Reason.INVALID).build();
    }
    if (state == null || !loadPackage(citation.packageId)) {
      return createRefusal(Verdict.Reason.UNKNOWN_PACKAGE).build();
    }
    FlatState citedState = Objects.requireNonNull(cited.state());
    ByteSpan ruleId = Recommendations.parseRuleId(memberId, citation.recommendationId);
    FlatState.Recommendation shown = citedState.findRecommendation(ruleId);
    if (shown == null || shown.withdrawal != null || shown.version != citation.version) {
      return createRefusal(Verdict.Reason.UNKNOWN_RECOMMENDATION).build();
    }
    if (citedState.getIdentityVersion() != state.getIdentityVersion()) {
      return createRefusal(Verdict.Reason.IDENTITY_CHANGED)
          .setIdentityVersion(state.getIdentityVersion())
          .build();
    }
    FlatState.Recommendation current = Objects.requireNonNull(state.findRecommendation(ruleId));
    if (current.withdrawal != null) {
      Withdrawal withdrawal = current.withdrawal.parseMessage(Withdrawal.parser());
      return createRefusal(Verdict.Reason.WITHDRAWN).setWithdrawal(withdrawal).build();
    }
    if (current.version != shown.version) {
      return createRefusal(Verdict.Reason.SUPERSEDED).setVersion(current.version).build();
    }
    boolean decidedByThisDevice =
        WireReader.findBytes(current.decision, Decision.DEVICE_ID_FIELD_NUMBER)
            .contentEquals(deviceId);
    ByteSpan other = decidedByThisDevice ? current.otherDecision : current.decision;
    if (WireReader.findVarint(other, Decision.SYSTEM_TIME_FIELD_NUMBER) > cited.systemTime()) {
      return createRefusal(Verdict.Reason.ALREADY_DECIDED)
          .setDecision(other.parseMessage(Decision.parser()))
          .build();
    }
    current.replaceDecisions(encodeDecision(citation), other);
    return APPLIED;
  }

  private boolean loadPackage(ByteSpan packageId) {
    if (cited.isIssue(packageId, deviceId)) {
      return true;
    }
    FlatEvent event = eventFinder.apply(PackageIds.parseSystemTime(packageId.decodeText()));
    if (!event.isIssue(packageId, deviceId)) {
      return false;
    }
    cited = event;
    return true;
  }

  private ByteSpan encodeDecision(FlatCitation citation) {
    var decision = new WireWriter(64);
    decision.putVarint(Decision.KIND_FIELD_NUMBER, citation.kind);
    decision.putBytes(Decision.DEVICE_ID_FIELD_NUMBER, deviceId);
    decision.putVarint(Decision.SYSTEM_TIME_FIELD_NUMBER, systemTime);
    decision.putVarint(Decision.VERSION_FIELD_NUMBER, citation.version);
    if (citation.kind == Action.Kind.DEFER_VALUE) {
      // A deferral with no end would be a dismissal.
      decision.putSignedVarint(
          Decision.DEFER_UNTIL_FIELD_NUMBER,
          citation.deferUntil.orElse(systemTime + DEFAULT_DEFERRAL_MICROS));
    }
    if (citation.occurredAt.isPresent()) {
      decision.putSignedVarint(Decision.OCCURRED_AT_FIELD_NUMBER, citation.occurredAt.getAsLong());
    }
    return decision.toSpan();
  }

  private static Verdict.Builder createRefusal(Verdict.Reason reason) {
    return Verdict.newBuilder().setReason(reason);
  }

  /** The fields of a serialized {@link Citation}. */
  private static final class FlatCitation {
    ByteSpan packageId = ByteSpan.EMPTY;
    ByteSpan recommendationId = ByteSpan.EMPTY;
    int version;
    int kind;
    OptionalLong deferUntil = OptionalLong.empty();
    OptionalLong occurredAt = OptionalLong.empty();

    FlatCitation(ByteSpan bytes) {
      for (var fields = new WireReader(bytes); fields.nextField(); ) {
        switch (fields.getFieldNumber()) {
          case Citation.PACKAGE_ID_FIELD_NUMBER -> packageId = fields.getBytes();
          case Citation.RECOMMENDATION_ID_FIELD_NUMBER -> recommendationId = fields.getBytes();
          case Citation.VERSION_FIELD_NUMBER -> version = (int) fields.getVarint();
          case Citation.LAST_KIND_FIELD_NUMBER -> kind = (int) fields.getVarint();
          case Citation.LAST_DEFER_UNTIL_FIELD_NUMBER ->
              deferUntil = OptionalLong.of(fields.getSignedVarint());
          case Citation.LAST_OCCURRED_AT_FIELD_NUMBER ->
              occurredAt = OptionalLong.of(fields.getSignedVarint());
          default -> {}
        }
      }
    }
  }
}
