package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.simulator.checker.wire.Action;
import com.cireda.ledger.simulator.checker.wire.SyncRequest.HeldPackage;
import com.cireda.ledger.simulator.history.Body;
import java.util.List;

/** An encoded sync, and the body that stands for it in the history. */
record PreparedSync(Request request, Body recordedBody) {
  static PreparedSync of(Request request, SyncRequest sync) {
    List<Action> actions =
        sync.actions().stream()
            .map(action ->
                new Action(
                    action.sequence(),
                    action.memberId(),
                    action.packageId(),
                    action.recommendationId(),
                    action.recommendationVersion(),
                    action.kind(),
                    Action.ANY_TIME,
                    null,
                    null,
                    null))
            .toList();
    List<HeldPackage> held =
        sync.held().stream()
            .map(item -> new HeldPackage(item.memberId(), item.packageId()))
            .toList();
    return new PreparedSync(
        request,
        new com.cireda.ledger.simulator.checker.wire.SyncRequest(actions, held, null, List.of())
            .toCondensedBody());
  }
}
