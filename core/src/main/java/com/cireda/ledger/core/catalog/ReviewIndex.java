package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.DeviceNotices;
import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewProgress;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What every node knows of the partitions' review items: how many are open, and which undermine a
 * device's actions. That a device has no new notice needs no read.
 */
public final class ReviewIndex {
  private static final byte[] PROGRESS_KEY = Keys.encode("progress");

  private final KeyValueReader reader;
  private final Map<String, Long> latestTimeByDevice = new ConcurrentHashMap<>();

  ReviewIndex(KeyValueReader reader) {
    this.reader = reader;
    for (Row row :
        reader.scan(Table.NOTICE_TIMES, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)) {
      latestTimeByDevice.put(Keys.decodeId(row.key()), Keys.decodeNumber(row.value()));
    }
  }

  /** Lists the last {@code limit} references added after {@code afterTime}, latest first. */
  public List<DeviceNotices.Reference> listReferences(
      String deviceId, long afterTime, long asOf, int limit) {
    Long latestTime = latestTimeByDevice.get(deviceId);
    if (latestTime == null || Math.min(latestTime, asOf) <= afterTime) {
      return List.of();
    }
    byte[] from = Keys.encode(deviceId, afterTime + 1);
    List<Row> rows = reader.scan(Table.NOTICES, from, Keys.encode(deviceId, asOf + 1), limit, true);
    return Messages.parseAll(DeviceNotices.parser(), rows).stream()
        .flatMap(row -> row.getReferencesList().reversed().stream())
        .limit(limit)
        .toList();
  }

  /** Before engine version 3, only the latest value was stored. */
  public ReviewProgress getProgress(long asOf) {
    List<Row> latest =
        reader.scan(
            Table.REVIEW_PROGRESS,
            PROGRESS_KEY,
            Keys.getSuccessor(Keys.append(PROGRESS_KEY, asOf)),
            1,
            true);
    return Objects.requireNonNullElse(
        Messages.parseFirst(ReviewProgress.parser(), latest), ReviewProgress.getDefaultInstance());
  }

  public boolean isIndexed(byte[] reviewKey) {
    return Arrays.compareUnsigned(reviewKey, getProgress(Long.MAX_VALUE).getNextKey().toByteArray())
        < 0;
  }

  public static byte[] encodeActionKey(ReviewItem item) {
    return Keys.append(
        Keys.encode(item.getDeviceId(), item.getActionTime()),
        item.getAction().getAction().getSequence());
  }

  /** Decodes the system time that ends a key of an action's causes or resolutions. */
  public static long decodeTime(byte[] key) {
    return Keys.decodeNumber(Arrays.copyOfRange(key, key.length - Long.BYTES, key.length));
  }

  /** Returns when a review of the action of {@code item} was last resolved, or zero. */
  public long findLastResolutionTime(ReviewItem item, long beforeTime) {
    byte[] prefix = encodeActionKey(item);
    List<Row> rows =
        reader.scan(Table.ACTION_RESOLUTIONS, prefix, Keys.append(prefix, beforeTime), 1, true);
    return rows.isEmpty() ? 0 : decodeTime(rows.getFirst().key());
  }

  void applyChange(
      CatalogChange change, long systemTime, int engineVersion, KeyValueWriter writer) {

    for (DeviceNotices notices : change.getNoticeBatch().getDevicesList()) {
      String deviceId = notices.getDeviceId();
      writer.put(Table.NOTICES, Keys.encode(deviceId, systemTime), notices.toByteArray());
      writer.put(Table.NOTICE_TIMES, Keys.encode(deviceId), Keys.encode(systemTime));
      latestTimeByDevice.put(deviceId, systemTime);
    }
    if (!change.getResolvedActionKey().isEmpty()) {
      writer.put(
          Table.ACTION_RESOLUTIONS,
          Keys.append(change.getResolvedActionKey().toByteArray(), systemTime),
          new byte[0]);
    }
    byte[] key = engineVersion >= 3 ? Keys.append(PROGRESS_KEY, systemTime) : PROGRESS_KEY;
    if (change.getNoticeBatch().hasProgress()) {
      ReviewProgress added = change.getNoticeBatch().getProgress();
      putProgress(key, added.getNextKey(), added.getOpenCount(), writer);
    } else if (!change.getResolvedReviewKey().isEmpty()
        && isIndexed(change.getResolvedReviewKey().toByteArray())) {
      putProgress(key, getProgress(Long.MAX_VALUE).getNextKey(), -1, writer);
    }
  }

  private void putProgress(
      byte[] key, ByteString nextKey, long openCountChange, KeyValueWriter writer) {
    var progress =
        ReviewProgress.newBuilder()
            .setNextKey(nextKey)
            .setOpenCount(getProgress(Long.MAX_VALUE).getOpenCount() + openCountChange);
    writer.put(Table.REVIEW_PROGRESS, key, progress.build().toByteArray());
  }
}
