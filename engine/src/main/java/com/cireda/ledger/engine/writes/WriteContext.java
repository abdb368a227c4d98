package com.cireda.ledger.engine.writes;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Suspensions;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Member;
import com.google.common.base.Throwables;

/** The inputs of one slice and the writer of its rows. */
public interface WriteContext {
  long systemTime();

  Environment environment();

  KeyValueWriter writer();

  Suspensions suspensions();

  default boolean isSuspended(String memberId) {
    return suspensions().isSuspended(memberId, systemTime());
  }

  default boolean isSuspended(byte[] memberKey) {
    return !suspensions().isEmpty() && isSuspended(Keys.decodeId(memberKey));
  }

  default RuntimeException attributeFailure(String memberId, Throwable failure) {
    return attributeFailure(memberId, failure, /* isInChartWrite= */ false);
  }

  /** Returns the exception that can suspend the member, or throws {@code failure} itself. */
  default RuntimeException attributeFailure(
      String memberId, Throwable failure, boolean isInChartWrite) {
    // An earlier release may have applied its entry, and answered from it.
    if (failure instanceof MemberException
        || !environment().isEnabled(EngineFeature.MEMBER_SUSPENSION)) {
      Throwables.throwIfUnchecked(failure);
    }
    return new MemberException(memberId, systemTime(), isInChartWrite, failure);
  }

  default Freshness getFreshness(Member member) {
    return Freshness.of(environment(), member.getIdentifiersList(), systemTime());
  }
}
