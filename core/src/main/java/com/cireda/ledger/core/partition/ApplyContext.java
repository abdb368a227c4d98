package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.catalog.Suspensions;
import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.storage.KeyValueWriter;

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

  Freshness getFreshness(Member member) {
    return Freshness.of(environment, member.getIdentifiersList(), systemTime);
  }
}
