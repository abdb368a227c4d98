package com.cireda.ledger.engine.writes;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Keys;
import com.google.common.primitives.Bytes;
import java.util.Arrays;

/**
 * A key of {@code Table.FEED}, which names a stored row that gives events. Keys sort in the order
 * of the components.
 *
 * @param id that of the change, member, device or review, by {@code kind}
 * @param status a {@code Severity} number, or {@link #WITHDRAWN}; like {@code ruleId} and {@code
 *     version} only for a recommendation
 */
public record FeedKey(
    long systemTime, Kind kind, String id, String ruleId, int version, int status) {
  public static final int WITHDRAWN = 9;

  /** In the order of their events within one entry. The ids are part of the storage format. */
  public enum Kind {
    IDENTITY_CHANGE(0),
    RECOMMENDATION(1),
    SYNC(2),
    REVIEWS(3),
    RESOLUTION(4);

    private final byte id;

    Kind(int id) {
      this.id = (byte) id;
    }
  }

  static FeedKey of(long systemTime, Kind kind, String id) {
    return new FeedKey(systemTime, kind, id, "", 0, 0);
  }

  public static FeedKey ofVersion(long systemTime, VersionId id, int status) {
    return new FeedKey(
        systemTime, Kind.RECOMMENDATION, id.memberId(), id.ruleId(), id.version(), status);
  }

  public static FeedKey decode(byte[] key) {
    Kind kind = Kind.values()[key[Long.BYTES]];
    VersionId id = decodeVersionId(Arrays.copyOfRange(key, Long.BYTES + 1, key.length - 1));
    return new FeedKey(
        Keys.decodeNumber(key),
        kind,
        id.memberId(),
        id.ruleId(),
        id.version(),
        key[key.length - 1]);
  }

  static VersionId decodeVersionId(byte[] key) {
    int numberOffset = key.length - Long.BYTES;
    String[] ids = Keys.decodeId(Arrays.copyOf(key, numberOffset)).split("\0", 2);
    return new VersionId(
        ids[0], ids[1], (int) Keys.decodeNumber(Arrays.copyOfRange(key, numberOffset, key.length)));
  }

  public byte[] encode() {
    return Bytes.concat(
        Keys.encode(systemTime),
        new byte[] {kind.id},
        toVersionId().encodeKey(),
        new byte[] {(byte) status});
  }

  public VersionId toVersionId() {
    return new VersionId(id, ruleId, version);
  }

  public boolean isIssue() {
    return kind == Kind.RECOMMENDATION && status != WITHDRAWN;
  }
}
