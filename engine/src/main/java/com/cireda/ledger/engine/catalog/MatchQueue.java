package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MatchTask;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** The {@link MatchTask}s that the matcher has not completed, by system time and number. */
public final class MatchQueue {
  private static final int MAX_TASK_ITEM_COUNT = 50;

  /**
   * Has the system time of the last completion, then that task's key, so that no scan passes over
   * deleted rows.
   */
  private static final byte[] CURSOR_KEY = {0};

  private final KeyValueReader reader;

  MatchQueue(KeyValueReader reader) {
    this.reader = reader;
  }

  /** Lists the first open tasks among those that were queued by {@code asOf}. */
  public List<Row> listTasks(long asOf, int limit) {
    byte[] cursor = reader.get(Table.MATCH_TASKS, CURSOR_KEY);
    return reader.scan(
        Table.MATCH_TASKS,
        Keys.getSuccessor(
            cursor == null ? CURSOR_KEY : Arrays.copyOfRange(cursor, Long.BYTES, cursor.length)),
        Keys.getPrefixEnd(Keys.encode(asOf)),
        limit,
        false);
  }

  /** Returns the system time at which the oldest open task was queued. */
  public Optional<Long> findOldestTime() {
    return listTasks(Long.MAX_VALUE, 1).stream()
        .findFirst()
        .map(row -> Keys.decodeNumber(row.key()));
  }

  /** Returns the system time of the last entry that completed a task, or zero. */
  public long getCompletionTime() {
    byte[] cursor = reader.get(Table.MATCH_TASKS, CURSOR_KEY);
    return cursor == null ? 0 : Keys.decodeNumber(cursor);
  }

  void addTasks(
      Collection<Identifier> patients,
      Collection<String> memberIds,
      Collection<String> strongIds,
      long systemTime,
      KeyValueWriter writer) {
    var tasks = new ArrayList<MatchTask.Builder>();
    Iterables.partition(patients, MAX_TASK_ITEM_COUNT)
        .forEach(items -> tasks.add(MatchTask.newBuilder().addAllPatients(items)));
    Iterables.partition(memberIds, MAX_TASK_ITEM_COUNT)
        .forEach(items -> tasks.add(MatchTask.newBuilder().addAllMemberIds(items)));
    Iterables.partition(strongIds, MAX_TASK_ITEM_COUNT)
        .forEach(items -> tasks.add(MatchTask.newBuilder().addAllStrongIds(items)));
    for (int number = 0; number < tasks.size(); number++) {
      writer.put(
          Table.MATCH_TASKS,
          Keys.append(Keys.encode(systemTime), number),
          tasks.get(number).build().toByteArray());
    }
  }

  void removeTasks(List<ByteString> keys, long systemTime, KeyValueWriter writer) {
    keys.forEach(key -> writer.delete(Table.MATCH_TASKS, key.toByteArray()));
    if (!keys.isEmpty()) {
      writer.put(
          Table.MATCH_TASKS,
          CURSOR_KEY,
          Bytes.concat(Keys.encode(systemTime), keys.getLast().toByteArray()));
    }
  }
}
