package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the stored states and versions in one reply. The soonest packages may have any size. A
 * reserve then takes the small ones, so that members with large evidence do not displace others.
 */
final class PackageBudget {
  /** A clinician's packages have about 50 KB. */
  private static final int MAX_BYTES = 12 << 20;

  private static final int RESERVE_BYTES = 2 << 20;

  /** Below a row's share of a batch in {@code BatchedReads}, so that no row is read twice. */
  private static final int SMALL_PACKAGE_BYTES = 16_000;

  private final Snapshot snapshot;
  private final List<VersionId> versionIds;
  private final Iterator<RecommendationVersion> versions;
  private final Map<VersionId, RecommendationVersion> addedVersions = new HashMap<>();
  private @Nullable Iterator<List<Row>> truncatedRows;
  private int nextIndex;
  private long byteCount;

  /** {@code versions} reads {@code versionIds}, which are in the order of the packages. */
  PackageBudget(
      Snapshot snapshot, List<VersionId> versionIds, Iterator<RecommendationVersion> versions) {
    this.snapshot = snapshot;
    this.versionIds = versionIds;
    this.versions = versions;
  }

  /** Whether {@code events} may leave no space for recent versions. The reserve reads its own. */
  static boolean mayUseReserve(Collection<FlatEvent> events) {
    return events.stream().mapToLong(FlatEvent::countHeadBytes).sum() > MAX_BYTES / 2;
  }

  /** Reads the versions of the next package, and returns whether it fits. */
  boolean tryAddPackage(String memberId, int headBytes) {
    if (byteCount >= MAX_BYTES) {
      return byteCount < MAX_BYTES + RESERVE_BYTES && tryAddSmallPackage(memberId, headBytes);
    }
    byteCount += headBytes;
    while (hasNextVersion(memberId)) {
      RecommendationVersion version = versions.next();
      byteCount += version.getSerializedSize();
      addedVersions.put(versionIds.get(nextIndex++), version);
    }
    return true;
  }

  /** Returns the versions that were read for the added packages. */
  Map<VersionId, RecommendationVersion> getVersions() {
    return addedVersions;
  }

  private boolean tryAddSmallPackage(String memberId, int headBytes) {
    if (truncatedRows == null) {
      truncatedRows =
          snapshot.streamRows(
              Lists.transform(
                  versionIds.subList(nextIndex, versionIds.size()),
                  id -> new Read.Truncated(snapshot.planVersionRead(id), SMALL_PACKAGE_BYTES)));
    }
    var rows = new ArrayList<Row>();
    for (; hasNextVersion(memberId); nextIndex++) {
      rows.addAll(truncatedRows.next());
    }
    long packageBytes = headBytes + Row.countValueBytes(rows);
    if (packageBytes >= SMALL_PACKAGE_BYTES) {
      return false;
    }
    byteCount += packageBytes;
    Messages.parseAll(RecommendationVersion.parser(), rows)
        .forEach(version -> addedVersions.put(VersionId.of(version), version));
    return true;
  }

  private boolean hasNextVersion(String memberId) {
    return nextIndex < versionIds.size() && versionIds.get(nextIndex).memberId().equals(memberId);
  }
}
