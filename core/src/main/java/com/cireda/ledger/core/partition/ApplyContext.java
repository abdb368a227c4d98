package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.EngineFeature;
import com.cireda.ledger.core.catalog.Suspensions;
import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.base.Throwables;

/** The inputs and the output of applying one slice. */
record ApplyContext(
    long systemTime,
    Environment environment,
    KeyValueWriter writer,
    ReviewCollector reviews,
    Suspensions suspensions) {
  boolean isSuspended(String memberId) {
    return suspensions.isSuspended(memberId, systemTime);
  }

  boolean isSuspended(byte[] memberKey) {
    return !suspensions.isEmpty() && isSuspended(Keys.decodeId(memberKey));
  }

  RuntimeException attributeFailure(String memberId, Throwable failure) {
    return attributeFailure(memberId, failure, /* isInChartWrite= */ false);
  }

  /** Returns the exception that can suspend the member, or throws {@code failure} itself. */
  RuntimeException attributeFailure(String memberId, Throwable failure, boolean isInChartWrite) {
    // An earlier release may have applied its entry, and answered from it.
    if (failure instanceof MemberException
        || !environment.isEnabled(EngineFeature.MEMBER_SUSPENSION)) {
      Throwables.throwIfUnchecked(failure);
    }
    return new MemberException(memberId, systemTime, isInChartWrite, failure);
  }

  Freshness getFreshness(Member member) {
    return Freshness.of(environment, member.getIdentifiersList(), systemTime);
  }
}
