package com.cireda.ledger.server.gateway.cds;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.PageRequest;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.SyncService;
import com.cireda.ledger.core.service.api.Ledger;
import com.cireda.ledger.core.view.ActionView;
import com.cireda.ledger.core.view.Page;
import com.cireda.ledger.core.view.SyncReply;
import com.cireda.ledger.server.gateway.problem.Problem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Saves feedback as a device's actions. Feedback has no sequence numbers, so this assigns them. */
final class FeedbackRecorder {
  private static final int MAX_ATTEMPTS = 8;
  private static final int PAGE_LIMIT = 10_000;

  private final Ledger ledger;

  FeedbackRecorder(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Saves those of {@code actions} that the device has not saved before. */
  SyncReply recordFeedback(Principal device, List<Action> actions) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      // The cursor is read before the saved actions: a concurrent repeat then either shows among
      // them or has taken the next number.
      SyncReply current = syncActions(device, List.of());
      Set<Action> saved = readSavedActions(device, actions);
      List<Action> numbered = new ArrayList<>();
      for (Action action : actions) {
        if (saved.add(action)) {
          numbered.add(
              action.toBuilder()
                  .setSequence(current.acknowledgedThrough() + numbered.size() + 1)
                  .build());
        }
      }
      try {
        return numbered.isEmpty() ? current : syncActions(device, numbered);
      } catch (LedgerException e) {
        if (e.getCode() != LedgerException.Code.SEQUENCE_REUSED) {
          throw e;
        }
      }
    }
    throw Problem.TOO_MANY_REQUESTS.toException(
        "Concurrent feedback took the next sequence " + MAX_ATTEMPTS + " times");
  }

  private SyncReply syncActions(Principal device, List<Action> actions) {
    return ledger.getSync().syncDevice(device, new SyncService.Request(actions, List.of(), false));
  }

  /** Returns the device's actions on the members of {@code actions}, without their sequences. */
  private Set<Action> readSavedActions(Principal device, List<Action> actions) {
    Set<Action> saved = new HashSet<>();
    for (String memberId : actions.stream().map(Action::getMemberId).distinct().toList()) {
      for (String cursor = ""; cursor != null; ) {
        Page<ActionView> page =
            ledger
                .getReads()
                .listActionsOfAnyId(
                    device, memberId, new PageRequest(OptionalLong.empty(), cursor, PAGE_LIMIT));
        page.items().stream()
            .filter(view -> view.deviceId().equals(device.id()))
            .forEach(view ->
                saved.add(view.action().toBuilder().setMemberId(memberId).clearSequence().build()));
        cursor = page.nextCursor();
      }
    }
    return saved;
  }
}
