package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.LatestVersion;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.records.RecordVersions.Relation;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Orders a row against a version whose local times were read in another time zone of its source.
 */
record TimeZoneChanges(Snapshot snapshot, Fact row) {
  private static final long MAX_SHIFT_SECONDS = TimeUnit.HOURS.toSeconds(26);

  /** Returns nothing if the local times give the same order as the revisions. */
  Optional<Relation> findRelation(LatestVersion current, Supplier<List<Fact>> revisions) {
    long distance =
        Stream.of(row.getRevision(), row.getReissueRevision())
            .map(revision -> revision - current.getSentRevision())
            .min(Comparator.comparingLong(Math::abs))
            .orElseThrow();
    if (getScale() == 0
        || row.getFiling().getRestatementRevision() != 0
        || Math.abs(distance) > MAX_SHIFT_SECONDS * getScale()) {
      return Optional.empty();
    }
    long shift =
        revisions.get().reversed().stream()
            .filter(stored -> stored.getRevision() == current.getStoredRevision())
            .findFirst()
            .map(this::computeShift)
            .orElse(0L);
    if (Long.signum(distance) == Long.signum(distance - shift)) {
      return Optional.empty();
    }
    if (distance == shift) {
      // The same version, whose times are now read in the source's present zone.
      return Optional.of(Relation.NEWER);
    }
    boolean isRepeat =
        revisions.get().stream()
            .anyMatch(stored -> stored.getRevision() + computeShift(stored) == row.getRevision());
    // The sender's clock may have changed with the zone, or the earlier zone was wrong.
    return Optional.of(isRepeat ? Relation.OLDER : Relation.UNKNOWN);
  }

  boolean hasShiftedRevision(Supplier<List<Fact>> revisions) {
    return getScale() != 0
        && revisions.get().stream().anyMatch(stored -> computeShift(stored) != 0);
  }

  /** Returns what the source's present zone would add to the revision of {@code stored}. */
  private long computeShift(Fact stored) {
    Source earlier =
        stored.getSystemTime() == 0
            ? null
            : snapshot
                .catalog()
                .getEnvironments()
                .get(stored.getSystemTime())
                .sources()
                .get(row.getSourceId());
    return earlier == null
        ? 0
        : (getOffsetSeconds(earlier) - getOffsetSeconds(snapshot.getSource(row.getSourceId())))
            * getScale();
  }

  private int getOffsetSeconds(Source source) {
    long time =
        Math.max(row.getFiling().getOrder().getSentAt(), row.getFiling().getOrder().getCurrentAt());
    return ZoneId.of(source.getTimeZone())
        .getRules()
        .getOffset(Instant.EPOCH.plus(time, ChronoUnit.MICROS))
        .getTotalSeconds();
  }

  private long getScale() {
    return row.getFiling().getOrder().getRevisionsPerLocalSecond();
  }
}
