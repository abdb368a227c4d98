package com.cireda.ledger.engine.partition;

import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.event.FlatCitation;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway would otherwise read for a sync after a member's recommendations have changed: the
 * new and the replaced versions, and the facts that explain a withdrawal. A key's row never
 * changes, and no result depends on its presence. Thread-safe.
 */
public final class RecentRows {
  static final int MAX_ROW_BYTES = 16 << 10;
  private static final int MAX_PUSHED_BYTES = 64 << 10;

  /** The recent rows that one gateway has without waiting. */
  @FunctionalInterface
  public interface Source {
    Source NONE = (_, _) -> null;

    byte @Nullable [] findRow(int partition, byte[] key);
  }

  private final ByteCache cache;

  RecentRows(long maxBytes) {
    cache = new ByteCache(maxBytes, 1);
  }

  /** Returns the key of a {@code ChartBlock} with the {@code ComparedFacts} of a withdrawal. */
  public static byte[] encodeWithdrawalKey(VersionId cited, long withdrawnAt) {
    return Keys.append(cited.encodeKey(), withdrawnAt);
  }

  /** {@code key} is that of a version or of a withdrawal. */
  public byte @Nullable [] findRow(byte[] key) {
    return cache.get(key, false);
  }

  /** Searches the result of {@link #encodePushedRows}. */
  public static byte @Nullable [] findPushedRow(byte[] pushed, byte[] key) {
    for (var input = new WireReader(ByteSpan.of(pushed)); !input.isAtEnd(); ) {
      boolean isMatch = input.readBytes().equals(ByteSpan.of(key));
      ByteSpan row = input.readBytes();
      if (isMatch) {
        return row.toByteString().toByteArray();
      }
    }
    return null;
  }

  /**
   * Encodes the rows that another node's gateway probably needs beside the {@code events} of {@code
   * slice}.
   */
  public byte[] encodePushedRows(SyncSlice slice, long systemTime, List<byte[]> events) {
    var output = new WireWriter(0);
    for (int index = 0; index < slice.memberSyncs.size(); index++) {
      FlatEvent event = FlatEvent.of(events.get(index));
      if (event.systemTime() == systemTime) {
        FlatMemberSync sync = slice.memberSyncs.get(index);
        appendNewVersions(Keys.decodeId(sync.memberKey()), event, output);
        appendConflictRows(sync, event.listVerdicts(), output);
      }
    }
    return output.toByteArray();
  }

  void putRow(byte[] key, byte[] row) {
    if (row.length <= MAX_ROW_BYTES) {
      cache.put(key, row);
    }
  }

  /** A version that the device has decided is not new to it. */
  private void appendNewVersions(String memberId, FlatEvent event, WireWriter output) {
    if (!event.hasPackage() || event.state() == null) {
      return;
    }
    for (FlatRecommendation item : event.state().recommendations()) {
      if (item.withdrawal() == null
          && (item.decision() == null || !item.decision().deviceId().equals(event.deviceId()))) {
        appendRow(Keys.encodeVersion(memberId, item.ruleId(), item.version()), output);
      }
    }
  }

  private void appendConflictRows(FlatMemberSync sync, List<Verdict> verdicts, WireWriter output) {
    for (int index = 0; index < verdicts.size(); index++) {
      Verdict verdict = verdicts.get(index);
      if (verdict.getReason() == Verdict.Reason.SUPERSEDED || verdict.hasWithdrawal()) {
        FlatCitation citation = sync.citations().get(index);
        var cited =
            new VersionId(Keys.decodeId(sync.memberKey()), citation.ruleId(), citation.version());
        appendRow(cited.encodeKey(), output);
        appendRow(
            verdict.hasWithdrawal()
                ? encodeWithdrawalKey(cited, verdict.getWithdrawal().getSystemTime())
                : Keys.encodeVersion(cited.memberId(), cited.ruleId(), verdict.getVersion()),
            output);
      }
    }
  }

  private void appendRow(byte[] key, WireWriter output) {
    byte[] row = output.getLength() < MAX_PUSHED_BYTES ? findRow(key) : null;
    if (row != null) {
      output.appendDelimited(ByteSpan.of(key));
      output.appendDelimited(ByteSpan.of(row));
    }
  }
}
