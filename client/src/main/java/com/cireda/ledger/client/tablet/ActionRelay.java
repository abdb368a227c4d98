package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.DeviceKeys;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.UnavailableException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seals and uploads the outbox of a device id whose token has ended. */
final class ActionRelay {
  private record SealedAction(
      long sequence, @Nullable Boolean wasConflict, String clinicianId, String sealed) {}

  private record RelayRequest(
      String originDeviceId,
      String relayGrant,
      @Nullable Instant lastVerdictTime,
      List<SealedAction> actions) {}

  private final DeviceClient carrier;
  private final TabletStorage storage;
  private final TabletState state;
  private final Outbox outbox;
  private final List<OutboxEntry> missingCopies;
  private final BatchLimit batchLimit = new BatchLimit();
  private boolean sendsSingly;

  ActionRelay(DeviceClient carrier, TabletStorage storage) {
    this.carrier = carrier;
    this.storage = new FencedStorage(storage);
    state = this.storage.loadState();
    missingCopies = state.outbox().stream().filter(SealedActions::isMissingCopy).toList();
    outbox =
        new Outbox(
            state.withOutbox(
                state.lastSequence(),
                state.outbox().stream()
                    .filter(entry -> !SealedActions.isMissingCopy(entry))
                    .toList()));
  }

  void uploadActions() {
    if (!outbox.getEntries().isEmpty()) {
      drainOutbox();
    }
    if (!missingCopies.isEmpty()) {
      throw new IllegalStateException(
          "earlierStorage has no sealed copy of %d unsent action(s), which were queued before their author's key arrived; only the storage key can recover them"
              .formatted(missingCopies.size()));
    }
  }

  private void drainOutbox() {
    DeviceKeys origin = fetchOriginKeys();
    for (boolean isDone = false; !isDone; ) {
      isDone = sendBatch(origin);
      // Sealed copies are stored without encryption, and a verdict can quote its action.
      List<OutboxEntry> retained =
          Stream.concat(missingCopies.stream(), outbox.getEntries().stream())
              .filter(entry -> entry.result() == null || !SealedActions.isSealed(entry.action()))
              .toList();
      storage.saveState(state.withOutbox(outbox.getLastSequence(), retained));
    }
  }

  /** A change of {@code adminToken} ends the stored grant, which only its own device id renews. */
  private DeviceKeys fetchOriginKeys() {
    if (state.deviceKeys().isEmpty()) {
      throw createMissingKeyException();
    }
    DeviceKeys stored = state.deviceKeys().getLast();
    DeviceKeys current = carrier.fetchDeviceKeys();
    if (!stored.sealingKey().equals(current.sealingKey())) {
      throw createMissingKeyException();
    }
    return current.deviceId().equals(stored.deviceId()) ? current : stored;
  }

  /** Returns whether the cluster has every action. */
  private boolean sendBatch(DeviceKeys origin) {
    List<Action> pending = outbox.getPendingActions();
    BatchLimit.Batch batch =
        batchLimit.selectBatch(sendsSingly ? pending.stream().limit(1).toList() : pending);
    List<Action> actions = batch.actions();
    Optional<SyncReply.Result> lastVerdict = outbox.findLastVerdict();
    SyncReply reply;
    try {
      reply =
          carrier.sendRelay(
              new RelayRequest(
                  origin.deviceId(),
                  origin.relayGrant(),
                  lastVerdict.map(SyncReply.Result::systemTime).orElse(null),
                  actions.stream().map(this::sealAction).toList()),
              /* isSplittable= */ actions.size() > 1);
    } catch (UnavailableException e) {
      if (!batchLimit.tryShrink(batch, e)) {
        throw e;
      }
      return false;
    } catch (ApiException e) {
      if (batchLimit.tryShrink(batch, e)) {
        return false;
      }
      long cursor = e.getProblem().path("acknowledgedThrough").asLong();
      switch (e.getCode()) {
        case "lostSystemTime" ->
            outbox.rewindTo(Math.min(cursor, lastVerdict.orElseThrow().sequence() - 1));
        case "sequenceGap" -> {
          // Sealed copies have neither the lost actions nor a key that could seal placeholders.
          if (actions.stream().anyMatch(SealedActions::isSealed)) {
            outbox.resolveReuse(cursor);
          } else {
            outbox.rewindTo(cursor);
          }
        }
        case "sequenceReused" -> {
          if (actions.size() == 1) {
            outbox.resolveReuse(cursor);
          }
          sendsSingly = actions.size() > 1 || actions.getFirst().sequence() < cursor;
        }
        default -> throw e;
      }
      return false;
    }
    if (actions.isEmpty() && reply.acknowledgedThrough() < outbox.getLastSequence()) {
      outbox.rewindTo(reply.acknowledgedThrough());
      return false;
    }
    if (reply.results().size() < actions.size()) {
      throw new IllegalStateException("the actions are saved, but their verdicts are not ready");
    }
    outbox.recordResults(reply);
    return actions.size() == pending.size();
  }

  private SealedAction sealAction(Action action) {
    var entry =
        new OutboxEntry(
            action, null, outbox.findEarlierClinicianId(action.sequence()).orElse(null));
    Action sealed =
        SealedActions.sealEntry(entry, state).orElseThrow(ActionRelay::createMissingKeyException);
    return new SealedAction(
        sealed.sequence(),
        sealed.wasConflict(),
        Objects.requireNonNull(sealed.overrideReason()),
        Objects.requireNonNull(sealed.note()));
  }

  private static IllegalStateException createMissingKeyException() {
    return new IllegalStateException(
        "earlierStorage lacks an author's key of this cluster; register its device id again and sync it");
  }
}
