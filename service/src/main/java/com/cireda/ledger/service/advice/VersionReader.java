package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.partition.RecentRows;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterators;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/** Reads the versions of one request, preferring {@link RecentRows}. For one thread at a time. */
public final class VersionReader {
  /** Bounds what an event loop parses, and the memory that is not reserved. */
  private static final int MAX_HELD_BYTES = 256 << 10;

  private final Snapshot snapshot;
  private final RecentRows.Source source;

  /** Each key is looked up once, so an eviction cannot cause a read that was not planned. */
  private final Map<VersionId, Optional<byte[]>> versionRows = new HashMap<>();

  private final Map<ByteSpan, Optional<byte[]>> comparedFactRows = new HashMap<>();
  private final Map<VersionId, RecommendationVersion> comparedVersions = new HashMap<>();
  private int heldBytes;

  public VersionReader(Snapshot snapshot, RecentRows.Source source) {
    this.snapshot = snapshot;
    this.source = source;
  }

  public boolean needsRead(VersionId id) {
    return findVersionRow(id).isEmpty();
  }

  /** As {@link Snapshot#streamVersions}. */
  public Iterator<RecommendationVersion> streamVersions(List<VersionId> ids) {
    return streamVersions(ids, (_, row) -> Messages.parse(RecommendationVersion.parser(), row));
  }

  /** The same, but a version may lack its watermarks, which are most of the cost of parsing. */
  public Iterator<RecommendationVersion> streamComparedVersions(List<VersionId> ids) {
    return streamVersions(
        ids, (id, row) -> comparedVersions.computeIfAbsent(id, _ -> parseWithoutWatermarks(row)));
  }

  boolean hasComparedFacts(VersionId cited, long withdrawnAt) {
    return findComparedFactRow(cited, withdrawnAt).isPresent();
  }

  Optional<List<Fact>> findComparedFacts(VersionId cited, long withdrawnAt) {
    return findComparedFactRow(cited, withdrawnAt)
        .map(row -> Messages.parse(ChartBlock.parser(), row).getFactsList());
  }

  private Iterator<RecommendationVersion> streamVersions(
      List<VersionId> ids, BiFunction<VersionId, byte[], RecommendationVersion> parser) {
    if (ids.isEmpty()) {
      return Collections.emptyIterator();
    }
    Iterator<RecommendationVersion> stored =
        snapshot.streamVersions(ids.stream().filter(this::needsRead).toList());
    return Iterators.transform(
        ids.iterator(),
        id -> findVersionRow(id).map(row -> parser.apply(id, row)).orElseGet(stored::next));
  }

  private static RecommendationVersion parseWithoutWatermarks(byte[] row) {
    var kept = new WireWriter(row.length);
    for (var fields = new WireReader(ByteSpan.of(row)); fields.nextField(); ) {
      if (fields.getFieldNumber() != RecommendationVersion.WATERMARKS_FIELD_NUMBER) {
        kept.appendBytes(new ByteSpan(row, fields.getFieldStart(), fields.getOffset()));
      }
    }
    return kept.toSpan().parseMessage(RecommendationVersion.parser());
  }

  private Optional<byte[]> findVersionRow(VersionId id) {
    return versionRows.computeIfAbsent(id, _ -> findRow(id, id.encodeKey()));
  }

  private Optional<byte[]> findComparedFactRow(VersionId cited, long withdrawnAt) {
    byte[] key = RecentRows.encodeWithdrawalKey(cited, withdrawnAt);
    return comparedFactRows.computeIfAbsent(ByteSpan.of(key), _ -> findRow(cited, key));
  }

  private Optional<byte[]> findRow(VersionId id, byte[] key) {
    byte[] row =
        heldBytes < MAX_HELD_BYTES
            ? source.findRow(snapshot.catalog().getPartition(id.memberId()), key)
            : null;
    CacheCounter.RECENT_ROWS.recordLookup(row != null);
    heldBytes += row == null ? 0 : row.length;
    return Optional.ofNullable(row);
  }
}
