package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.ArchivedMessage;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import java.util.List;

/** Stores messages that state no fact. */
final class MessageArchive {
  private MessageArchive() {}

  /** Skips the messages whose ids are stored, so a redelivery changes nothing. */
  static void addMessages(
      List<ArchivedMessage> messages, KeyValueReader reader, ApplyContext context) {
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
