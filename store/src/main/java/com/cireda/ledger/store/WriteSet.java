package com.cireda.ledger.store;

import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.store.Write.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The writes of one log entry, for {@link Store#commit}. Dropping it discards them. */
public class WriteSet implements KeyValueWriter {
  private static final byte[] NO_VALUE = new byte[0];

  private final List<Write> writes = new ArrayList<>();
  private int appendCount;

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    writes.add(new Write(Operation.PUT, StoreKeys.encode(table, key), value));
  }

  @Override
  public void append(Table table, byte[] key, byte[] suffix) {
    writes.add(new Write(Operation.APPEND, StoreKeys.encode(table, key), suffix));
    appendCount++;
  }

  @Override
  public void delete(Table table, byte[] key) {
    writes.add(new Write(Operation.DELETE, StoreKeys.encode(table, key), NO_VALUE));
  }

  /** Sets the value that {@link Store#getAttachment} returns. */
  public void putAttachment(byte[] value) {
    writes.add(new Write(Operation.PUT, StoreKeys.ATTACHMENT, value));
  }

  int getAppendCount() {
    return appendCount;
  }

  List<Write> getWrites() {
    return writes;
  }

  long computeChecksum() {
    var checksum = new CRC32C();
    for (Write write : writes) {
      checksum.update(write.operation().tag);
      checksum.update(write.key());
      checksum.update(write.value());
    }
    return checksum.getValue();
  }
}
