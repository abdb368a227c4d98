package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.Verdicts;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;

/**
 * The values of {@code Table.REVIEWS}. Each is a {@link ReviewItems}, or the flat form of one that
 * has only a sync's conflicts:
 *
 * <pre>
 * 0  memberId  event
 * </pre>
 *
 * The {@link FlatEvent} has only its verdicts and actions, which replicas copy without unpacking.
 */
public final class ReviewRows {
  /** The flat form also has the actions that are no conflicts, and their notes. */
  public static final int MAX_FLAT_ACTION_BYTES = 1024;

  private ReviewRows() {}

  public static ReviewItems parseRow(byte[] row) {
    if (row.length == 0 || row[0] != 0) {
      return Messages.parse(ReviewItems.parser(), row);
    }
    var input = new WireReader(new ByteSpan(row, 1, row.length));
    String memberId = input.readBytes().decodeText();
    MemberEvent event =
        FlatEvent.parseMessage(Arrays.copyOfRange(row, input.getOffset(), row.length));
    return ReviewItems.newBuilder()
        .setMemberId(memberId)
        .setSystemTime(event.getSystemTime())
        .addAllItems(listConflicts(memberId, event))
        .build();
  }

  public static List<ReviewItems> parseRows(List<Row> rows) {
    return rows.stream().map(row -> parseRow(row.value())).toList();
  }

  public static byte[] encodeConflicts(
      String memberId,
      long systemTime,
      ByteSpan deviceId,
      List<Verdict> verdicts,
      ByteSpan packedActions) {
    var row = new WireWriter(256 + packedActions.getLength());
    row.appendVarint(0);
    row.appendDelimited(ByteSpan.ofText(memberId));
    new FlatEvent(systemTime, deviceId, FlatEvent.NO_PACKAGE, ByteSpan.EMPTY, null, ByteSpan.EMPTY)
        .writeHead(row);
    FlatEvent.writeTail(verdicts, packedActions, row);
    return row.toByteArray();
  }

  static List<ReviewItem> listConflicts(String memberId, MemberEvent event) {
    return Lists.transform(
        ActionBatches.unpackActions(memberId, event, Verdicts::isConflict),
        action ->
            ReviewItem.newBuilder()
                .setCause(ReviewItem.Cause.CONFLICT)
                .setDeviceId(event.getDeviceId())
                .setActionTime(event.getSystemTime())
                .setAction(action)
                .build());
  }
}
