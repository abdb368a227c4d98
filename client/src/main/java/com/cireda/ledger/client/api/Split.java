package com.cireda.ledger.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves {@code identifiers} from {@code memberId} to a new or existing member.
 *
 * @param previewAsOf if not null, the split is refused when its members have changed since then
 */
public record Split(
    String changeId,
    String memberId,
    List<Identifier> identifiers,
    String intoMemberId,
    String reason,
    @Nullable Instant previewAsOf) {
  public Split(
      String changeId,
      String memberId,
      List<Identifier> identifiers,
      String intoMemberId,
      String reason) {
    this(changeId, memberId, identifiers, intoMemberId, reason, null);
  }
}
