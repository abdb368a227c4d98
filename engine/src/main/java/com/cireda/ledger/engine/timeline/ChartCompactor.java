package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.model.ChartIndex;
import com.cireda.ledger.model.ChartOutline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FactOrigin;
import com.cireda.ledger.model.Identifier;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the blocks that follow a chart's sealed segments into bounded segments, without
 * redeliveries and within {@link ChartLimits}. Each fact keeps its block's system time, and later
 * blocks do not affect its fate, so compaction changes no as-of answer.
 */
final class ChartCompactor {

  private ChartIndex sealed;
  private final FactSet facts;
  private final Map<Identifier, ChartIndex.Usage.Builder> usages = new LinkedHashMap<>();
  private final SegmentBuilder segments = new SegmentBuilder();
  private int byteCount;
  private @Nullable ChartReserve reserve;

  /** Starts a chart that has no sealed segments. */
  ChartCompactor() {
    this(ChartIndex.getDefaultInstance(), new FactSet());
  }

  /** Starts a chart that is only read, and may exceed the limits by {@code reserve}. */
  ChartCompactor(ChartReserve reserve) {
    this();
    this.reserve = reserve;
  }

  ChartCompactor(KeyValueReader reader, String holder, ChartIndex sealed) {
    this(sealed, new FactSet(reader, holder, sealed));
  }

  private ChartCompactor(ChartIndex sealed, FactSet facts) {
    this.sealed = sealed;
    this.facts = facts;
    byteCount = sealed.getByteCount();
    sealed.getUsagesList().forEach(usage -> usages.put(usage.getIdentifier(), usage.toBuilder()));
  }

  /** Starts with the facts of a legacy chart, or after them if they exceed the limits. */
  static ChartCompactor ofLegacyChart(ByteBuffer legacy) {
    var compactor = new ChartCompactor();
    var refused = new ArrayList<Fact>();
    for (int number = 0; number < LegacyPageRead.countPages(legacy.remaining()); number++) {
      for (byte[] segment : LegacyPageRead.copySegments(legacy, number)) {
        compactor.addStoredBlocks(segment, refused::add);
        if (!refused.isEmpty()) {
          return new ChartCompactor(
              ChartIndex.newBuilder().setStreamedLegacyBytes(legacy.remaining()).build(),
              new FactSet());
        }
      }
    }
    return compactor;
  }

  /** Adds a serialized {@code Chart}. */
  void addStoredBlocks(byte[] chart, Consumer<Fact> onRefused) {
    StoredChart.listBlocks(chart).forEach(block -> addBlock(block, false, onRefused));
  }

  /**
   * @param isArrival whether the facts are new to the ledger, so that their identifier's limit
   *     applies
   */
  void addBlock(ChartOutline.Block block, boolean isArrival, Consumer<Fact> onRefused) {
    long systemTime = block.getSystemTime();
    for (ByteString unlinked : block.getUnlinkedList()) {
      Identifier identifier = Messages.parse(Identifier.parser(), unlinked);
      if (usages.remove(identifier) != null) {
        reserveBytes(systemTime, unlinked.size()).addUnlinked(identifier.toByteString());
      }
    }
    for (ByteString fact : block.getFactsList()) {
      FactOrigin origin = FactSet.parseOrigin(fact);
      var identifier =
          Identifier.newBuilder()
              .setSourceId(origin.getSourceId())
              .setPatientId(origin.getPatientId())
              .build();
      ChartIndex.Usage.Builder usage =
          usages.computeIfAbsent(
              identifier,
              _ ->
                  ChartIndex.Usage.newBuilder()
                      .setIdentifier(identifier)
                      .setFirstFactIndex(facts.size()));
      ChartReserve.Quota quota = reserve == null ? null : reserve.assignQuota(fact);
      if (addFact(systemTime, fact, origin, usage, hasSpace(usage, isArrival))) {
        continue;
      }
      if (quota != null && quota.hasSpace()) {
        quota.useBytes(fact.size());
        var _ = addFact(systemTime, fact, origin, usage, true);
      } else {
        long firstArrival = origin.getSystemTime() == 0 ? systemTime : origin.getSystemTime();
        onRefused.accept(
            Messages.parse(Fact.parser(), fact).toBuilder().setSystemTime(firstArrival).build());
        var _ =
            addFact(
                systemTime,
                ChartLimits.createMarker(origin.getSourceId(), origin.getPatientId())
                    .toByteString(),
                FactOrigin.getDefaultInstance(),
                usage,
                true);
      }
    }
  }

  List<ChartOutline.Builder> getSegments() {
    return segments.getSegments();
  }

  List<byte[]> encodeSegments() {
    return getSegments().stream().map(segment -> segment.build().toByteArray()).toList();
  }

  /** Postpones the next {@link ChartRollover} until the chart has grown from its current size. */
  void markExamined() {
    sealed =
        sealed.toBuilder().setExaminedFactCount(facts.size()).setExaminedBytes(byteCount).build();
  }

  ChartIndex getSealedIndex() {
    return sealed;
  }

  int getAddedBytes() {
    return byteCount - sealed.getByteCount();
  }

  byte[] encodeAddedFingerprints() {
    return facts.encodeAddedFingerprints();
  }

  /** Returns the index that the chart has if {@link #getSegments} are sealed. */
  ChartIndex buildIndex() {
    var index = sealed.toBuilder().setFactCount(facts.size()).setByteCount(byteCount).clearUsages();
    for (ChartOutline.Builder segment : getSegments()) {
      index.addSegmentFactCounts(
          segment.getBlocksBuilderList().stream()
              .mapToInt(ChartOutline.Block.Builder::getFactsCount)
              .sum());
    }
    usages.values().forEach(index::addUsages);
    return index.build();
  }

  private boolean hasSpace(ChartIndex.Usage.Builder usage, boolean isArrival) {
    return facts.size() < ChartLimits.MAX_FACT_COUNT
        && byteCount < ChartLimits.MAX_BYTES
        && (!isArrival
            || (usage.getFactCount() < ChartLimits.MAX_IDENTIFIER_FACT_COUNT
                && usage.getByteCount() < ChartLimits.MAX_IDENTIFIER_BYTES));
  }

  /** Returns whether the chart has {@code fact} afterwards. */
  private boolean addFact(
      long systemTime,
      ByteString fact,
      FactOrigin origin,
      ChartIndex.Usage.Builder usage,
      boolean hasSpace) {
    ByteString content = FactSet.getContent(fact, origin);
    int fingerprint = FactSet.computeFingerprint(content);
    if (facts.containsFrom(usage.getFirstFactIndex(), content, fingerprint)) {
      return true;
    }
    if (hasSpace) {
      // A view would keep its whole block on the heap.
      ByteString copy = UnsafeByteOperations.unsafeWrap(fact.toByteArray());
      facts.add(copy, fingerprint);
      usage.setFactCount(usage.getFactCount() + 1).setByteCount(usage.getByteCount() + copy.size());
      reserveBytes(systemTime, copy.size()).addFacts(copy);
    }
    return hasSpace;
  }

  private ChartOutline.Block.Builder reserveBytes(long systemTime, int addedBytes) {
    byteCount += addedBytes;
    return segments.reserveBytes(systemTime, addedBytes);
  }
}
