package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.engine.summary.ChartSummary.Validity;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A member's chart in one representation, with what {@link ChartSummarizer#extendChart} needs. It
 * is one array, so that a cache of it costs the garbage collector nothing.
 */
public final class ChartState {
  private static final ChartSection[] SECTIONS = ChartSection.values();

  private final byte[] encoded;
  private final Validity validity;
  private final Map<ChartSection, ByteSpan> sections = new EnumMap<>(ChartSection.class);

  /** Null if the state cannot be extended. */
  private final @Nullable ByteSpan filter;

  private final ByteSpan recentRecords;

  /** Decodes a result of {@link #getBytes}. */
  public ChartState(byte[] encoded) {
    this.encoded = encoded;
    validity = Validity.read(ByteBuffer.wrap(encoded));
    var input = new WireReader(new ByteSpan(encoded, Validity.BYTES, encoded.length));
    for (ChartSection section : SECTIONS) {
      sections.put(section, input.readBytes());
    }
    recentRecords = input.readBytes();
    filter = input.isAtEnd() ? null : input.readBytes();
  }

  static ChartState of(
      Validity validity,
      List<ByteSpan> sections,
      ByteSpan recentRecords,
      @Nullable ByteSpan filter) {
    var parts = new ArrayList<>(sections);
    parts.add(recentRecords);
    if (filter != null) {
      parts.add(filter);
    }
    int maxBytes = Validity.BYTES;
    for (ByteSpan part : parts) {
      maxBytes += 2 * Long.BYTES + part.getLength();
    }
    var output = new WireWriter(maxBytes);
    output.appendBytes(ByteSpan.of(validity.write(ByteBuffer.allocate(Validity.BYTES)).array()));
    parts.forEach(output::appendDelimited);
    return new ChartState(output.toByteArray());
  }

  public byte[] getBytes() {
    return encoded;
  }

  public Validity getValidity() {
    return validity;
  }

  /** {@code encoder} is the one with which the state was made. */
  public ChartSummary toSummary(ChartSummary.ItemEncoder encoder) {
    var decoded = new EnumMap<ChartSection, ChartSummary.Section>(ChartSection.class);
    for (ChartSection section : SECTIONS) {
      decoded.put(section, SectionBuilder.decodeSection(getSection(section)));
    }
    return new ChartSummary(decoded, validity, encoder);
  }

  /**
   * Returns this state with the next of {@code contents} in place of each item's, in the order of
   * the sections. A cache that has the items in another form can so store the state without them.
   */
  public ChartState replaceContents(Iterator<ByteSpan> contents) {
    var replaced = new ArrayList<ByteSpan>();
    for (ChartSection section : SECTIONS) {
      replaced.add(SectionBuilder.replaceContents(getSection(section), contents));
    }
    return of(validity, replaced, recentRecords, filter);
  }

  ByteSpan getSection(ChartSection section) {
    return Objects.requireNonNull(sections.get(section));
  }

  RecentRecords decodeRecentRecords() {
    return new RecentRecords(recentRecords);
  }

  @Nullable RecordFilter findFilter() {
    return filter == null ? null : new RecordFilter(filter);
  }
}
