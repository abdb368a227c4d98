package com.cireda.ledger.log.format;

import com.cireda.ledger.log.Claims;
import java.nio.ByteBuffer;

/**
 * One attempt to have the leader append an entry.
 *
 * <pre>
 * afterIndex:8  readIndex:8  count:4  exclusiveKey:8*  count:4  sharedKey:8*  entry
 * </pre>
 *
 * @param afterIndex an index that was committed before the first attempt was sent
 * @param entry in {@link EntryFormat}
 */
public record SubmitRequest(long afterIndex, Claims claims, ByteBuffer entry) {
  /** The request's entry is a view of {@code body}. */
  public static SubmitRequest decode(ByteBuffer body) {
    long afterIndex = body.getLong();
    var claims = new Claims(body.getLong(), readKeys(body), readKeys(body));
    return new SubmitRequest(afterIndex, claims, body.slice());
  }

  public int countBytes() {
    return (2 + claims.countKeys()) * Long.BYTES + 2 * Integer.BYTES + entry.remaining();
  }

  public void writeTo(ByteBuffer body) {
    body.putLong(afterIndex).putLong(claims.readIndex());
    writeKeys(claims.exclusiveKeys(), body);
    writeKeys(claims.sharedKeys(), body);
    body.put(entry.duplicate());
  }

  private static long[] readKeys(ByteBuffer body) {
    long[] keys = new long[body.getInt()];
    body.asLongBuffer().get(keys);
    body.position(body.position() + keys.length * Long.BYTES);
    return keys;
  }

  private static void writeKeys(long[] keys, ByteBuffer body) {
    body.putInt(keys.length).asLongBuffer().put(keys);
    body.position(body.position() + keys.length * Long.BYTES);
  }
}
