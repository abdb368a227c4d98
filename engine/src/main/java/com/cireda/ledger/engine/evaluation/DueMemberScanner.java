package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds, outside apply, the members that a timer, a rule activation or a source's recovery made
 * due. Its results are only proposals: apply checks each member again. For one background thread.
 */
public final class DueMemberScanner {
  private static final int SCAN_ROW_COUNT = 1024;

  private static final long TIMER_WINDOW_MICROS = TimeUnit.HOURS.toMicros(1);

  private final KeyValueReader reader;

  /** The due times before {@link #nextScanAt}, by member. An entry may be too early. */
  private final ConcurrentMap<String, Long> timers = new ConcurrentHashMap<>();

  private final AtomicLong earliestDueAt = new AtomicLong(Long.MAX_VALUE);
  private volatile long nextScanAt = Long.MIN_VALUE;
  private volatile long lastEvaluatedAt;
  private long scannedAt;

  public DueMemberScanner(KeyValueReader reader) {
    this.reader = reader;
  }

  /** A cheap test of whether {@link #findDueMembers} can find anything. */
  public boolean mayHaveDueMembers(Catalog catalog, long appliedTime) {
    return earliestDueAt.get() <= appliedTime || needsScan(catalog, appliedTime);
  }

  /** The partition must have applied every entry up to {@code appliedTime}. */
  public List<String> findDueMembers(Catalog catalog, long appliedTime) {
    return needsScan(catalog, appliedTime)
        ? scanEvaluations(catalog, appliedTime)
        : listExpiredTimers(appliedTime);
  }

  /** Called by apply with each new evaluation. */
  void recordEvaluation(String memberId, Evaluation evaluation) {
    lastEvaluatedAt = evaluation.getSystemTime();
    timers.remove(memberId);
    addTimer(memberId, evaluation);
  }

  private boolean needsScan(Catalog catalog, long appliedTime) {
    return nextScanAt <= appliedTime
        || catalog.getEnvironments().getInvalidatedAt() > scannedAt
        || catalog.getSuspensions().getLastEndTime() > scannedAt;
  }

  private List<String> scanEvaluations(Catalog catalog, long appliedTime) {
    scannedAt = appliedTime;
    nextScanAt = appliedTime + TIMER_WINDOW_MICROS;
    // An evaluation from before that extension may not be committed yet, so the scan can miss it.
    boolean mayMissEvaluation = lastEvaluatedAt > appliedTime;
    Environment environment = catalog.getEnvironments().get(appliedTime);
    boolean hasLinkedSource = environment.hasLinkedSource();
    Freshness common = Freshness.of(environment, List.of(), appliedTime);
    var memberIds = new ArrayList<String>();
    List<Row> rows = reader.scan(Table.EVALUATIONS, Keys.FIRST, Keys.LAST, SCAN_ROW_COUNT, false);
    while (!rows.isEmpty()) {
      for (Row row : rows) {
        Evaluation evaluation = Messages.parse(Evaluation.parser(), row.value());
        Freshness freshness =
            hasLinkedSource && evaluation.getBehindKinds() != 0
                ? Freshness.of(environment, listIdentifiers(row.key()), appliedTime)
                : common;
        if (Triggers.listWithoutFacts(evaluation, environment, freshness).isEmpty()) {
          addTimer(Keys.decodeId(row.key()), evaluation);
        } else if (!catalog.getSuspensions().isSuspended(Keys.decodeId(row.key()), appliedTime)) {
          memberIds.add(Keys.decodeId(row.key()));
        }
      }
      byte[] next = Keys.getSuccessor(rows.getLast().key());
      rows = reader.scan(Table.EVALUATIONS, next, Keys.LAST, SCAN_ROW_COUNT, false);
    }
    if (mayMissEvaluation || !memberIds.isEmpty()) {
      // The caller's proposals may be lost, so only a scan that finds nothing ends the work.
      nextScanAt = Long.MIN_VALUE;
    }
    return memberIds;
  }

  /** A timer stays until the stored evaluation shows that its member was evaluated. */
  private List<String> listExpiredTimers(long appliedTime) {
    earliestDueAt.set(Long.MAX_VALUE);
    var expiredIds = new ArrayList<String>();
    timers.forEach((memberId, dueAt) -> {
      if (dueAt <= appliedTime) {
        expiredIds.add(memberId);
      } else {
        earliestDueAt.accumulateAndGet(dueAt, Math::min);
      }
    });
    var dueIds = new ArrayList<String>();
    for (String memberId : expiredIds) {
      Evaluation stored = readEvaluation(memberId);
      if (stored.hasDueAt() && stored.getDueAt() <= appliedTime) {
        dueIds.add(memberId);
      }
      timers.computeIfPresent(memberId, (_, dueAt) -> dueAt <= appliedTime ? null : dueAt);
      addTimer(memberId, stored);
    }
    return dueIds;
  }

  private void addTimer(String memberId, Evaluation evaluation) {
    if (evaluation.hasDueAt() && evaluation.getDueAt() < nextScanAt) {
      timers.merge(memberId, evaluation.getDueAt(), Math::min);
      earliestDueAt.accumulateAndGet(evaluation.getDueAt(), Math::min);
    }
  }

  private Evaluation readEvaluation(String memberId) {
    byte[] stored = Objects.requireNonNull(reader.get(Table.EVALUATIONS, Keys.encode(memberId)));
    return Messages.parse(Evaluation.parser(), stored);
  }

  private List<Identifier> listIdentifiers(byte[] key) {
    byte[] profile = Objects.requireNonNull(reader.get(Table.PROFILES, key));
    return Messages.parse(Member.parser(), profile).getIdentifiersList();
  }
}
