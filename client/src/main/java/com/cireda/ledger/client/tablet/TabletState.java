package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.DeviceKeys;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.SignedPackage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a tablet keeps across restarts.
 *
 * @param lastSequence the highest sequence used so far
 * @param outbox pending and retained actions, in sequence order
 * @param packages those that release 0.1.0 downloaded
 * @param bundle the other packages: a {@code PackageBundle} in base64
 * @param latestDeviceTime the device time that the packages are known to have reached
 * @param clockLagMillis how far the device's clock was behind the cluster's at the last download;
 *     negative if it was ahead
 * @param deviceKeys those of each clinician that has synced, the latest last
 * @param accessDeadline the device time at which the token of the last sync expires
 */
public record TabletState(
    long lastSequence,
    List<OutboxEntry> outbox,
    List<SignedPackage> packages,
    KeySet keys,
    Instant keysFetchedAt,
    Instant latestDeviceTime,
    NoticeInbox notices,
    String bundle,
    long clockLagMillis,
    List<DeviceKeys> deviceKeys,
    @Nullable Instant accessDeadline) {
  static final TabletState EMPTY =
      new TabletState(
          0,
          List.of(),
          List.of(),
          new KeySet(List.of()),
          Instant.EPOCH,
          Instant.EPOCH,
          NoticeInbox.EMPTY,
          "");

  /** Defaults the fields that an earlier release did not store. */
  public TabletState {
    deviceKeys = Objects.requireNonNullElse(deviceKeys, List.of());
    bundle = Objects.requireNonNullElse(bundle, "");
    notices = Objects.requireNonNullElse(notices, NoticeInbox.EMPTY);
    latestDeviceTime = Objects.requireNonNullElse(latestDeviceTime, Instant.EPOCH);
  }

  /** Creates the state of a device whose token does not expire. */
  public TabletState(
      long lastSequence,
      List<OutboxEntry> outbox,
      List<SignedPackage> packages,
      KeySet keys,
      Instant keysFetchedAt,
      Instant latestDeviceTime,
      NoticeInbox notices,
      String bundle,
      long clockLagMillis,
      List<DeviceKeys> deviceKeys) {
    this(
        lastSequence,
        outbox,
        packages,
        keys,
        keysFetchedAt,
        latestDeviceTime,
        notices,
        bundle,
        clockLagMillis,
        deviceKeys,
        null);
  }

  /** Creates the state of a device whose clock is not behind. */
  public TabletState(
      long lastSequence,
      List<OutboxEntry> outbox,
      List<SignedPackage> packages,
      KeySet keys,
      Instant keysFetchedAt,
      Instant latestDeviceTime,
      NoticeInbox notices,
      String bundle) {
    this(
        lastSequence,
        outbox,
        packages,
        keys,
        keysFetchedAt,
        latestDeviceTime,
        notices,
        bundle,
        0,
        List.of());
  }

  /** Returns this state with those of {@code actions} that follow {@code lastSequence}. */
  TabletState withActions(List<Action> actions) {
    List<OutboxEntry> entries = new ArrayList<>(outbox);
    long sequence = lastSequence;
    for (Action action : actions) {
      if (action.sequence() > sequence) {
        entries.add(new OutboxEntry(action, null));
        sequence = action.sequence();
      }
    }
    return withOutbox(sequence, entries);
  }

  TabletState withoutPackages() {
    return new TabletState(
        lastSequence,
        outbox,
        List.of(),
        keys,
        keysFetchedAt,
        latestDeviceTime,
        notices,
        "",
        clockLagMillis,
        deviceKeys,
        accessDeadline);
  }

  TabletState withOutbox(long sequence, List<OutboxEntry> entries) {
    return new TabletState(
        sequence,
        entries,
        packages,
        keys,
        keysFetchedAt,
        latestDeviceTime,
        notices,
        bundle,
        clockLagMillis,
        deviceKeys,
        accessDeadline);
  }
}
