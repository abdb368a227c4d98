package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.timeline.RecordKey;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects actions by the version that they cite.
 *
 * @param predicate null selects every version without reading it
 * @param citedRecords if not null, only a version that one of these supports passes {@code
 *     predicate}
 * @param startTime if positive, earlier actions need not be selected
 */
record ActionFilter(
    @Nullable Predicate<RecommendationVersion> predicate,
    @Nullable Set<RecordKey> citedRecords,
    long startTime) {
  static final ActionFilter ALL = new ActionFilter(null, null, 0);

  static ActionFilter of(Predicate<RecommendationVersion> predicate) {
    return new ActionFilter(predicate, null, 0);
  }
}
