package com.cireda.ledger.core.view;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.DecidedAction;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.partition.ActionBatches;
import java.util.List;

/** An action and its verdict. Use {@link #getMemberId}: the stored action leaves it out. */
public record ActionView(
    String eventMemberId, String deviceId, long systemTime, Action action, Verdict verdict) {
  public static ActionView of(String memberId, MemberEvent event, DecidedAction decided) {
    return new ActionView(
        memberId,
        event.getDeviceId(),
        event.getSystemTime(),
        decided.getAction(),
        decided.getVerdict());
  }

  public static List<ActionView> listAll(String memberId, MemberEvent event) {
    return ActionBatches.unpackActions(event).stream()
        .map(decided -> of(memberId, event, decided))
        .toList();
  }

  /** Returns the member id as the device sent it. */
  public String getMemberId() {
    return action.getMemberId().isEmpty() ? eventMemberId : action.getMemberId();
  }
}
