package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.model.ReviewResolution;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.ExplainedReview;
import com.cireda.ledger.core.view.Page;
import com.cireda.ledger.core.view.ReviewView;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The queue of conflicts and undermined actions. A resolution is a further event. */
public final class ReviewService {
  /** See {@link ReviewView#formatId}. */
  private static final Pattern REVIEW_ID =
      Pattern.compile("([0-9a-f]{1,15})\\.([0-9]{1,9})\\.((?:[\\w-]{4})*(?:[\\w-]{2,3})?)");

  /** An explanation may read a chart. */
  private static final int MAX_PAGE_SIZE = 200;

  private final Transactions transactions;

  ReviewService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Lists items oldest first; those of one member unless {@code memberId} is empty. */
  public Page<ExplainedReview> listReviews(
      Principal user, String memberId, boolean openOnly, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(user, page.asOf(), "listReviews", memberId, "");
    Pager pager = Pager.ofTimeOrderedTable(snapshot, Table.REVIEWS);
    Predicate<ReviewView> filter =
        view ->
            (!openOnly || view.resolution() == null)
                && (memberId.isEmpty() || view.action().eventMemberId().equals(memberId));
    var bounded =
        new PageRequest(page.asOf(), page.cursor(), Math.min(page.limit(), MAX_PAGE_SIZE));
    Page<ReviewView> views =
        (memberId.isEmpty() ? pager : pager.restrictTo(memberId))
            .readPage(
                bounded,
                rows ->
                    expandRows(snapshot, Messages.parseAll(ReviewItems.parser(), rows), filter));
    List<ReviewView> attributed =
        views.items().stream()
            .map(view ->
                view.withAction(
                    view.action().withClinician(snapshot.getAssignments(view.action().deviceId()))))
            .toList();
    return new Page<>(
        views.asOf(), new Explainer(snapshot).explainReviews(attributed), views.nextCursor());
  }

  /** Returns the system time of the request. The first resolution of an item stands. */
  public long resolveReview(Principal user, String reviewId, String note) {
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          var proposal = new Proposal();
          proposal
              .editSlice(snapshot.catalog().getPartition(findMemberId(snapshot, reviewId)))
              .setReviewResolution(
                  ReviewResolution.newBuilder()
                      .setReviewId(reviewId)
                      .setUserId(user.formatActor())
                      .setNote(note));
          return proposal;
        };
    return transactions.commitPlan(user, planner).systemTime();
  }

  static Read planRowRead(Snapshot snapshot, String memberId, long systemTime) {
    byte[] key = Keys.append(Keys.encode(systemTime), memberId);
    return new Read.Get(snapshot.catalog().getPartition(memberId), Table.REVIEWS, key);
  }

  private static String findMemberId(Snapshot snapshot, String reviewId) {
    Matcher id = REVIEW_ID.matcher(reviewId);
    if (id.matches()) {
      String memberId =
          new String(Base64.getUrlDecoder().decode(id.group(3)), StandardCharsets.UTF_8);
      Read read = planRowRead(snapshot, memberId, Long.parseLong(id.group(1), 16));
      ReviewItems row = Messages.parseFirst(ReviewItems.parser(), snapshot.readRows(read));
      int index = Integer.parseInt(id.group(2));
      if (row != null
          && index < row.getItemsCount()
          && ReviewView.formatId(row, index).equals(reviewId)) {
        return memberId;
      }
    }
    throw new LedgerException(Code.NOT_FOUND, "reviewId '" + reviewId + "' is unknown");
  }

  private static List<List<ReviewView>> expandRows(
      Snapshot snapshot, List<ReviewItems> rows, Predicate<ReviewView> filter) {
    var reads = new ArrayList<Read>();
    for (ReviewItems row : rows) {
      int partition = snapshot.catalog().getPartition(row.getMemberId());
      for (int i = 0; i < row.getItemsCount(); i++) {
        reads.add(
            new Read.Get(
                partition, Table.REVIEW_RESOLUTIONS, Keys.encode(ReviewView.formatId(row, i))));
      }
    }
    var resolutions = snapshot.readRows(reads).iterator();
    var expanded = new ArrayList<List<ReviewView>>();
    for (ReviewItems row : rows) {
      var views = new ArrayList<ReviewView>();
      for (int i = 0; i < row.getItemsCount(); i++) {

        var resolution = Messages.parseFirst(ReviewResolution.parser(), resolutions.next());
        boolean resolved = resolution != null && resolution.getSystemTime() <= snapshot.asOf();
        views.add(ReviewView.of(row, i, resolved ? resolution : null));
      }
      expanded.add(views.stream().filter(filter).toList());
    }
    return expanded;
  }
}
