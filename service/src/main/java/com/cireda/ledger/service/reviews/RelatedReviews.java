package com.cireda.ledger.service.reviews;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.reviews.ActionReviews;
import com.cireda.ledger.engine.reviews.RepeatedCorrections;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.service.findings.FactHolders;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins the items that one action has under several members, whose partitions cannot see each
 * other's. An item that was raised while another was open is a duplicate: it updates that review,
 * and is neither listed nor counted.
 */
final class RelatedReviews {
  /** Bounds the planned reads in memory, of which there is one per item and holder. */
  private static final int BATCH_READ_COUNT = 10_000;

  /** A holder, and the id of the item that an engine version before 3 raised under it. */
  private record UnindexedReview(String memberId, String reviewId) {}

  private final Snapshot snapshot;
  private final List<StoredReview> reviews;
  private final FactHolders holders;
  private final long indexStartTime;
  private final Map<String, ListMultimap<ByteString, ReviewItem>> unindexedByMember =
      new HashMap<>();

  RelatedReviews(Snapshot snapshot, List<StoredReview> reviews) {
    this.snapshot = snapshot;
    this.reviews = reviews;
    holders =
        new FactHolders(
            snapshot,
            reviews.stream()
                .map(StoredReview::getItem)
                .filter(ActionReviews::isUndermined)
                .mapToLong(ReviewItem::getActionTime)
                .min()
                .orElse(0));
    indexStartTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.INDEXED_ACTION_REVIEWS);
  }

  /** Returns for each item the id of one that it duplicates, or null. */
  List<@Nullable String> findOriginalIds() {
    if (reviews.stream().map(StoredReview::getItem).noneMatch(ActionReviews::isUndermined)) {
      return Collections.<@Nullable String>nCopies(reviews.size(), null);
    }
    List<List<Row>> references = readRows(this::planEarlierCauseReads);
    List<List<Row>> resolutions = readRows(this::planUnindexedResolutionReads);
    var originalIds = new ArrayList<@Nullable String>();
    for (int index = 0; index < reviews.size(); index++) {
      ReviewItem reference = Messages.parseFirst(ReviewItem.parser(), references.get(index));
      originalIds.add(
          reference != null
              ? reference.getReviewId()
              : findOpenUnindexedId(reviews.get(index), resolutions.get(index)));
    }
    return originalIds;
  }

  /** Returns the view of each review of an action, with its latest cause. */
  List<ReviewView> readViews() {
    List<List<Row>> causes = readRows(this::planLatestCauseReads);
    List<List<Row>> corrections =
        readBatch(Streams.zip(reviews.stream(), causes.stream(), this::planSeriesReads).toList());
    var views = new ArrayList<ReviewView>();
    for (int index = 0; index < reviews.size(); index++) {
      ReviewView view = reviews.get(index).toView();
      ReviewItem.Cause cause = view.cause();
      long updatedAt = view.updatedAt();
      for (Row row : Iterables.concat(causes.get(index), corrections.get(index))) {
        if (Messages.parse(ReviewItem.parser(), row.value()).getCause() == ReviewItem.Cause.SPLIT) {
          cause = ReviewItem.Cause.SPLIT;
        }
        updatedAt = Math.max(updatedAt, ReviewIndex.decodeTime(row.key()));
      }
      views.add(view.withUpdate(cause, updatedAt));
    }
    return views;
  }

  /** Lists the members under which {@code review} can have a cause up to {@code lastTime}. */
  Set<String> listCauseHolders(StoredReview review, long lastTime) {
    return Sets.union(Set.of(review.row().getMemberId()), listHolders(review, lastTime));
  }

  private List<Read> planLatestCauseReads(StoredReview review) {
    long lastTime = getLastOpenTime(review);
    return listCauseHolders(review, lastTime).stream()
        .map(holder -> planCauseRead(holder, review, review.row().getSystemTime(), lastTime + 1))
        .toList();
  }

  /** Plans a read of the last correction of each series that one of {@code causes} names. */
  private List<Read> planSeriesReads(StoredReview review, List<Row> causes) {
    var reads = new ArrayList<Read>();
    for (Row cause : causes) {
      String holder = Keys.decodeFirstId(cause.key());
      for (long seriesId : Messages.parse(ReviewItem.parser(), cause.value()).getSeriesIdsList()) {
        reads.add(
            RepeatedCorrections.planLastRead(
                snapshot.catalog().getPartition(holder),
                holder,
                seriesId,
                ReviewIndex.decodeTime(cause.key()),
                getLastOpenTime(review) + 1));
      }
    }
    return reads;
  }

  private long getLastOpenTime(StoredReview review) {
    ReviewResolution resolution = review.resolution();
    return resolution == null ? snapshot.asOf() : resolution.getSystemTime() - 1;
  }

  private List<Read> planEarlierCauseReads(StoredReview review) {
    long raisedAt = review.row().getSystemTime();
    ReviewIndex index = snapshot.catalog().getReviewIndex();
    // Of two items of one entry, that of the lower member id is the original.
    return listOtherHolders(review).stream()
        .map(holder ->
            planCauseRead(
                holder,
                review,
                index.findLastResolutionTime(review.getItem(), raisedAt + 1),
                holder.compareTo(review.row().getMemberId()) < 0 ? raisedAt + 1 : raisedAt))
        .toList();
  }

  /** Plans a read of the last cause under {@code holder} in {@code [fromTime, toTime)}. */
  private Read planCauseRead(String holder, StoredReview review, long fromTime, long toTime) {
    byte[] prefix = ActionReviews.encodePrefix(holder, review.getItem());
    return new Read.Scan(
        snapshot.catalog().getPartition(holder),
        Table.ACTION_REVIEWS,
        Keys.append(prefix, fromTime),
        Keys.append(prefix, toTime),
        1,
        true);
  }

  private List<Read> planUnindexedResolutionReads(StoredReview review) {
    return listUnindexedReviews(review).stream()
        .<Read>map(earlier ->
            new Read.Get(
                snapshot.catalog().getPartition(earlier.memberId()),
                Table.REVIEW_RESOLUTIONS,
                Keys.encode(earlier.reviewId())))
        .toList();
  }

  private @Nullable String findOpenUnindexedId(StoredReview review, List<Row> resolutions) {
    List<String> resolvedIds =
        Messages.parseAll(ReviewResolution.parser(), resolutions).stream()
            .filter(resolution -> resolution.getSystemTime() < review.row().getSystemTime())
            .map(ReviewResolution::getReviewId)
            .toList();
    return listUnindexedReviews(review).stream()
        .map(UnindexedReview::reviewId)
        .filter(reviewId -> !resolvedIds.contains(reviewId))
        .findFirst()
        .orElse(null);
  }

  private List<UnindexedReview> listUnindexedReviews(StoredReview review) {
    var found = new ArrayList<UnindexedReview>();
    if (review.getItem().getActionTime() < indexStartTime) {
      for (String holder : listOtherHolders(review)) {
        unindexedByMember
            .computeIfAbsent(holder, this::readUnindexedReviews)
            .get(ByteString.copyFrom(ActionReviews.encodePrefix(holder, review.getItem())))
            .forEach(reference -> found.add(new UnindexedReview(holder, reference.getReviewId())));
      }
    }
    return found;
  }

  private ListMultimap<ByteString, ReviewItem> readUnindexedReviews(String memberId) {
    return ActionReviews.readUnindexedReviews(
        snapshot::readRows, snapshot.catalog().getPartition(memberId), memberId, 0, indexStartTime);
  }

  /** Lists the members whose open review would show the cause of {@code review}. */
  private List<String> listOtherHolders(StoredReview review) {
    String memberId = review.row().getMemberId();
    Set<String> all = listHolders(review, review.row().getSystemTime());
    return all.contains(memberId)
        ? all.stream().filter(holder -> !holder.equals(memberId)).toList()
        : List.of();
  }

  private Set<String> listHolders(StoredReview review, long lastTime) {
    ReviewItem item = review.getItem();
    if (!ActionReviews.isUndermined(item) || lastTime < indexStartTime) {
      return Set.of();
    }
    // A reviewer may have filed the finding under another member than its action names.
    Fact finding = item.getAction().getAction().getObservation();
    return finding.hasOrigin()
        ? holders.listHolders(finding.getPatientId(), finding.getSystemTime(), lastTime)
        : holders.listHolders(
            review.toView().action().getMemberId(), item.getActionTime(), lastTime);
  }

  /** Returns for each item the rows of all its reads. Only undermined actions need any. */
  private List<List<Row>> readRows(Function<StoredReview, List<Read>> planner) {
    var rows = new ArrayList<List<Row>>();
    var plans = new ArrayList<List<Read>>();
    int readCount = 0;
    for (StoredReview review : reviews) {
      plans.add(ActionReviews.isUndermined(review.getItem()) ? planner.apply(review) : List.of());
      readCount += plans.getLast().size();
      if (readCount >= BATCH_READ_COUNT) {
        rows.addAll(readBatch(plans));
        plans.clear();
        readCount = 0;
      }
    }
    rows.addAll(readBatch(plans));
    return rows;
  }

  private List<List<Row>> readBatch(List<List<Read>> plans) {
    Iterator<List<Row>> answers =
        snapshot.readRows(plans.stream().flatMap(List::stream).toList()).iterator();
    return plans.stream()
        .map(reads -> reads.stream().flatMap(_ -> answers.next().stream()).toList())
        .toList();
  }
}
