package com.cireda.ledger.engine.summary;

import static com.google.common.base.Preconditions.checkArgument;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.protocol.Wire.Chart.Flag;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Converts between a chart's items and the columns of a {@link Wire.Chart}. */
final class ChartColumns {
  private static final int VALUE_FLAGS =
      Flag.HAS_VALID_FROM_TIME_VALUE | Flag.HAS_VALUE_NUMBER_VALUE;

  private ChartColumns() {}

  /** Generated code takes several times as long, and this runs for each change of a chart. */
  static ByteSpan encodeChart(ChartSummary summary) {
    Map<ChartSection, ChartSummary.Section> sections = summary.sections();
    var output = new WireWriter(summary.countBytes() + 64);
    var items = new ArrayList<ChartFact>(64);
    var flags = new WireWriter(128);
    for (ChartSection name : ChartSection.values()) {
      ChartSummary.Section section = Objects.requireNonNull(sections.get(name));
      writeHeader(section, output);
      int group = 0;
      for (ChartSummary.Item item : section.items()) {
        int groupFlag = item.group() == group ? 0 : Flag.NEXT_GROUP_VALUE;
        group += groupFlag == 0 ? 0 : 1;
        checkArgument(item.group() == group, "group %s is not consecutive", item.group());
        items.add(item.content());
        flags.appendVarint(
            items.getLast().flags() | groupFlag | (item.isDisputed() ? Flag.DISPUTED_VALUE : 0));
      }
    }
    var origins = new Dictionary<ByteSpan>();
    var subjects = new Dictionary<ByteSpan>();
    var systemTimes = new Dictionary<Long>();
    for (ChartFact item : items) {
      origins.addValue(item.origin());
      subjects.addValue(item.subject());
      systemTimes.addValue(item.systemTime());
    }
    origins.values.forEach(origin -> output.putBytes(Wire.Chart.ORIGINS_FIELD_NUMBER, origin));
    subjects.values.forEach(subject -> output.putBytes(Wire.Chart.SUBJECTS_FIELD_NUMBER, subject));
    writeDeltas(Wire.Chart.SYSTEM_TIME_DELTAS_FIELD_NUMBER, systemTimes.values, 1, output);
    output.putBytes(Wire.Chart.FLAGS_FIELD_NUMBER, flags.toSpan());
    output.putBytes(Wire.Chart.ORIGIN_INDEXES_FIELD_NUMBER, origins.indexes.toSpan());
    output.putBytes(Wire.Chart.SUBJECT_INDEXES_FIELD_NUMBER, subjects.indexes.toSpan());
    output.putBytes(Wire.Chart.SYSTEM_TIME_INDEXES_FIELD_NUMBER, systemTimes.indexes.toSpan());
    writeUnsharedColumns(items, output);
    return output.toSpan();
  }

  /** Returns the argument of {@link #encodeChart}. */
  static ChartSummary decodeChart(ByteSpan encoded) {
    var columns = new Columns(encoded);
    var sections = new EnumMap<ChartSection, ChartSummary.Section>(ChartSection.class);
    for (ChartSection name : ChartSection.values()) {
      Wire.Chart.Section header =
          columns.headers.get(sections.size()).parseMessage(Wire.Chart.Section.parser());
      var items = new ArrayList<ChartSummary.Item>(header.getItemCount());
      for (int group = 0; items.size() < header.getItemCount(); ) {
        int flags = columns.readNext(Wire.Chart.FLAGS_FIELD_NUMBER);
        group += (flags & Flag.NEXT_GROUP_VALUE) == 0 ? 0 : 1;
        items.add(
            new ChartSummary.Item(
                columns.readItem(flags & VALUE_FLAGS), group, (flags & Flag.DISPUTED_VALUE) != 0));
      }
      sections.put(
          name, new ChartSummary.Section(items, header.getOmittedCount(), header.getIncomplete()));
    }
    return new ChartSummary(sections);
  }

  private static void writeHeader(ChartSummary.Section section, WireWriter output) {
    int start = output.beginField(Wire.Chart.SECTIONS_FIELD_NUMBER);
    output.putVarint(Wire.Chart.Section.ITEM_COUNT_FIELD_NUMBER, section.items().size());
    output.putVarint(Wire.Chart.Section.OMITTED_COUNT_FIELD_NUMBER, section.omittedCount());
    output.putVarint(Wire.Chart.Section.INCOMPLETE_FIELD_NUMBER, section.isIncomplete() ? 1 : 0);
    output.endField(start);
  }

  private static void writeUnsharedColumns(List<ChartFact> items, WireWriter output) {
    var times = new ArrayList<Long>(items.size());
    var values = new WireWriter(Long.BYTES * items.size());
    int unitMicros = 1_000_000;
    for (ChartFact item : items) {
      output.putBytes(Wire.Chart.RECORD_IDS_FIELD_NUMBER, item.recordId());
      if (item.hasFlag(Flag.HAS_VALID_FROM_TIME_VALUE)) {
        times.add(item.validFromTime());
        while (item.validFromTime() % unitMicros != 0) {
          unitMicros /= 1000;
        }
      }
      if (item.hasFlag(Flag.HAS_VALUE_NUMBER_VALUE)) {
        values.appendFixed64(item.valueBits());
      }
    }
    writeDeltas(Wire.Chart.VALID_FROM_DELTAS_FIELD_NUMBER, times, unitMicros, output);
    output.putVarint(Wire.Chart.UNIT_MICROS_FIELD_NUMBER, unitMicros);
    output.putBytes(Wire.Chart.VALUE_NUMBERS_FIELD_NUMBER, values.toSpan());
  }

  private static void writeDeltas(
      int fieldNumber, List<Long> times, int unitMicros, WireWriter output) {
    int start = output.beginField(fieldNumber);
    long previous = 0;
    for (long time : times) {
      output.appendSignedVarint((time - previous) / unitMicros);
      previous = time;
    }
    output.endField(start);
  }

  /** The distinct values of a column, and each item's index into them. */
  private static final class Dictionary<T> {
    final List<T> values = new ArrayList<>(32);
    final WireWriter indexes = new WireWriter(128);
    private final Map<T, Integer> indexesByValue = HashMap.newHashMap(64);
    private int lastIndex = -1;

    /** Equal values are mostly adjacent. */
    void addValue(T value) {
      if (lastIndex < 0 || !value.equals(values.get(lastIndex))) {
        Integer known = indexesByValue.putIfAbsent(value, values.size());
        lastIndex = known == null ? values.size() : known;
        if (known == null) {
          values.add(value);
        }
      }
      indexes.appendVarint(lastIndex);
    }
  }

  /** The fields of an encoded chart, which has each packed one exactly once. */
  private static final class Columns {
    final List<ByteSpan> headers = new ArrayList<>();
    final List<ByteSpan> origins = new ArrayList<>();
    final List<ByteSpan> subjects = new ArrayList<>(32);
    final List<ByteSpan> recordIds = new ArrayList<>(64);
    final List<Long> systemTimes = new ArrayList<>();

    /** By field number. */
    final WireReader[] readers = new WireReader[Wire.Chart.VALUE_NUMBERS_FIELD_NUMBER + 1];

    long unitMicros;
    int itemIndex;
    long validFromTime;

    Columns(ByteSpan encoded) {
      for (var fields = new WireReader(encoded); fields.nextField(); ) {
        switch (fields.getFieldNumber()) {
          case Wire.Chart.SECTIONS_FIELD_NUMBER -> headers.add(fields.getBytes());
          case Wire.Chart.ORIGINS_FIELD_NUMBER -> origins.add(fields.getBytes());
          case Wire.Chart.SUBJECTS_FIELD_NUMBER -> subjects.add(fields.getBytes());
          case Wire.Chart.RECORD_IDS_FIELD_NUMBER -> recordIds.add(fields.getBytes());
          case Wire.Chart.UNIT_MICROS_FIELD_NUMBER -> unitMicros = fields.getVarint();
          default -> readers[fields.getFieldNumber()] = new WireReader(fields.getBytes());
        }
      }
      WireReader deltas = readers[Wire.Chart.SYSTEM_TIME_DELTAS_FIELD_NUMBER];
      for (long time = 0; !deltas.isAtEnd(); systemTimes.add(time)) {
        time += deltas.readSignedVarint();
      }
    }

    ChartFact readItem(int flags) {
      boolean hasTime = (flags & Flag.HAS_VALID_FROM_TIME_VALUE) != 0;
      if (hasTime) {
        validFromTime +=
            readers[Wire.Chart.VALID_FROM_DELTAS_FIELD_NUMBER].readSignedVarint() * unitMicros;
      }
      return new ChartFact(
          origins.get(readNext(Wire.Chart.ORIGIN_INDEXES_FIELD_NUMBER)),
          subjects.get(readNext(Wire.Chart.SUBJECT_INDEXES_FIELD_NUMBER)),
          recordIds.get(itemIndex++),
          flags,
          systemTimes.get(readNext(Wire.Chart.SYSTEM_TIME_INDEXES_FIELD_NUMBER)),
          hasTime ? validFromTime : 0,
          (flags & Flag.HAS_VALUE_NUMBER_VALUE) == 0
              ? 0
              : readers[Wire.Chart.VALUE_NUMBERS_FIELD_NUMBER].readFixed64());
    }

    int readNext(int fieldNumber) {
      return (int) readers[fieldNumber].readVarint();
    }
  }
}
