package com.cireda.ledger.engine.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.IndexBuild;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import java.util.List;
import java.util.stream.Stream;

/**
 * A secondary index from an id to the system times of its rows in another table of the same
 * partition. The tags are part of the storage format.
 */
public enum ListIndex {
  /** The events that have actions, unless the preceding event applied one. */
  ACTIONS_BY_MEMBER("a", IndexBuild.Index.ACTIONS),
  REVIEWS_BY_MEMBER("r", IndexBuild.Index.REVIEWS),
  /** Under the empty id, the records that may concern any member of a source. */
  AUDIT_BY_MEMBER("m", IndexBuild.Index.AUDIT),
  AUDIT_BY_ACTOR("u", IndexBuild.Index.AUDIT);

  private static final String NEWS_TAG = "!";
  private static final String SUMMARY_REQUEST_TAG = "?";

  private final String tag;
  private final IndexBuild.Index build;

  ListIndex(String tag, IndexBuild.Index build) {
    this.tag = tag;
    this.build = build;
  }

  /** Returns the build that adds the rows of earlier releases. */
  public IndexBuild.Index getBuild() {
    return build;
  }

  public byte[] encodePrefix(String id) {
    return Keys.encode(tag + id);
  }

  public byte[] encodeKey(String id, long systemTime) {
    return encodeKey(Keys.encode(id), systemTime);
  }

  public byte[] encodeKey(byte[] idKey, long systemTime) {
    return Keys.append(Bytes.concat(tag.getBytes(UTF_8), idKey), systemTime);
  }

  public static List<byte[]> encodeKeys(AuditRecord audit) {
    return Stream.concat(
            Stream.of(AUDIT_BY_ACTOR.encodeKey(audit.getActor(), audit.getSystemTime())),
            Streams.concat(
                    Stream.of(audit.getMemberId()).filter(id -> !id.isEmpty()),
                    audit.getMemberIdsList().stream(),
                    audit.getUnattributedSourceId().isEmpty() ? Stream.empty() : Stream.of(""))
                .map(id -> AUDIT_BY_MEMBER.encodeKey(id, audit.getSystemTime())))
        .toList();
  }

  /**
   * Returns the first key at {@code systemTime} of the index of urgent news, whose keys end in a
   * member id. It needs no build.
   */
  public static byte[] encodeNewsKey(long systemTime) {
    return Keys.encode(NEWS_TAG, systemTime);
  }

  /** Returns the key that asks for a summary of a member's actions, until it has been written. */
  public static byte[] encodeSummaryRequest(byte[] memberKey) {
    return Bytes.concat(SUMMARY_REQUEST_TAG.getBytes(UTF_8), memberKey);
  }

  /**
   * Records a critical version or a change of identity, of which the member's tablets are told at
   * once.
   */
  public static void putNews(String memberId, WriteContext context) {
    putKey(
        Bytes.concat(encodeNewsKey(context.systemTime()), Keys.encode(memberId)),
        context.environment(),
        context.writer());
  }

  public static void putKey(byte[] key, Environment environment, KeyValueWriter writer) {
    if (environment.isEnabled(EngineFeature.LIST_INDEXES)) {
      writer.put(Table.LIST_INDEXES, key, new byte[0]);
    }
  }
}
