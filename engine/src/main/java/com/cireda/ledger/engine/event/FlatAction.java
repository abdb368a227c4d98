package com.cireda.ledger.engine.event;

import com.cireda.ledger.model.Action;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * An {@link Action} on its way from a request into a slice, for which most need no message.
 *
 * @param deferUntil like {@code occurredAt}, {@link FlatDecision#NO_TIME} if absent
 * @param original the whole action, or the default instance if it has no further field
 */
public record FlatAction(
    long sequence,
    String memberId,
    String packageId,
    String recommendationId,
    int version,
    int kind,
    long occurredAt,
    long deferUntil,
    String overrideReason,
    String note,
    Action original) {

  /** Returns a view of {@code actions} that builds a message on each access. */
  public static List<Action> asMessages(List<FlatAction> actions) {
    return new MessageView(actions);
  }

  /** Takes constant time for a result of {@link #asMessages}. */
  public static List<FlatAction> listOf(List<Action> actions) {
    return actions instanceof MessageView view
        ? view.actions
        : actions.stream().map(FlatAction::of).toList();
  }

  public static FlatAction of(Action action) {
    return new FlatAction(
        action.getSequence(),
        action.getMemberId(),
        action.getPackageId(),
        action.getRecommendationId(),
        action.getRecommendationVersion(),
        action.getKindValue(),
        action.hasOccurredAt() ? action.getOccurredAt() : FlatDecision.NO_TIME,
        action.hasDeferUntil() ? action.getDeferUntil() : FlatDecision.NO_TIME,
        action.getOverrideReason(),
        action.getNote(),
        action);
  }

  boolean hasDeferUntil() {
    return deferUntil != FlatDecision.NO_TIME;
  }

  public Action toMessage() {
    Action.Builder action =
        original.toBuilder()
            .setSequence(sequence)
            .setMemberId(memberId)
            .setPackageId(packageId)
            .setRecommendationId(recommendationId)
            .setRecommendationVersion(version)
            .setKindValue(kind)
            .setOverrideReason(overrideReason)
            .setNote(note);
    if (occurredAt != FlatDecision.NO_TIME) {
      action.setOccurredAt(occurredAt);
    }
    if (hasDeferUntil()) {
      action.setDeferUntil(deferUntil);
    }
    return action.build();
  }

  private static final class MessageView extends AbstractList<Action> implements RandomAccess {
    private final List<FlatAction> actions;

    MessageView(List<FlatAction> actions) {
      this.actions = actions;
    }

    @Override
    public Action get(int index) {
      return actions.get(index).toMessage();
    }

    @Override
    public int size() {
      return actions.size();
    }
  }
}
