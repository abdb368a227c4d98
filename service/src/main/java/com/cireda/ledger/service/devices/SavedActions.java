package com.cireda.ledger.service.devices;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.ExtraField;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ActionView;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A device's saved actions, found through the sync records in its home partition. */
public record SavedActions(Snapshot snapshot, String deviceId) {
  private static final int SCAN_ROW_COUNT = 16;
  private static final int LONG_SCAN_ROW_COUNT = 512;

  /** Of a saved action whose resend has other unknown fields. The verdict names only these. */
  private static final int MAX_NAMED_FIELD_COUNT = 16;

  /** Returns the device's highest saved sequence. */
  public long readCursor() {
    Iterator<DeviceSync> syncs = scanSyncs(1);
    return syncs.hasNext() ? syncs.next().getAcknowledgedThrough() : 0;
  }

  /** Whether the device's last sync listed a package. */
  public boolean holdsPackages() {
    DeviceSync last = findLastDirectSync();
    return last != null && last.getHeldPackageIdsCount() > 0;
  }

  /** Returns the last sync that was not relayed, with its lists resolved. */
  @Nullable DeviceSync findLastDirectSync() {
    return findLastSync(sync -> !sync.getRelayed());
  }

  @Nullable DeviceSync findLastSync(Predicate<DeviceSync> filter) {
    return Streams.stream(scanSyncs(SCAN_ROW_COUNT))
        .filter(filter)
        .findFirst()
        .map(sync -> DeviceSyncs.resolveLists(snapshot, deviceId, sync))
        .orElse(null);
  }

  /**
   * Returns the action that follows {@code cursor}, which was the device's at {@code systemTime}.
   */
  public @Nullable ActionView findFirstAfter(long cursor, long systemTime) {
    if (readCursor() <= cursor) {
      return null;
    }
    Read.Scan scan =
        snapshot.planHistoryScan(Table.DEVICE_SYNCS, deviceId, systemTime, SCAN_ROW_COUNT, false);
    DeviceSync sync =
        Iterables.find(
            RowScanner.parseRows(
                DeviceSync.parser(), RowScanner.scanRows(scan, snapshot::readRows)),
            candidate -> candidate.getFirstSequence() != 0);
    var found = new ArrayList<ActionView>();
    visitActions(
        sync,
        view -> {
          if (view.action().getSequence() == sync.getFirstSequence()) {
            found.add(view);
          }
        });
    return found.getFirst();
  }

  /** Returns the cursor, unless sequence {@code first} would leave a gap after it. */
  public long checkNoGap(long first) {
    long cursor = readCursor();
    if (first - 1 > cursor) {
      throw new LedgerException(
          Code.SEQUENCE_GAP, "expected sequence " + (cursor + 1) + ", got " + first, cursor);
    }
    return cursor;
  }

  /** Streams the syncs from {@code systemTime} on, latest first. */
  Stream<DeviceSync> streamSyncsSince(long systemTime) {
    return Streams.stream(scanSyncs(LONG_SCAN_ROW_COUNT))
        .takeWhile(sync -> sync.getSystemTime() >= systemTime);
  }

  public void visitActionsSince(long systemTime, Consumer<ActionView> visitor) {
    streamSyncsSince(systemTime).forEach(sync -> visitActions(sync, visitor));
  }

  /** Returns the verdicts of the leading {@code actions} that are saved, with the same content. */
  public List<ActionView> matchResent(List<Action> actions, boolean isRelayed) {
    long first = actions.getFirst().getSequence();
    long cursor = checkNoGap(first);
    var saved = new ActionView[(int) Math.min(cursor - first + 1, actions.size())];
    for (DeviceSync sync : listSavingSyncs(first, saved.length)) {
      visitActions(
          sync,
          view -> {
            long index = view.action().getSequence() - first;
            if (index >= 0
                && index < saved.length
                && hasSameContent(view, actions.get((int) index), isRelayed)) {
              saved[(int) index] = shareContent(view, actions.get((int) index));
            }
          });
    }
    int reusedIndex = Arrays.asList(saved).indexOf(null);
    if (reusedIndex >= 0) {
      throw new LedgerException(
          Code.SEQUENCE_REUSED,
          "sequence " + (first + reusedIndex) + " is already saved with other content",
          cursor);
    }
    return List.of(saved);
  }

  /**
   * Returns how many leading {@code actions} are saved, from the device's partition alone. Returns
   * zero unless they are all the actions of earlier syncs, and have those syncs' digests.
   */
  public int countResentByDigest(List<Action> actions) {
    long first = actions.getFirst().getSequence();
    int savedCount = (int) Math.min(checkNoGap(first) - first + 1, actions.size());
    for (DeviceSync sync : listSavingSyncs(first, savedCount)) {
      long from = sync.getFirstSequence() - first;
      long to = sync.getAcknowledgedThrough() - first + 1;
      if (from < 0
          || to > savedCount
          || computeDigest(actions.subList((int) from, (int) to)) != sync.getActionsDigest()) {
        return 0;
      }
    }
    return savedCount;
  }

  public static long computeDigest(List<Action> actions) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (Action action : actions) {
      byte[] content = editContent(action).build().toByteArray();
      hasher.putInt(content.length).putBytes(content);
    }
    return hasher.hash().asLong();
  }

  /** Returns {@code action} without the fields in which a resend may differ. */
  public static Action.Builder editContent(Action action) {
    // Release 0.1.0 saved no extra fields.
    return action.toBuilder().clearExtraFields().clearWasConflict().clearAuthor();
  }

  /**
   * Returns the syncs that saved the {@code count} sequences from {@code first}, latest first. It
   * omits their packages, which can be thousands each.
   */
  private List<DeviceSync> listSavingSyncs(long first, int count) {
    var saving = new ArrayList<DeviceSync>();
    long unreadThrough = first - 1 + count;
    for (Iterator<DeviceSync> syncs = scanSyncs(SCAN_ROW_COUNT); unreadThrough >= first; ) {
      DeviceSync sync = syncs.next();
      if (sync.getFirstSequence() != 0 && sync.getFirstSequence() <= unreadThrough) {
        unreadThrough = sync.getFirstSequence() - 1;
        saving.add(sync.toBuilder().clearHeldPackageIds().clearOfferedMemberIds().build());
      }
    }
    return saving;
  }

  private void visitActions(DeviceSync sync, Consumer<ActionView> visitor) {
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            sync.getActionMemberIdsList().stream()
                .map(memberId -> snapshot.planEventRead(memberId, sync.getSystemTime()))
                .toList());
    for (String memberId : sync.getActionMemberIdsList()) {
      ActionView.listAll(memberId, FlatEvent.parseMessage(answers.next().getFirst().value()))
          .forEach(visitor);
    }
  }

  private static boolean hasSameContent(ActionView saved, Action resent, boolean isRelayed) {
    Action.Builder first = editContent(saved.action()).setMemberId(saved.getMemberId());
    Action.Builder second = editContent(resent);
    // A sealed copy is JSON, in which an invalid value is quoted otherwise than in a compact sync.
    if (isRelayed && !first.getInvalidCause().isEmpty() && !second.getInvalidCause().isEmpty()) {
      second.setInvalidCause(first.getInvalidCause());
    }
    return first.build().equals(second.build());
  }

  /** Returns a view that takes little memory beyond {@code resent}, whatever was saved with it. */
  private static ActionView shareContent(ActionView saved, Action resent) {
    Action.Builder action = resent.toBuilder().setMemberId(saved.action().getMemberId());
    List<ExtraField> savedFields = saved.action().getExtraFieldsList();
    if (!savedFields.equals(resent.getExtraFieldsList())) {
      action.clearExtraFields();
      savedFields.stream()
          .limit(MAX_NAMED_FIELD_COUNT)
          .forEach(field -> action.addExtraFieldsBuilder().setName(field.getName()));
    }
    return new ActionView(
        saved.eventMemberId(),
        saved.deviceId(),
        saved.clinicianId(),
        saved.systemTime(),
        action.build(),
        saved.verdict());
  }

  /** Reads the latest syncs first, {@code batchRowCount} at a time. */
  private Iterator<DeviceSync> scanSyncs(int batchRowCount) {
    Read.Scan scan = snapshot.planHistoryScan(Table.DEVICE_SYNCS, deviceId, 0, batchRowCount, true);
    return RowScanner.parseRows(DeviceSync.parser(), RowScanner.scanRows(scan, snapshot::readRows))
        .iterator();
  }
}
