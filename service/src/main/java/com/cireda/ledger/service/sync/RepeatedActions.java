package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.service.devices.SavedActions;
import java.util.HashMap;
import java.util.List;

/**
 * Keeps the carrier of a sealed action from applying it twice. The ciphertext cannot fix the
 * sequence, because a carrier must renumber actions if another installation has used their numbers.
 */
final class RepeatedActions {
  private RepeatedActions() {}

  /** Marks as invalid each of {@code actions} whose content has an earlier sequence too. */
  static List<Action> markRepeats(SavedActions saved, List<Action> actions) {
    if (actions.isEmpty()) {
      return actions;
    }
    // Refuses a gap, which a concurrent request could fill with actions that are not read here.
    var _ = saved.checkNoGap(actions.getFirst().getSequence());
    var firstSequences = new HashMap<Action, Long>();
    actions.forEach(
        action -> firstSequences.merge(getContent(action), action.getSequence(), Math::min));
    saved.visitActionsSince(
        actions.stream()
            .mapToLong(action -> PackageIds.parseSystemTime(action.getPackageId()))
            .filter(time -> time > 0)
            .min()
            .orElse(Long.MAX_VALUE),
        view ->
            firstSequences.computeIfPresent(
                getContent(view.action().toBuilder().setMemberId(view.getMemberId()).build()),
                (_, sequence) -> Math.min(sequence, view.action().getSequence())));
    return actions.stream()
        .map(action ->
            markRepeat(
                action, firstSequences.getOrDefault(getContent(action), action.getSequence())))
        .toList();
  }

  private static Action markRepeat(Action action, long firstSequence) {
    return firstSequence < action.getSequence() && action.getInvalidCause().isEmpty()
        ? action.toBuilder()
            .setInvalidCause("the sealed action repeats sequence " + firstSequence)
            .build()
        : action;
  }

  private static Action getContent(Action action) {
    return SavedActions.editContent(action).clearSequence().build();
  }
}
