package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.FactIndex;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a chart that have had a revision relevant to one bundle, with their effective
 * facts indexed for it. Later blocks update it at a cost that follows their own size. For one
 * thread at a time.
 */
final class RelevantChart implements RuleChart {
  private static final int HEAP_BYTES_PER_FACT = 600;

  private final RuleBundle rules;
  private final Set<String> recordIds = new HashSet<>();
  private final Timeline timeline;
  private @Nullable FactIndex facts;

  /**
   * The hashes of the other record ids: those loaded, sorted on first use, and those added since.
   */
  private final int[] skippedHashes;

  private final Set<Integer> addedSkippedHashes = new HashSet<>();
  private boolean isSorted;
  private boolean isNarrowed;
  private long lastBlockTime;
  private long heapBytes;

  /** With {@code keepsAllRecords}, the timeline also has those that only other rules read. */
  RelevantChart(StoredChart chart, long asOf, Environment environment, boolean keepsAllRecords) {
    rules = environment.rules();
    Iterable<ChartBlock> blocks =
        chart.isStreamed() ? chart.parseBlocks(asOf) : Lists.newArrayList(chart.parseBlocks(asOf));
    for (ChartBlock block : blocks) {
      lastBlockTime = block.getSystemTime();
      for (Fact fact : block.getFactsList()) {
        if (keepsAllRecords || isKept(fact)) {
          var _ = keepRecord(fact);
        }
      }
    }
    IntStream.Builder skipped = IntStream.builder();
    timeline =
        Timeline.ofBlocks(
            blocks, fact -> includesRecord(fact, skipped), environment.engineVersion());
    skippedHashes = skipped.build().toArray();
    timeline.getRecords().values().forEach(this::indexRecord);
  }

  /**
   * Adds the next block. Returns false, and must then be discarded, if that needs a record that it
   * lacks.
   */
  boolean tryAddBlock(ChartBlock block) {
    if (isNarrowed || block.getUnlinkedCount() > 0) {
      return false;
    }
    for (Fact fact : block.getFactsList()) {
      if (isKept(fact) && keepRecord(fact) && wasSkipped(fact.getRecordId().hashCode())) {
        return false;
      }
    }
    timeline
        .addBlock(block, fact -> includesRecord(fact, addedSkippedHashes::add))
        .forEach(this::indexRecord);
    lastBlockTime = block.getSystemTime();
    return true;
  }

  /** {@code block} must have no revision of a record that was skipped. */
  @Override
  public void addFindings(ChartBlock block) {
    timeline.addBlock(block, this::isKept).forEach(this::indexRecord);
  }

  /** Records that the stored chart has records which this one has not seen, even to skip them. */
  void markNarrowed() {
    isNarrowed = true;
  }

  @Override
  public Timeline getTimeline() {
    return timeline;
  }

  @Override
  public List<Fact> getFacts() {
    return facts == null ? List.of() : facts;
  }

  long getLastBlockTime() {
    return lastBlockTime;
  }

  long estimateHeapBytes() {
    return heapBytes
        + (long) Integer.BYTES * skippedHashes.length
        + 64L * addedSkippedHashes.size();
  }

  private boolean isKept(Fact fact) {
    return fact.getPrefix() || rules.isRelevant(fact);
  }

  /** Returns whether the record is new. */
  private boolean keepRecord(Fact fact) {
    heapBytes += HEAP_BYTES_PER_FACT + fact.getSerializedSize();
    return recordIds.add(fact.getRecordId());
  }

  private boolean includesRecord(Fact fact, IntConsumer onSkipped) {
    boolean isIncluded = recordIds.contains(fact.getRecordId());
    if (!isIncluded) {
      onSkipped.accept(fact.getRecordId().hashCode());
    }
    return isIncluded;
  }

  private boolean wasSkipped(int hash) {
    if (!isSorted) {
      Arrays.sort(skippedHashes);
      isSorted = true;
    }
    return Arrays.binarySearch(skippedHashes, hash) >= 0 || addedSkippedHashes.contains(hash);
  }

  private void indexRecord(RecordHistory history) {
    var variants = new ArrayList<Fact>(1);
    for (Fact fact : history.getRevisions()) {
      if (history.isEffective(fact) && rules.isRelevant(fact)) {
        variants.add(fact);
      }
    }
    if (facts == null && !variants.isEmpty()) {
      facts = rules.indexFacts(List.of());
    }
    if (facts != null) {
      facts.putRecord(history.getNumber(), variants);
    }
  }
}
