package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.partition.RecentRows;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.CacheCounter;
import com.cireda.ledger.core.storage.Messages;
import com.google.common.collect.Iterators;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the versions of one request, preferring {@link RecentRows}. For one thread at a time. */
final class VersionReader {
  /** Bounds what an event loop parses, and the memory that is not reserved. */
  private static final int MAX_HELD_BYTES = 256 << 10;

  private final Snapshot snapshot;
  private final RecentRows.Source source;

  /** Each key is looked up once, so an eviction cannot cause a read that was not planned. */
  private final Map<ByteSpan, Optional<byte[]>> rowsByKey = new HashMap<>();

  private final Map<VersionId, RecommendationVersion> parsedVersions = new HashMap<>();
  private int heldBytes;

  VersionReader(Snapshot snapshot, RecentRows.Source source) {
    this.snapshot = snapshot;
    this.source = source;
  }

  boolean needsRead(VersionId id) {
    return findRow(id, id.encodeKey()) == null;
  }

  /** As {@link Snapshot#streamVersions}. */
  Iterator<RecommendationVersion> streamVersions(List<VersionId> ids) {
    Iterator<RecommendationVersion> stored =
        snapshot.streamVersions(ids.stream().filter(this::needsRead).toList());
    return Iterators.transform(
        ids.iterator(),
        id -> {
          byte[] row = findRow(id, id.encodeKey());
          return row == null
              ? stored.next()
              : parsedVersions.computeIfAbsent(
                  id, _ -> Messages.parse(RecommendationVersion.parser(), row));
        });
  }

  boolean hasComparedFacts(VersionId cited, long withdrawnAt) {
    return findRow(cited, RecentRows.encodeWithdrawalKey(cited, withdrawnAt)) != null;
  }

  Optional<List<Fact>> findComparedFacts(VersionId cited, long withdrawnAt) {
    return Optional.ofNullable(findRow(cited, RecentRows.encodeWithdrawalKey(cited, withdrawnAt)))
        .map(row -> Messages.parse(ChartBlock.parser(), row).getFactsList());
  }

  private byte @Nullable [] findRow(VersionId id, byte[] key) {
    return rowsByKey
        .computeIfAbsent(
            ByteSpan.of(key),
            _ -> {
              byte[] row =
                  heldBytes < MAX_HELD_BYTES
                      ? source.findRow(snapshot.catalog().getPartition(id.memberId()), key)
                      : null;
              CacheCounter.RECENT_ROWS.recordLookup(row != null);
              heldBytes += row == null ? 0 : row.length;
              return Optional.ofNullable(row);
            })
        .orElse(null);
  }
}
