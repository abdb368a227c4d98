package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.FeedKey;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.model.Withdrawal;
import com.cireda.ledger.service.reviews.StoredReview;
import com.cireda.ledger.service.transaction.ActionAuthors;
import com.cireda.ledger.service.transaction.ReviewIds;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.FeedEvent;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the events of the feed's rows from the history that they name. */
record FeedRows(Snapshot snapshot) {
  /** Returns the events of each of {@code rows}, which are read on demand. */
  Iterator<Iterator<FeedEvent>> expandRows(List<Row> rows) {
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            rows.stream()
                .map(row -> planRead(FeedKey.decode(row.key())))
                .flatMap(Optional::stream)
                .toList());
    return Iterators.transform(
        rows.iterator(),
        row -> {
          FeedKey key = FeedKey.decode(row.key());
          String idPrefix =
              Long.toHexString(key.systemTime())
                  + '-'
                  + Hashing.sha256().hashBytes(row.key()).toString().substring(0, 16)
                  + '-';
          var eventCount = new AtomicInteger();
          return iterateEvents(
              key,
              row.value(),
              () -> answers.next().getFirst().value(),
              (type, memberId, content) ->
                  new FeedEvent(
                      idPrefix + eventCount.getAndIncrement(),
                      key.systemTime(),
                      type,
                      memberId,
                      content));
        });
  }

  static Set<FeedEvent.Type> listPossibleTypes(FeedKey key) {
    return switch (key.kind()) {
      case IDENTITY_CHANGE -> Set.of(FeedEvent.Type.IDENTITY_CHANGED);
      case RECOMMENDATION ->
          Set.of(
              key.isIssue()
                  ? FeedEvent.Type.RECOMMENDATION_ISSUED
                  : FeedEvent.Type.RECOMMENDATION_WITHDRAWN);
      case SYNC -> EnumSet.range(FeedEvent.Type.ACTION_APPLIED, FeedEvent.Type.ACTION_REJECTED);
      case REVIEWS -> Set.of(FeedEvent.Type.ACTION_UNDERMINED);
      case RESOLUTION -> Set.of(FeedEvent.Type.REVIEW_RESOLVED);
    };
  }

  private interface EventFactory {
    FeedEvent createEvent(FeedEvent.Type type, String memberId, FeedEvent.Content content);
  }

  private Optional<Read> planRead(FeedKey key) {
    String id = key.id();
    return switch (key.kind()) {
      case IDENTITY_CHANGE -> Optional.empty();
      case RECOMMENDATION ->
          planGet(
              id,
              key.isIssue() ? Table.VERSIONS : Table.WITHDRAWALS,
              key.toVersionId().encodeKey());
      case SYNC -> planGet(id, Table.DEVICE_SYNCS, Keys.encode(id, key.systemTime()));
      case REVIEWS -> Optional.of(ReviewIds.planRowRead(snapshot, id, key.systemTime()));
      case RESOLUTION ->
          planGet(ReviewIds.parseMemberId(id), Table.REVIEW_RESOLUTIONS, Keys.encode(id));
    };
  }

  private Optional<Read> planGet(String ownerId, Table table, byte[] key) {
    return Optional.of(new Read.Get(snapshot.catalog().getPartition(ownerId), table, key));
  }

  /** A correction can give any number of events, so those are created on demand. */
  private Iterator<FeedEvent> iterateEvents(
      FeedKey key, byte[] decision, Supplier<byte[]> stored, EventFactory factory) {
    return switch (key.kind()) {
      case IDENTITY_CHANGE -> {
        IdentityChange change =
            Objects.requireNonNull(
                snapshot.catalog().getDirectory().getChange(key.id(), key.systemTime()));
        yield Iterators.singletonIterator(
            factory.createEvent(
                FeedEvent.Type.IDENTITY_CHANGED,
                change.getFromMemberId(),
                new FeedEvent.Changed(change)));
      }
      case RECOMMENDATION ->
          Iterators.singletonIterator(
              factory.createEvent(
                  Iterables.getOnlyElement(listPossibleTypes(key)),
                  key.id(),
                  key.isIssue()
                      ? new FeedEvent.Issued(
                          Recommendations.removeEvidence(
                                  Messages.parse(RecommendationVersion.parser(), stored.get()))
                              .toBuilder()
                              .clearWatermarks()
                              .build(),
                          decision.length == 0 ? null : Messages.parse(Decision.parser(), decision))
                      : new FeedEvent.Withdrawn(
                          key.toVersionId(), Messages.parse(Withdrawal.parser(), stored.get()))));
      case SYNC ->
          Iterators.transform(
              readActions(key.id(), Messages.parse(DeviceSync.parser(), stored.get())).iterator(),
              decided ->
                  factory.createEvent(
                      getType(decided.action().verdict()),
                      decided.action().getMemberId(),
                      decided));
      case REVIEWS -> {
        ReviewItems row = ReviewRows.parseRow(stored.get());
        Stream<ReviewView> storedReviews =
            Stream.concat(
                    IntStream.range(0, row.getItemsCount())
                        .mapToObj(index -> ReviewView.of(row, index, null)),
                    row.getUpdatesList().stream().map(update -> ReviewView.ofUpdate(row, update)))
                .filter(ReviewView::isUndermined);
        yield Iterators.transform(
            Iterators.concat(
                storedReviews.iterator(), StoredReview.iterateDerivedUpdates(snapshot, row)),
            review -> createReviewEvent(FeedEvent.Type.ACTION_UNDERMINED, review, factory));
      }
      case RESOLUTION -> {
        String reviewId = Messages.parse(ReviewResolution.parser(), stored.get()).getReviewId();
        StoredReview review = StoredReview.readById(snapshot.rewindTo(key.systemTime()), reviewId);
        yield review.row().getItems(review.index()).hasAction()
            ? Iterators.singletonIterator(
                createReviewEvent(
                    FeedEvent.Type.REVIEW_RESOLVED,
                    ReviewView.of(review.row(), review.index(), review.resolution()),
                    factory))
            : Collections.emptyIterator();
      }
    };
  }

  private FeedEvent createReviewEvent(
      FeedEvent.Type type, ReviewView review, EventFactory factory) {
    ActionView action =
        new ActionAuthors(snapshot, snapshot.getAssignments(review.action().deviceId()))
            .addClinician(review.action());
    return factory.createEvent(
        type, action.getMemberId(), new FeedEvent.Reviewed(review.withAction(action)));
  }

  private List<FeedEvent.Decided> readActions(String deviceId, DeviceSync sync) {
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            sync.getActionMemberIdsList().stream()
                .map(memberId -> snapshot.planEventRead(memberId, sync.getSystemTime()))
                .toList());
    var actions = new ArrayList<FeedEvent.Decided>();
    var authors = new ActionAuthors(snapshot, snapshot.getAssignments(deviceId));
    for (String memberId : sync.getActionMemberIdsList()) {
      byte[] row = answers.next().getFirst().value();
      FlatState state = FlatEvent.of(row).state();
      for (ActionView action : ActionView.listAll(memberId, FlatEvent.parseActions(row))) {
        actions.add(
            new FeedEvent.Decided(authors.addClinician(action), findVersion(action, state)));
      }
    }
    actions.sort(Comparator.comparingLong(decided -> decided.action().action().getSequence()));
    return actions;
  }

  /** A decision can apply to a later version than it cites, if the device's findings made that. */
  private static VersionId findVersion(ActionView action, @Nullable FlatState state) {
    VersionId cited = action.getCitedVersionId();
    if (state != null
        && action.verdict().getReasonValue() == Verdict.Reason.APPLIED_VALUE
        && !action.action().hasObservation()) {
      for (FlatRecommendation after : state.recommendations()) {
        if (after.version() > cited.version()
            && after.decision() != null
            && after.decision().systemTime() == action.systemTime()
            && after.ruleId().equals(cited.ruleId())) {
          return new VersionId(cited.memberId(), cited.ruleId(), after.version());
        }
      }
    }
    return cited;
  }

  private static FeedEvent.Type getType(Verdict verdict) {
    return switch (verdict.getReason()) {
      case APPLIED -> FeedEvent.Type.ACTION_APPLIED;
      case UNKNOWN_PACKAGE, UNKNOWN_RECOMMENDATION, UNKNOWN_OBSERVATION, INVALID, UNRECOGNIZED ->
          FeedEvent.Type.ACTION_REJECTED;
      case IDENTITY_CHANGED,
          WITHDRAWN,
          SUPERSEDED,
          ALREADY_DECIDED,
          CONFLICT_BEFORE_RESTORE,
          MEMBER_SUSPENDED,
          OBSERVATION_IN_DOUBT ->
          FeedEvent.Type.ACTION_CONFLICT;
    };
  }
}
