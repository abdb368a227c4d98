package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.RecommendationVersion;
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
public record ActionFilter(
    @Nullable Predicate<RecommendationVersion> predicate,
    @Nullable Set<RecordKey> citedRecords,
    long startTime) {
  public static final ActionFilter ALL = new ActionFilter(null, null, 0);

  public static ActionFilter of(Predicate<RecommendationVersion> predicate) {
    return new ActionFilter(predicate, null, 0);
  }
}
