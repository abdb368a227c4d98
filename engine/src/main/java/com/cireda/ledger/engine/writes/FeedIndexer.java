package com.cireda.ledger.engine.writes;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Severity;
import com.google.common.primitives.Bytes;

/** Passes on an entry's writes, and indexes those that give events, so that none can be missed. */
public record FeedIndexer(KeyValueWriter writer, long systemTime, int engineVersion)
    implements KeyValueWriter {
  /**
   * The first byte of a key in the worklist is a {@code Severity} number, this or {@link
   * #EARLIER_VERSION_LIST}. Only engine version 4 writes this list, and nothing reads it.
   */
  public static final int UNDELIVERED_CRITICAL_LIST = 9;

  /** Has the keys that the feed lacks, and is never pruned. */
  public static final int EARLIER_VERSION_LIST = 8;

  private static final byte[] NO_VALUE = new byte[0];

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    writer.put(table, key, value);
    switch (table) {
      case DEVICE_SYNCS -> {
        if (WireReader.findVarint(ByteSpan.of(value), DeviceSync.FIRST_SEQUENCE_FIELD_NUMBER)
            != 0) {
          putKey(FeedKey.Kind.SYNC, Keys.decodeFirstId(key));
        }
      }
      case VERSIONS -> putVersion(FeedKey.decodeVersionId(key), ByteSpan.of(value));
      case WITHDRAWALS ->
          writer.put(
              Table.FEED,
              FeedKey.ofVersion(systemTime, FeedKey.decodeVersionId(key), FeedKey.WITHDRAWN)
                  .encode(),
              NO_VALUE);
      case REVIEW_RESOLUTIONS -> putKey(FeedKey.Kind.RESOLUTION, Keys.decodeId(key));
      // The key starts with the member under which an action was undermined.
      case ACTION_REVIEWS -> putKey(FeedKey.Kind.REVIEWS, Keys.decodeFirstId(key));
      default -> {}
    }
  }

  @Override
  public void append(Table table, byte[] key, byte[] suffix) {
    writer.append(table, key, suffix);
  }

  @Override
  public void delete(Table table, byte[] key) {
    writer.delete(table, key);
  }

  public void putKey(FeedKey.Kind kind, String id) {
    writer.put(Table.FEED, FeedKey.of(systemTime, kind, id).encode(), NO_VALUE);
  }

  /** Announces a version that may already have a decision. */
  public void putStanding(String memberId, RecommendationState state) {
    putIssue(
        VersionId.of(memberId, state), state.getSeverityValue(), state.getDecision().toByteArray());
  }

  /** Lists a version in the worklist at a time before this entry's, where the feed has no key. */
  public void putEarlierKey(FeedKey key) {
    for (int list : new int[] {key.status(), EARLIER_VERSION_LIST}) {
      writer.put(Table.WORKLIST, Bytes.concat(new byte[] {(byte) list}, key.encode()), NO_VALUE);
    }
  }

  private void putVersion(VersionId id, ByteSpan version) {
    int severity =
        (int) WireReader.findVarint(version, RecommendationVersion.SEVERITY_FIELD_NUMBER);
    putIssue(id, severity, NO_VALUE);
    long waitingSince =
        WireReader.findVarint(version, RecommendationVersion.WAITING_SINCE_FIELD_NUMBER);
    if (waitingSince != 0
        && WireReader.findVarint(version, RecommendationVersion.FIRST_WAITING_VERSION_FIELD_NUMBER)
            == 0) {
      putEarlierKey(FeedKey.ofVersion(waitingSince, id, severity));
    }
  }

  private void putIssue(VersionId id, int severity, byte[] decision) {
    byte[] key = FeedKey.ofVersion(systemTime, id, severity).encode();
    writer.put(Table.FEED, key, decision);
    writer.put(Table.WORKLIST, Bytes.concat(new byte[] {(byte) severity}, key), NO_VALUE);
    if (severity == Severity.CRITICAL_VALUE
        && !EngineFeature.CONTINUED_WAITS.isEnabledIn(engineVersion)) {
      writer.put(
          Table.WORKLIST, Bytes.concat(new byte[] {UNDELIVERED_CRITICAL_LIST}, key), NO_VALUE);
    }
  }
}
