package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.ChartIndex;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FactOrigin;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * The serialized facts of one chart by index, for finding redeliveries. It reads a sealed segment
 * only to confirm that a fact with the same fingerprint has the same content.
 */
final class FactSet {
  private static final Parser<FactOrigin> ORIGIN_PARSER =
      DiscardUnknownFieldsParser.wrap(FactOrigin.parser());

  private final IntFunction<byte[]> segmentReader;
  private final int sealedCount;
  private final NavigableMap<Integer, Integer> segmentNumbersByFirstIndex = new TreeMap<>();
  private final Map<Integer, List<ByteString>> factsBySegment = new HashMap<>();
  private final List<ByteString> addedFacts = new ArrayList<>();
  private int[] fingerprints;

  /** An open-addressing table of fact indexes plus one. */
  private int[] slots = new int[0];

  /** Creates the set of a chart that has no sealed segments. */
  FactSet() {
    segmentReader = List.<byte[]>of()::get;
    sealedCount = 0;
    fingerprints = new int[0];
    growTable();
  }

  FactSet(KeyValueReader reader, String holder, ChartIndex index) {
    segmentReader =
        number -> ChartHandle.readSegment(reader, holder, index.getFirstSegment() + number);
    sealedCount = index.getFactCount();
    for (int number = 0, firstIndex = 0; number < index.getSegmentFactCountsCount(); number++) {
      segmentNumbersByFirstIndex.put(firstIndex, number);
      firstIndex += index.getSegmentFactCounts(number);
    }
    fingerprints = new int[sealedCount];
    if (sealedCount > 0) {
      byte[] stored =
          Objects.requireNonNull(reader.get(Table.CHART_FINGERPRINTS, Keys.encode(holder)));
      ByteBuffer.wrap(stored).asIntBuffer().get(fingerprints);
    }
    growTable();
  }

  static FactOrigin parseOrigin(ByteString fact) {
    return Messages.parse(ORIGIN_PARSER, fact);
  }

  /** Removes the first arrival, which a fact carries if it moved here from another chart. */
  static ByteString getContent(ByteString fact, FactOrigin origin) {
    return origin.getSystemTime() == 0
        ? fact
        : Messages.parse(Fact.parser(), fact).toBuilder().clearSystemTime().build().toByteString();
  }

  static int computeFingerprint(ByteString content) {
    return Hashing.farmHashFingerprint64().hashBytes(content.toByteArray()).asInt();
  }

  int size() {
    return sealedCount + addedFacts.size();
  }

  boolean containsFrom(int firstIndex, ByteString content, int fingerprint) {
    for (int slot = Keys.getSlot(fingerprint, slots.length);
        slots[slot] != 0;
        slot = (slot + 1) % slots.length) {
      int index = slots[slot] - 1;
      if (index >= firstIndex && fingerprints[index] == fingerprint) {
        ByteString candidate = getFact(index);
        if (getContent(candidate, parseOrigin(candidate)).equals(content)) {
          return true;
        }
      }
    }
    return false;
  }

  void add(ByteString fact, int fingerprint) {
    if (size() == fingerprints.length) {
      growTable();
    }
    fingerprints[size()] = fingerprint;
    insertIndex(size());
    addedFacts.add(fact);
  }

  byte[] encodeAddedFingerprints() {
    ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES * addedFacts.size());
    encoded.asIntBuffer().put(fingerprints, sealedCount, addedFacts.size());
    return encoded.array();
  }

  private ByteString getFact(int index) {
    if (index >= sealedCount) {
      return addedFacts.get(index - sealedCount);
    }
    Map.Entry<Integer, Integer> segment =
        Objects.requireNonNull(segmentNumbersByFirstIndex.floorEntry(index));
    return factsBySegment
        .computeIfAbsent(segment.getValue(), this::readFacts)
        .get(index - segment.getKey());
  }

  private List<ByteString> readFacts(int segmentNumber) {
    return StoredChart.listBlocks(segmentReader.apply(segmentNumber)).stream()
        .flatMap(block -> block.getFactsList().stream())
        .toList();
  }

  private void growTable() {
    fingerprints = Arrays.copyOf(fingerprints, size() + Math.max(1024, addedFacts.size()));
    slots = new int[2 * fingerprints.length];
    for (int index = 0; index < size(); index++) {
      insertIndex(index);
    }
  }

  private void insertIndex(int index) {
    int slot = Keys.getSlot(fingerprints[index], slots.length);
    while (slots[slot] != 0) {
      slot = (slot + 1) % slots.length;
    }
    slots[slot] = index + 1;
  }
}
