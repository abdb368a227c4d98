package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.SyncReply;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of {@link Tablet#sync}.
 *
 * @param failure why the sync is incomplete, or null if every verdict and package has arrived
 * @param results the verdicts received, also by an incomplete sync
 * @param recalls the packages that were deleted because the cluster recalled them
 * @param visitsOmittedFrom null unless the caseload is too large for one sync; the downloaded
 *     packages then lack visits from this start on
 */
public record SyncReport(
    @Nullable RuntimeException failure,
    List<SyncReply.Result> results,
    List<SyncReply.Recall> recalls,
    @Nullable Instant visitsOmittedFrom) {
  public boolean isComplete() {
    return failure == null;
  }
}
