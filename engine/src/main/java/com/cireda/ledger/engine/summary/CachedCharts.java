package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.MemberCache.Kind;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartCheckpoint;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The encoded charts of one partition replica. No result depends on what the cache has. Every slice
 * up to a method's {@code asOf} must be committed. Thread-safe.
 */
public final class CachedCharts {
  /** Bounds an extension to about 1,000 facts. */
  private static final int MAX_EXTENSION_BYTES = 128 << 10;

  /** About four visits. Adding them again costs less than writing the state after each. */
  private static final int MAX_UNSAVED_BYTES = 4 << 10;

  private static final int MAX_BYTES_AFTER_CHECKPOINT = 512 << 10;

  /** A larger filter is stored apart, so that an extension does not write it again. */
  private static final int MAX_STATE_HASH_COUNT = 256;

  private static final int MIN_CHECKPOINT_RECORD_COUNT = 512;

  /** A checkpoint is larger than a state, and most charts are derived only once. */
  private static final int MIN_FIRST_CHECKPOINT_RECORD_COUNT = 2048;

  private static final int HEAP_BYTES_PER_STORED_BYTE = 6;

  private final KeyValueReader reader;
  private final MemberCache cache;
  private final ToLongFunction<String> appendTimes;

  /**
   * {@code appendTimes} returns a time that no append to a member's chart follows, without a read.
   */
  public CachedCharts(
      KeyValueReader reader, MemberCache cache, ToLongFunction<String> appendTimes) {
    this.appendTimes = appendTimes;
    this.reader = reader;
    this.cache = cache;
  }

  /** Returns the cached chart, extended to {@code asOf}, or null if it must be derived. */
  public @Nullable EncodedChart findChart(String memberId, Environment environment, long asOf) {
    return extendChart(memberId, environment, asOf, MAX_UNSAVED_BYTES);
  }

  private @Nullable EncodedChart extendChart(
      String memberId, Environment environment, long asOf, int maxUnsavedBytes) {
    MemberCache.Entry entry = cache.findEntry(Kind.CHART, memberId, asOf);
    ChartState base = entry == null ? null : ChartState.decode(entry.value());
    if (base == null || !base.appliesTo(environment, asOf)) {
      return null;
    }
    byte[] later =
        appendTimes.applyAsLong(memberId) <= base.asOf()
            ? new byte[0]
            : copyLaterBlocks(
                ChartHandle.open(reader, memberId, asOf),
                base.asOf(),
                base.isNearlyFull(),
                MAX_EXTENSION_BYTES);
    if (later == null) {
      return null;
    }
    List<ChartBlock> added = parseBlocks(later, asOf);
    if (added.isEmpty() && base.listExpiredSections(asOf).isEmpty()) {
      return base.getChart();
    }
    Supplier<@Nullable RecordFilter> spilled = () -> findSpilledFilter(memberId, base);
    long changedAt = added.isEmpty() ? asOf : added.getLast().getSystemTime();
    // A state as of its last block also answers an earlier attempt of a hedged sync.
    ChartSummarizer summarizer =
        ChartSummarizer.extendChart(base, added, spilled, environment, changedAt);
    if (summarizer == null) {
      return null;
    }
    // A sync with findings is probably followed by another, which could not copy this chart.
    if (later.length <= maxUnsavedBytes && !added.isEmpty() && changedAt == asOf) {
      return summarizer.buildChart();
    }
    ChartState extended = summarizer.buildState();
    if (!extended.listExpiredSections(asOf).isEmpty()) {
      summarizer = ChartSummarizer.extendChart(base, added, spilled, environment, asOf);
      extended = summarizer == null ? null : summarizer.buildState();
    }
    return extended != null && tryPutState(memberId, extended) ? extended.getChart() : null;
  }

  /** Derives the chart, which may take seconds and wait for memory. */
  public EncodedChart deriveChart(String memberId, Environment environment, long asOf) {
    MemberCache.Entry latest = cache.findEntry(Kind.CHART, memberId, Long.MAX_VALUE);
    // A stored package's chart must not replace a later one. Legacy charts lack ordered tails.
    boolean isCached =
        (latest == null || latest.systemTime() <= asOf)
            && environment.isEnabled(EngineFeature.SEGMENTED_CHARTS);
    ChartHandle chart = ChartHandle.open(reader, memberId, asOf);
    boolean isNearlyFull = ChartLimits.isNearlyFull(chart.index());
    var derivation =
        new ChartDerivation(
            environment,
            asOf,
            checkpoint -> {
              if (isCached) {
                putEntry(
                    Kind.CHART_CHECKPOINT,
                    memberId,
                    asOf,
                    checkpoint.toBuilder().setIsNearlyFull(isNearlyFull).build().toByteArray());
              }
            });
    int minRecordCount =
        latest == null ? MIN_FIRST_CHECKPOINT_RECORD_COUNT : MIN_CHECKPOINT_RECORD_COUNT;
    ChartState state =
        deriveFromCheckpoint(chart, derivation)
            .orElseGet(() ->
                ChartMemory.READS.runTask(
                    chart.estimateHeapBytes(),
                    () -> derivation.deriveFromChart(chart.loadChart(), minRecordCount)));
    if (isCached) {
      var _ = tryPutState(memberId, isNearlyFull ? state.markNearlyFull() : state);
    }
    return state.getChart();
  }

  /** Also brings the cached chart up to date. */
  public EncodedChart findOrDeriveChart(String memberId, Environment environment, long asOf) {
    EncodedChart found = extendChart(memberId, environment, asOf, 0);
    return found != null ? found : deriveChart(memberId, environment, asOf);
  }

  private Optional<ChartState> deriveFromCheckpoint(ChartHandle chart, ChartDerivation derivation) {
    MemberCache.Entry entry =
        cache.findEntry(Kind.CHART_CHECKPOINT, chart.holder(), derivation.asOf());
    if (entry == null) {
      return Optional.empty();
    }
    boolean wasNearlyFull =
        WireReader.findVarint(
                ByteSpan.of(entry.value()), ChartCheckpoint.IS_NEARLY_FULL_FIELD_NUMBER)
            != 0;
    byte[] later =
        copyLaterBlocks(chart, entry.systemTime(), wasNearlyFull, MAX_BYTES_AFTER_CHECKPOINT);
    if (later == null) {
      return Optional.empty();
    }
    return ChartMemory.READS.runTask(
        (long) HEAP_BYTES_PER_STORED_BYTE * (entry.value().length + later.length),
        () ->
            Optional.ofNullable(
                derivation.deriveFromCheckpoint(
                    Messages.parse(ChartCheckpoint.parser(), entry.value()),
                    parseBlocks(later, derivation.asOf()))));
  }

  /** Returns false if the state's spilled filter is due for an update, but lost. */
  private boolean tryPutState(String memberId, ChartState state) {
    ChartState stored = state;
    RecordFilter filter = state.filter();
    if (filter != null && filter.countHashes() > MAX_STATE_HASH_COUNT) {
      RecordFilter older = findSpilledFilter(memberId, state);
      if (older == null) {
        return false;
      }
      RecordFilter merged =
          older.countHashes() == 0 ? filter : older.toBuilder().addFilter(filter).build();
      putEntry(
          Kind.CHART_FILTER,
          memberId,
          state.asOf(),
          merged.getBytes().toByteString().toByteArray());
      stored = state.spillFilter(merged.createRemainder());
    }
    putEntry(Kind.CHART, memberId, state.asOf(), stored.encode());
    return true;
  }

  private @Nullable RecordFilter findSpilledFilter(String memberId, ChartState state) {
    if (state.spilledAt() == 0) {
      return RecordFilter.EMPTY;
    }
    MemberCache.Entry entry = cache.findEntry(Kind.CHART_FILTER, memberId, state.spilledAt());
    return entry == null || entry.systemTime() != state.spilledAt()
        ? null
        : new RecordFilter(ByteSpan.of(entry.value()));
  }

  private void putEntry(Kind kind, String memberId, long asOf, byte[] value) {
    cache.putEntry(kind, memberId, new MemberCache.Entry(asOf, value));
  }

  /** The compaction that makes a chart nearly full may refuse facts of earlier blocks. */
  private static byte @Nullable [] copyLaterBlocks(
      ChartHandle chart, long systemTime, boolean wasNearlyFull, int maxBytes) {
    return ChartLimits.isNearlyFull(chart.index()) == wasNearlyFull
        ? chart.copyBlocksAfter(systemTime, maxBytes)
        : null;
  }

  private static List<ChartBlock> parseBlocks(byte[] chart, long asOf) {
    return new StoredChart(List.of(chart)).listBlocksBetween(0, asOf);
  }
}
