package com.cireda.ledger.service.reviews;

import com.cireda.ledger.engine.reviews.ActionReviews;
import com.cireda.ledger.engine.reviews.RepeatedCorrections;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.OpenReviewRow;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.service.transaction.ActionAuthors;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.ReviewIds;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One item of a row of the review table, with its resolution as of a snapshot. */
public record StoredReview(ReviewItems row, int index, @Nullable ReviewResolution resolution) {
  /** Iterates over the updates that {@code row} gives without storing them. */
  public static Iterator<ReviewView> iterateDerivedUpdates(Snapshot snapshot, ReviewItems row) {
    return Iterators.transform(
        RepeatedCorrections.iterateDerivedUpdates(
            row, snapshot.catalog().getPartition(row.getMemberId()), snapshot::readRows),
        update -> ReviewView.ofUpdate(row, update));
  }

  /** Streams the items and updates of {@code row} that give a notice, with its clinician. */
  public static Stream<ReviewView> streamActionReviews(Snapshot snapshot, ReviewItems row) {
    var authorsByDevice = new HashMap<String, ActionAuthors>();
    return Streams.concat(
            Streams.stream(iterateDerivedUpdates(snapshot, row)),
            IntStream.range(0, row.getItemsCount())
                .filter(index ->
                    ActionReviews.isUndermined(row.getItems(index))
                        || row.getItems(index).getCause() == ReviewItem.Cause.CONFLICT
                        || row.getItems(index).getCause() == ReviewItem.Cause.RESTORE)
                .mapToObj(index -> ReviewView.of(row, index, null)),
            row.getUpdatesList().stream().map(update -> ReviewView.ofUpdate(row, update)))
        .map(view ->
            view.withAction(
                authorsByDevice
                    .computeIfAbsent(
                        view.action().deviceId(), id -> new ActionAuthors(snapshot, id))
                    .addClinician(view.action())))
        .filter(view -> !view.action().clinicianId().isEmpty());
  }

  /** For the id of a duplicate, which a notice may have, returns the review that it updated. */
  public static StoredReview readById(Snapshot snapshot, String reviewId) {
    Matcher id = ReviewIds.PATTERN.matcher(reviewId);
    if (id.matches()) {
      String memberId = ReviewIds.parseMemberId(reviewId);
      Read read = ReviewIds.planRowRead(snapshot, memberId, Long.parseLong(id.group(1), 16));
      ReviewItems row = Iterables.getFirst(ReviewRows.parseRows(snapshot.readRows(read)), null);
      int index = Integer.parseInt(id.group(2));
      if (row != null
          && index < row.getItemsCount()
          && ReviewView.formatId(row, index).equals(reviewId.substring(0, id.end(3)))) {
        StoredReview review =
            of(snapshot, row, index, snapshot.readRows(planResolutionRead(snapshot, row, index)));
        String originalId =
            new RelatedReviews(snapshot, List.of(review)).findOriginalIds().getFirst();
        return originalId == null ? review : readById(snapshot, originalId);
      }
    }
    throw new LedgerException(
        LedgerException.Code.NOT_FOUND, "reviewId '" + reviewId + "' is unknown");
  }

  /** Returns the reviews of each of {@code rows}. */
  static List<List<StoredReview>> readAll(Snapshot snapshot, List<ReviewItems> rows) {
    List<List<StoredReview>> reviews = listOriginals(snapshot, rows);
    List<Read> reads =
        reviews.stream()
            .flatMap(List::stream)
            .map(review -> planResolutionRead(snapshot, review.row, review.index))
            .toList();
    Iterator<List<Row>> answers = snapshot.readRows(reads).iterator();
    return reviews.stream()
        .map(ofRow ->
            ofRow.stream()
                .map(review -> of(snapshot, review.row, review.index, answers.next()))
                .toList())
        .toList();
  }

  /** Returns the items of each of {@code rows} that are no duplicates, without resolutions. */
  private static List<List<StoredReview>> listOriginals(Snapshot snapshot, List<ReviewItems> rows) {
    List<List<StoredReview>> items =
        rows.stream()
            .map(row ->
                IntStream.range(0, row.getItemsCount())
                    .mapToObj(index -> new StoredReview(row, index, null))
                    .toList())
            .toList();
    Iterator<@Nullable String> originalIds =
        new RelatedReviews(snapshot, items.stream().flatMap(List::stream).toList())
            .findOriginalIds()
            .iterator();
    return items.stream()
        .map(ofRow -> ofRow.stream().filter(_ -> originalIds.next() == null).toList())
        .toList();
  }

  /**
   * Counts the open items of those {@code rows} that have any. Recent rows usually follow every
   * resolution's key, which one read per partition shows.
   */
  static List<OpenReviewRow> listOpenRows(Snapshot snapshot, List<ReviewItems> rows) {
    var lowestIds = new HashMap<Integer, String>();
    for (ReviewItems row : rows) {
      lowestIds.merge(
          snapshot.catalog().getPartition(row.getMemberId()),
          ReviewView.formatId(row, 0),
          Comparators::min);
    }
    var scans = new ArrayList<Read>();
    lowestIds.forEach((partition, id) ->
        scans.add(
            new Read.Scan(
                partition, Table.REVIEW_RESOLUTIONS, Keys.encode(id), Keys.LAST, 1, false)));
    List<List<StoredReview>> reviews =
        snapshot.readRows(scans).stream().allMatch(List::isEmpty)
            ? listOriginals(snapshot, rows)
            : readAll(snapshot, rows);
    var openRows = new ArrayList<OpenReviewRow>();
    for (List<StoredReview> ofRow : reviews) {
      int openCount = (int) ofRow.stream().filter(StoredReview::isOpen).count();
      if (openCount > 0) {
        ReviewItems row = ofRow.getFirst().row;
        byte[] key = ReviewIds.planRowRead(snapshot, row.getMemberId(), row.getSystemTime()).key();
        openRows.add(
            OpenReviewRow.newBuilder()
                .setKey(ByteString.copyFrom(key))
                .setOpenCount(openCount)
                .build());
      }
    }
    return openRows;
  }

  /** Returns the review of an action as it was raised. */
  public ReviewView toView() {
    return ReviewView.of(row, index, resolution);
  }

  public ReviewItem getItem() {
    return row.getItems(index);
  }

  public boolean isOpen() {
    return resolution == null;
  }

  private static Read planResolutionRead(Snapshot snapshot, ReviewItems row, int index) {
    return new Read.Get(
        snapshot.catalog().getPartition(row.getMemberId()),
        Table.REVIEW_RESOLUTIONS,
        Keys.encode(ReviewView.formatId(row, index)));
  }

  private static StoredReview of(Snapshot snapshot, ReviewItems row, int index, List<Row> answer) {
    var resolution = Messages.parseFirst(ReviewResolution.parser(), answer);
    boolean resolved = resolution != null && resolution.getSystemTime() <= snapshot.asOf();
    return new StoredReview(row, index, resolved ? resolution : null);
  }
}
