package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.DeviceKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Derives the state that a relay needs if the storage key is lost: the pending actions, sealed, and
 * no key that could seal another. Not thread-safe.
 */
final class SealedCopies {
  private TabletState state = TabletState.EMPTY;

  /** Saves the key exchange of each action that stays pending. */
  private Map<Action, Action> sealedByAction = new HashMap<>();

  /** Selects the keys and the clinician of the following actions. */
  void setState(TabletState newState) {
    state = newState.withoutPackages();
  }

  Action sealAction(Action action) {
    return SealedActions.sealEntry(new OutboxEntry(action, null), state)
        .orElseGet(() -> SealedActions.createMissingCopy(action.sequence()));
  }

  TabletState sealState() {
    var current = new HashMap<Action, Action>();
    var copies = new ArrayList<OutboxEntry>();
    for (OutboxEntry entry : state.outbox()) {
      if (entry.result() == null) {
        Action action = entry.action();
        Optional<Action> copy =
            Optional.ofNullable(sealedByAction.get(action))
                .or(() -> SealedActions.sealEntry(entry, state));
        copy.ifPresent(sealed -> current.put(action, sealed));
        copies.add(
            new OutboxEntry(
                copy.orElseGet(() -> SealedActions.createMissingCopy(action.sequence())), null));
      }
    }
    sealedByAction = current;
    List<DeviceKeys> grants =
        state.deviceKeys().stream()
            .map(keys ->
                new DeviceKeys(
                    keys.deviceId(), keys.clinicianId(), keys.sealingKey(), "", keys.relayGrant()))
            .toList();
    TabletState empty = TabletState.EMPTY;
    return new TabletState(
        state.lastSequence(),
        copies,
        empty.packages(),
        empty.keys(),
        empty.keysFetchedAt(),
        empty.latestDeviceTime(),
        empty.notices(),
        empty.bundle(),
        0,
        grants);
  }
}
