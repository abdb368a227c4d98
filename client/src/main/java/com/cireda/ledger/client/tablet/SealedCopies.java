package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.DeviceKeys;
import java.util.Comparator;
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

  Optional<Action> sealAction(Action action) {
    return SealedActions.sealEntry(new OutboxEntry(action, null), state);
  }

  TabletState sealState() {
    var current = new HashMap<Action, Action>();
    for (OutboxEntry entry : state.outbox()) {
      if (entry.result() == null) {
        Optional.ofNullable(sealedByAction.get(entry.action()))
            .or(() -> SealedActions.sealEntry(entry, state))
            .ifPresent(sealed -> current.put(entry.action(), sealed));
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
        current.values().stream()
            .sorted(Comparator.comparingLong(Action::sequence))
            .map(sealed -> new OutboxEntry(sealed, null))
            .toList(),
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
