package com.cireda.ledger.core.service;

import com.cireda.ledger.core.catalog.Environments;
import com.cireda.ledger.core.model.ReviewResolution;
import com.cireda.ledger.core.partition.ActionReviews;
import com.cireda.ledger.core.view.Page;
import java.util.OptionalLong;

/**
 * Adds, once per cluster, the markers of the findings and retractions that engine version 4 left in
 * review. Each step is idempotent, so several nodes may run it at once. Not thread-safe.
 */
public final class EarlierFindings {
  /** Its applied request marks the end of the work. */
  private static final String REQUEST_ID = "earlier-findings";

  private static final int REVIEWS_PER_STEP = 1000;

  private final Cluster cluster;
  private final Transactions transactions;
  private String cursor = "";

  public EarlierFindings(Cluster cluster) {
    this.cluster = cluster;
    transactions = new Transactions(cluster, null);
  }

  public static boolean isPending(Snapshot snapshot) {
    Environments environments = snapshot.catalog().getEnvironments();
    return snapshot.getEnvironment().engineVersion() >= 5
        && environments.findEngineStartTime(4) < environments.findEngineStartTime(5)
        && snapshot
            .catalog()
            .getAppliedRequests()
            .findSystemTime(REQUEST_ID, snapshot.asOf())
            .isEmpty();
  }

  /** Flags the members of the next page of open reviews. */
  public void flagNextReviews() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    if (!isPending(snapshot)) {
      return;
    }
    long upgradeTime = snapshot.catalog().getEnvironments().findEngineStartTime(5);
    Page<StoredReview> page =
        ReviewService.readPage(
            snapshot.rewindTo(upgradeTime),
            "",
            /* openOnly= */ true,
            new PageRequest(OptionalLong.of(upgradeTime), cursor, REVIEWS_PER_STEP));
    for (StoredReview review : page.items()) {
      if (FindingFiling.needsFiling(review.getItem())
          && !ActionReviews.isUndermined(review.getItem())) {
        var _ =
            transactions.commitPlan(
                Principal.ROOT, latest -> planMarkers(latest, review.toView().reviewId()));
      }
    }
    String nextCursor = page.nextCursor();
    if (nextCursor == null) {
      var _ = new Transactions(cluster, REQUEST_ID).commitPlan(Principal.ROOT, _ -> new Proposal());
    } else {
      cursor = nextCursor;
    }
  }

  private static Proposal planMarkers(Snapshot snapshot, String reviewId) {
    var proposal = new Proposal();
    StoredReview review = StoredReview.readById(snapshot, reviewId);
    if (review.isOpen()) {
      new FindingFiling(snapshot, proposal, review.toView(), ReviewResolution.getDefaultInstance())
          .planMarkers();
    }
    return proposal;
  }
}
