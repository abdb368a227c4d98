import { fromBinary, mergeFromBinary } from "@bufbuild/protobuf";
import {
  type Chart,
  Chart_Flag,
  type Fact,
  FactSchema,
} from "../../../target/protobuf/cireda/sync/v1/sync_pb";

function getElement<Value>(column: Value[], index: number): Value {
  const value = column[index];
  if (value === undefined) {
    throw new RangeError(`A chart's column of length ${column.length} lacks index ${index}`);
  }
  return value;
}

/** Reassembles each section's items from the columns of `chart`. */
export function readChartItems(chart: Chart): Fact[][] {
  let systemTime = 0n;
  const systemTimes = chart.systemTimeDeltas.map((delta) => {
    systemTime += delta;
    return systemTime;
  });
  let itemIndex = 0;
  let validFromIndex = 0;
  let valueIndex = 0;
  let validFromTime = 0n;
  return chart.sections.map(({ itemCount }) => {
    const items: Fact[] = [];
    for (let group = 0; items.length < itemCount; itemIndex++) {
      const flags = getElement(chart.flags, itemIndex);
      const fact = mergeFromBinary(
        FactSchema,
        fromBinary(
          FactSchema,
          getElement(chart.origins, getElement(chart.originIndexes, itemIndex)),
        ),
        getElement(chart.subjects, getElement(chart.subjectIndexes, itemIndex)),
      );
      group += flags & Chart_Flag.NEXT_GROUP ? 1 : 0;
      fact.group = group;
      fact.recordId = getElement(chart.recordIds, itemIndex);
      fact.systemTime = getElement(systemTimes, getElement(chart.systemTimeIndexes, itemIndex));
      if (flags & Chart_Flag.DISPUTED) {
        fact.disputed = true;
      }
      if (flags & Chart_Flag.HAS_VALID_FROM_TIME) {
        validFromTime +=
          getElement(chart.validFromDeltas, validFromIndex++) * BigInt(chart.unitMicros);
        fact.validFrom = { case: "validFromTime", value: validFromTime };
      }
      if (flags & Chart_Flag.HAS_VALUE_NUMBER) {
        fact.value = { case: "valueNumber", value: getElement(chart.valueNumbers, valueIndex++) };
      }
      items.push(fact);
    }
    return items;
  });
}
