package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.WriteContext;
import com.cireda.ledger.model.ArchivedMessage;
import java.util.List;

/** Stores messages that state no fact. */
public final class MessageArchive {
  private MessageArchive() {}

  /** Skips the messages whose ids are stored, so a redelivery changes nothing. */
  public static void addMessages(
      List<ArchivedMessage> messages, KeyValueReader reader, WriteContext context) {
    for (ArchivedMessage message : messages) {
      byte[] idKey = Keys.encode(message.getSourceId(), message.getMessageId());
      if (reader.get(Table.ARCHIVED_MESSAGE_IDS, idKey) == null) {
        byte[] key =
            Keys.append(
                Keys.encode(message.getSourceId(), context.systemTime()), message.getMessageId());
        byte[] value =
            message.toBuilder().setSystemTime(context.systemTime()).build().toByteArray();
        context.writer().put(Table.ARCHIVED_MESSAGE_IDS, idKey, new byte[0]);
        context.writer().put(Table.ARCHIVED_MESSAGES, key, value);
      }
    }
  }
}
