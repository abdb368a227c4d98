package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.FeedKey;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.DecisionCounts;
import com.cireda.ledger.model.RowWrite;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.RowWrites;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.FeedEvent;
import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Counts decisions per rule and period, as differences of running totals. The totals are stored at
 * the end of each hour that has a decision, so a report reads few actions.
 */
public final class DecisionReport {
  /** The values of {@code overrideReason} that are counted separately. */
  public static final List<String> DISMISSAL_REASONS =
      List.of(
          "prescriberAware", "alreadyAddressed", "patientDeclined", "notApplicable", "wrongData");

  /** The system of a CDS Hooks card's reasons, as a dismissal stores it before the code. */
  private static final String CARD_REASON_PREFIX = "urn:cireda:override-reason|";

  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final int ROWS_PER_ROUND = 256;

  /** The totals are also stored after this many feed rows and actions. */
  private static final int CHECKPOINT_WORK_COUNT = 10_000;

  private static final int MAX_REQUEST_WORK_COUNT = 2_000_000;

  /** What is counted. {@code kind} is unspecified for a conflict. */
  public record Category(String ruleId, Action.Kind kind, String reason) {}

  /** The nonzero counts of the period that begins at {@code start}. */
  public record Period(long start, Map<Category, Long> counts) {}

  private final Transactions transactions;

  public DecisionReport(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /**
   * {@code boundaryLister} returns, given {@code asOf}, each period's start and the last one's end.
   */
  public AsOf<List<Period>> countDecisions(
      Principal user, OptionalLong asOf, LongFunction<List<Long>> boundaryLister) {
    Snapshot snapshot = transactions.beginAuditedRead(user, asOf, "countDecisions", "", "");
    List<Long> boundaries = boundaryLister.apply(snapshot.asOf());
    var periods = new ArrayList<Period>();
    Map<Category, Long> previous = Map.of();
    int workCount = 0;
    for (int index = 0; index < boundaries.size(); index++) {
      long time = Math.min(boundaries.get(index), snapshot.asOf() + 1);
      var totals = new Totals(snapshot, time);
      if (!totals.isCurrentAt(time)) {
        workCount +=
            totals.addActions(time, MAX_REQUEST_WORK_COUNT - workCount, /* endsWithHour= */ false);
        if (totals.endTime < time) {
          throw new LedgerException(
              LedgerException.Code.UNAVAILABLE,
              "the decisions after "
                  + Transactions.formatTime(totals.endTime)
                  + " are still being counted");
        }
      }
      var counts = new HashMap<>(totals.counts);
      previous.forEach((category, count) -> counts.merge(category, -count, Long::sum));
      counts.values().removeIf(count -> count == 0);
      if (index > 0) {
        periods.add(new Period(boundaries.get(index - 1), counts));
      }
      previous = totals.counts;
    }
    return new AsOf<>(snapshot.asOf(), periods);
  }

  /**
   * Returns the time of the cluster's upgrade to the event feed, before which nothing is counted.
   */
  public OptionalLong findCountingStart(long asOf) {
    Snapshot snapshot = transactions.getLocalSnapshot().rewindTo(asOf);
    var environments = snapshot.catalog().getEnvironments();
    long feedStartTime = environments.findStartTime(EngineFeature.EVENT_FEED);
    return snapshot.getEnvironment().isEnabled(EngineFeature.DECISION_REPORT_DETAILS)
            && environments.get(feedStartTime - 1).rulesActivatedAt() != 0
        ? OptionalLong.of(feedStartTime)
        : OptionalLong.empty();
  }

  /**
   * Stores the next totals if they are due, and returns whether it did. Any node stores the same
   * ones.
   */
  public boolean storeNextTotals() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    var totals = new Totals(snapshot, snapshot.asOf());
    var _ = totals.addActions(snapshot.asOf(), CHECKPOINT_WORK_COUNT, /* endsWithHour= */ true);
    if (totals.endTime == snapshot.asOf()) {
      return false;
    }
    var row =
        DecisionCounts.newBuilder()
            .setFirstActionTime(Math.min(totals.firstActionTime, totals.endTime));
    totals.counts.forEach((category, count) ->
        row.addCountsBuilder()
            .setRuleId(category.ruleId())
            .setKind(category.kind())
            .setReason(category.reason())
            .setCount(count));
    var proposal = new Proposal();
    RowWrites.addWrite(
            proposal,
            totals.partition,
            RowWrite.Target.DECISION_COUNTS,
            Keys.encode(totals.endTime))
        .setValue(row.build().toByteString());
    var _ = transactions.awaitSnapshot(snapshot.cluster().commitUnconditional(proposal));
    return true;
  }

  /** The counts of all decisions before {@code endTime}. */
  private static final class Totals {
    final Snapshot snapshot;
    final int partition;
    final Map<Category, Long> counts = new LinkedHashMap<>();
    long endTime;
    long firstActionTime = Long.MAX_VALUE;

    /** Reads the latest stored totals up to {@code time}. */
    Totals(Snapshot snapshot, long time) {
      this.snapshot = snapshot;
      partition = snapshot.catalog().getPartition(RowWrites.HOME_ID);
      for (Row row :
          snapshot.readRows(
              new Read.Scan(
                  partition, Table.DECISION_COUNTS, Keys.FIRST, Keys.encode(time + 1), 1, true))) {
        endTime = Keys.decodeNumber(row.key());
        Messages.parse(DecisionCounts.parser(), row.value())
            .getCountsList()
            .forEach(count ->
                counts.put(
                    new Category(count.getRuleId(), count.getKind(), count.getReason()),
                    count.getCount()));
      }
    }

    boolean isCurrentAt(long time) {
      DecisionCounts next =
          Messages.parseFirst(
              DecisionCounts.parser(),
              snapshot.readRows(
                  new Read.Scan(
                      partition,
                      Table.DECISION_COUNTS,
                      Keys.encode(endTime + 1),
                      Keys.LAST,
                      1,
                      false)));
      return next != null && next.getFirstActionTime() >= time;
    }

    /** Advances toward {@code targetTime}, and returns how many rows and actions it read. */
    int addActions(long targetTime, int maxWorkCount, boolean endsWithHour) {
      var scan = MergedScan.ofFeed(snapshot.rewindTo(targetTime - 1), Keys.encode(endTime));
      int workCount = 0;
      endTime = targetTime;
      while (scan.hasNext()) {
        List<Row> rows = scan.takeRows(ROWS_PER_ROUND);
        Iterator<Iterator<FeedEvent>> syncs =
            new FeedRows(snapshot).expandRows(rows.stream().filter(Totals::isSync).toList());
        for (Row row : rows) {
          long time = Keys.decodeNumber(row.key());
          if (time >= endTime) {
            return workCount;
          }
          if (isSync(row)) {
            List<FeedEvent> actions = ImmutableList.copyOf(syncs.next());
            actions.forEach(this::countAction);
            workCount += actions.size();
            firstActionTime = Math.min(firstActionTime, time);
            endTime =
                endsWithHour ? Math.min(endTime, (time / HOUR_MICROS + 1) * HOUR_MICROS) : endTime;
          }
          if (++workCount >= maxWorkCount) {
            endTime = time + 1;
          }
        }
        snapshot.cluster().releaseMemory();
      }
      return workCount;
    }

    private static boolean isSync(Row row) {
      return FeedKey.decode(row.key()).kind() == FeedKey.Kind.SYNC;
    }

    private void countAction(FeedEvent event) {
      ActionView view = Objects.requireNonNull(event.findAction());
      Action action = view.action();
      if (event.type() != FeedEvent.Type.ACTION_REJECTED && !action.hasObservation()) {
        Action.Kind kind =
            event.type() == FeedEvent.Type.ACTION_APPLIED
                ? action.getKind()
                : Action.Kind.KIND_UNSPECIFIED;
        String reason = action.getOverrideReason();
        if (reason.startsWith(CARD_REASON_PREFIX)
            && snapshot
                .rewindTo(view.systemTime())
                .getEnvironment()
                .isEnabled(EngineFeature.DECISION_REPORT_DETAILS)) {
          String code = reason.substring(CARD_REASON_PREFIX.length());
          reason = code.equals("dataIncorrect") ? "wrongData" : code;
        }
        boolean isCoded = kind == Action.Kind.DISMISS && DISMISSAL_REASONS.contains(reason);
        counts.merge(
            new Category(view.getCitedVersionId().ruleId(), kind, isCoded ? reason : ""),
            1L,
            Long::sum);
      }
    }
  }
}
