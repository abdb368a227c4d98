package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.ChartOutline;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.FactOutline;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.storage.Messages;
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
    if (chart.isStreamed()) {
      return true;
    }
    var blocks = new ArrayList<ChartOutline.Block>();
    chart.segments().forEach(segment -> blocks.addAll(StoredChart.listBlocks(segment)));
    var addedRecordIds = new HashSet<ByteString>();
    for (ChartOutline.Block block : blocks) {
      if (block.getSystemTime() > earlierTime && block.getSystemTime() <= laterTime) {
        if (block.getUnlinkedCount() > 0) {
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
        && blocks.stream()
            .filter(block -> block.getSystemTime() <= earlierTime)
            .flatMap(block -> block.getFactsList().stream())
            .filter(encoded ->
                addedRecordIds.contains(Messages.parse(OUTLINE_PARSER, encoded).getRecordId()))
            .anyMatch(encoded -> isRelevant.test(Messages.parse(Fact.parser(), encoded)));
  }

  /**
   * Returns as of {@code asOf} the records with one of {@code recordIds} or a revision after {@code
   * earlierTime}.
   */
  public static Timeline selectRecords(
      StoredChart chart, Set<String> recordIds, long earlierTime, long asOf) {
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
    return Timeline.ofBlocks(newestFirst.reversed(), _ -> true);
  }

  private static ChartBlock selectFacts(
      ChartOutline.Block block, Set<ByteString> selectedIds, boolean selectsAll) {
    var selected = ChartBlock.newBuilder().setSystemTime(block.getSystemTime());
    block
        .getUnlinkedList()
        .forEach(encoded -> selected.addUnlinked(Messages.parse(Identifier.parser(), encoded)));
    for (ByteString encoded : block.getFactsList()) {
      FactOutline outline = Messages.parse(OUTLINE_PARSER, encoded);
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
