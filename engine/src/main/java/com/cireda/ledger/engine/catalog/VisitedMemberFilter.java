package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Visit;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the members that have a current or future visit, and of their survivors, which
 * saves most lookups a seek. After a start and once a day, lookups build it again, each for a few
 * clinicians, whose past visits they skip. Thread-safe.
 */
final class VisitedMemberFilter {
  private static final int BIT_COUNT = 1 << 24;
  private static final long LIFETIME_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final int CLINICIANS_PER_LOOKUP = 8;

  /** An unfinished filter, which has the clinicians before {@code nextKey}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Load(long asOf, BitSet bits, byte[] nextKey) {}

  private final VersionedTable<Visit> visitsByClinician;

  private final Directory directory;
  private final AtomicBoolean isLoading = new AtomicBoolean();

  /** Guarded by {@code isLoading}. */
  private @Nullable Load load;

  private BitSet bits = new BitSet();

  /** Those added since the last load started, of which the latest may be unpublished. */
  private BitSet addedBits = new BitSet();

  private volatile long loadedAsOf = Long.MAX_VALUE;

  VisitedMemberFilter(VersionedTable<Visit> visitsByClinician, Directory directory) {
    this.directory = directory;
    this.visitsByClinician = visitsByClinician;
  }

  synchronized void addMember(String memberId) {
    bits.set(findBit(memberId));
    addedBits.set(findBit(memberId));
  }

  boolean mayHaveVisit(String memberId, long asOf) {
    if (isOutdated(asOf) && isLoading.compareAndSet(false, true)) {
      try {
        if (isOutdated(asOf)) {
          advanceLoad(asOf);
        }
      } finally {
        isLoading.set(false);
      }
    }
    synchronized (this) {
      return asOf < loadedAsOf || bits.get(findBit(memberId));
    }
  }

  private boolean isOutdated(long asOf) {
    return loadedAsOf == Long.MAX_VALUE || asOf - loadedAsOf > LIFETIME_MICROS;
  }

  private void advanceLoad(long asOf) {
    Load current = load;
    if (current == null) {
      synchronized (this) {
        current = new Load(asOf, addedBits, Keys.FIRST);
        addedBits = new BitSet();
      }
      load = current;
    }
    BitSet loaded = current.bits();
    byte[] from = current.nextKey();
    for (int count = 0; count < CLINICIANS_PER_LOOKUP; count++) {
      byte[] prefix = findClinicianKey(from);
      if (prefix == null) {
        synchronized (this) {
          loaded.or(addedBits);
          bits = loaded;
          loadedAsOf = current.asOf();
        }
        load = null;
        return;
      }
      from = Keys.getPrefixEnd(prefix);
      for (Row row :
          visitsByClinician.scanRows(
              Keys.append(prefix, current.asOf() - Schedule.LOOK_BACK_MICROS), from)) {
        visitsByClinician
            .streamVersions(row.key(), row.value(), Long.MAX_VALUE)
            .map(version -> version.value())
            .filter(Objects::nonNull)
            .map(Visit::getMemberId)
            .distinct()
            .forEach(memberId -> {
              loaded.set(findBit(memberId));
              loaded.set(findBit(directory.resolveMerges(memberId, asOf)));
            });
      }
    }
    load = new Load(current.asOf(), loaded, from);
  }

  /** Returns the encoded id of the first clinician with a row at or after {@code from}. */
  private byte @Nullable [] findClinicianKey(byte[] from) {
    List<Row> rows =
        visitsByClinician.reader().scan(Table.CLINICIAN_VISITS, from, Keys.LAST, 1, false);
    if (rows.isEmpty()) {
      return null;
    }
    byte[] key = rows.getFirst().key();
    return Arrays.copyOf(key, Bytes.indexOf(key, (byte) 0) + 1);
  }

  private static int findBit(String memberId) {
    return Keys.getSlot(memberId.hashCode(), BIT_COUNT);
  }
}
