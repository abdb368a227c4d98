package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.model.ReviewResolution;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.ActionView;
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
  /** System time in hex, index within the row, and member id in base64url. */
  private static final Pattern REVIEW_ID =
      Pattern.compile("([0-9a-f]{1,15})\\.([0-9]{1,9})\\.((?:[\\w-]{4})*(?:[\\w-]{2,3})?)");

  private final Transactions transactions;

  ReviewService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Lists items oldest first; those of one member unless {@code memberId} is empty. */
  public Page<ReviewView> listReviews(
      Principal user, String memberId, boolean openOnly, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(user, page.asOf(), "listReviews", memberId, "");
    Pager pager = Pager.ofTimeOrderedTable(snapshot, Table.REVIEWS);
    Predicate<ReviewView> filter =
        view ->
            (!openOnly || view.resolution() == null)
                && (memberId.isEmpty() || view.action().eventMemberId().equals(memberId));
    return (memberId.isEmpty() ? pager : pager.restrictTo(memberId))
        .readPage(
            page,
            rows -> expandRows(snapshot, Messages.parseAll(ReviewItems.parser(), rows), filter));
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

  private static String findMemberId(Snapshot snapshot, String reviewId) {
    Matcher id = REVIEW_ID.matcher(reviewId);
    if (id.matches()) {
      String memberId =
          new String(Base64.getUrlDecoder().decode(id.group(3)), StandardCharsets.UTF_8);
      byte[] key = Keys.append(Keys.encode(Long.parseLong(id.group(1), 16)), memberId);
      Read read = new Read.Get(snapshot.catalog().getPartition(memberId), Table.REVIEWS, key);
      ReviewItems row = Messages.parseFirst(ReviewItems.parser(), snapshot.readRows(read));
      int index = Integer.parseInt(id.group(2));
      if (row != null && index < row.getItemsCount() && formatId(row, index).equals(reviewId)) {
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
        reads.add(new Read.Get(partition, Table.REVIEW_RESOLUTIONS, Keys.encode(formatId(row, i))));
      }
    }
    var resolutions = snapshot.readRows(reads).iterator();
    var expanded = new ArrayList<List<ReviewView>>();
    for (ReviewItems row : rows) {
      var views = new ArrayList<ReviewView>();
      for (int i = 0; i < row.getItemsCount(); i++) {
        ReviewItem item = row.getItems(i);
        var resolution = Messages.parseFirst(ReviewResolution.parser(), resolutions.next());
        boolean resolved = resolution != null && resolution.getSystemTime() <= snapshot.asOf();
        var action =
            new ActionView(
                row.getMemberId(),
                item.getDeviceId(),
                item.getActionTime(),
                item.getAction().getAction(),
                item.getAction().getVerdict());
        views.add(
            new ReviewView(
                formatId(row, i),
                item.getCause(),
                row.getSystemTime(),
                action,
                resolved ? resolution : null));
      }
      expanded.add(views.stream().filter(filter).toList());
    }
    return expanded;
  }

  private static String formatId(ReviewItems row, int index) {
    byte[] memberId = row.getMemberIdBytes().toByteArray();
    return Long.toHexString(row.getSystemTime())
        + '.'
        + index
        + '.'
        + Base64.getUrlEncoder().withoutPadding().encodeToString(memberId);
  }
}
