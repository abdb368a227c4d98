package com.cireda.ledger.server.gateway.cds;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.SyncReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Saves feedback as a device's actions. Feedback has no sequence numbers, so this assigns them. */
final class FeedbackRecorder {
  private static final int MAX_ATTEMPTS = 8;
  private static final int PAGE_LIMIT = 10_000;

  private final Ledger ledger;

  FeedbackRecorder(Ledger ledger) {
    this.ledger = ledger;
  }

  /** {@code results} has a verdict per action, unless {@code reply} is incomplete. */
  record Outcome(SyncReply reply, List<ActionView> results) {}

  /** Saves those of {@code actions} that the device has not saved before. */
  Outcome recordFeedback(Principal device, List<Action> actions) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      // The cursor is read before the saved actions: a concurrent repeat then either shows among
      // them or has taken the next number.
      SyncReply current = syncActions(device, List.of());
      Map<Action, ActionView> saved = readSavedActions(device, actions);
      List<Action> numbered = new ArrayList<>();
      for (Action action : new LinkedHashSet<>(actions)) {
        if (!saved.containsKey(action)) {
          numbered.add(
              action.toBuilder()
                  .setSequence(current.acknowledgedThrough() + numbered.size() + 1)
                  .build());
        }
      }
      try {
        SyncReply reply = numbered.isEmpty() ? current : syncActions(device, numbered);
        reply.results().forEach(result -> saved.put(getContent(result), result));
        return new Outcome(
            reply, reply.complete() ? actions.stream().map(saved::get).toList() : List.of());
      } catch (LedgerException e) {
        if (e.getCode() != LedgerException.Code.SEQUENCE_REUSED) {
          throw e;
        }
      }
    }
    throw Problem.TOO_MANY_REQUESTS.toException(
        "Concurrent feedback took the next sequence " + MAX_ATTEMPTS + " times");
  }

  private static Action getContent(ActionView saved) {
    return saved.action().toBuilder().setMemberId(saved.getMemberId()).clearSequence().build();
  }

  private SyncReply syncActions(Principal device, List<Action> actions) {
    return ledger.getSync().syncDevice(device, new SyncService.Request(actions, List.of(), false));
  }

  /** Returns the device's actions on the members of {@code actions}, by their content. */
  private Map<Action, ActionView> readSavedActions(Principal device, List<Action> actions) {
    Map<Action, ActionView> saved = new HashMap<>();
    for (String memberId : actions.stream().map(Action::getMemberId).distinct().toList()) {
      for (String cursor = ""; cursor != null; ) {
        Page<ActionView> page =
            ledger
                .getReads()
                .listActionsOfAnyId(
                    device, memberId, new PageRequest(OptionalLong.empty(), cursor, PAGE_LIMIT));
        page.items().stream()
            .filter(view -> view.deviceId().equals(device.id()))
            .forEach(view -> saved.putIfAbsent(getContent(view), view));
        cursor = page.nextCursor();
      }
    }
    return saved;
  }
}
