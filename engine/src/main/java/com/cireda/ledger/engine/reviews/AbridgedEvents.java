package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.FlatAction;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.engine.writes.WriteContext;
import com.cireda.ledger.model.AbridgedEvent;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ActionBatch;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.Verdict;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Copies of large events without their long texts, which an {@link ActionScan} reads instead. */
public final class AbridgedEvents {
  private static final int MIN_ACTION_BYTES = 4 << 10;

  private AbridgedEvents() {}

  /**
   * Stores a copy of {@code row}, the event of {@code sync}, if that is less than half as large.
   */
  public static void putCopy(
      FlatMemberSync sync, byte[] row, long previousDecisionTime, WriteContext context) {
    if (sync.packedActions().getLength() < MIN_ACTION_BYTES
        || !context.environment().isEnabled(EngineFeature.ABRIDGED_ACTIONS)) {
      return;
    }
    MemberEvent event = FlatEvent.parseMessage(row);
    String memberId = Keys.decodeId(sync.memberKey());
    List<Action> actions =
        ActionBatches.unpackActions(
                memberId, event, verdict -> verdict.getReason() == Verdict.Reason.APPLIED)
            .stream()
            .map(decided -> ActionReviews.abridgeText(decided.getAction()))
            .toList();
    var packed = new WireWriter(MIN_ACTION_BYTES);
    int citationCount =
        Arrays.stream(ActionBatches.packActions(memberId, FlatAction.listOf(actions), packed))
                .max()
                .orElse(-1)
            + 1;
    var copy = AbridgedEvent.newBuilder().setPreviousDecisionTime(previousDecisionTime);
    copy.getEventBuilder()
        .setSystemTime(event.getSystemTime())
        .setDeviceId(event.getDeviceId())
        .setActions(ActionBatch.newBuilder().setPacked(packed.toSpan().toByteString()))
        .addAllVerdicts(Collections.nCopies(citationCount, Verdict.getDefaultInstance()));
    byte[] value = copy.build().toByteArray();
    if (value.length < row.length / 2) {
      context
          .writer()
          .put(Table.ABRIDGED_EVENTS, Keys.append(sync.memberKey(), event.getSystemTime()), value);
    }
  }

  /** Iterates, newest first, over the copies with a system time in {@code [fromTime, toTime)}. */
  static Iterable<AbridgedEvent> scanCopies(
      KeyValueReader reader, String memberId, long fromTime, long toTime) {
    return RowScanner.parseRows(
        AbridgedEvent.parser(),
        RowScanner.scanRows(
            reader,
            Table.ABRIDGED_EVENTS,
            Keys.encode(memberId, fromTime),
            Keys.encode(memberId, toTime),
            true));
  }
}
