package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.DeviceNotices;
import com.cireda.ledger.model.ReadNotice;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewProgress;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * What every node knows of the partitions' review items: how many are open, and whom they concern.
 */
public final class ReviewIndex {
  private static final byte[] PROGRESS_KEY = Keys.encode("progress");

  private final KeyValueReader reader;
  private final NoticeIndex deviceNotices;
  private final NoticeIndex clinicianNotices;

  ReviewIndex(KeyValueReader reader) {
    this.reader = reader;
    deviceNotices = new NoticeIndex(reader, Table.NOTICES, Table.NOTICE_TIMES);
    clinicianNotices =
        new NoticeIndex(reader, Table.CLINICIAN_NOTICES, Table.CLINICIAN_NOTICE_TIMES);
  }

  public NoticeIndex getDeviceNotices() {
    return deviceNotices;
  }

  public NoticeIndex getClinicianNotices() {
    return clinicianNotices;
  }

  public boolean isRead(ReadNotice notice) {
    return reader.get(Table.READ_NOTICES, encodeReadKey(notice)) != null;
  }

  /** Returns when {@code notice} was first read, unless it was not, or before that was recorded. */
  public OptionalLong findReadTime(ReadNotice notice) {
    byte[] key = encodeReadKey(notice);
    List<Row> rows =
        reader.scan(
            Table.READ_NOTICES, Keys.append(key, 0), Keys.append(key, Long.MAX_VALUE), 1, false);
    return rows.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(decodeTime(rows.getFirst().key()));
  }

  private static byte[] encodeReadKey(ReadNotice notice) {
    byte[] prefix = Keys.encode(notice.getClinicianId(), notice.getDeviceId());
    return Keys.append(Keys.append(prefix, notice.getSequence()), notice.getSystemTime());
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

  public OpenReviewRows getOpenRows() {
    return new OpenReviewRows(reader);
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
      if (notices.getClinicianId().isEmpty()) {
        deviceNotices.addReferences(notices.getDeviceId(), notices, systemTime, writer);
      } else {
        clinicianNotices.addReferences(notices.getClinicianId(), notices, systemTime, writer);
      }
    }
    for (ReadNotice notice : change.getReadNoticesList()) {
      writer.put(Table.READ_NOTICES, encodeReadKey(notice), new byte[0]);
      if (EngineFeature.NOTICE_READ_TIMES.isEnabledIn(engineVersion)) {
        writer.put(Table.READ_NOTICES, Keys.append(encodeReadKey(notice), systemTime), new byte[0]);
      }
    }
    getOpenRows().applyChange(change, systemTime, writer);
    if (!change.getResolvedActionKey().isEmpty()) {
      writer.put(
          Table.ACTION_RESOLUTIONS,
          Keys.append(change.getResolvedActionKey().toByteArray(), systemTime),
          new byte[0]);
    }
    byte[] key =
        EngineFeature.TIMED_REVIEW_PROGRESS.isEnabledIn(engineVersion)
            ? Keys.append(PROGRESS_KEY, systemTime)
            : PROGRESS_KEY;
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
