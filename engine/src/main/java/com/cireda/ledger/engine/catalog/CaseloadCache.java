package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.model.Caseload;
import com.cireda.ledger.model.Visit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** The visits around the present of recently served clinicians. Thread-safe. */
final class CaseloadCache {
  /** An entry lists visits this far beyond a sync's window, and lasts that long. */
  static final long LIFETIME_MICROS = TimeUnit.HOURS.toMicros(6);

  /** As visits leave the window, a list that was cut has space for later ones. */
  private static final long CUT_LIFETIME_MICROS = TimeUnit.MINUTES.toMicros(1);

  private static final int STRIPE_COUNT = 16;
  private static final int SLOT_COUNT = 1 << 16;

  private final ByteCache caseloads;
  private final AtomicLongArray changeTimes = new AtomicLongArray(SLOT_COUNT);

  /** Any clinician's visits may have changed until {@code openedAt}, the store's system time. */
  CaseloadCache(long openedAt, long maxBytes) {
    caseloads = new ByteCache(maxBytes, STRIPE_COUNT);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      changeTimes.setPlain(slot, openedAt);
    }
  }

  /** Returns null unless the cached visits are those as of {@code asOf}. */
  @Nullable Caseload findCaseload(String clinicianId, long asOf) {
    return Messages.parseNullable(Caseload.parser(), findSerialized(clinicianId, asOf));
  }

  /** As {@link #findCaseload}, for only the member ids of its visits. */
  @Nullable List<String> findMemberIds(String clinicianId, long asOf) {
    byte[] caseload = findSerialized(clinicianId, asOf);
    if (caseload == null) {
      return null;
    }
    var memberIds = new ArrayList<String>(32);
    for (var fields = new WireReader(ByteSpan.of(caseload));
        fields.seekField(Caseload.VISITS_FIELD_NUMBER); ) {
      memberIds.add(
          WireReader.findBytes(fields.getBytes(), Visit.MEMBER_ID_FIELD_NUMBER).decodeText());
    }
    return memberIds;
  }

  private byte @Nullable [] findSerialized(String clinicianId, long asOf) {
    byte[] caseload = caseloads.get(Keys.encode(clinicianId), true);
    boolean isHit = caseload != null && isCurrent(clinicianId, ByteSpan.of(caseload), asOf);
    CacheCounter.CASELOADS.recordLookup(isHit);
    return isHit ? caseload : null;
  }

  private boolean isCurrent(String clinicianId, ByteSpan caseload, long asOf) {
    long readAt = WireReader.findVarint(caseload, Caseload.SYSTEM_TIME_FIELD_NUMBER);
    boolean isCut = new WireReader(caseload).seekField(Caseload.OMITTED_FROM_FIELD_NUMBER);
    return changeTimes.get(findSlot(clinicianId)) <= readAt
        && readAt <= asOf
        && asOf <= readAt + (isCut ? CUT_LIFETIME_MICROS : LIFETIME_MICROS);
  }

  void putCaseload(String clinicianId, Caseload caseload) {
    caseloads.put(Keys.encode(clinicianId), caseload.toByteArray());
  }

  /** Called before the position of the change is published. */
  void recordChange(String clinicianId, long systemTime) {
    changeTimes.set(findSlot(clinicianId), systemTime);
  }

  long getChangeTime(String clinicianId) {
    return changeTimes.get(findSlot(clinicianId));
  }

  private static int findSlot(String clinicianId) {
    return Keys.getSlot(clinicianId.hashCode(), SLOT_COUNT);
  }
}
