package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.SettledFactSets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Decodes the facts of a snapshot by value set, each once. For one thread at a time. */
final class SettledFacts {
  private final SettledFactSets sets;
  private final ByteSpan entries;
  private final Classifier classifier;
  private final Map<Integer, IndexedFact> decodedByOffset = new HashMap<>();
  private final Set<Integer> removedOffsets;
  private int decodedBytes;

  SettledFacts(SettledFactSets sets, Classifier classifier) {
    this.sets = sets;
    this.classifier = classifier;
    entries = ByteSpan.of(sets.getEntries().toByteArray());
    removedOffsets = new HashSet<>(sets.getRemovedOffsetsList());
    Set<Integer> reopenedNumbers = Set.copyOf(sets.getReopenedNumbersList());
    for (var reader = new WireReader(entries); !reopenedNumbers.isEmpty() && !reader.isAtEnd(); ) {
      int offset = reader.getOffset();
      if (reopenedNumbers.contains((int) reader.readVarint())) {
        removedOffsets.add(offset);
      }
      var _ = reader.readBytes();
    }
  }

  /** Returns {@code base} with {@code facts}, which must have no variants. Decodes nothing. */
  static SettledFactSets.Builder appendFacts(
      SettledFactSets base, List<IndexedFact> facts, int setCount) {
    SettledFactSets.Builder sets =
        base.toBuilder().setEntryCount(base.getEntryCount() + facts.size());
    var entries = new WireWriter(4 << 10);
    var offsetsBySet = new TreeMap<Integer, WireWriter>();
    for (IndexedFact fact : facts.stream().sorted().toList()) {
      int offset = base.getEntries().size() + entries.getLength();
      FactIndex.visitSets(
          fact,
          index ->
              offsetsBySet.computeIfAbsent(index, _ -> new WireWriter(32)).appendVarint(offset));
      entries.appendVarint(FactIndex.getRecordNumber(fact));
      entries.appendDelimited(ByteSpan.of(fact.fact().toByteArray()));
      sets.setHasFill(sets.getHasFill() || fact.fact().getType() == Fact.Type.MEDICATION_DISPENSE);
    }
    sets.addAllOffsetsBySet(
        Collections.nCopies(setCount - base.getOffsetsBySetCount(), ByteString.EMPTY));
    offsetsBySet.forEach((index, offsets) ->
        sets.setOffsetsBySet(
            index, sets.getOffsetsBySet(index).concat(offsets.toSpan().toByteString())));
    return sets.setEntries(base.getEntries().concat(entries.toSpan().toByteString()));
  }

  /** Returns the stored form, without the reopened records. */
  SettledFactSets toMessage() {
    return sets.toBuilder()
        .clearReopenedNumbers()
        .clearRemovedOffsets()
        .addAllRemovedOffsets(removedOffsets)
        .build();
  }

  int size() {
    return sets.getEntryCount() - removedOffsets.size();
  }

  boolean hasFill() {
    return sets.getHasFill();
  }

  int getDecodedBytes() {
    return decodedBytes;
  }

  List<IndexedFact> decodeSet(int setIndex) {
    if (setIndex >= sets.getOffsetsBySetCount() || sets.getOffsetsBySet(setIndex).isEmpty()) {
      return List.of();
    }
    var facts = new ArrayList<IndexedFact>();
    var offsets = new WireReader(ByteSpan.of(sets.getOffsetsBySet(setIndex).toByteArray()));
    while (!offsets.isAtEnd()) {
      addEntry((int) offsets.readVarint(), facts);
    }
    return facts;
  }

  List<IndexedFact> decodeAll() {
    var facts = new ArrayList<IndexedFact>(size());
    for (var reader = new WireReader(entries); !reader.isAtEnd(); ) {
      addEntry(reader.getOffset(), facts);
      var _ = reader.readVarint();
      var _ = reader.readBytes();
    }
    return facts;
  }

  private void addEntry(int offset, List<IndexedFact> facts) {
    if (!removedOffsets.contains(offset)) {
      facts.add(decodedByOffset.computeIfAbsent(offset, this::decodeEntry));
    }
  }

  private IndexedFact decodeEntry(int offset) {
    var reader = new WireReader(new ByteSpan(entries.data(), offset, entries.end()));
    long arrivalOrder = FactIndex.getFirstOrder((int) reader.readVarint());
    Fact fact = reader.readBytes().parseMessage(Fact.parser());
    decodedBytes += reader.getOffset() - offset;
    return IndexedFact.of(fact, arrivalOrder, DateBound.WIDEST, classifier.classifyFact(fact));
  }
}
