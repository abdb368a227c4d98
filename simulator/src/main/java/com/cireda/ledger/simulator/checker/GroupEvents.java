package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Row;
import com.cireda.ledger.simulator.checker.wire.BinaryReader;
import com.cireda.ledger.simulator.checker.wire.BinaryWriter;
import com.cireda.ledger.simulator.checker.wire.Json;
import java.util.List;

/** Part of what the history holds about one group of members. */
record GroupEvents(
    String groupId, List<Row> rows, List<SentAction> actions, List<ShownState> packages)
    implements Shuffle.Item {
  @Override
  public String getKey() {
    return groupId;
  }

  @Override
  public byte[] toByteArray() {
    return new BinaryWriter()
        .writeString(groupId)
        .writeList(rows, (row, output) -> output.writeBytes(Json.encode(row)))
        .writeList(actions, SentAction::writeTo)
        .writeList(packages, ShownState::writeTo)
        .toByteArray();
  }

  static GroupEvents parse(byte[] bytes) {
    var input = new BinaryReader(bytes);
    return new GroupEvents(
        input.readString(),
        input.readList(_ -> Json.parse(input.readBytes(), Row.class)),
        input.readList(SentAction::readFrom),
        input.readList(ShownState::readFrom));
  }
}
