package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.FactIndex;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RuleInputSnapshot;
import com.cireda.ledger.model.TimelineState;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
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
  private final RuleBundle rules;
  private final Set<String> recordIds = new HashSet<>();
  private final Timeline timeline;

  /** What the chart was restored from, or the default instance. */
  private final RuleInputSnapshot base;

  private @Nullable FactIndex facts;

  /**
   * The hashes of the other record ids: those loaded, sorted on first use, and those added since.
   */
  private final int[] skippedHashes;

  private final Set<Integer> addedSkippedHashes = new HashSet<>();
  private boolean isSorted;
  private long lastBlockTime;

  /** With {@code keepsAllRecords}, the timeline also has those that only other rules read. */
  RelevantChart(StoredChart chart, long asOf, Environment environment, boolean keepsAllRecords) {
    rules = environment.rules();
    base = RuleInputSnapshot.getDefaultInstance();
    Iterable<ChartBlock> blocks =
        chart.isStreamed() ? chart.parseBlocks(asOf) : Lists.newArrayList(chart.parseBlocks(asOf));
    for (ChartBlock block : blocks) {
      lastBlockTime = block.getSystemTime();
      for (Fact fact : block.getFactsList()) {
        if (keepsAllRecords || isKept(fact)) {
          recordIds.add(fact.getRecordId());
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

  /** Its timeline lacks the settled records, and its facts the expired ones. */
  RelevantChart(RuleInputSnapshot snapshot, Environment environment) {
    rules = environment.rules();
    base = snapshot;
    lastBlockTime = snapshot.getChartTime();
    skippedHashes = new int[0];
    if (snapshot.hasReadable()) {
      facts = rules.indexFacts(List.of());
      facts.restoreSettled(snapshot.getReadable());
    }
    timeline =
        Timeline.restoreRecords(
            Messages.parse(TimelineState.parser(), snapshot.getTimeline()),
            environment.engineVersion());
    timeline.getRecords().keySet().forEach(key -> recordIds.add(key.recordId()));
    timeline.getRecords().values().forEach(this::indexRecord);
  }

  /** Returns false if evaluating the new {@code fact} may need what a snapshot has omitted. */
  static boolean keepsSnapshotValid(Fact fact) {
    return !fact.getPrefix() && !ChartLimits.isMarker(fact) && !FactIndex.preventsExpiry(fact);
  }

  /**
   * Adds the blocks that follow its snapshot, which must not have settled a record of them. Returns
   * false, and must then be discarded, if that needs a record that it lacks.
   */
  boolean tryAddBlocks(List<ChartBlock> blocks) {
    var replacedFacts = new ArrayList<Fact>();
    for (ChartBlock block : blocks) {
      if (block.getUnlinkedCount() > 0 || !block.getFactsList().stream().allMatch(this::tryKeep)) {
        return false;
      }
      for (RecordHistory history :
          timeline.addBlock(block, fact -> includesRecord(fact, addedSkippedHashes::add))) {
        indexRecord(history);
        replacedFacts.addAll(history.getRevisions().subList(0, history.getRevisions().size() - 1));
      }
      lastBlockTime = block.getSystemTime();
    }
    return facts == null
        || replacedFacts.isEmpty()
        || rules.keepsHorizons(facts, base.getReadable(), replacedFacts);
  }

  private boolean tryKeep(Fact fact) {
    String recordId = fact.getRecordId();
    if (!recordIds.contains(recordId) && !isKept(fact)) {
      return true;
    }
    return !(recordIds.add(recordId) && wasSkipped(recordId.hashCode()))
        && keepsSnapshotValid(fact)
        && !IdHashes.containsPrefix(base.getPrefixIdHashes(), recordId);
  }

  /** {@code block} must have no revision of a record that was skipped. */
  @Override
  public void addFindings(ChartBlock block) {
    timeline.addBlock(block, this::isKept).forEach(this::indexRecord);
  }

  @Override
  public int getRelevantFactCount() {
    return base.getSettledFactCount() + getUnsettledFacts().size();
  }

  @Override
  public void setRecordFilters(Evaluation.Builder evaluation) {
    RecordFilters.setRelevantRecords(evaluation, base.getSettledFiltersList(), getUnsettledFacts());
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

  @Override
  public List<Fact> getUnsettledFacts() {
    return facts == null ? List.of() : facts.getUnsettledFacts();
  }

  RuleInputSnapshot getBase() {
    return base;
  }

  /** Lists the ids of the relevant records that have left the timeline with their identifier. */
  Set<String> listUnlinkedIds() {
    var ids = new HashSet<>(recordIds);
    timeline.getRecords().keySet().forEach(key -> ids.remove(key.recordId()));
    return ids;
  }

  /** Lists the hash codes of the other record ids that {@link #getBase} lacks. */
  int[] listSkippedHashes() {
    return Ints.concat(skippedHashes, Ints.toArray(addedSkippedHashes));
  }

  private boolean isKept(Fact fact) {
    return fact.getPrefix() || rules.isRelevant(fact);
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
    return Arrays.binarySearch(skippedHashes, hash) >= 0
        || addedSkippedHashes.contains(hash)
        || IdHashes.contains(base.getOtherIdHashes(), hash);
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
