package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The spans of system time between a backup and the start of the cluster restored from it. */
public final class LostIntervals {
  /** The entries with {@code backupTime < systemTime < restoreTime} are lost. */
  public record Interval(long backupTime, long restoreTime) {}

  private final List<Interval> intervals = new CopyOnWriteArrayList<>();

  LostIntervals(KeyValueReader reader) {
    for (Row row :
        reader.scan(Table.LOST_INTERVALS, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)) {
      intervals.add(new Interval(Keys.decodeNumber(row.key()), Keys.decodeNumber(row.value())));
    }
  }

  /** Returns the interval that contains {@code systemTime} and had ended by {@code asOf}. */
  public @Nullable Interval findInterval(long systemTime, long asOf) {
    for (Interval interval : intervals) {
      if (interval.backupTime() < systemTime
          && systemTime < interval.restoreTime()
          && interval.restoreTime() <= asOf) {
        return interval;
      }
    }
    return null;
  }

  /** Returns the time of the last restore up to {@code asOf}, or zero. */
  public long findLastRestoreTime(long asOf) {
    return findLastInterval(asOf).map(Interval::restoreTime).orElse(0L);
  }

  public Optional<Interval> findLastInterval(long asOf) {
    return intervals.stream()
        .filter(interval -> interval.restoreTime() <= asOf)
        .max(Comparator.comparingLong(Interval::restoreTime));
  }

  /** Returns those that had ended by {@code asOf}, oldest first. */
  public List<Interval> listIntervals(long asOf) {
    return intervals.stream().filter(interval -> interval.restoreTime() <= asOf).toList();
  }

  /** Every node of a restored cluster logs the backup's time, and the first entry counts. */
  void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    long backupTime = change.getRestoredBackupTime();
    if (backupTime != 0
        && intervals.stream().noneMatch(known -> known.backupTime() == backupTime)) {
      writer.put(Table.LOST_INTERVALS, Keys.encode(backupTime), Keys.encode(systemTime));
      intervals.add(new Interval(backupTime, systemTime));
    }
  }
}
