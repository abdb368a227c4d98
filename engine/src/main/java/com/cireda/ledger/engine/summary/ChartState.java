package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A member's chart with what {@link ChartSummarizer#extendChart} needs.
 *
 * @param asOf the system time through which it has the member's facts
 * @param chartRow a result of {@link EncodedChart#toRow}
 * @param sections by {@link ChartSection}, as {@link SectionBuilder} encodes them
 * @param filter has the records that were not spilled; null if the state cannot be extended
 * @param isNearlyFull whether the stored chart was so when this state was derived
 * @param spilledAt the system time of the separate filter with the other records, or zero
 */
record ChartState(
    long asOf,
    long rulesActivatedAt,
    int engineVersion,
    ByteSpan chartRow,
    Map<ChartSection, ByteSpan> sections,
    ByteSpan recentRecords,
    @Nullable RecordFilter filter,
    boolean isNearlyFull,
    long spilledAt) {
  static ChartState decode(byte[] encoded) {
    var input = new WireReader(ByteSpan.of(encoded));
    var sections = new EnumMap<ChartSection, ByteSpan>(ChartSection.class);
    for (ChartSection section : ChartSection.values()) {
      sections.put(section, input.readBytes());
    }
    return new ChartState(
        input.readVarint(),
        input.readVarint(),
        (int) input.readVarint(),
        input.readBytes(),
        sections,
        input.readBytes(),
        input.readVarint() == 0 ? null : new RecordFilter(input.readBytes()),
        input.readVarint() != 0,
        input.readVarint());
  }

  byte[] encode() {
    int maxBytes = 128 + chartRow.getLength() + recentRecords.getLength();
    for (ByteSpan section : sections.values()) {
      maxBytes += section.getLength();
    }
    var output = new WireWriter(maxBytes + (filter == null ? 0 : filter.getBytes().getLength()));
    sections.values().forEach(output::appendDelimited);
    output.appendVarint(asOf);
    output.appendVarint(rulesActivatedAt);
    output.appendVarint(engineVersion);
    output.appendDelimited(chartRow);
    output.appendDelimited(recentRecords);
    output.appendVarint(filter == null ? 0 : 1);
    if (filter != null) {
      output.appendDelimited(filter.getBytes());
    }
    output.appendVarint(isNearlyFull ? 1 : 0);
    output.appendVarint(spilledAt);
    return output.toByteArray();
  }

  EncodedChart getChart() {
    return EncodedChart.ofRow(chartRow);
  }

  ByteSpan getSection(ChartSection section) {
    return Objects.requireNonNull(sections.get(section));
  }

  List<ChartSection> listExpiredSections(long systemTime) {
    return sections.keySet().stream()
        .filter(section -> SectionBuilder.readNextChange(getSection(section)) <= systemTime)
        .toList();
  }

  /** Whether it was made under {@code environment}, and not after {@code systemTime}. */
  boolean appliesTo(Environment environment, long systemTime) {
    return asOf <= systemTime
        && rulesActivatedAt == environment.rulesActivatedAt()
        && engineVersion == environment.engineVersion();
  }

  /** Returns the state after its records have moved to a separate filter. */
  ChartState spillFilter(RecordFilter remainder) {
    return new ChartState(
        asOf,
        rulesActivatedAt,
        engineVersion,
        chartRow,
        sections,
        recentRecords,
        remainder,
        isNearlyFull,
        asOf);
  }

  ChartState markNearlyFull() {
    return new ChartState(
        asOf,
        rulesActivatedAt,
        engineVersion,
        chartRow,
        sections,
        recentRecords,
        filter,
        true,
        spilledAt);
  }
}
