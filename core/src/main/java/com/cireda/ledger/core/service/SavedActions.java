package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.DeviceSync;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.partition.FlatEvent;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.ActionView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A device's saved actions, found through the sync records in its home partition. */
record SavedActions(Snapshot snapshot, String deviceId) {
  private static final int SCAN_ROW_COUNT = 16;

  /** Returns the device's highest saved sequence. */
  long readCursor() {
    List<DeviceSync> latest = readSyncs(snapshot, 1);
    return latest.isEmpty() ? 0 : latest.getFirst().getAcknowledgedThrough();
  }

  /** Returns the verdicts of the leading {@code actions} that are saved, with the same content. */
  List<ActionView> matchResent(List<Action> actions) {
    long cursor = readCursor();
    long first = actions.getFirst().getSequence();
    if (first - 1 > cursor) {
      throw new LedgerException(
          Code.SEQUENCE_GAP, "expected sequence " + (cursor + 1) + ", got " + first, cursor);
    }
    List<ActionView> saved = readActions(first, Math.min(cursor, actions.getLast().getSequence()));
    for (int i = 0; i < saved.size(); i++) {
      ActionView view = saved.get(i);
      // Release 0.1.0 saved no extra fields.
      if (!view.action().toBuilder()
          .clearExtraFields()
          .setMemberId(view.getMemberId())
          .build()
          .equals(actions.get(i).toBuilder().clearExtraFields().build())) {
        throw new LedgerException(
            Code.SEQUENCE_REUSED,
            "sequence " + (first + i) + " is already saved with other content",
            cursor);
      }
    }
    return saved;
  }

  private List<ActionView> readActions(long first, long last) {
    var memberIds = new ArrayList<String>();
    var reads = new ArrayList<Read>();
    Snapshot window = snapshot;
    long unreadThrough = last;
    while (unreadThrough >= first) {
      List<DeviceSync> syncs = readSyncs(window, SCAN_ROW_COUNT);
      for (DeviceSync sync : syncs) {
        long start = sync.getFirstSequence();
        if (start != 0 && start <= unreadThrough && unreadThrough >= first) {
          for (String memberId : sync.getActionMemberIdsList()) {
            memberIds.add(memberId);
            reads.add(snapshot.planEventRead(memberId, sync.getSystemTime()));
          }
          unreadThrough = start - 1;
        }
      }
      window = snapshot.rewindTo(syncs.getLast().getSystemTime() - 1);
    }
    var saved = new ArrayList<ActionView>();
    List<List<Row>> rows = snapshot.readRows(reads);
    for (int i = 0; i < rows.size(); i++) {
      MemberEvent event = FlatEvent.parseMessage(rows.get(i).getFirst().value());
      saved.addAll(ActionView.listAll(memberIds.get(i), event));
    }
    saved.removeIf(
        view -> view.action().getSequence() < first || view.action().getSequence() > last);
    saved.sort(Comparator.comparingLong(view -> view.action().getSequence()));
    return saved;
  }

  /** Reads the latest syncs first. */
  private List<DeviceSync> readSyncs(Snapshot window, int limit) {
    Read scan = window.planHistoryScan(Table.DEVICE_SYNCS, deviceId, 0, limit, true);
    return Messages.parseAll(DeviceSync.parser(), window.readRows(scan));
  }
}
