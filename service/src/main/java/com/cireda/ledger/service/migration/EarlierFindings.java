package com.cireda.ledger.service.migration;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Environments;
import com.cireda.ledger.engine.reviews.ActionReviews;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.service.findings.FindingFiling;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.reviews.ReviewService;
import com.cireda.ledger.service.reviews.StoredReview;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.Page;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Adds, once per cluster, the markers of the findings and retractions that engine version 4 left in
 * review, and then runs {@link EarlierFindingCheck} on each member. Each step is idempotent, so
 * several nodes may run it at once. Not thread-safe.
 */
public final class EarlierFindings {
  /** Its applied request marks the end of the work. */
  private static final String REQUEST_ID = "earlier-findings";

  private static final int REVIEWS_PER_STEP = 1000;
  private static final int MEMBERS_PER_STEP = 200;

  private final Cluster cluster;
  private final Transactions transactions;

  /** Null after the last review. */
  private @Nullable String cursor = "";

  private String lastMemberId = "";

  public EarlierFindings(Cluster cluster) {
    this.cluster = cluster;
    transactions = new Transactions(cluster, null);
  }

  public static boolean isPending(Snapshot snapshot) {
    Environments environments = snapshot.catalog().getEnvironments();
    return snapshot.getEnvironment().isEnabled(EngineFeature.RELEASE_0_5_WRITES)
        && environments.findStartTime(EngineFeature.RELEASE_0_4_WRITES)
            < environments.findStartTime(EngineFeature.RELEASE_0_5_WRITES)
        && snapshot
            .catalog()
            .getAppliedRequests()
            .findSystemTime(REQUEST_ID, snapshot.asOf())
            .isEmpty();
  }

  /** Flags the members of the next page of open reviews, or else checks the next members. */
  public void flagNextReviews() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    if (!isPending(snapshot)) {
      return;
    }
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_5_WRITES);
    if (cursor != null) {
      cursor = flagReviews(snapshot, upgradeTime, cursor);
    }
    if (cursor == null && checkMembers(snapshot, upgradeTime)) {
      var _ = new Transactions(cluster, REQUEST_ID).commitPlan(Principal.ROOT, _ -> new Proposal());
    }
  }

  /** Returns the next page's cursor. */
  private @Nullable String flagReviews(Snapshot snapshot, long upgradeTime, String pageCursor) {
    Page<StoredReview> page =
        ReviewService.readPage(
            snapshot.rewindTo(upgradeTime),
            "",
            /* openOnly= */ true,
            new PageRequest(OptionalLong.of(upgradeTime), pageCursor, REVIEWS_PER_STEP));
    for (StoredReview review : page.items()) {
      if (FindingFiling.needsFiling(review.getItem())
          && !ActionReviews.isUndermined(review.getItem())) {
        var _ =
            transactions.commitPlan(
                Principal.ROOT, latest -> planMarkers(latest, review.toView().reviewId()));
      }
    }
    return page.nextCursor();
  }

  /** Returns whether no member remains. */
  private boolean checkMembers(Snapshot snapshot, long upgradeTime) {
    List<Member> members =
        snapshot
            .catalog()
            .getDirectory()
            .listMembers("", lastMemberId, upgradeTime - 1, MEMBERS_PER_STEP);
    for (Member member : members) {
      if (planRepair(snapshot, member.getMemberId()).countSlices() > 0) {
        var _ =
            transactions.commitPlan(
                Principal.ROOT, latest -> planRepair(latest, member.getMemberId()));
      }
      lastMemberId = member.getMemberId();
    }
    return members.size() < MEMBERS_PER_STEP;
  }

  private static Proposal planRepair(Snapshot snapshot, String memberId) {
    String holderId = snapshot.catalog().getDirectory().resolveMerges(memberId, snapshot.asOf());
    return snapshot.catalog().getSuspensions().isChartSuspended(holderId, snapshot.asOf())
        ? new Proposal()
        : new EarlierFindingCheck(snapshot, holderId).planRepair();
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
