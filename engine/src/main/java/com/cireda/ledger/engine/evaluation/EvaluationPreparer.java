package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.ChartStore;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.member.PendingMembers;
import com.cireda.ledger.engine.reviews.ReviewCollector;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Recomputation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates members outside apply, on one replica, so that every replica can write the result
 * without reading. A result is only a memo: if the member has changed since, every replica
 * evaluates it itself. Thread-safe.
 */
public final class EvaluationPreparer {
  /** Keeps log entries small; replicas evaluate a member with more evidence themselves. */
  private static final int MAX_RESULT_BYTES = 64 << 10;

  private final KeyValueReader reader;
  private final MemberStore store;
  private final ChartStore charts;
  private final PendingMembers pending;

  public EvaluationPreparer(
      KeyValueReader reader, MemberStore store, ChartStore charts, PendingMembers pending) {
    this.pending = pending;
    this.reader = reader;
    this.store = store;
    this.charts = charts;
  }

  /** The replica must have committed every entry up to {@code appliedTime}, and may be past it. */
  public Recomputation prepareRecomputation(Catalog catalog, long appliedTime, String memberId) {
    MemberStore.Head head = store.getHead(memberId);
    Recomputation.Builder memo;
    try {
      memo =
          head == null || catalog.getSuspensions().isSuspended(memberId, appliedTime)
              ? null
              : createMemo(catalog, appliedTime, head);
    } catch (RuntimeException | StackOverflowError | AssertionError _) {
      memo = null; // The replicas evaluate the member, and suspend it if they all fail too.
    }
    return (memo == null ? Recomputation.newBuilder() : memo).setMemberId(memberId).build();
  }

  private Recomputation.@Nullable Builder createMemo(
      Catalog catalog, long appliedTime, MemberStore.Head head) {
    String memberId = head.member().getMemberId();
    // A later evaluation may be cached before its versions are committed.
    if (head.state().getEvaluation().getSystemTime() > appliedTime) {
      return null;
    }
    Evaluation previous = head.state().getEvaluation();
    Environment environment = catalog.getEnvironments().get(appliedTime);
    List<Identifier> identifiers = head.member().getIdentifiersList();
    Freshness freshness = Freshness.of(environment, identifiers, appliedTime);
    if (!pending.contains(memberId)
        && Triggers.listWithoutFacts(previous, environment, freshness).isEmpty()) {
      return null;
    }

    var prepared =
        Recomputation.newBuilder()
            .setPreparedAt(appliedTime)
            .setRulesActivatedAt(environment.rulesActivatedAt())
            .setBehindKinds(freshness.behindKindBits());
    for (Identifier identifier : identifiers) {
      prepared.addIdentifiersBuilder().setSourceId(identifier.getSourceId());
    }
    // A timer that fires before the entry would add a cause.
    long validUntil =
        previous.hasDueAt() && previous.getDueAt() > appliedTime
            ? previous.getDueAt()
            : Long.MAX_VALUE;
    prepared.setValidUntil(validUntil);
    ReviewCollector reviews =
        charts.evaluateChanges(
            memberId,
            previous,
            environment,
            freshness,
            input -> {
              var evaluation =
                  new MemberEvaluation(
                      environment, freshness, store, head, input.chart(), input.causes());
              prepared
                  .setResult(evaluation.evaluateChanges(() -> store.readEvaluation(memberId)))
                  .setValidUntil(Math.min(validUntil, evaluation.getValidUntil()));
              var raised = new ReviewCollector(reader, environment);
              raised.addAfterRetractions(
                  head, prepared.getResult().getState(), input.chart().getTimeline());
              return raised;
            });
    return (reviews != null && !reviews.isEmpty())
            || prepared.getResult().getSerializedSize() > MAX_RESULT_BYTES
        ? null
        : prepared;
  }
}
