package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Evaluation;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds, outside apply, the members that a timer, a rule activation or a source's recovery made
 * due. Its results are only proposals: apply checks each member again. For one background thread.
 */
public final class DueMemberScanner {
  private static final int SCAN_ROW_COUNT = 1024;

  private final KeyValueReader reader;
  private final AtomicLong earliestDueAt = new AtomicLong(Long.MIN_VALUE);
  private volatile long lastEvaluatedAt;
  private long scannedAt;

  DueMemberScanner(KeyValueReader reader) {
    this.reader = reader;
  }

  /** A cheap test of whether {@link #findDueMembers} can find anything. */
  public boolean mayHaveDueMembers(Catalog catalog, long appliedTime) {
    return earliestDueAt.get() <= appliedTime
        || catalog.getEnvironments().getInvalidatedAt() > scannedAt;
  }

  /** Scans the partition, which has applied every entry up to {@code appliedTime}. */
  public List<String> findDueMembers(Catalog catalog, long appliedTime) {
    scannedAt = appliedTime;
    earliestDueAt.set(Long.MAX_VALUE);
    // An evaluation observed before that reset may not be committed yet, so the scan can miss it.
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
          lowerEarliestDueAt(evaluation);
        } else {
          memberIds.add(Keys.decodeId(row.key()));
        }
      }
      byte[] next = Keys.getSuccessor(rows.getLast().key());
      rows = reader.scan(Table.EVALUATIONS, next, Keys.LAST, SCAN_ROW_COUNT, false);
    }
    if (mayMissEvaluation || !memberIds.isEmpty()) {
      // The caller's proposals may be lost, so only a scan that finds nothing ends the work.
      earliestDueAt.set(Long.MIN_VALUE);
    }
    return memberIds;
  }

  /** Called by apply with each new evaluation. */
  void recordEvaluation(Evaluation evaluation) {
    lastEvaluatedAt = evaluation.getSystemTime();
    lowerEarliestDueAt(evaluation);
  }

  private void lowerEarliestDueAt(Evaluation evaluation) {
    if (evaluation.hasDueAt()) {
      earliestDueAt.accumulateAndGet(evaluation.getDueAt(), Math::min);
    }
  }

  private List<Identifier> listIdentifiers(byte[] key) {
    byte[] profile = Objects.requireNonNull(reader.get(Table.PROFILES, key));
    return Messages.parse(Member.parser(), profile).getIdentifiersList();
  }
}
