package com.cireda.ledger.service.reviews;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.reviews.ActionReviews;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.ReviewProgress;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.service.advice.Explainer;
import com.cireda.ledger.service.findings.FindingFiling;
import com.cireda.ledger.service.paging.MemberLists;
import com.cireda.ledger.service.paging.OrderedRows;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.Pager;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.transaction.ActionAuthors;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.ReviewIds;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AccessReview;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.IncompleteScanReview;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.QueueItem;
import com.cireda.ledger.service.view.ReviewView;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The queue of conflicts, undermined actions and unusual access. A resolution is a further event.
 */
public final class ReviewService {
  /** An explanation may read a chart. */
  private static final int MAX_PAGE_SIZE = 200;

  private final Transactions transactions;

  public ReviewService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Lists items oldest first; those of one member unless {@code memberId} is empty. */
  public Page<QueueItem> listReviews(
      Principal user, String memberId, boolean openOnly, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(user, page.asOf(), "listReviews", memberId, "");

    // The items of release 0.1.0 have no changes, so its longer pages read no charts.
    boolean hasChanges = !snapshot.catalog().getEnvironments().hasFirstReleaseForm(snapshot.asOf());
    for (int limit = hasChanges ? Math.min(page.limit(), MAX_PAGE_SIZE) : page.limit(); ; ) {
      Page<StoredReview> stored =
          readPage(
              snapshot, memberId, openOnly, new PageRequest(page.asOf(), page.cursor(), limit));
      // A chart grows after asOf, so a limit on the bytes read would change the page later.
      var explainer = new Explainer(snapshot, hasChanges ? Long.MAX_VALUE : 0);
      List<QueueItem> items = explainItems(snapshot, explainer, stored.items());
      if (!hasChanges || explainer.getAbbreviatedCount() == 0) {
        if (memberId.isEmpty()) {
          transactions.auditMembers(
              user,
              "listReviews",
              stored.items().stream().map(review -> review.row().getMemberId()));
        }
        return new Page<>(stored.asOf(), items, stored.nextCursor());
      }
      // A shorter page explains each of its items in full.
      limit = items.size() - explainer.getAbbreviatedCount();
    }
  }

  public static Page<StoredReview> readPage(
      Snapshot snapshot, String memberId, boolean openOnly, PageRequest page) {
    List<String> memberIds = MemberLists.listMemberIds(snapshot, memberId);
    Predicate<StoredReview> filter =
        review ->
            (!openOnly || review.isOpen())
                && (memberId.isEmpty() || memberIds.contains(review.row().getMemberId()));
    Function<List<Row>, List<List<StoredReview>>> expand =
        rows ->
            StoredReview.readAll(snapshot, ReviewRows.parseRows(rows)).stream()
                .map(reviews -> reviews.stream().filter(filter).toList())
                .toList();
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.LIST_INDEXES)
        || (memberId.isEmpty() && !openOnly)) {
      Pager pager = Pager.ofTimeOrderedTable(snapshot, Table.REVIEWS);
      return (memberId.isEmpty() ? pager : pager.restrictTo(memberId)).readPage(page, expand);
    }
    OrderedRows rows =
        memberId.isEmpty()
            ? OrderedRows.ofOpenReviews(snapshot)
            : OrderedRows.ofReviews(snapshot, memberIds);
    return rows.readPage(page, TimeRange.ALL, expand);
  }

  /** Counts the open items of all members. */
  public long countOpenReviews(Principal user) {
    Snapshot snapshot = transactions.beginRead(user, OptionalLong.empty());
    ReviewProgress indexed = snapshot.catalog().getReviewIndex().getProgress(snapshot.asOf());
    long openCount = indexed.getOpenCount();
    for (CatalogChange batch = ReviewIndexer.readBatch(snapshot, indexed);
        batch != null;
        batch = ReviewIndexer.readBatch(snapshot, batch.getNoticeBatch().getProgress())) {
      openCount += batch.getNoticeBatch().getProgress().getOpenCount();
    }
    return openCount;
  }

  /**
   * Resolves an open item, unless it has gained a cause after {@code seenAt}, which defaults to the
   * time of the cause that {@code reviewId} names. Returns the resolution's system time, also on a
   * resend.
   */
  public long resolveReview(Principal user, String reviewId, String note, OptionalLong seenAt) {
    return resolveReview(
        user, reviewId, ReviewResolution.newBuilder().setNote(note).build(), seenAt);
  }

  /** As above. {@code choice} has the note and, for a finding, where it belongs. */
  public long resolveReview(
      Principal user, String reviewId, ReviewResolution choice, OptionalLong seenAt) {
    var originalTime = new AtomicLong();
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          StoredReview review = StoredReview.readById(snapshot, reviewId);
          var requested =
              choice.toBuilder()
                  .setReviewId(ReviewView.formatId(review.row(), review.index()))
                  .setUserId(user.formatActor())
                  .build();
          ReviewResolution saved = review.resolution();
          if (saved == null) {
            FindingFiling.checkResolution(review.getItem(), requested);
            long seenTime = seenAt.orElse(ReviewIds.parseCauseTime(reviewId));
            Proposal proposal = planResolution(snapshot, review, requested);
            excludeUnseenCauses(proposal, snapshot, review, seenTime);
            if (FindingFiling.needsFiling(review.getItem())) {
              new FindingFiling(snapshot, proposal, review.toView(), requested).planFiling();
            }
            return proposal;
          }
          if (!saved.toBuilder().clearSystemTime().build().equals(requested)) {
            throw new LedgerException(
                LedgerException.Code.ALREADY_RESOLVED,
                "the item was already resolved by " + saved.getUserId() + ": " + saved.getNote());
          }
          originalTime.set(saved.getSystemTime());
          return new Proposal();
        };
    Position position = transactions.commitPlan(user, planner);
    return originalTime.get() == 0 ? position.systemTime() : originalTime.get();
  }

  /**
   * Refuses the resolution if {@code snapshot} has a cause after {@code seenAt}, and has the
   * partitions open a new review for one that is committed between {@code snapshot} and the entry.
   */
  private static void excludeUnseenCauses(
      Proposal proposal, Snapshot snapshot, StoredReview review, long seenAt) {
    var related = new RelatedReviews(snapshot, List.of(review));
    long updatedAt = related.readViews().getFirst().updatedAt();
    if (updatedAt > seenAt) {
      throw new LedgerException(
          LedgerException.Code.REVIEW_CHANGED,
          "the item gained a cause at "
              + Transactions.formatTime(updatedAt)
              + ", after it was read; read it again before resolving it");
    }
    if (ActionReviews.isUndermined(review.getItem())) {
      for (String holder : related.listCauseHolders(review, snapshot.asOf())) {
        // A merge or split would add a holder.
        proposal.claimShared(ClaimKeys.hashMember(holder));
        proposal
            .editSlice(snapshot.catalog().getPartition(holder))
            .addResolvedActionsBuilder()
            .setMemberId(holder)
            .setKeyPrefix(ByteString.copyFrom(ActionReviews.encodePrefix(holder, review.getItem())))
            .setSeenTime(seenAt);
      }
    }
  }

  private static Proposal planResolution(
      Snapshot snapshot, StoredReview review, ReviewResolution resolution) {
    ReviewItems row = review.row();
    Read.Get location = ReviewIds.planRowRead(snapshot, row.getMemberId(), row.getSystemTime());
    var proposal = new Proposal();
    proposal.claimExclusive(ClaimKeys.hashResolution(resolution.getReviewId()));
    proposal.editSlice(location.partition()).setReviewResolution(resolution);
    proposal.editCatalog().setResolvedReviewKey(ByteString.copyFrom(location.key()));
    if (ActionReviews.isUndermined(review.getItem())) {
      proposal
          .editCatalog()
          .setResolvedActionKey(ByteString.copyFrom(ReviewIndex.encodeActionKey(review.getItem())));
    }
    if (!snapshot.catalog().getReviewIndex().isIndexed(location.key())) {
      // A batch in flight may count the item as open.
      proposal.markChanged(Registers.REVIEW_INDEX);
    }
    return proposal;
  }

  private static List<QueueItem> explainItems(
      Snapshot snapshot, Explainer explainer, List<StoredReview> reviews) {
    List<ReviewView> actionReviews =
        new RelatedReviews(
                snapshot, reviews.stream().filter(review -> review.getItem().hasAction()).toList())
            .readViews().stream()
                .map(view ->
                    view.withAction(
                        snapshot.catalog().getEnvironments().hasFirstReleaseForm(snapshot.asOf())
                            ? view.action()
                            : new ActionAuthors(snapshot, view.action().deviceId())
                                .addClinician(view.action())))
                .toList();
    Iterator<ExplainedReview> explained = explainer.explainReviews(actionReviews).iterator();
    return reviews.stream()
        .<QueueItem>map(review ->
            review.getItem().hasAction()
                ? explained.next()
                : explainWithoutAction(snapshot, review))
        .toList();
  }

  private static QueueItem explainWithoutAction(Snapshot snapshot, StoredReview review) {
    ReviewItem item = review.getItem();
    long systemTime = review.row().getSystemTime();
    String reviewId = ReviewView.formatId(review.row(), review.index());
    Member member = snapshot.rewindTo(systemTime).getMember(review.row().getMemberId());
    if (item.getCause() == ReviewItem.Cause.INCOMPLETE_SCAN) {
      return new IncompleteScanReview(reviewId, systemTime, member, review.resolution());
    }
    return new AccessReview(
        reviewId,
        systemTime,
        member,
        item.getDeviceId(),
        snapshot.getAssignments(item.getDeviceId()).getClinicianId(systemTime),
        item.getAccessReason(),
        item.getAccessCount(),
        review.resolution());
  }
}
