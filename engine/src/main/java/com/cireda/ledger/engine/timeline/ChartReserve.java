package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.model.Fact;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Space past {@link ChartLimits} for the first records of each group of facts, so that a million
 * readings of one test do not displace a streamed chart's drugs and other results.
 */
final class ChartReserve {
  /** A quarter of the quota, which leaves the rest for these records' later revisions. */
  private static final int MAX_FIRST_REVISION_BYTES = 64 << 10;

  private static final int MAX_QUOTA_BYTES = 4 * MAX_FIRST_REVISION_BYTES;

  /** The reserve of one group. */
  static final class Quota {
    private int firstRevisionBytes;
    private int usedBytes;

    boolean hasSpace() {
      return usedBytes < MAX_QUOTA_BYTES;
    }

    void useBytes(int byteCount) {
      usedBytes += byteCount;
    }
  }

  private final ToIntFunction<Fact> groupFunction;
  private final Map<Integer, Quota> quotasByGroup = new HashMap<>();
  private final Map<RecordKey, Quota> quotasByRecord = new HashMap<>();

  ChartReserve(ToIntFunction<Fact> groupFunction) {
    this.groupFunction = groupFunction;
  }

  /** Must see every fact in arrival order. Returns null if its record has no quota. */
  @Nullable Quota assignQuota(ByteString encoded) {
    Fact fact = Messages.parse(Fact.parser(), encoded);
    return quotasByRecord.computeIfAbsent(
        RecordKey.of(fact),
        _ -> {
          Quota quota =
              quotasByGroup.computeIfAbsent(groupFunction.applyAsInt(fact), _ -> new Quota());
          if (quota.firstRevisionBytes >= MAX_FIRST_REVISION_BYTES) {
            return null;
          }
          quota.firstRevisionBytes += encoded.size();
          return quota;
        });
  }
}
