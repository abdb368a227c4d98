package com.cireda.ledger.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to an access through an earlier package.
 *
 * @param memberId the visited person's current id; null if the visits were to different people
 * @param visits in that case, those from which the clinician must select
 */
public record AccessReply(@Nullable String memberId, List<MemberPackage.ScheduledVisit> visits) {
  public AccessReply {
    visits = Json.getOrEmpty(visits);
  }
}
