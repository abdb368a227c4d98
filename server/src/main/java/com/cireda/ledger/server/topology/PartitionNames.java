package com.cireda.ledger.server.topology;

import java.util.ArrayList;
import java.util.Collection;

/** Names partitions in status and error messages. */
public final class PartitionNames {
  private static final int MAX_RANGE_COUNT = 8;

  private PartitionNames() {}

  /** Returns a text such as {@code partitions 0-5, 9}, which counts those beyond a few ranges. */
  public static String formatRanges(Collection<Integer> partitions) {
    int[] numbers = partitions.stream().mapToInt(Integer::intValue).sorted().toArray();
    var ranges = new ArrayList<String>();
    int index = 0;
    while (index < numbers.length && ranges.size() < MAX_RANGE_COUNT) {
      int first = numbers[index++];
      int last = first;
      while (index < numbers.length && numbers[index] == last + 1) {
        last = numbers[index++];
      }
      ranges.add(first == last ? Integer.toString(first) : first + "-" + last);
    }
    return "partitions "
        + String.join(", ", ranges)
        + (index < numbers.length ? " and " + (numbers.length - index) + " more" : "");
  }
}
