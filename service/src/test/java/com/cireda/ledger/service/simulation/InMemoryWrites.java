package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Table;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Writes that no reader sees yet. */
class InMemoryWrites implements KeyValueWriter {
  private final List<Consumer<InMemoryStore>> writes = new ArrayList<>();

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    writes.add(store -> store.getRows(table).put(key, value));
  }

  @Override
  public void append(Table table, byte[] key, byte[] suffix) {
    writes.add(store -> store.getRows(table).merge(key, suffix, Bytes::concat));
  }

  @Override
  public void delete(Table table, byte[] key) {
    writes.add(store -> store.getRows(table).remove(key));
  }

  void moveTo(InMemoryStore store) {
    writes.forEach(write -> write.accept(store));
    writes.clear();
  }
}
