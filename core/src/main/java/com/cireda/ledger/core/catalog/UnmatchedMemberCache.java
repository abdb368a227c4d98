package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.concurrent.atomic.AtomicLongArray;

/** The members without a probable match, so that their repeated syncs read no store. */
final class UnmatchedMemberCache {

  private static final int SLOT_COUNT = 1 << 16;
  private static final int DATE_LENGTH = "1950-01-02".length();

  private final Cache<String, Long> checkTimes;

  /** By the hash of a member id or birth date, the time of the last change that can add a match. */
  private final AtomicLongArray changeTimes = new AtomicLongArray(SLOT_COUNT);

  private volatile long allChangedAt;

  UnmatchedMemberCache(long openedAt, long maxMemberCount) {
    checkTimes = CacheBuilder.newBuilder().maximumSize(maxMemberCount).build();
    allChangedAt = openedAt;
  }

  boolean contains(Member member, long asOf) {
    Long checkedAt = checkTimes.getIfPresent(member.getMemberId());
    return checkedAt != null
        && checkedAt <= asOf
        && checkedAt >= allChangedAt
        && checkedAt >= changeTimes.get(getSlot(member.getMemberId()))
        && checkedAt >= changeTimes.get(getSlot(member.getDemographics().getBirthDate()));
  }

  void add(Member member, long asOf) {
    if (member.getDemographics().getBirthDate().length() == DATE_LENGTH) {
      checkTimes.asMap().merge(member.getMemberId(), asOf, Math::max);
    }
  }

  void invalidateMember(String memberId, long systemTime) {
    changeTimes.set(getSlot(memberId), systemTime);
  }

  /** A partial {@code birthDate} agrees with many full ones. */
  void invalidateBirthDate(String birthDate, long systemTime) {
    if (birthDate.length() == DATE_LENGTH) {
      changeTimes.set(getSlot(birthDate), systemTime);
    } else {
      allChangedAt = systemTime;
    }
  }

  private static int getSlot(String key) {
    return Keys.getSlot(key.hashCode(), SLOT_COUNT);
  }
}
