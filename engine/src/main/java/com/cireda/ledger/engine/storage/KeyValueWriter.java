package com.cireda.ledger.engine.storage;

/**
 * Collects the writes of one entry in order. The caller commits them atomically, with the applied
 * index, before it applies the next entry; until then readers do not see them.
 */
public interface KeyValueWriter {
  void put(Table table, byte[] key, byte[] value);

  /** Concatenates {@code suffix} to the key's value, which counts as empty when absent. */
  void append(Table table, byte[] key, byte[] suffix);

  void delete(Table table, byte[] key);
}
