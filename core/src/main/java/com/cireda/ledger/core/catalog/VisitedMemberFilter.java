package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the members that have a current or future visit, which saves most lookups a
 * seek. Once a day, one caller builds it again, and skips each clinician's past visits.
 * Thread-safe.
 */
final class VisitedMemberFilter {
  private static final int BIT_COUNT = 1 << 24;
  private static final long LIFETIME_MICROS = TimeUnit.DAYS.toMicros(1);

  private final VersionedTable<Visit> visitsByClinician;

  private final AtomicBoolean isLoading = new AtomicBoolean();
  private BitSet bits = new BitSet();

  /** Those added since the last load started, of which the latest may be unpublished. */
  private BitSet addedBits = new BitSet();

  private volatile long loadedAsOf = Long.MAX_VALUE;

  VisitedMemberFilter(VersionedTable<Visit> visitsByClinician) {
    this.visitsByClinician = visitsByClinician;
  }

  synchronized void addMember(String memberId) {
    bits.set(findBit(memberId));
    addedBits.set(findBit(memberId));
  }

  boolean mayHaveVisit(String memberId, long asOf) {
    if ((loadedAsOf == Long.MAX_VALUE || asOf - loadedAsOf > LIFETIME_MICROS)
        && isLoading.compareAndSet(false, true)) {
      try {
        loadMembers(asOf);
      } finally {
        isLoading.set(false);
      }
    }
    synchronized (this) {
      return asOf < loadedAsOf || bits.get(findBit(memberId));
    }
  }

  private void loadMembers(long asOf) {
    BitSet loaded;
    synchronized (this) {
      loaded = addedBits;
      addedBits = new BitSet();
    }

    for (byte[] prefix = findClinicianKey(Keys.FIRST);
        prefix != null;
        prefix = findClinicianKey(Keys.getPrefixEnd(prefix))) {
      for (Row row :
          visitsByClinician.scanRows(
              Keys.append(prefix, asOf - Schedule.LOOK_BACK_MICROS), Keys.getPrefixEnd(prefix))) {
        visitsByClinician
            .streamVersions(row.key(), row.value(), Long.MAX_VALUE)
            .map(version -> version.value())
            .filter(Objects::nonNull)
            .forEach(visit -> loaded.set(findBit(visit.getMemberId())));
      }
    }
    synchronized (this) {
      loaded.or(addedBits);
      bits = loaded;
      loadedAsOf = asOf;
    }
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
