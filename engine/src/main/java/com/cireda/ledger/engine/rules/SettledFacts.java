package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.SettledFactSets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Decodes the facts of a snapshot by value set, each once. For one thread at a time. */
final class SettledFacts {
  private final SettledFactSets sets;
  private final ByteSpan entries;
  private final Classifier classifier;
  private final Map<Integer, IndexedFact> decodedByOffset = new HashMap<>();
  private final Set<Integer> reopenedOffsets = new HashSet<>();
  private int decodedBytes;

  SettledFacts(SettledFactSets sets, Classifier classifier) {
    this.sets = sets;
    this.classifier = classifier;
    entries = ByteSpan.of(sets.getEntries().toByteArray());
    Set<Integer> reopenedNumbers = Set.copyOf(sets.getReopenedNumbersList());
    for (var reader = new WireReader(entries); !reopenedNumbers.isEmpty() && !reader.isAtEnd(); ) {
      int offset = reader.getOffset();
      if (reopenedNumbers.contains((int) reader.readVarint())) {
        reopenedOffsets.add(offset);
      }
      var _ = reader.readBytes();
    }
  }

  /** Encodes the facts of {@code index} that pass {@code filter}, which must have no variants. */
  static SettledFactSets.Builder encodeFacts(FactIndex index, Predicate<IndexedFact> filter) {
    var sets = SettledFactSets.newBuilder();
    var entries = new WireWriter(4 << 10);
    var offsetsByOrder = new HashMap<Long, Integer>();
    for (IndexedFact fact : index.getIndexedFacts()) {
      if (filter.test(fact)) {
        offsetsByOrder.put(fact.arrivalOrder(), entries.getLength());
        entries.appendVarint(FactIndex.getRecordNumber(fact));
        entries.appendDelimited(ByteSpan.of(fact.fact().toByteArray()));
        sets.setHasFill(
            sets.getHasFill() || fact.fact().getType() == Fact.Type.MEDICATION_DISPENSE);
      }
    }
    var offsets = new WireWriter(256);
    for (int setIndex = 0; setIndex < index.getSetCount(); setIndex++) {
      SortedFacts set = index.findSet(setIndex);
      offsets.clear();
      for (IndexedFact fact : set == null ? List.<IndexedFact>of() : set.getSorted()) {
        Integer offset = offsetsByOrder.get(fact.arrivalOrder());
        if (offset != null) {
          offsets.appendVarint(offset);
        }
      }
      sets.addOffsetsBySet(ByteString.copyFrom(offsets.toByteArray()));
    }
    return sets.setEntries(entries.toSpan().toByteString()).setEntryCount(offsetsByOrder.size());
  }

  int size() {
    return sets.getEntryCount() - reopenedOffsets.size();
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

  /** Returns the facts in arrival order. */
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
    if (!reopenedOffsets.contains(offset)) {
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
