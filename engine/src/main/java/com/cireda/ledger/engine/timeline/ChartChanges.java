package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartOutline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FactOutline;
import com.cireda.ledger.model.Identifier;
import com.google.common.collect.FluentIterable;
import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds what changed in a chart without building its whole {@link Timeline}. Most rows are
 * irrelevant, and so are the records that most corrections replace.
 */
public final class ChartChanges {
  private static final Parser<FactOutline> OUTLINE_PARSER =
      DiscardUnknownFieldsParser.wrap(FactOutline.parser());

  private ChartChanges() {}

  /**
   * Returns false only if {@code chart} has the same effective facts that pass {@code isRelevant}
   * as of both times, apart from added ones that fail {@code isRead}.
   */
  public static boolean mayDiffer(
      StoredChart chart,
      long earlierTime,
      long laterTime,
      Predicate<Fact> isRelevant,
      Predicate<Fact> isRead) {
    FluentIterable<ChartOutline.Block> blocks = chart.iterateOutlines(laterTime);
    if (!chart.isStreamed()) {
      blocks = FluentIterable.from(blocks.toList());
    }
    var addedRecordIds = new HashSet<ByteString>();
    for (ChartOutline.Block block : blocks) {
      if (block.getSystemTime() > earlierTime) {
        if (block.getUnlinkedCount() > 0 || addedRecordIds.size() > ChartLimits.MAX_FACT_COUNT) {
          return true;
        }
        for (ByteString encoded : block.getFactsList()) {
          Fact fact = Messages.parse(Fact.parser(), encoded);
          if (fact.getPrefix() || (isRelevant.test(fact) && isRead.test(fact))) {
            return true;
          }
          addedRecordIds.add(fact.getRecordIdBytes());
        }
      }
    }
    return !addedRecordIds.isEmpty()
        && blocks
            .filter(block -> block.getSystemTime() <= earlierTime)
            .transformAndConcat(ChartOutline.Block::getFactsList)
            .filter(encoded -> addedRecordIds.contains(parseOutline(encoded).getRecordId()))
            .anyMatch(encoded -> isRelevant.test(Messages.parse(Fact.parser(), encoded)));
  }

  /**
   * Returns as of {@code asOf} the records with one of {@code recordIds} or a revision after {@code
   * earlierTime}.
   */
  public static Timeline selectRecords(
      StoredChart chart, Set<String> recordIds, long earlierTime, long asOf, int engineVersion) {
    var selectedIds = new HashSet<ByteString>();
    recordIds.forEach(id -> selectedIds.add(ByteString.copyFromUtf8(id)));
    var newestFirst = new ArrayList<ChartBlock>();
    for (byte[] segment : chart.loadWithinLimits().segments().reversed()) {
      for (ChartOutline.Block block : StoredChart.listBlocks(segment).reversed()) {
        if (block.getSystemTime() <= asOf) {
          newestFirst.add(selectFacts(block, selectedIds, block.getSystemTime() > earlierTime));
        }
      }
    }
    return Timeline.ofBlocks(newestFirst.reversed(), _ -> true, engineVersion);
  }

  static FactOutline parseOutline(ByteString fact) {
    return Messages.parse(OUTLINE_PARSER, fact);
  }

  static ChartBlock.Builder copyWithoutFacts(ChartOutline.Block block) {
    var copy = ChartBlock.newBuilder().setSystemTime(block.getSystemTime());
    block
        .getUnlinkedList()
        .forEach(encoded -> copy.addUnlinked(Messages.parse(Identifier.parser(), encoded)));
    return copy;
  }

  private static ChartBlock selectFacts(
      ChartOutline.Block block, Set<ByteString> selectedIds, boolean selectsAll) {
    ChartBlock.Builder selected = copyWithoutFacts(block);
    for (ByteString encoded : block.getFactsList()) {
      FactOutline outline = parseOutline(encoded);
      if (selectsAll) {
        selectedIds.add(outline.getRecordId());
      }
      if (outline.getPrefix() || selectedIds.contains(outline.getRecordId())) {
        selected.addFacts(Messages.parse(Fact.parser(), encoded));
      }
    }
    return selected.build();
  }
}
