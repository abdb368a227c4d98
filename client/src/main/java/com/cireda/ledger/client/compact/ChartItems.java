package com.cireda.ledger.client.compact;

import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.protocol.Wire.Chart.Flag;
import java.util.ArrayList;
import java.util.List;

/** Reassembles the items of a {@link Wire.Chart} from its columns, one section at a time. */
public final class ChartItems {
  private final Wire.Chart chart;
  private final long[] systemTimes;
  private int itemIndex;
  private int validFromIndex;
  private int valueIndex;
  private long validFromTime;

  public ChartItems(Wire.Chart chart) {
    this.chart = chart;
    systemTimes = chart.getSystemTimeDeltasList().stream().mapToLong(Long::longValue).toArray();
    for (int index = 1; index < systemTimes.length; index++) {
      systemTimes[index] += systemTimes[index - 1];
    }
  }

  /** Call it for each of the chart's sections in order. */
  public List<Wire.Fact> readItems(Wire.Chart.Section section) {
    var items = new ArrayList<Wire.Fact>();
    for (int group = 0; items.size() < section.getItemCount(); itemIndex++) {
      group += hasFlag(Flag.NEXT_GROUP) ? 1 : 0;
      items.add(readFact().setGroup(group).build());
    }
    return items;
  }

  private Wire.Fact.Builder readFact() {
    Wire.Fact.Builder fact =
        CompactCodec.parseMessage(
                Wire.Fact.parser(),
                chart
                    .getOrigins(chart.getOriginIndexes(itemIndex))
                    .concat(chart.getSubjects(chart.getSubjectIndexes(itemIndex))))
            .toBuilder()
            .setRecordId(chart.getRecordIds(itemIndex))
            .setSystemTime(systemTimes[chart.getSystemTimeIndexes(itemIndex)]);
    if (hasFlag(Flag.HAS_VALID_FROM_TIME)) {
      validFromTime += chart.getValidFromDeltas(validFromIndex++) * chart.getUnitMicros();
      fact.setValidFromTime(validFromTime);
    }
    if (hasFlag(Flag.HAS_VALUE_NUMBER)) {
      fact.setValueNumber(chart.getValueNumbers(valueIndex++));
    }
    return hasFlag(Flag.DISPUTED) ? fact.setDisputed(true) : fact;
  }

  private boolean hasFlag(Flag flag) {
    return (chart.getFlags(itemIndex) & flag.getNumber()) != 0;
  }
}
